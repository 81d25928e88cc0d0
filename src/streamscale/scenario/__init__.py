"""Scenario files, their synthetic jobs, the benchmark and simulator that run them, and their reports."""
