// The dashboard's pages. Each has an element, the API paths that it reads, and update(...responses).
"use strict";

const STATE_TONES = {
  running: "good", ready: "good", committed: "good",
  rescaling: "idle", starting: "idle", requested: "idle", draining: "idle",
  pending: "warning", aborted: "warning",
  stalled: "bad", failing: "bad", unknown: "bad", unhealthy: "bad", lagging: "bad", lost: "bad", crash: "bad",
};
const UNHEALTHY_CONDITIONS = ["failing", "stalled", "unknown", "unhealthy"];
const PROBLEM_CONDITIONS = [...UNHEALTHY_CONDITIONS, "lagging", "pending"]; // in the order in which jobs are listed
const MAX_LISTED_HOLD_COUNT = 5;
const SHORT_PAGE_ROW_COUNT = 10;
const RECOVERY_NOTICE_S = 60; // a recovery can be over between two refreshes

function createStateBadge(state) {
  return createBadge(state, STATE_TONES[state] ?? "neutral");
}

function createMeter(fraction, text = formatPercent(fraction), tone = getLoadTone(fraction)) {
  const fill = createElement("span", { style: { width: formatPercent(Math.min(1, fraction ?? 0)) } });
  return [createElement("span", { class: `meter ${tone}` }, fill), text];
}

function getTeamName(jobName) {
  return jobName.slice(0, Math.max(0, jobName.indexOf(".")));
}

function isOverFreshnessTarget(job) {
  return job.freshness_s > job.freshness_target_s;
}

// The same as JobStatus.condition.
function getCondition(job) {
  if (!["running", "rescaling"].includes(job.state)) return job.state;
  return job.has_input_warning ? "unhealthy" : isOverFreshnessTarget(job) ? "lagging" : job.state;
}

function isUnhealthy(job) {
  return UNHEALTHY_CONDITIONS.includes(getCondition(job));
}

function getProblemRank(job) {
  const index = PROBLEM_CONDITIONS.indexOf(getCondition(job));
  return index >= 0 ? index : PROBLEM_CONDITIONS.length + ["cancelled", "finished"].includes(job.state);
}

function createBanner(key, tone, text) {
  return text ? createElement("pre", { class: `banner ${tone}`, "data-key": key }, text) : null;
}

function describeSaving({ saving_basis: basis }) {
  const slotNodeCount = basis.mean_static_slots / basis.node_slot_count;
  const otherNodeCount = basis.mean_static_node_count - slotNodeCount;
  const sources = [
    basis.mean_stated_slots > 0 && `${formatCount(basis.mean_stated_slots)} slots that users stated with --static-slots`,
    basis.mean_measured_slots > 0 && `${formatCount(basis.mean_measured_slots)} slots for the sustained peak of the measured load`,
  ].filter(Boolean).join(", and ");
  const late = basis.mean_late_slots >= 0.01 ? `, less ${formatCount(basis.mean_late_slots)} for the time in which jobs were late or failing` : "";
  return `In the last ${formatDuration(Math.round(basis.period_s))} the cluster held ${basis.mean_node_count.toFixed(1)} nodes on average. ` +
    `Without autoscaling it would have held ${basis.mean_static_node_count.toFixed(1)}` +
    (sources ? `: ${sources}${late}. That fills ${slotNodeCount.toFixed(1)} nodes of ${basis.node_slot_count} slots.` : ".") +
    (sources && otherNodeCount >= 0.05 ? ` Memory, disks and whole nodes add ${otherNodeCount.toFixed(1)}.` : "");
}

function describeHold(hold) {
  return `${formatCount(hold.slots)} ${hold.location === "job" ? "reserved" : "spare"} slots for job ${hold.job}, after its ` +
    `${hold.incident} at ${formatZonedTime(hold.incident_time_s)}. Released at ${formatZonedTime(hold.expiry_time_s)} unless it recurs.`;
}

