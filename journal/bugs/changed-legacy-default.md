# A changed default altered state that 0.4 had written

- **Found by:** a review of the fix for operations 4.
- **Symptom:** A value of a `Struct` with `omit_defaults=True` that 0.4 stored as 100 read 0 after the default had changed.
- **Cause:** The bytes lack the field, so no decoder can tell which default they stood for.
- **Fix:** A graph holds a digest of each default. The fields that the stored code of 0.4 omits are marked, and each later version inherits the marks
  until the field or the state is dropped. `submit` and `rollback` refuse another default for a marked field. A class that lost the option under 0.4
  gets no mark, and the first change is not compared if the stored code does not load.
- **Test:** `tests/cluster/controller/test_omitted_defaults.py`.
- **Cost:** About 35 bytes per field in a job's record. Such a change needs `--keep-state OPERATOR.FIELD` even after every key has been written again.
- **Open:** A value of 100 under the default 100, one of 0 under the default 0, and one from before the field existed are all stored as `0x80`. If the default comes from the environment,
  the code is equal too, so no fix can tell the first two apart. For a class that lost the option, marking every field of a `Struct` from 0.4 was built: it also refuses the changed default
  of a class that never had the option, which is ordinary use. Running each retained earlier version to find the option was not built.
