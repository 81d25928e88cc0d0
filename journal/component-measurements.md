# Measurements of single components

These runs were reported in the manual's pages. [Results](../docs/results.md) has the current figures.

## Command response times

CPU time of the command, interpreter start-up included. Each is the median of five runs, measured with
`python -m benchmarks.command_times 1000` on a busy 8-core machine, with a directory store.

| Command | Input | CPU time |
| --- | --- | --- |
| `submit` | 3 or 40 operators, alone or beside 1,000 jobs | 0.6 s |
| `submit` | 133,000 lines of shipped modules | 4.7 s |
| `status` | 10 jobs | 0.26 s |
| `status` | 1,000 jobs | 0.32 s |

## Connector throughput

Measured once with `python -m benchmarks.infrastructure connectors`, on records of five fields, on a busy 8-core machine.

| Connector | One worker |
| --- | --- |
| `JsonLinesSource` | 490,000 records per CPU second |
| `PostgresSink`, local server, 10,000 rows per checkpoint, no index | 93,000 rows/s |
