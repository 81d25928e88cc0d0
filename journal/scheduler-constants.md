# From 64 constants to 45

## Problem

Release e44c420 had 64 module-level constants in `control/` and `scheduler/`, most of them fitted to one run. Several were second values for
a concept that already had one. Count them with:

    grep -E '^_?[A-Z][A-Z_0-9]+(: [^=]+)? = ' src/streamscale/{control,scheduler}/*.py | wc -l

Figures are simulated, with one seed.

## What went

| Constants | What replaced them |
| --- | --- |
| The speed estimator's 19 became 7 | A level and a variance for each node ([`node-speed.md`](node-speed.md)). It inverts the solver's model of fixed load, which also gives the least load that says anything. The range of healthy speeds follows from the slow-node limit. A subtask waits if it waits longer than it computes |
| The quantile at which a new node is planned | One standard deviation of the healthy nodes' speeds |
| The most moves of a levelling search | None: each move lowers the cost by a minimum |
| The most iterations for shares | The inverse of the load tolerance |
| The pause of a restart | The duration of a rescale |
| The tolerance for reclaiming backlog subtasks | The job's overload limit |
| Retention of an unused node for a quarter of a start-up | It is kept while a job that waited for it is moving |
| The control loop's own timing | The policy's reversal window, for which it already awaited a new job's input |
| Second values for the longest retry interval, failed searches in a cycle, a negligible load, and small state | One each |

## What failed

| Attempt | Result |
| --- | --- |
| Plain proportional fitting, without the exponent of 1.5 | `deep-faults` 2,420 to 2,481 node seconds, and `day` 3,077 to 3,131. Reverted |
| Retain an unused node for a whole start-up, as in ski rental | `deep-faults-busy` 2,166 to 2,281. Reverted |
| Retain it for 2 s only | Equal or better in 25 scenarios, to 0.3%. With the next simulator, a starting node was released during an interim migration and requested again. Hence the rule above |
| Derive the margin of a consolidation from the overload limit | `window-bursts` made 76 moves instead of 48. Reverted |
| One fixed timeout for a node request | It waits minutes for a local process, or too briefly for a slow cloud. Reverted |
| No tail after a transfer | Up to twice the speed changes in replays. Not adopted |

Small changes move marginal scenarios either way. With the reversal window as the start's hold, `repeated-spike` fell from 4,479 to 3,961 node seconds,
`faults` rose from 2,246 to 2,399, and `window-bursts` had three reversals.

## The rest of the design review

| Finding | Now |
| --- | --- |
| Counters are subtracted in six places | The policy, its coalescing, the coordinator and the benchmark call `subtract_counters`. The speed estimate and the Flink backend each subtract another type once. Flink's rules read intervals, and keep prefix sums of them for their window |
| Recovery passes busy time as `reserved_slots` | Still so, at a utilization of 1. The simulator does the same, so the field needs another name, with its stored name kept |
| One path to a move | Observers propose moves, and `reconcile_moves` places each. Only the later steps of a move that it has chosen pass it by |