// Describes the latest failure, while the job recovers from it and shortly afterwards.
function describeRecovery(status, history, nowS) {
  const crash = history.findLast((entry) => entry.action === "crash");
  if (!crash) return "";
  const recovery = history.findLast((entry) => entry.action === "recovery" && entry.time_s >= crash.time_s);
  const failure = `${formatZonedTime(crash.time_s)}: ${crash.reason.split("\n")[0]}`;
  if (!recovery) return ["starting", "stalled"].includes(status.state) ? `Recovering from a failure at ${failure}` : "";
  return nowS - recovery.time_s < RECOVERY_NOTICE_S ? `Recovered from a failure at ${failure}` : "";
}

function createNumberColumn(title, key, format) {
  return { title, sortKey: key, class: "number", render: (row) => format(row[key]) };
}

const JOB_COLUMNS = [
  { title: "Job", sortKey: "name", render: (job) => createElement("a", { href: `#/jobs/${job.name}` }, job.name) },
  { title: "State", sortKey: "problem_rank", render: (job) => [
    createStateBadge(getCondition(job)),
    job.state === "pending" && createElement("div", { class: "muted note" }, job.reason),
  ] },
  { title: "Backend", sortKey: "backend", render: (job) => job.backend },
  { title: "Autoscaling", sortKey: "autoscaling", render: (job) => job.autoscaling },
  createNumberColumn("Traffic", "source_rate", formatRate),
  createNumberColumn("Backlog", "backlog", formatCount),
  createNumberColumn("Rejected", "dead_letter_count",
    (count) => createElement("span", { class: count ? "toned warning" : null }, formatCount(count))),
  createNumberColumn("Subtasks", "subtask_count", formatCount),
  createNumberColumn("Slots", "reserved_slots", (slots) => slots.toFixed(2)),
  {
    title: "Freshness", sortKey: "freshness_s", class: "number",
    render: (job) => createElement("span", { class: isOverFreshnessTarget(job) ? "toned bad" : null }, formatDuration(job.freshness_s)),
  },
];

const TEAM_COLUMNS = [
  { title: "Team", sortKey: "name", render: (team) => createElement("a", { href: `#/teams/${team.name}` }, team.name) },
  createNumberColumn("Jobs", "job_count", formatCount),
  createNumberColumn("With problems", "problem_count", (count) => createElement("span", { class: count ? "toned bad" : null }, count)),
  {
    title: "Reserved slots", sortKey: "reserved_slots",
    render: ({ reserved_slots: slots, settings: { slot_quota: quota } }) =>
      (quota ? createMeter(slots / quota, `${slots.toFixed(2)} of ${quota}`) : slots.toFixed(2)),
  },
  createNumberColumn("Node time", "node_time_s", (timeS) => formatDuration(Math.round(timeS))),
  createNumberColumn("Saved", "saving", (saving) => formatPercent(saving)),
];

const NODE_NAME_COLUMNS = [
  { title: "Node", sortKey: "node_id", render: (node) => node.node_id },
  { title: "State", sortKey: "state", render: (node) => createStateBadge(node.state) },
];
const SPEED_COLUMN = createNumberColumn("Speed", "speed",
  (speed) => createElement("span", { class: speed < 1 ? "toned warning" : null }, formatPercent(speed)));

const JOB_NODE_COLUMNS = [
  ...NODE_NAME_COLUMNS,
  createNumberColumn("Subtasks", "subtask_count", formatCount),
  createNumberColumn("Slots", "reserved_slots", (slots) => slots.toFixed(2)),
  { title: "Busiest worker", sortKey: "max_busy_fraction", render: (node) => createMeter(node.max_busy_fraction) },
  SPEED_COLUMN,
];

