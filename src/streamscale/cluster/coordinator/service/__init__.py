"""The coordinator process and all of its I/O."""
