"""The worker process: one job on one slot."""
