# A file name that is not UTF-8 stalled the job

Found by an independent check, files 13: a Latin-1 `café.jsonl` stopped all output.

Cause: the name's surrogates went into the partition's name and proof, which MessagePack cannot encode.
Fix: the listing escapes such bytes, as in `caf\xe9.jsonl`, and only the path keeps them.

Test: `test_file_whose_name_is_not_utf_8_is_read`. Cost: none.
