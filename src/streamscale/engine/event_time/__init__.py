"""The event times and in-band watermarks inside a worker."""
