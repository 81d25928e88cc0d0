"""Watermarks and the firing of windows and timers. No I/O."""
