"""Prints Markdown tables of where the time of a traced run went. Times are seconds from the start of the traffic."""

from collections import Counter, defaultdict

import numpy as np

from benchmarks.full_size.critical_path import CAUSES, CriticalPath, count_workers_with_several_groups
from benchmarks.full_size.host_sampling import CPU_MODES, PROCESS_ROLES
from benchmarks.full_size.trace_archive import read_tables

QUANTILES = (0.5, 0.9, 1.0)
TIMELINE_ROW_COUNT = 40
HOST_RATES = (
    *(f"{name}_s" for name in (*CPU_MODES, *PROCESS_ROLES, "disk_busy")),
    *(f"{name}_mb" for name in ("read", "written", "sent", "received")),
)


def print_table(header, rows):
    print()
    for cells in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, cells)), "|")


def format_times(times_s):
    return " / ".join(f"{time_s:.2f}" for time_s in times_s)


def group_rows(table, *names):
    """Return the rows of each distinct value of the columns, in their order."""
    indexes = defaultdict(list)
    for index, key in enumerate(zip(*(table[name].tolist() for name in names), strict=True)):
        indexes[key].append(index)
    return {key: table[each] for key, each in indexes.items()}


def compute_finish_quantiles(rows, start_s):
    """Return the times from start_s until 50%, 90% and all of the nodes had their last row."""
    return np.quantile(list(dict(zip(rows.node, rows.time_s, strict=True)).values()), QUANTILES) - start_s


