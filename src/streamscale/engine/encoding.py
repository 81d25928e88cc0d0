"""The import path of decode_batch that docs/stored-formats.md publishes."""

from streamscale.records.encoding import decode_batch

__all__ = ["decode_batch"]