const LOAD_COLUMNS = [
  { title: "Forward group", render: (row) => row.group },
  createNumberColumn("Workers", "worker_count", formatCount),
  ...[["Lowest", "minimum"], ["Median", "median"], ["Highest", "maximum"]]
    .map(([title, key]) => ({ title, sortKey: key, render: (row) => createMeter(row[key]) })),
  { title: "Busiest on", render: (row) => row.busiest_node_id },
];

const NODE_COLUMNS = [
  ...NODE_NAME_COLUMNS,
  {
    title: "Reserved slots", sortKey: "reserved_slots",
    render: (node) => createMeter(
      node.reserved_slots / (node.slot_count || 1), `${node.reserved_slots.toFixed(2)} of ${node.slot_count}`, "idle"),
  },
  SPEED_COLUMN,
  { title: "Jobs", class: "number", render: (node) => node.jobs.length },
  { title: "Held for", class: "number", render: (node) => formatDuration(Math.round(node.age_s)) },
];

const OPERATOR_COLUMNS = [
  { title: "Operator", render: (row) => row.operator },
  createNumberColumn("Demand", "demand_rate", formatRate),
  createNumberColumn("True rate per subtask", "true_rate", formatRate),
  { title: "Utilization", render: (row) => createMeter(row.utilization) },
  createNumberColumn("Parallelism", "current_parallelism", String),
  createNumberColumn("Recommended", "recommended_parallelism", String),
  createNumberColumn("State size", "state_bytes", formatBytes),
  {
    title: "Bound by", class: "wrap",
    render: (row) => [row.constraint.replaceAll("_", " "), " ", createElement("span", { class: "muted" }, row.detail)],
  },
];

const HISTORY_COLUMNS = [
  { title: "Time", render: (entry) => formatZonedTime(entry.time_s) },
  {
    title: "Action",
    render: (entry) => (entry.action === "crash"
      ? createStateBadge(entry.action)
      : [entry.action, " ", entry.outcome && createStateBadge(entry.outcome)]),
  },
  {
    title: "Change",
    render: (entry) => Object.entries(entry.changes)
      .map(([group, [before, after]]) => createElement("div", {}, `${group} ${before} → ${after}`)),
  },
  { title: "Reason", class: "wrap", render: (entry) => [entry.reason, createElement("div", { class: "muted" }, entry.outcome_reason)] },
  { title: "Pause", class: "number", render: (entry) => formatDuration(entry.pause_s) },
  { title: "Lag window", class: "number", render: (entry) => formatDuration(entry.lag_window_s) },
  { title: "Moved", class: "number", render: (entry) => formatBytes(entry.bytes_moved) },
];

class FleetPage {
  title = "Fleet";
  paths = ["cluster", "timeline", "jobs", "nodes", "teams"];
  teamName = ""; // empty for all jobs
  jobs = [];
  tileFilter = null; // the predicate of the pressed tile
  tiles = createElement("div", { class: "tiles" });
  charts = new TimelineCharts(["source_rate", "node_count", "freshness_s", "backlog"], TIME_AXES.unix);
  jobTable = new PagedTable(JOB_COLUMNS, "No matching jobs.", "name", "problem_rank");
  nodeTable = new PagedTable(NODE_COLUMNS, "No nodes are held.", "node_id", "node_id");
  teamTable = new PagedTable(TEAM_COLUMNS, "There is no such team.", "name", "name", SHORT_PAGE_ROW_COUNT);
  teamSelect = createElement("select", {
    "aria-label": "Team", onchange: () => { location.hash = this.teamSelect.value ? `#/teams/${this.teamSelect.value}` : "#/"; },
  });
  capacity = createElement("dl");
  search = createElement("input", {
    type: "search", placeholder: "Search name, state or backend", "aria-label": "Search jobs", size: 30,
    oninput: () => this.jobTable.setRows(this.filterJobs(), 0),
  });
  element = createElement("div", { class: "stack" },
    createElement("div", { class: "row spread" }, createElement("h1", {}, this.title), this.teamSelect),
    this.tiles, createCard("Capacity", null, this.capacity), this.charts.element, createCard("Teams", null, this.teamTable.element),
    createCard("Jobs", this.search, this.jobTable.element), createCard("Nodes", null, this.nodeTable.element));

