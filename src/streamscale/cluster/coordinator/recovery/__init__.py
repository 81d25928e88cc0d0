"""Detects failures, and deploys the next attempt. No I/O."""
