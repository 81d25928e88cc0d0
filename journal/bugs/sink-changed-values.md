# Sinks changed values

- **Found by** an independent check, connectors 15. `1e39` became infinity in a `float32` column; a `dictionary(int8, string)` column became
  `int16` in a large file, so pandas could not read the directory; `jsonb` got "nan" and "inf".
- **Cause.** `pyarrow.array` narrows floats and widens indexes without an error. The PostgreSQL encoder used `str`.
- **Fix.** A finite number that would become infinite is rejected. A file is split into row groups whose dictionaries fit the index type.
  PostgreSQL gets "NaN", "Infinity" and "-Infinity".
- **Tests.** `tests/engine/connectors/test_sink_values.py`.
- **Cost.** A Python call for each `float32` and `float16` value.
