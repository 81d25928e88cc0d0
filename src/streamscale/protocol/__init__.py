"""The messages between a worker and the coordinator of its job."""
