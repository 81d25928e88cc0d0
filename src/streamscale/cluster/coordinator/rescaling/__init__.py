"""Plans, prefetches and records rescales. No I/O."""
