"""Admits epochs, collects their acknowledgements and orders publication. No I/O."""
