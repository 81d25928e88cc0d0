"""Checks the documented promises from a client's side, under random faults. See docs/guarantees.md."""
