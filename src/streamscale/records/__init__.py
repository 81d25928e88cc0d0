"""Batches of records: their columns, encoding, copying and order."""
