"""The checkpoint store: immutable objects in a directory or on S3."""