class RunAnalysis:
    def __init__(self, directory, target_s):
        self._tables, self._target_s = read_tables(directory), target_s
        if missing := {"progress", "commit", "task"} - self._tables.keys():
            raise SystemExit(f"the archives below {directory} have no events of the kinds {sorted(missing)}")
        progress = self._tables["progress"]
        self._origin_s = progress.time_s[0] - progress.run_time_s[0]
        self.duration_s = progress.run_time_s[-1]
        self._operators = {row.name: row for row in self._tables["operator"]}

    def print_timeline(self):
        step_s, rows = 10 * np.ceil(self.duration_s / TIMELINE_ROW_COUNT / 10), []
        for from_s in np.arange(0, self.duration_s - 1, step_s):
            to_s = min(from_s + step_s, self.duration_s)
            samples, commits = (self._select_rows(kind, from_s, to_s) for kind in ("progress", "commit"))
            if len(samples):
                rows.append(
                    [
                        f"{from_s:.0f}",
                        f"{samples.source_rate.mean():,.0f}",
                        f"{self._measure_event_rate(from_s, to_s):,.0f}",
                        f"{self._measure_counter_rate('epoch', from_s, to_s):.1f}",
                        f"{len(commits) / (to_s - from_s):.1f}",
                        f"{commits.segment_bytes.sum() / 1e6 / (to_s - from_s):.0f}",
                        format_times([np.median(samples.freshness_s), samples.freshness_s.max()]),
                        samples.node_count[-1],
                        samples.subtask_count[-1],
                    ]
                )
        rates = ["Input/s", "Committed/s", "Epochs/s", "Commits/s", "State MB/s"]
        print_table(["From", *rates, "Freshness: median / max", "Nodes", "Subtasks"], rows)

    def print_transitions(self):
        rows = [
            [
                f"{row.start_time_s - self._origin_s:.0f}",
                *(row.outcome, row.subtasks, f"{row.moved_bytes / 1e9:.1f}", f"{row.duration_s:.1f}", row.phases),
            ]
            # The log can repeat a rescale's final record.
            for row in {row.start_time_s: row for row in self._tables.get("rescale", ())}.values()
        ]
        print_table(["Rescale at", "Outcome", "Subtasks", "GB moved", "Seconds", "Phases"], rows)
        commits, deploys, first_tasks = (self._tables[kind] for kind in ("commit", "deploy", "first_task"))
        for attempt in np.unique(commits.attempt)[1:]:
            previous_s, first_s = (
                commits.time_s[commits.attempt < attempt][-1],
                commits[commits.attempt == attempt][0].time_s,
            )
            steps = {"Deployed": deploys} | {
                f"`{name}` has run": first_tasks[first_tasks.operator == row["index"]]
                for name, row in self._operators.items()
                if row.group == name
            }
            rows = [
                [label, format_times(compute_finish_quantiles(selected, previous_s))]
                for label, table in steps.items()
                if len(selected := table[(table.attempt == attempt) & (table.time_s <= first_s)])
            ]
            title = f"Attempt {attempt}, from the last commit at {previous_s - self._origin_s:.1f} s"
            print_table([title, "50% / 90% / last"], [*rows, ["First commit", f"{first_s - previous_s:.2f}"]])

    def print_period(self, from_s, to_s):
        samples, rate = self._select_rows("progress", from_s, to_s), self._measure_event_rate(from_s, to_s)
        print(
            f"\n## {from_s:.0f} to {to_s:.0f} s\n\n"
            f"{rate:,.0f} of {samples.source_rate.mean():,.0f} events/s on {samples.node_count.mean():.1f} nodes "
            f"(at most {samples.node_count.max()}), with {self._tables['commit'].state_bytes.max() / 1e9:.1f} GB. "
            f"Freshness p50 / p99 / max: {format_times(np.quantile(samples.freshness_s, [0.5, 0.99, 1]))} s; "
            f"{np.mean(samples.freshness_s <= self._target_s):.1%} within {self._target_s:g} s."
        )
        self._print_stages(from_s, to_s)
        self._print_critical_path(from_s, to_s)
        self._print_workers(from_s, to_s, rate)
        self._print_hosts(from_s, to_s)

    def _select_rows(self, kind, from_s, to_s):
        table = self._tables[kind]
        return table[(table.time_s >= self._origin_s + from_s) & (table.time_s < self._origin_s + to_s)]

    def _measure_counter_rate(self, column, from_s, to_s):
        commits = self._tables["commit"]
        first, last = np.interp([from_s, to_s], commits.time_s - self._origin_s, commits[column])
        return (last - first) / (to_s - from_s)

    def _measure_event_rate(self, from_s, to_s):
        return self._measure_counter_rate("event_count", from_s, to_s)

    def _print_stages(self, from_s, to_s):
        commits = self._select_rows("commit", from_s, to_s)
        start_s = commits.cut_time_s.min(initial=np.inf) - self._origin_s - 1
        tasks = group_rows(self._select_rows("task", start_s, to_s), "attempt", "epoch", "operator")
        uploads = group_rows(self._tables["upload"], "attempt", "epoch") if "upload" in self._tables else {}
        finishes, typical, last, last_nodes = defaultdict(list), defaultdict(list), defaultdict(list), Counter()
        for commit in commits:
            stages = {
                name: tasks.get((commit.attempt, commit.epoch, row["index"])) for name, row in self._operators.items()
            }
            if any(rows is None for rows in stages.values()):
                continue
            for name, rows in stages.items():
                finishes[name].append(compute_finish_quantiles(rows, commit.cut_time_s))
                input_s = rows.time_s - rows.task_s - rows.queue_s - commit.cut_time_s
                parts = np.column_stack([input_s, rows.queue_s, rows.task_s, rows.cpu_s, rows.record_count])
                typical[name].append(np.median(parts, axis=0))
                last[name].append(parts[-1])
                last_nodes[rows.node[-1]] += 1
            if (rows := uploads.get((commit.attempt, commit.epoch))) is not None:
                finishes["Uploaded, all branches"].append(compute_finish_quantiles(rows, commit.cut_time_s))
            finishes["Committed and read"].append([commit.time_s - commit.cut_time_s])
        if not finishes:
            print("\nThe period has no traced checkpoint.")
            return
        means = {name: np.mean(each, axis=0) for name, each in finishes.items()}
        path, rows = self._find_slowest_path(means), []
        for name in path:
            workers = (np.mean(each[name], axis=0) for each in (typical, last))
            cells = [f"{format_times(each[:-1])}; {each[-1]:.0f}" for each in workers]
            rows.append([f"`{name}`", format_times(means[name]), *cells])
        rows += [[name, format_times(each), "", ""] for name, each in means.items() if name not in self._operators]
        group_ends = {self._operators[name].group: means[name] for name in path}.values()
        rows.append(["Sum of the long tails", f"{sum(each[2] - each[1] for each in group_ends):.2f}", "", ""])
        rows.append(
            ["Sum of the median tasks", f"{sum(np.mean(typical[name], axis=0)[2] for name in path):.2f}", "", ""]
        )
        title = f"Slowest path, mean of {len(finishes[path[0]])} checkpoints"
        print_table(
            [title, "50% / 90% / last node", "Median worker: input / queue / task / CPU; records", "Last worker"], rows
        )
        shares = (f"{node} {count / last_nodes.total():.0%}" for node, count in last_nodes.most_common(6))
        print(f"\nMost often last: {', '.join(shares)}.")

    def _print_critical_path(self, from_s, to_s):
        if not {"epoch", "admission", "completion"} <= self._tables.keys():
            return
        tasks = self._select_rows("task", from_s, to_s)
        if worker_count := count_workers_with_several_groups(tasks, self._operators.values()):
            print(f"\nNo critical path: {worker_count} workers host several forward groups during this period.")
            return
        times_s = CriticalPath(self._tables).attribute_time(self._origin_s + from_s, self._origin_s + to_s)
        total_s = sum(times_s.values()) or 1.0
        groups = list(dict.fromkeys(row.group for row in self._operators.values()))
        shares = np.array([[times_s[group, cause] / total_s for cause in CAUSES] for group in groups])
        rows = [(f"`{group}`", each) for group, each in zip(groups, shares, strict=True) if each.sum() > 0.03]
        rows = [
            [label, *(f"{share:.1%}" for share in (*each, each.sum()))]
            for label, each in [*rows, ("All groups", shares.sum(axis=0))]
        ]
        print_table([f"Critical path, {total_s:.0f} s", *CAUSES, "Sum"], rows)

    def _find_slowest_path(self, means):
        path, candidates = [], list(self._operators)
        while candidates:
            path.insert(0, max(candidates, key=lambda name: means[name][-1]))
            candidates = self._operators[path[0]].upstreams.split()
        return path

    def _print_workers(self, from_s, to_s, event_rate):
        workers = group_rows(self._select_rows("worker", from_s, to_s), "node", "process").values()
        if not workers:
            return
        names = [name for name in self._tables["worker"].dtype.names if name.endswith("_s")]
        totals = {name: np.array([rows[name].sum() for rows in workers]) for name in names}
        durations_s = totals["duration_s"]
        times_s = {
            "In the operators' functions": totals["operator_s"],
            "The engine's part of tasks": totals["task_s"] - totals["operator_s"],
            "Outside tasks: waiting for input, or for the slot budget": durations_s - totals["task_s"],
            "Beside those: the slot budget's delays": totals["budget_s"],
            "CPU in tasks": totals["task_cpu_s"],
            "CPU of the compute thread outside tasks": totals["thread_cpu_s"] - totals["task_cpu_s"],
            "CPU of the other threads": totals["process_cpu_s"] - totals["thread_cpu_s"],
            "The compute thread's wait for a core": totals["core_wait_s"],
        }
        rows = [
            [label, f"{each.sum() / durations_s.sum():.1%}"]
            + [f"{share:.1%}" for share in np.quantile(each / durations_s, [0.9, 1])]
            for label, each in times_s.items()
        ]
        print_table([f"Share of the time of {len(workers)} workers", "Mean", "90%", "Maximum"], rows)
        worker_count, busy_count = durations_s.sum() / (to_s - from_s), totals["task_s"].sum() / (to_s - from_s)
        print(
            f"\nTask time per event: {1e3 * busy_count / max(event_rate, 1):.2f} ms. "
            f"The limit of {worker_count:.0f} busy workers: {event_rate * worker_count / busy_count:,.0f} events/s."
        )

    def _print_hosts(self, from_s, to_s):
        if "host" not in self._tables:
            return
        roles = defaultdict(list)
        for (role, _), rows in group_rows(self._select_rows("host", from_s, to_s), "role", "host").items():
            if duration_s := rows.time_s[-1] - rows.time_s[0]:
                rates = [(rows[name][-1] - rows[name][0]) / duration_s for name in HOST_RATES]
                roles[role].append([*rates, rows.used_memory_mb.max() / 1e3, rows.free_disk_mb.min() / 1e3])
        labels = [name.removesuffix("_s").replace("_mb", " MB/s") for name in HOST_RATES]
        rows = [
            [label]
            + [
                format_times([np.min(column), np.mean(column), np.max(column)])
                for column in (np.array(each)[:, index] for each in roles.values())
            ]
            for index, label in enumerate([*labels, "used memory GB", "free disk GB"])
        ]
        titles = [f"{len(each)} {role}" for role, each in roles.items()]
        print_table(["Per host, in cores unless stated: min / mean / max", *titles], rows)


def print_analysis(options):
    analysis = RunAnalysis(options.directory, options.target_s)
    analysis.print_timeline()
    analysis.print_transitions()
    for from_s, to_s in options.periods or [(analysis.duration_s / 4, analysis.duration_s)]:
        analysis.print_period(from_s, min(to_s, analysis.duration_s))
