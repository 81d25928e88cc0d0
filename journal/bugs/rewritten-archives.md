# An archive of records that were read was read again

Found by an independent check, retest2 5. Hourly files that were concatenated into a daily archive, and an archive from which one
record was erased, were read whole. Since [file-copies.md](file-copies.md), a known start counted only at an equal size.

Fix: an archive is a concatenation if the starts and ends of several followed files succeed each other in it. It is an edited copy if it
has the first 4 KiB of a file that is gone, as is that file's recorded archive, and if it has that file's first name or the latest file of the
series starts differently, which excludes a header. Neither is read. An edit, and bytes after the known files, get a warning.

Test: `tests/engine/connectors/test_file_archives.py`. Cost: a marker partition for such archives.
See also [rewritten-archive-ends.md](rewritten-archive-ends.md).
