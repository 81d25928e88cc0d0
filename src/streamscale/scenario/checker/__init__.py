"""Compares committed output with a sequential run that shares no state, exchange or checkpoint code."""
