# Monthly files such as `app_202401.jsonl` were interleaved

- **Found by:** an independent check, files 11; [the first fix](file-name-order.md) was undone.
- **Symptom:** A backlog of such files was read side by side, so a key's records were out of order.
- **Cause:** The name cannot be told from one with an ID. Taking IDs for a series had made records late.
- **Fix:** Each reading is harmful for only one kind of source. With `time`, the files stay separate, and the merge orders months. Without it, no record can be late and files with IDs
  have no promised order, so they are one series.
- **Test:** `tests/engine/connectors/test_file_order.py`.
- **Cost:** Without `time`, files whose IDs look like months, such as 201001 to 201012, share one worker.
