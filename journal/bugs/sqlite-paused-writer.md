# A process paused in a SQLite write blocks changes

Found by a review of the known issues. It stays open; this is from reading, and no fix was built.

The writer holds two kernel locks: the store's `flock`, and SQLite's own write lock. Neither has a timeout, and only its holder or
that process's exit releases it. Replacing the `flock` alone would therefore pass the test and fix nothing. Killing the holder would
end a process that may only be waiting for a slow disk. Continuing in a copy of the database would lose the paused write, which can
still commit and be confirmed. A fix needs a store without a write lock, which is a new stored format; etcd is one.

Test: `test_sqlite_write_succeeds_while_another_writer_is_paused`, an expected failure.
