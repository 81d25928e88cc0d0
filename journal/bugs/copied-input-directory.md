# A copy of the input directory left windows open

- **Found by:** an independent check, r2g 3. It is a regression of the fix for [a lag that began during a stop](lag-during-a-stop.md).
- **Symptom:** One file ended 16 s before the other during a stop, and the directory was copied without its times. 18 s of windows stayed open.
- **Cause:** The time of the copy counted as the append time of each file's last record, and so as a lag.
- **Fix:** A record that is older than its directory's birth was copied into it, so a later modification time shows no lag.
- **Test:** `tests/engine/connectors/test_copied_directory.py`.
- **Cost:** One `statx` call per block. A real lag that began during the same stop is not seen, as in a source without append times.

**It is undone.** An independent check, r3c 2, showed that cost: after `cp -r`, a lagging producer's records were late. Open windows lose nothing,
so the [earlier bug](copied-input-times.md) stays, and the test is expected to fail.
