"""The runtime inside a worker process."""
