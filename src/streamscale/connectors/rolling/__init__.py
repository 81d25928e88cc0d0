"""Merges the output of a file sink into large files, in S3 or in a directory."""
