"""Keyed state: the local table, its checkpoint segments, restore and handover. The entry point is `store`."""
