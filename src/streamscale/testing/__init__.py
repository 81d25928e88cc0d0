"""Runs a whole job in the caller's process, for its tests. See docs/testing.md."""

from streamscale.testing.run import JobRun, start_job

__all__ = ["JobRun", "start_job"]
