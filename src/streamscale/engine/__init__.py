"""The job API and everything that runs inside a worker process."""
