"""Stored checkpoint formats: segment references, the manifest log, output and garbage collection."""
