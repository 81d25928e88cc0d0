"""Metrics, rate model, forecast, policies and guards. No I/O."""