  selectTeam(name) {
    if (name !== this.teamName) this.jobTable.pageIndex = 0;
    this.teamName = name;
  }

  filterJobs() {
    const terms = this.search.value.toLowerCase().split(/\s+/);
    return this.jobs.filter(this.tileFilter ?? Boolean).filter((job) =>
      terms.every((term) => `${job.name} ${getCondition(job)} ${job.backend}`.toLowerCase().includes(term)));
  }

  toggleFilter(predicate) {
    this.tileFilter = this.tileFilter === predicate ? null : predicate;
    this.updateTiles();
    this.jobTable.setRows(this.filterJobs(), 0);
    if (this.tileFilter) this.jobTable.element.parentElement.scrollIntoView({ block: "nearest" });
  }

  createFilterTile(label, value, note, predicate) {
    return createTile(label, value, note, this.jobs.some(predicate) ? "bad" : "", {
      title: "List only these jobs", "aria-pressed": this.tileFilter === predicate, onclick: () => this.toggleFilter(predicate),
    });
  }

  updateTiles() {
    const { cluster, team } = this;
    const saving = team ? team.usage.saving : cluster.machine_saving;
    const freshnessesS = this.jobs.map((job) => job.freshness_s).filter((value) => value != null);
    const formatJobCount = (predicate) => this.jobs.filter(predicate).length.toLocaleString("en");
    updateChildren(this.tiles,
      this.createFilterTile("Unhealthy jobs", formatJobCount(isUnhealthy), `of ${formatJobCount(Boolean)}`, isUnhealthy),
      this.createFilterTile("Worst freshness", formatDuration(freshnessesS.length ? getMaximum(freshnessesS) : null),
        `${formatJobCount(isOverFreshnessTarget)} over target`, isOverFreshnessTarget),
      createTile("Machine time saved", formatPercent(saving),
        `in the last ${formatDuration(Math.round(cluster.saving_basis.period_s))}`, saving > 0 ? "good" : ""),
      team ? [
        createTile("Node time", formatDuration(Math.round(team.usage.node_time_s)),
          `${formatDuration(Math.round(team.usage.static_node_time_s))} without autoscaling`),
        createTile("Reserved slots", formatCount(team.reserved_slots), team.settings.slot_quota ? `quota ${team.settings.slot_quota}` : "no quota"),
      ] : [
        createTile("Nodes", cluster.node_count.toLocaleString("en"), `of at most ${cluster.max_nodes.toLocaleString("en")}`),
        createTile("Reserved slots", formatCount(cluster.reserved_slots), `of ${formatCount(cluster.slot_count)}`),
        createTile("Spare slots", formatCount(cluster.spare_slots), `target ${formatCount(cluster.spare_target_slots)}`),
      ]);
  }

  updateTeams(teams, jobs) {
    const problemJobs = jobs.filter((job) => PROBLEM_CONDITIONS.includes(getCondition(job)));
    const problemCounts = new Map();
    for (const name of problemJobs.map((job) => getTeamName(job.name))) problemCounts.set(name, (problemCounts.get(name) ?? 0) + 1);
    this.team = teams.find((team) => team.name === this.teamName);
    updateChildren(this.teamSelect, createElement("option", { value: "" }, "All teams"),
      teams.map((team) => createElement("option", { value: team.name, "data-key": team.name }, team.name)));
    this.teamSelect.value = this.teamName;
    this.teamTable.refreshRows(teams.filter((team) => !this.teamName || team === this.team)
      .map((team) => ({ ...team, ...team.usage, problem_count: problemCounts.get(team.name) ?? 0 })));
    this.teamSelect.hidden = this.teamTable.element.parentElement.hidden = !teams.length;
    // These describe the whole cluster.
    this.charts.element.hidden = this.capacity.parentElement.hidden = Boolean(this.teamName);
  }

