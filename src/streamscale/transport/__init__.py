"""Authenticated connections that carry length-prefixed frames."""
