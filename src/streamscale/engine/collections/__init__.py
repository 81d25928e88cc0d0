"""State that is stored per element: sorted pages in the rows of a key group. See journal/collections.md."""
