# The promises of release 0.6, and what covers each

A model that wrote none of the code compiled this list from the manual. It matched promises to tests by the tests' names, and by searching their text for the gaps at the end.
It did not read every test, so a row says where a promise is tested, and not that each of its clauses is.

| In the second column | Meaning |
| --- | --- |
| **Check** | The [promise check](promise-check-method.md) verifies it from what clients recorded under faults. [Results](../docs/results.md#promises) has the latest runs |
| **Power loss**, **queries**, **preemption** | The [other runs](../docs/guarantees.md#promise-check) of `benchmarks.promise_check` |
| A path | A file or directory in `tests/` |
| *Simulated* | Only the simulator, or a model of the cluster, tests it |

## The product's goals

| Promise | Covered by |
| --- | --- |
| P1: every source event affects committed output exactly once, whatever the clocks and leases do | **Check**, **power loss**, **queries**, **preemption**; `cluster/coordinator/test_interleavings.py`, `checkpoint/test_log_model.py`, `scenario/bench/test_benchmark.py`. Clocks: only `cluster/coordinator/test_clock.py`, `connectors/test_node_clocks.py` |
| P2: a key's output is committed and published in source order | The same; `engine/worker/test_determinism.py`, `engine/worker/test_total_order.py` |
| P3: forward-linked operators have equal parallelism; at most one rescale is in flight; parallelism stays within its bounds, also with two controllers | **Check**; `cluster/coordinator/test_interleavings.py`, `cluster/controller/test_nodes.py`, `cluster/controller/test_bounds_changes.py` |
| P4: under steady load, output trails the source by at most 5 s | **Check**, for at most 4 subtasks per operator; `expectations/test_short_scenarios.py` (*simulated*). No test asserts wall-clock speed |
| P4: a rescale's lag window is bounded and reported | **Check**, that it is reported; `cluster/coordinator/test_job.py`, for the deadlines of the phases |
| P5: a rescale is deferred without complete metrics, and refused if the state would not fit | **Check**; `autoscaler/test_prior_art.py`, `cluster/coordinator/test_state_fit.py` |
| Each forward group is sized from its own true rate, without oscillation | **Check** has one autoscaled job, but does not judge its sizes; `autoscaler/test_default_policy.py`, `autoscaler/test_damp.py` (*simulated*); `cluster/controller/test_service.py` |
| A catch-up causes no overshoot, and a slow sink no scale-down above it | `autoscaler/test_prior_art.py` (*simulated*), `examples/test_playback.py`, `flink/test_real_cluster.py` |
| 40% fewer machines than a cluster that is sized for the peak | `expectations/test_capacity_scenarios.py` (*simulated*). [Results](../docs/results.md) has the measurements and the misses |
| 4,000 jobs; a job of 3,000 subtasks and 2 TB | `expectations/test_largest_job.py`, `control/test_planning_cost.py` (*simulated*); `web/test_teams.py`. On machines, only the [results](../docs/results.md) |

## [Failures](../docs/guarantees.md#failures)

| Promise | Covered by |
| --- | --- |
| A replaced coordinator's late write, or a message of an older attempt, changes no output | **Check**; `checkpoint/test_log.py`, `checkpoint/test_log_model.py` |
| A store without conditional creation, or of another cluster, is refused | `storage/test_object_store.py`, `cluster/test_store_binding.py` |
| A lost worker or node costs a rollback, and needs no controller. Survivors keep their state | **Check**; `cluster/coordinator/test_failover.py`, `cluster/coordinator/test_recovery.py` |
| Failing, hanging or oversized user code makes the job `failing`, with a back-off and smaller epochs, and spares other jobs | `cluster/test_isolation.py`, `cluster/test_epoch_bounds.py`, `cluster/coordinator/test_size_bounds.py`, `cluster/agent/test_agent.py` |
| A failed coordinator's shards are taken over within seconds, also without the metadata store | **Check** (a gap of at most 6 s); `cluster/coordinator/test_peers.py`, `cluster/coordinator/test_leases.py`, `cluster/coordinator/test_failover.py` |
| Without controllers or the metadata store, jobs commit and recover | **Check**; `cluster/coordinator/test_failover.py` |
| Without the store or a sink, a job stops reading, is `stalled`, and continues by itself. A slow store only delays it | **Check**, except for the reported state; `cluster/test_isolation.py`, `storage/test_hedging.py`, `storage/test_write_faults.py` |
| A full disk or a corrupt file commits nothing wrong, and the job resumes after the repair | **Check**, for nodes' files and full disks; `cluster/test_full_disk.py`, `cluster/test_isolation.py`, `engine/state/test_store.py` |
| Silent nodes, broken links, stopped workers, stalled disks and flapping nodes are detected in the tabulated times | **Check** (a gap of at most 6 or 10 s); `cluster/coordinator/test_liveness.py`, `cluster/coordinator/test_partial_failures.py`, `cluster/coordinator/test_planned_events.py`, `cluster/agent/test_disk_monitor.py`, `cluster/agent/test_store_monitor.py` |
| SIGTERM moves or restarts jobs without repeating work | **Check**, for the output; `cluster/coordinator/test_planned_events.py`, `cluster/agent/test_agent.py` |
| Jobs outlive a [zone](../docs/deployment.md#zones), and replacements go to the others | **Check**; `cluster/test_zones.py`, `control/test_zones.py`, `cluster/controller/test_zones.py` |
| A standby controller takes over; a crash loses no job, setting or node record | **Check**; `cluster/controller/test_successor.py`, `cluster/controller/test_archive.py`, `cluster/controller/test_request_outcomes.py` |
| Confirmed output survives a power loss | **Power loss**, on SQLite and a directory; `storage/test_object_store.py` |
| `freshness_s` is an upper bound, and survives stalls, rollbacks and takeovers | **Check**; `cluster/coordinator/test_freshness.py`, `engine/operators/test_unread_age.py` |

## [Jobs](../docs/jobs.md) and [state](../docs/state.md)

| Promise | Covered by |
| --- | --- |
| Output does not depend on parallelism, shifts or rescales | **Check**, **queries**; `engine/worker/test_determinism.py`, `engine/worker/test_shifts.py` |
| A value reads back as written, or the job fails before the commit. Output takes the standard types | `records/test_values.py`, `records/test_random_values.py`, `records/test_output_values.py`, `engine/test_state_identity.py` |
| Records and results are copies, also on the fast path for field expressions | `records/test_result_copies.py`, `records/test_exclusive_records.py`, `engine/worker/test_source_chain.py`, `engine/operators/test_field_usage.py` |
| A source skips only fields that the job does not read | `engine/worker/test_source_chain.py`, `engine/operators/test_field_usage.py` |
| `MapState` and `ListState` behave like `dict` and `list`, and a record costs only its elements | **Check**; `engine/collections/`, `cluster/test_collections.py` |
| `ttl_s` expires state by the watermark; processing timers fire once, without input | **Check**; `engine/collections/test_expiry_and_timers.py` |
| Windows emit once, and timers fire in order, when the watermark reaches them. Late records are dead letters | **Check**; `engine/worker/test_event_time.py`, `engine/worker/test_timer_watermarks.py`, `engine/worker/test_late_records.py` |
| Sliding windows, sessions and combined windows equal their definitions | **Queries**; **check**, for a combined window; `engine/operators/test_window_shapes.py`, `engine/operators/test_combining.py` |
| Joins emit each pair once; lookups find the latest row, or that of their time | **Queries**; `engine/operators/test_joins.py`, `engine/operators/test_tables.py`, `connectors/kafka/test_tables.py` |
| Idle partitions stop holding the watermark, and fast clocks do not move it | `cluster/coordinator/test_idleness.py`, `connectors/test_event_order.py`, `engine/operators/test_truncated_lookahead.py` |
| Input in time order gives the same output live and in a replay; `sort_by_time` orders the rest | **Check**, for one join; `engine/worker/test_replay.py`, `engine/worker/test_in_band_order.py` |
| A bounded job fires everything, publishes it, finishes, and can resume | `cluster/test_bounded_jobs.py`, `connectors/test_bounded_files.py`, `connectors/kafka/test_end.py` |
| Async functions keep their order, `concurrency` and `timeout_s`; `setup` delays no record | **Check**, for the order; `engine/operators/test_asynchronous.py`, `engine/worker/test_progress.py` |
| An error names its operator and record. With `on_error="dead_letter"`, the call has no effect | **Check**; `engine/operators/test_record_errors.py`, `engine/operators/test_timer_replay.py` |
| Batch functions keep the source order and the types of columns | `records/test_batch_fields.py`, `records/test_mixed_numbers.py`, `engine/operators/test_operators.py` |
| State may exceed memory, is checksummed, and uploads only changes | `engine/state/test_store.py`, `engine/state/test_model.py`, `engine/operators/test_keyed_state.py` |
| [`streamscale.testing`](../docs/testing.md) runs a job with the real operators | `test_testing.py` |
| The examples, and those of the manual, give right output | `examples/`, `engine/test_documented_jobs.py` |

## [Connectors](../docs/connectors.md)

| Promise | Covered by |
| --- | --- |
| A malformed record is one dead letter with its position | `connectors/test_source_conformance.py`, `connectors/test_json_lines.py` |
| Files are read once and in order through rotations, copies and compression, whatever their line ends | **Check**, for renaming and `copytruncate`; `connectors/test_file_rotation.py`, `connectors/test_random_rotations.py`, `connectors/test_file_copies.py`, `connectors/test_file_archives.py`, `connectors/test_json_lines.py` |
| Deleted, truncated or edited input fails the job or gives a warning | `connectors/test_file_contract.py`, `connectors/test_file_losses.py`, `connectors/test_file_removals.py` |
| Kafka is read once with `read_committed`, from `start`, including added partitions | **Check**; `connectors/kafka/test_source.py`, `connectors/kafka/test_added_partitions.py` |
| Expired offsets, a truncation or a re-created topic fail the job, or are read once with `skip_deleted` | `connectors/kafka/test_source.py`, `connectors/kafka/test_broker_failures.py`, `connectors/test_kafka_logs.py` |
| The consumer group has only committed offsets; the listed ACLs suffice | `connectors/kafka/test_consumer_group.py`, `connectors/kafka/test_security.py` |
| Avro and Protobuf values are converted, and a registry's outage makes no dead letter | `connectors/kafka/test_formats.py` |
| `JobSource` delivers each record once, in key order, with its watermark, and reports deleted output | **Check**; `connectors/test_job_source.py`, `cluster/test_chained_jobs.py` |
| Every sink publishes only committed output, once and in key order | **Check**, for JSON Lines, rolled files, PostgreSQL and Kafka; `connectors/test_sink_conformance.py`, `connectors/kafka/test_sink.py` |
| Files appear atomically, sort in commit order, and may be consumed. Parquet refuses lossy values | **Check**, for JSON Lines; `connectors/test_file_cursors.py`, `connectors/test_rolled_files.py`, `connectors/test_sinks.py`, `connectors/test_shared_directory.py` |
| PostgreSQL upserts follow the source order, respect foreign keys, and get lost rows again | **Check**, with failovers; `connectors/test_postgres_upserts.py`, `connectors/test_postgres_foreign_keys.py`, `connectors/test_postgres_failover.py` |
| A rejected record stalls its sink until `repair-sink` makes it one dead letter | `connectors/test_sink_conformance.py`, `cluster/test_sink_repair.py` |
| A sink that is ahead of a restored store stalls, and `--rewind` leaves each record once, or says that it cannot | **Check**; `connectors/test_publisher.py`, `connectors/test_rewind_plan.py`, `connectors/test_postgres_transactions.py` |
| A changed destination gets only later output, and loses none | `connectors/test_sink_repairs.py`, `connectors/test_postgres_moves.py` |
| A custom sink's calls of built-in sinks write each record once | `connectors/test_custom_sink_calls.py`, `connectors/test_destination_calls.py` |

## [Autoscaling](../docs/autoscaling.md), [scheduling](../docs/scheduling.md) and [rescaling](../docs/rescaling.md)

The tests in `autoscaler/`, `control/`, `scheduler/` and `expectations/` run no cluster.

| Promise | Covered by |
| --- | --- |
| The target utilization follows the freshness budget and the machines' speed variation | `autoscaler/test_headroom.py`, `control/test_fluctuating_nodes.py`, `expectations/test_random_incidents.py` |
| Trends, daily and weekly patterns and schedules have capacity in time | `autoscaler/test_default_policy.py`, `autoscaler/test_weekly_pattern.py`, `autoscaler/test_controls.py` |
| Flushes, batches, cold caches and rare slow calls cause no lasting scale-up | `autoscaler/test_estimate.py`, `autoscaler/test_batches.py`, `autoscaler/test_constant_traffic.py` |
| A backlog gets at most the tabulated size, and returns it | `autoscaler/test_estimate.py`, `control/test_claims.py`, `control/test_loop.py` |
| A hold is listed, ends at its limit, and is deleted with its job | `autoscaler/test_traffic.py`, `control/test_spike_slots.py`, `cli/test_holds.py` |
| Hot keys, hot partitions and external limits are named, and get no useless subtasks | `autoscaler/test_prior_art.py`, `autoscaler/test_external_limit.py` |
| Bounds, quotas, pauses, advice and manual rescales are obeyed | **Check**, for bounds and manual rescales; `autoscaler/test_controls.py`, `cli/test_commands.py` |
| `static`, `whole-job` and `flink-rules` follow their rules | `autoscaler/test_controls.py`, `autoscaler/test_flink_rules.py`, `scenario/test_sizing.py` |
| A live rescale does not stop the job, and a failure in any phase loses nothing | **Check**; `cluster/coordinator/test_job.py`, `cluster/coordinator/test_interim_interleavings.py`, `cluster/test_interim_assignment.py` |
| Shifts relieve a slow worker without a controller, and loans survive rollbacks | **Check**; `cluster/test_shifts.py`, `cluster/test_rollback_loans.py`, `cluster/coordinator/test_shift_interleavings.py` |
| Downloads yield to records and checkpoints | `cluster/coordinator/test_download_pacing.py`, `engine/state/test_read_limiter.py` |
| Slow nodes are found and left; hot keys make no node slow | `control/test_node_speeds.py`, `control/test_stragglers.py`, `scenario/bench/test_steal.py` |
| A job moves when that pays; empty nodes are released; the cluster stays within its limits | **Check**, for the release; `control/test_loop.py`, `control/test_migration.py`, `scheduler/` |
| Small jobs share epochs and bundles, and idle ones are only polled | `cluster/coordinator/test_long_epochs.py`, `cluster/agent/test_epoch_queue.py`, `cluster/test_fleet.py` |

## [Teams](../docs/teams.md) and [access](../docs/operations.md#access)

| Promise | Covered by |
| --- | --- |
| `apply` is authoritative, validates first, and leaves unchanged jobs alone | `cli/test_apply.py`, `cli/test_fleet_file.py` |
| A job gets the packages of its lock file; a missing import is refused | `cli/test_requirements.py`, `cluster/agent/test_packages.py` |
| Quotas and priorities give slots in the stated order | `cluster/test_quotas.py`, `control/test_priorities.py` |
| A preempted job commits, and resumes from there | **Preemption**; `cluster/test_quotas.py`, `control/test_preemption.py` |
| Every port needs its token, and TLS off loopback. A viewer only reads, and a team sees only its jobs | `cluster/test_access.py`, `transport/test_connection.py`, `cluster/controller/test_http_server.py`, `cluster/controller/test_team_tokens.py`, `cli/test_team_credentials.py` |
| Text from job code reaches neither a viewer nor a role's log; the controller runs no job code | `test_redaction.py`, `cluster/test_job_text.py`, `cluster/controller/test_http_server.py` |

## [Commands](../docs/cli.md), [backups](../docs/backup.md) and [upgrades](../docs/upgrades.md)

| Promise | Covered by |
| --- | --- |
| `read` prints each record once, follows through outages, and reports each gap | **Check**; `cli/test_interrupted_reads.py`, `cli/test_unreadable_parts.py` |
| Committed output never changes; retention removes only old, published output; garbage collection removes nothing needed | **Check**; `checkpoint/test_garbage.py`, `checkpoint/test_expiry_clock.py` |
| `history` agrees with the log, and each rescale has one outcome | **Check**; `cluster/controller/test_request_outcomes.py` |
| `status`, `explain`, `logs`, the saving, the metrics and the dashboard report what the manual lists | `cli/test_commands.py`, `cluster/controller/test_tracked_job.py`, `cluster/controller/test_reported_figures.py`, `cluster/controller/test_http_server.py`, `web/` |
| `state`, `profile` and counters [look inside a job](../docs/inspection.md) | `cli/test_state.py`, `cli/test_profile.py`, `cli/test_counters.py` |
| A repeated or delayed request applies at most once | `cluster/controller/test_change_tokens.py` |
| A new version keeps state, offsets and options. One that would lose data or change a key is refused | **Check**, for compatible versions; `cli/test_upgrades.py`, `cli/test_dropped_data.py`, `submission/test_key_edits.py`, `engine/state/test_schema.py` |
| Own modules and files are shipped | `submission/test_packaging_jobs.py` |
| `rollback` restores code, and with `--state` the savepoint, unless its input is gone | **Check**, without `--state`; `cli/test_upgrades.py`, `cli/test_rollback_input.py` |
| `cancel` keeps data; `delete` frees it, also on a full store | **Check**, for `cancel`; `cli/test_upgrades.py`, `checkpoint/test_full_store.py` |
| Either store can be restored, and the metadata store can be lost | **Check**; `cluster/test_backup.py` |
| Damage is named, and a copy or `repair` resolves it | `cluster/test_backup.py`, `checkpoint/test_log.py`, `checkpoint/test_lost_entries.py` |
| What earlier releases stored opens whole | `compatibility/` |
| Roles upgrade one at a time, and a held upgrade can be undone | **Check**, with restarts on another build; `cluster/test_rolling_upgrade.py`, `cluster/test_upgrade_interleavings.py` |
| `up` leaves no process, and resumes its jobs | `cli/test_up.py` |
| Node providers leak no machine, and replace failed starts | `cluster/controller/test_nodes.py`, `cli/test_roles.py`, `cluster/providers/` |
| The [Helm chart](../docs/kubernetes.md) survives evictions and upgrades, and removes its pods | `kubernetes/test_chart.py` |
| A wheel installs and runs the demo | `test_packaging.py` |
| `bench` counts every lost, repeated, reordered or wrong record; invalid scenarios are refused | `scenario/checker/`, `scenario/test_reader.py`, `scenario/test_curve.py` |
| [Flink jobs](../docs/flink.md) get the same policy; forward pairs stay equal; without `--apply` nothing is written; `--report` counts only what it can replay | `flink/test_job.py`, `flink/test_command.py`, `flink/test_real_cluster.py`, `flink/test_older_versions.py` |

## Promises that nothing covers

| Promise | What exists instead |
| --- | --- |
| P1 to P3 under faults with skewed clocks, TLS, a failing Kafka broker, Parquet or `rollback --state` | Tests of each by itself, but no run that mixes it with other faults |
| P1 to P4 under overlapping faults, for operators with over 4 subtasks or on several machines | Seeded interleavings, and benchmarks with a single fault and checked output |
| A number that bounds a rescale's lag window, and the accuracy of the reported pause and window | The manual gives no number |
| The budget of 86 s a day, on machines | Simulations, and compressed days |
| An upgrade from 0.6 to the next release | A build that is derived from this one. A wide job's upgrade has not run |
| Durability of etcd, MinIO and PostgreSQL in a power loss | It is a precondition |
| Amazon S3, Confluent's registry, a container runtime, the image build, the Flink operator | MinIO, Apicurio, a test kubelet and a mock |
| `PostgresSink` behind PgBouncer | No test starts one. `connectors/test_sinks.py` checks that settings last one transaction |
| The timeouts of 120 s for a path that drops some packets | Nothing that waits for them |
| The alerts fire at their thresholds | `promtool` checks their syntax, and a test that their metrics exist |
| The systemd units start a cluster | `cluster/agent/test_systemd_unit.py` reads one of them |
| "Watch it scale": a scale-up within about 20 s, and a scale-down after a minute or two | The same policy in simulations, and `cluster/controller/test_service.py` |
| The limits of 31 sources, 32,768 key groups, offsets below 2⁴⁵, 1 GiB for a value, and a team's 100 tokens and 8 concurrent reads | The search found no test at these limits |
| `streamscale flink` follows no redirect; `STREAMSCALE_LOG_LEVEL` | The search found no test |

The [known issues](../docs/known-issues.md) are the promises that are known to be missed. Each has a test that is expected to fail, which `test_expected_failures.py` enforces.
