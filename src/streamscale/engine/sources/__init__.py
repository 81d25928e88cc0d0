"""Cuts the partitions of sources into epochs."""
