"""Placement, packing, state fit and recovery placement. No I/O; imports graph only."""