  update(cluster, timeline, jobs, nodes, teams) {
    const isListed = (jobName) => !this.teamName || getTeamName(jobName) === this.teamName;
    this.cluster = cluster;
    this.jobs = jobs.filter((job) => isListed(job.name)).map((job) => ({ ...job, problem_rank: getProblemRank(job) }));
    this.updateTeams(teams, jobs);
    this.updateTiles();
    updateChildren(this.capacity, createDescriptionList([
      ["Saving", describeSaving(cluster)],
      cluster.spare_reason && ["Spare slots", cluster.spare_reason],
      ...cluster.holds.toSorted((first, second) => second.slots - first.slots).slice(0, MAX_LISTED_HOLD_COUNT)
        .map((hold) => ["Held", describeHold(hold)]),
      cluster.holds.length > MAX_LISTED_HOLD_COUNT && ["Held", `\`streamscale nodes\` lists all ${cluster.holds.length} holds.`],
    ]));
    this.charts.setPoints(timeline);
    this.jobTable.refreshRows(this.filterJobs());
    this.nodeTable.refreshRows(nodes
      .map((node) => ({ ...node, jobs: node.jobs.filter(isListed), age_s: cluster.time_s - node.requested_at_s }))
      .filter((node) => !this.teamName || node.jobs.length));
  }
}

class JobPage {
  heading = createElement("div", { class: "stack" });
  tiles = createElement("div", { class: "tiles" });
  graph = createElement("div", { class: "scroll" });
  charts = new TimelineCharts(["source_rate", "parallelism", "freshness_s", "backlog"], TIME_AXES.unix);
  headroom = createElement("dl");
  decision = createElement("span", { class: "muted" });
  historyHint = createElement("span", { class: "muted" });
  operatorTable = new PagedTable(OPERATOR_COLUMNS, "The job has not been evaluated yet.", "operator");
  loadTable = new PagedTable(LOAD_COLUMNS, "The subtasks have not been measured yet.", "group", null, SHORT_PAGE_ROW_COUNT);
  nodeTable = new PagedTable(JOB_NODE_COLUMNS, "The job has no workers.", "node_id", "problem_rank", SHORT_PAGE_ROW_COUNT);
  historyTable = new PagedTable(HISTORY_COLUMNS, "Nothing has happened yet.", "entry_id");

  constructor(name) {
    this.title = name;
    this.paths = ["", "/timeline", "/history", "/layout"].map((suffix) => `jobs/${encodeURIComponent(name)}${suffix}`);
    const legend = createElement("div", { class: "row muted" }, "Busiest subtask:",
      LOAD_LEVELS.map(({ tone, label }) => createElement("span", {}, createSwatch(`var(--${tone})`), label)));
    this.element = createElement("div", { class: "stack" },
      this.heading, this.tiles, createCard("Graph", legend, this.graph), this.charts.element,
      createCard("Headroom", null, this.headroom),
      createCard("Operators", this.decision, this.operatorTable.element),
      createCard("Subtask load", null, this.loadTable.element), createCard("Nodes", null, this.nodeTable.element),
      createCard("History", this.historyHint, this.historyTable.element));
  }

