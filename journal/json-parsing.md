# JSON records are parsed a block at a time

## Problem

Decoding a 314-byte record with msgspec takes 1.3 µs, which is the limit while records are dictionaries. The source took
4.5 µs. The rest was a chain of Python calls per record, and a second encoding only to find integers over 64 bits.

## Design

Each step (decode, schema, key, time) is one `map` over a block of 256 KiB. `list.extend` keeps the results before an
exception, so a malformed record costs one retry of the loop, and there is no separate slow path. Times are converted in
bulk, and brackets are counted with NumPy. The second encoding is gone, since the engine now preserves large integers.

`decode_lines` was not used: it accepts objects that span lines, so it cannot give each record its offset.

## Results

Measured in µs of CPU per record: 200,000 records of 314 bytes, read from a backlog in epochs of 10,000, in three
alternating runs on a busy 8-core machine. Under twice the load all figures were over twice as high.

| | b37c352 | Now |
| --- | --- | --- |
| Source, Unix times | 4.55, 4.55, 4.42 | 2.56, 2.65, 2.34 |
| Source, ISO times | 6.44, 6.41, 6.35 | 2.50, 2.59, 3.26 |
| Source, 8 files (now merged by event time) | 4.42, 4.34, 4.61 | 2.91, 3.05, 3.43 |
| `JsonLinesSink` (now preserves NaN) | 0.97, 0.94, 1.51 | 1.29, 1.15, 1.39 |
| `ParquetSink` (now converts each value) | 1.52, 1.50, 1.53 | 1.89, 1.88, 2.09 |
| `PostgresSink`, client | 5.69, 5.08, 5.30 | 5.41, 5.30, 4.84 |
| `PostgresSink`, elapsed with the server | 16.0, 13.8, 16.2 | 18.4, 18.3, 14.3 |

| Change, where it was measured alone | Gain |
| --- | --- |
| ISO times in one comprehension | From 1.3 times the cost with Unix times to about the same |
| Parquet skips conversion if all values have the column's type | 2.5 to 2.9 µs became 1.9 to 2.1 |
| PostgreSQL skips conversion if the JSON decodes to the same records | Client CPU from about 1.2 times that of b37c352 to the same |
| `json_to_recordset` instead of one `json_to_record` per row | None that the noise let us see. We had guessed that the extra parse mattered |

The server is two thirds of the PostgreSQL sink's time. `COPY` would avoid its JSON parsing, but holds the cursors' locks
across round trips (postgres-sink.md).
