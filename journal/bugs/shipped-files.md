# Shipping a job's files

## Problem

Only the job file was stored. A resubmission with a changed helper module had the same hash, so nothing restarted, and the next
rescale started workers with the new module beside workers with the old one.

## Options

| Option | Outcome |
| --- | --- |
| Ship the job file's whole directory | It usually holds the input, the output and `.streamscale` with the cluster's token. It also misses `PYTHONPATH` |
| Ship only what the user lists | The default stays wrong |
| Ship what `sys.modules` gained during loading | Misses imports inside functions |
| Parse imports, and add what loading imported | Chosen |

`submit` loads the job from a temporary copy of exactly those files, so a missing data file fails there, not on a worker.

## Traps

- `__file__` must point into the copy for data files to be found. `JsonLinesSink(Path(__file__).parent / "out")` would then publish
  into a directory that is deleted with the worker. `submit` refuses such a connector.
- Loading with the copy as the working directory would version `open("rates.json")`, but connectors resolve their relative paths
  during loading, with the same loss. Instead `open` is redirected while the file loads, for the files that it read at submission.
  A library that opens files from C is not covered.
- Keeping parameters needs the job's name, and the name is known only after running a file that may need the parameters. `submit`
  takes a literal name from the syntax tree, or else from the `Job` that a failed load left behind, and loads again.
- Programs were named by content alone and shared between jobs, so deleting one could race with another job's submission. The name
  now includes the job's.

## Cost

With 133,000 shipped lines, `submit` took 6.9 s of CPU when it walked every node of each syntax tree, and 4.7 s when it walked only
statements (measured, medians of five, a busy 8-core machine). A single job file takes 0.6 s, as before.
