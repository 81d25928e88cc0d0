# A file that a consumer had taken returned after a crash

- **Found by:** independent checks, history H4 and connectors 5.
- **Symptom:** A crash before a part's receipt was logged wrote its file again. A directory whose files were all consumed was also never ahead of a restored store.
- **Cause:** The file was the only evidence of its publication.
- **Fix:** The sink writes a hidden `.pending` file, advances a cursor, and renames the file. Once the cursor has advanced, only that rename is repeated.
  The cursor is an extended attribute of the directory. A marker file would break consumers that list the directory, and an object in the store would cost a request per part.
- **Test:** `tests/engine/connectors/test_file_cursors.py`.
- **Cost:** One more directory sync per file. A directory that is restored in place is ahead until `--rewind`. Deleting a `.pending` file that a crash has left loses its records.
  Without extended attributes or space for them, and behind a custom `publish`, which may want a part written again, the bug remains.
- **Attempt without attributes:** A cursor that could not be set went to a hidden file. That passed the expected failure, but broke `test_directory_without_extended_attributes_gets_every_part`:
  the file stays, and a consumer that takes all that it lists, which the manual of 0.4 allows, would get it as output at every checkpoint. It was not kept.
  Without such a file, the directory is equally empty before the write and after the consumer. Only a record in the store could tell, at a request per part; that was not built.
