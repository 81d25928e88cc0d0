"""Runs a scenario on real processes, injects its faults and measures the result from outside."""
