"""Advances epochs, commits checkpoints, and executes rescales and recovery. core.py and its imports do no I/O."""
