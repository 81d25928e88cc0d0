"""Movement of records between workers."""
