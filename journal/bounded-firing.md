# Watermarks per operator, and firing within an epoch's budget

## Problem

At `b37c352` a job had one watermark, and an epoch fired everything up to it. Black-box tests showed five faults:

- A worker that joined in a rescale took the previous watermark from its `Deploy`, and reopened closed windows.
- A checkpoint stored the watermark at which its epoch fired, not the one that its records produced, so a crash lost it.
- A source that was not upstream of a window moved its watermark.
- 700 results of 0.1 s each were one batch of 70 s, which the hang timeout killed every time.
- A million timers in one batch exhausted a 640 MB node.

## Options

None of the rejected ones was built.

| Option | Decision |
| --- | --- |
| Each worker fires up to a limit of its own | Rejected. What fires in an epoch would depend on parallelism, so no sequential run could check it, and downstream watermarks would have to travel with the records |
| The coordinator advances only the time | Rejected. All results of a window have one time |
| A bound on the key itself, which keeps integer keys ascending | Rejected. Keys are not uniform, so each worker would sort its due keys and report quantiles in every epoch |
| A bound on the low 32 bits of the key hash | Chosen. A count per due time is enough. The high bits select the key group, and would fire one worker at a time |

Results of one time are now ordered by that hash. Splitting by hash while ordering by key would have made an
order-sensitive operator below the window depend on where the split fell.

## How the coordinator knows what is due

Asking workers once the watermark has passed would add a pipeline latency to every window. Instead each report lists
what *will* be due. Windows keep a count per end time. Timers are scanned up to 10 s past the input watermark and
summarized in up to about 64 ranges, so only a larger jump waits for one more report. The ranges are quantiles: with
buckets of time, one millisecond that holds nearly all of a bucket's timers would be crossed in one step.

No report announces the timers that `on_timer` sets. Event time therefore also advances in steps, which grow or shrink
with the number fired. A first version could shrink that step to 1 ms and never grow it again.

Finding the due rows scans all of them in every epoch. That time first counted as cost per result, so with a million
due in a checksummed file the limit collapsed, and almost nothing fired for 30 s. The search now gathers each row once,
which alone took that case from 53 to 23 s. It is also timed apart, and epochs grow until it is at most 30% of them. An index by
due time would remove the scan, at a cost for every timer that is set.

Bounded firing removes the backpressure that a slow stage below a window used to apply. Sources are now suspended while
the due results exceed twice their initial number plus 20 epochs' worth. One large window never does that.

## One budget per origin

A source, and an operator's firing, are each an *origin*. A worker divides each task's time among the origins of its
records, which their positions show, and the pacer learns one rate per origin.

In the model of two sources whose costs differ 100 times, a 20 s backlog in one put the other 59 s behind, and now under
2 s (simulated; `test_pacing.py`). Giving the late source a whole epoch of work on a shared worker gave 2.6 s, because
epochs then held 1.8 lengths. It now gets the share that the others leave.

## Hangs

The per-record loops read the clock after each call and send the usual reports. A monitor thread was rejected: it would
poll sources and stores that only the compute thread may use. The clock reads cost about 3% of the JSON benchmark (profiled).
A hung worker can hold the GIL, so the agent reads the operator's name from a memory-mapped file.

`setup` always runs on its own thread. Using the compute thread when it is idle would let a thread-bound object work
until the first rescale that moves the operator onto a busy worker.

## Results

Measured once each, on a busy 8-core machine:

| Case | Result |
| --- | --- |
| 20,000 timers of 4 ms | Scaled from 1 to 8 subtasks, and finished in about 15 s. Freshness showed the wait |
| A `setup` of 70 s in a live rescale | Freshness stayed at or below 2.1 s; the pause was 0.02 s |
| A million timers on a 640 MB node | Completed |
