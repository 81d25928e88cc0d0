# Journal

Each entry has a problem, the options that were tried with their numbers, and the choice. Entries describe the code of their time.
[`bugs/`](bugs/) has the notes on single bugs.

## Design decisions

- [Forecasting the arrival rate without following noise](arrival-forecast.md)
- [Functions that wait for a service](async-functions.md)
- [One atomic write per part and destination](atomic-writes.md)
- [One scale-up per backlog](backlog-drain.md)
- [Requesting nodes for the backlog that a job will have](backlog-forecast.md)
- [Where a late job's seconds went on real processes](late-jobs.md)
- [The baseline](baseline.md)
- [Watermarks per operator, and firing within an epoch's budget](bounded-firing.md)
- [Pacing after a fault on the 40-operator graph](catch-up-window.md)
- [A policy that chooses its own headroom](chosen-headroom.md)
- [The utilization follows from the cost of a lost node](chosen-utilization.md)
- [Warm-ups counted as costs and as external limits](cold-caches.md)
- [Checking state against its declared type](typed-checks.md)
- [The per-record path: slices, unread fields, omitted copies and field expressions](per-record-path.md)
- [State that is stored per element](collections.md)
- [Combining a window's records before the exchange](combined-windows.md)
- [A job ends with its bounded sources](bounded-sources.md)
- [Sliding and session windows](sliding-and-session-windows.md)
- [Interval joins](interval-joins.md)
- [Tables](tables.md)
- [The control plane with thousands of jobs](control-plane-scale.md)
- [Keeping one controller responsive with thousands of jobs](controller-scale.md)
- [What the controller stores, and what it believes](controller-state.md)
- [Telling demand from incidents](demand-and-incidents.md)
- [Why jobs were late on crowded nodes](crowded-nodes.md)
- [An epoch queue, and feedback from saturated nodes](epoch-queue.md)
- [Hundreds of restarts, and what else makes a small job late](mass-restarts.md)
- [What a deployment does to stored data](deployments.md)
- [Independent design review](design-review.md)
- [An ablation for each detector](detector-ablations.md)
- [The lag of a cold start](cold-start.md)
- [Downloads yield to commits](download-feedback.md)
- [Added subtasks borrow the key groups that they will own](scale-up-loans.md)
- [Rescales that are short, and do not slow the job](short-rescales.md)
- [Dead state on a nearly full disk](disk-quota.md)
- [An index of due windows and timers](due-index.md)
- [Epoch admission as the only backpressure](epoch-admission.md)
- [An epoch is bounded in time and bytes](epoch-bounds.md)
- [The fixed cost of an epoch, and the highest utilization](epoch-cost.md)
- [One job reads another](job-source.md)
- [Files of a useful size in S3](rolled-files.md)
- [Exactly once into Kafka](kafka-sink.md)
- [A replay equals the live run](event-time.md)
- [The exchange between workers](exchange.md)
- [External limits, skew and window bursts](external-limits.md)
- [Checking our use of external systems](external-systems.md)
- [Detecting lost nodes and coordinators](failure-detection.md)
- [The Flink backend: a clock for metrics, forward edges and requests in flight](flink-backend.md)
- [The Flink operator's autoscaler, and deployments that share a name](flink-operator.md)
- [Predicting a Flink fleet's saving](flink-report.md)
- [Workers are forked from a preloaded process](fork-server.md)
- [Garbage collection in proportion to new garbage](garbage-collection.md)
- [A hot key's subtask shared its worker, and the lag grew without end](hot-subtasks.md)
- [In-band results passed one stage at a time](in-band-pipelining.md)
- [Window and timer results had another order in a replay: the third design](in-band-watermarks.md)
- [One transition table for a job](job-states.md)
- [JSON records are parsed a block at a time](json-parsing.md)
- [Listing Kafka partitions with each poll](kafka-listing.md)
- [The Kafka requests of a fleet](kafka-requests.md)
- [The store requests of a fleet](fleet-store-requests.md)
- [Changed keys inherited state](key-comparison.md)
- [Balancing key groups](key-group-balancing.md)
- [Kubernetes](kubernetes.md)
- [Rescaling 210 GB on small machines](large-state.md)
- [The controller on uneven machines](uneven-machines.md)
- [Moves that made a job late](needless-moves.md)
- [Fewer and lighter moves of a wide job](costly-moves.md)
- [Node speeds: measured directly, and only the lasting ones](lasting-speeds.md)
- [What makes a rescale and a recovery short](live-rescale.md)
- [The live saving](live-saving.md)
- [Spare slots stayed unused after a lost node](lost-workers.md)
- [The manifest log](manifest-log.md)
- [Losing a machine with 3 million small keys](many-keys.md)
- [Mechanisms and tuning values of release 0.3](mechanisms.md)
- [The metadata store clients](metadata-store.md)
- [One bundle per node and checkpoint tick](node-bundles.md)
- [Node speeds and levelling](node-speed.md)
- [A restore that does not block](non-blocking-restore.md)
- [A restore that does not grow with the job](restore-spread.md)
- [Restoring on suspicion](early-restore.md)
- [Planned exits repeat no work](planned-exits.md)
- [One lost node, with per-record functions](lost-node.md)
- [What a rollback downloads, and what it forgets](rollback-loans.md)
- [What a lost machine costs, second by second](replacement-cost.md)
- [Zones](zones.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Stalled disks, flapping nodes and a store in a brownout](gray-failures.md)
- [The object store](object-store.md)
- [Packing subtasks onto nodes](packing.md)
- [One objective for all moves](placement-objective.md)
- [The PostgreSQL sink is one message](postgres-sink.md)
- [The price of held capacity](priced-holds.md)
- [A capacity target instead of requests for each cycle](capacity-target.md)
- [Placement in near-linear time](linear-placement.md)
- [Evaluating jobs during a planning cycle, and a controller with 10,000 jobs](interleaved-planning.md)
- [The phases, faults and limits of the promise check](promise-check-method.md)
- [One rule for copying records](record-copies.md)
- [Which records a custom sink's call has](record-identity.md)
- [A total order of records](record-order.md)
- [When a live rescale switches](rescale-switch.md)
- [Store requests of a restore](restore-requests.md)
- [From 64 constants to 45](scheduler-constants.md)
- [Secrets in errors](secrets.md)
- [Teams: fleet files, quotas, tokens and dependencies](teams.md)
- [The segment chain of a large store](segment-chain.md)
- [Packed segments, background compaction and the store's CPU](segment-format.md)
- [Shifts: load follows machine speed](shifts.md)
- [The critical path of a wide job on uneven machines](critical-path.md)
- [Loans that do not wait for a slow lender](warm-copies.md)
- [One late source doubled a wide job's epochs](late-source.md)
- [A slowdown that moves between subtasks](moving-slowdown.md)
- [The simulator's model](simulator-model.md)
- [Sinks that are ahead, and rejected records](sink-cursors.md)
- [A restored database silently lacked or repeated rows](sink-receipts.md)
- [Rescales on a store with latency, and small moves](small-moves.md)
- [A sink stalls instead of guessing](sink-repairs.md)
- [A file sink verifies that its hosts share the directory](shared-directories.md)
- [Deleted and replaced input](source-identity.md)
- [An input file is identified by its content](file-source-contract.md), and [the tests that contracts replaced](removed-tests-contracts.md)
- [The state store](state-store.md)
- [Values that read back as written, and state schemas](state-values.md)
- [Compaction and prefetch on a store with limited bandwidth](store-bandwidth.md)
- [A store that fails, throttles, or is unreachable from one node](store-faults.md)
- [A wide job's epochs shrank for its slowest node](straggler-pacing.md)
- [A job stayed on a slow node that only one of its workers showed](stragglers.md)
- [A wide job leaves the nodes that it waits for](straggler-nodes.md)
- [The synthetic job and its checker](synthetic-job.md)
- [A log keyed by term](term-keyed-log.md)
- [Ordering window and timer results among other records](time-merge.md)
- [Only the watermark fires a timer](timer-watermarks.md)
- [The CPU time of a tiny job](tiny-jobs.md)
- [A fleet of small jobs](long-epochs.md)
- [One model of a transfer](transfer-model.md)
- [The CPU time of a transfer](transfer-pacing.md)
- [Frames and authentication](transport.md)
- [Tuning values of release 0.2](tuning-values.md)
- [The first rescale of uncached state](uncached-state.md)
- [A band around the target, and the cost of a rescale](utilization-band.md)
- [Uploading only what a per-record function changes](value-patches.md)
- [Catch-up and coordinator cost of a wide job](wide-catch-up.md)
- [Why a job on 60 machines did not drain](wide-migrations.md)
- [The outage of a wide job after a lost node](wide-outage.md)
- [Pacing, messages and balance of a wide job](wide-pacing.md)
- [Rescales and recovery of a wide job](wide-rescale.md)

## Measurements and reviews

- [Review of the tests that changed after 0.4.0](changed-tests.md)
- [Measurements of single components](component-measurements.md)
- [The engine's own CPU time](engine-cpu.md)
- [Random faults under load](fault-campaign.md)
- [Fault runs before the term-keyed log](fault-runs.md)
- [Release 0.6 against 0.5 and the first version](release-comparison.md)
- [Results of releases 0.1 to 0.5](earlier-results.md)
- [Results of the first round](first-round-results.md)
- [The largest job at full size: where the time went at 90de64f5](full-size-baseline.md)
- [The largest job for release 0.6: where the time goes](full-size-release.md)
- [4,000 jobs for release 0.6: where the time goes](fleet-release.md)
- [Review of the loosened tests K48 to K55](loosened-tests.md)
- [Many machines](many-machines.md)
- [A trial as a new user](new-user-trial.md)
- [CPU per JSON record: a second attempt](per-record-cpu.md)
- [Comparing with Flink's rules](policy-comparison.md)
- [The independent promise check](promise-check.md)
- [The promise check with shifts](promise-check-shifts.md)
- [The promise check after the file source's rewrite, with a review of changed tests](promise-check-features.md)
- [The promise check after early processing, warm copies and continued loans](promise-check-early-processing.md)
- [The promise check and the black-box cases before release 0.6](promise-check-release.md)
- [The final promise check of release 0.6](promise-check-final.md)
- [The promises of release 0.6, and what covers each](promise-coverage.md)
- [Tuning the policy on random scenarios](random-scenarios.md)
- [Time over the target after a lost node](recovery-time.md)
- [Review of the tests that were removed after 0.5](removed-tests.md)
- [Which known issues gave a wrong answer](known-issue-review.md)
- [Rescale and recovery runs up to b37c352](rescale-runs.md)
- [The results of release 0.2 (a741d73)](second-round-results.md)
- [Days of up to 3,000 subtasks, and the runs on 60 machines](wide-day-runs.md)
- [The first runs at 3,000 subtasks](wide-job-first-runs.md)
- [Node speeds and packing on 60 real machines](wide-runs.md)
