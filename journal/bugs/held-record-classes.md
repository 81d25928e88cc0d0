# An upgrade changed the records that `sort_by_time` holds

- **Found by:** an independent check, operations 2.
- **Symptom:** After two fields were reordered, held records were committed with swapped values. A renamed class failed the job.
- **Cause:** Records were plain pickles, which are positional for a `Struct`, a named tuple and a frozen dataclass with slots, name a class literally, and store an enum by value.
- **Fix:** They are pickled by field and member name. A missing class is replaced only by the single new class of its module that has the same fields; classes that already existed are stored with the record and excluded. `submit` cannot check this, since it does not know the classes of records.
- **Test:** `tests/engine/operators/test_held_records.py`.
- **Cost:** Each held instance also stores its field names. Records that 0.4 stored remain positional until they are released.
- **Retest:** an independent check (retest1 13) found that an assigned `cached_property` was dropped. It is now kept.
