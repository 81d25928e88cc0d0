"""Job graphs, forward groups, key groups and assignments. No I/O."""
