"""Lends key groups from overloaded workers to others of the same forward group. No I/O."""
