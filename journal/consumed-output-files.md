# A file that a consumer had taken returned after a crash

- **Found by:** independent checks, history H4 and connectors 5.
- **Symptom:** A crash before a part's receipt was logged wrote its file again. A directory whose files were all consumed was also never ahead of a restored store.
- **Cause:** The file was the only evidence of its publication.
- **Fix:** The sink writes a hidden `.pending` file, advances a cursor, and renames the file. Once the cursor has advanced, only that rename is repeated.
  The cursor is an extended attribute of the directory. A marker file would break consumers that list the directory, and an object in the store would cost a request per part.
- **Test:** `tests/engine/connectors/test_file_cursors.py`.
- **Cost:** One more directory sync per file. A directory that is restored in place is ahead until `--rewind`. Deleting a `.pending` file that a crash has left loses its records.
  Without extended attributes or space for them, and behind a custom `publish`, which may want a part written again, the bug remains.
