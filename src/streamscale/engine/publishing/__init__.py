"""Publishes committed output to external sinks."""
