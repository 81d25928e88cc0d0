"""Loading and packaging job files, and describing their keys for compatibility checks."""