  updateHeading({ status, version, rolled_back_to: restoredVersion, lag_cause: lagCause, messages, headroom, settings }, recovery) {
    const redactionHint = status.reason.includes("[redacted]") ? `\`streamscale status ${status.name}\` shows the redacted text.` : "";
    const lag = `Output is ${formatDuration(status.freshness_s)} behind; the target is ${formatDuration(status.freshness_target_s)}.`;
    updateChildren(this.heading,
      createElement("div", { class: "row" },
        createElement("h1", {}, status.name), createStateBadge(getCondition(status)), createBadge(status.backend, "neutral"),
        createBadge(`autoscaling ${status.autoscaling}`, status.autoscaling === "on" ? "neutral" : "warning"),
        settings.priority && createBadge(`${settings.priority} priority`, "neutral"),
        version != null && createBadge(`version ${version}`, "neutral"),
        restoredVersion != null && createBadge(`runs the code of version ${restoredVersion}`, "idle")),
      createBanner("recovery", "warning", recovery),
      createBanner("lag", "bad", isOverFreshnessTarget(status) && `${lag} ${lagCause}`),
      createBanner("reason", isUnhealthy(status) ? "bad" : "warning", [status.reason, ...messages, redactionHint].join("\n").trim()),
      createBanner("budget", "warning", headroom?.over_target_s > headroom?.budget_s &&
        `The freshness budget is overspent: output was late for ${formatDuration(headroom.over_target_s)} in about the last day, ` +
        `and the budget is ${formatDuration(headroom.budget_s)}.`));
  }

  update(job, timeline, history, layout) {
    const { status, settings, headroom } = job;
    const targetLabel = `target ${formatDuration(status.freshness_target_s)}`;
    const rescales = history.filter((entry) => entry.action === "rescale" && entry.outcome === "committed");
    const longestPauseS = rescales.length ? getMaximum(rescales.map((entry) => entry.pause_s)) : null;
    this.updateHeading(job, describeRecovery(status, history, timeline.at(-1)?.t_s ?? 0));
    this.loadTable.refreshRows(layout.loads);
    this.nodeTable.refreshRows(layout.nodes.map((node) => ({ ...node, problem_rank: Number(node.state !== "lost") })));
    for (const table of [this.loadTable, this.nodeTable]) table.element.parentElement.hidden = status.backend !== "streamscale";
    updateChildren(this.tiles,
      createTile("Traffic", formatRate(status.source_rate), `backlog ${formatCount(status.backlog)}`),
      createTile("Freshness", formatDuration(status.freshness_s), targetLabel, isOverFreshnessTarget(status) ? "bad" : ""),
      createTile("Rejected records", formatCount(status.dead_letter_count), "in dead letters",
        status.has_input_warning ? "bad" : status.dead_letter_count ? "warning" : ""),
      createTile("Subtasks", formatCount(status.subtask_count), `${job.graph.operators.length} operators`),
      createTile("Reserved slots", formatCount(status.reserved_slots), settings.slot_quota ? `quota ${settings.slot_quota}` : "no quota"),
      createTile("Recent rescales", formatCount(rescales.length), `longest pause ${formatDuration(longestPauseS)}`));
    updateChildren(this.graph, createJobGraph(job.graph, job.operators, job.busy_fractions));
    this.charts.setPoints(timeline, { freshness_s: { value: status.freshness_target_s, label: targetLabel } });
    updateChildren(this.headroom, createDescriptionList([
      headroom && ["Sized for", `A utilization of ${formatPercent(headroom.target_utilization)}. ${headroom.reason}`],
      headroom && ["Freshness budget", `${headroom.over_target_s.toFixed(0)} s of ${headroom.budget_s.toFixed(0)} s a day spent.`],
      job.spare_reason && ["Spare slots", job.spare_reason],
      ...job.holds.map((hold) => ["Held", describeHold(hold)]),
    ]));
    this.headroom.parentElement.hidden = !this.headroom.hasChildNodes();
    updateChildren(this.decision, job.decision_action && `${job.decision_action}: ${job.decision_reason}`);
    this.operatorTable.refreshRows(job.operators.map((row) => ({ ...row, state_bytes: status.state_bytes[row.operator] })));
    updateChildren(this.historyHint, history.some((entry) => (entry.reason + entry.outcome_reason).includes("[redacted]")) &&
      `\`streamscale history ${status.name}\` shows the redacted text.`);
    this.historyTable.refreshRows(history.toReversed());
  }
}
