# A later generation overtook an earlier one

Found by an independent check, files 10: `RotatingFileHandler` at a few rotations a second inverted generations, with or without gzip.

Causes: a generation was left out of one discovery, and its successors were still proposed. It could be incomplete, renamed between
the listing and its opening, or omitted by `readdir` during a rename. Some checks also opened a path that named another file by then,
and an archive that was listed while empty counted as checked.

Fix: a second `readdir` finds omitted names, and every opening checks the inode. A file that cannot be examined, or that rsync is
transferring, defers the later files of its series. An unfinished file is looked for again while the directory changes.

Test: `tests/engine/connectors/test_file_listing.py`. Cost: one more `readdir` per listing, and a deferred file waits for the next discovery.
