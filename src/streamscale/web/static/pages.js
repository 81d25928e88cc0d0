// The dashboard's pages. Each has an element, the API paths that it reads, and update(...responses).
"use strict";

const PAGE_ROW_COUNT = 50;
const STATE_TONES = {
  running: "good", ready: "good", committed: "good",
  rescaling: "idle", starting: "idle", requested: "idle", draining: "idle",
  pending: "warning", aborted: "warning", unknown: "warning",
  stalled: "bad", failing: "bad", lost: "bad",
};

function createStateBadge(state) {
  return createBadge(state, STATE_TONES[state] ?? "neutral");
}

function createMeter(fraction, text = formatPercent(fraction), tone = getLoadTone(fraction)) {
  const fill = createElement("span", { style: { width: formatPercent(Math.min(1, fraction ?? 0)) } });
  return [createElement("span", { class: `meter ${tone}` }, fill), text];
}

function isOverFreshnessTarget(job) {
  return job.freshness_s > job.freshness_target_s;
}

// A table that keeps only one page of rows in the DOM. A column with a sortKey can be sorted by that field.
class PagedTable {
  constructor(columns, emptyText, sortKey = null) {
    Object.assign(this, { columns, emptyText, sortKey, sortDirection: 1, pageIndex: 0, rows: [] });
    this.body = createElement("div", { class: "scroll" });
    this.position = createElement("span", { class: "muted" });
    this.previousButton = createElement("button", { onclick: () => this.showPage(this.pageIndex - 1) }, "Previous");
    this.nextButton = createElement("button", { onclick: () => this.showPage(this.pageIndex + 1) }, "Next");
    this.pager = createElement("div", { class: "row" }, this.previousButton, this.nextButton, this.position);
    this.element = createElement("div", { class: "stack" }, this.body, this.pager);
  }

  setRows(rows, pageIndex = this.pageIndex) {
    const compareRows = (first, second) => {
      const [a, b] = [first[this.sortKey] ?? -1, second[this.sortKey] ?? -1];
      return this.sortDirection * (typeof a === "string" ? PagedTable.collator.compare(a, b) : a - b);
    };
    this.rows = this.sortKey ? rows.toSorted(compareRows) : rows;
    this.showPage(pageIndex);
  }

  sortBy(column) {
    const initialDirection = column.class === "number" ? -1 : 1;
    this.sortDirection = column.sortKey === this.sortKey ? -this.sortDirection : initialDirection;
    this.sortKey = column.sortKey;
    this.setRows(this.rows, 0);
  }

  showPage(pageIndex) {
    const lastIndex = Math.max(0, Math.ceil(this.rows.length / PAGE_ROW_COUNT) - 1);
    this.pageIndex = Math.min(pageIndex, lastIndex);
    const start = this.pageIndex * PAGE_ROW_COUNT;
    const rows = this.rows.slice(start, start + PAGE_ROW_COUNT);
    const sortOrder = this.sortDirection > 0 ? "ascending" : "descending";
    const columns = this.columns.map((column) => !column.sortKey ? column : {
      ...column,
      title: createElement("button", { onclick: () => this.sortBy(column) }, column.title),
      sortOrder: column.sortKey === this.sortKey ? sortOrder : null,
    });
    this.body.replaceChildren(createTable(columns, rows, this.emptyText));
    this.pager.hidden = lastIndex === 0;
    this.previousButton.disabled = this.pageIndex === 0;
    this.nextButton.disabled = this.pageIndex === lastIndex;
    this.position.textContent = `${start + 1} to ${start + rows.length} of ${this.rows.length.toLocaleString("en")}`;
  }

  static collator = new Intl.Collator("en", { numeric: true });
}

function createNumberColumn(title, key, format) {
  return { title, sortKey: key, class: "number", render: (row) => format(row[key]) };
}

const JOB_COLUMNS = [
  { title: "Job", sortKey: "name", render: (job) => createElement("a", { href: `#/jobs/${job.name}` }, job.name) },
  { title: "State", sortKey: "state", render: (job) => createStateBadge(job.state) },
  { title: "Backend", sortKey: "backend", render: (job) => job.backend },
  { title: "Autoscaling", sortKey: "autoscaling", render: (job) => job.autoscaling },
  createNumberColumn("Traffic", "source_rate", formatRate),
  createNumberColumn("Backlog", "backlog", formatCount),
  createNumberColumn("Subtasks", "subtask_count", formatCount),
  createNumberColumn("Slots", "reserved_slots", (slots) => slots.toFixed(2)),
  {
    title: "Freshness", sortKey: "freshness_s", class: "number",
    render: (job) => createElement("span", { class: isOverFreshnessTarget(job) ? "toned bad" : null }, formatDuration(job.freshness_s)),
  },
];

const NODE_COLUMNS = [
  { title: "Node", sortKey: "node_id", render: (node) => node.node_id },
  { title: "State", sortKey: "state", render: (node) => createStateBadge(node.state) },
  {
    title: "Reserved slots", sortKey: "reserved_slots",
    render: (node) => createMeter(
      node.reserved_slots / (node.slot_count || 1), `${node.reserved_slots.toFixed(2)} of ${node.slot_count}`, "idle"),
  },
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
  {
    title: "Bound by", class: "wrap",
    render: (row) => [row.constraint.replaceAll("_", " "), " ", createElement("span", { class: "muted" }, row.detail)],
  },
];

const HISTORY_COLUMNS = [
  { title: "Time", render: (entry) => new Date(entry.time_s * 1000).toLocaleString("sv") },
  { title: "Action", render: (entry) => [entry.action, " ", entry.outcome && createStateBadge(entry.outcome)] },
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
  paths = ["cluster", "timeline", "jobs", "nodes"];
  jobs = [];
  tiles = createElement("div", { class: "tiles" });
  charts = new TimelineCharts(["source_rate", "node_count", "freshness_s", "backlog"], true);
  jobTable = new PagedTable(JOB_COLUMNS, "No matching jobs. Start one with “streamscale submit”.", "name");
  nodeTable = new PagedTable(NODE_COLUMNS, "No nodes are held.", "node_id");
  search = createElement("input", {
    type: "search", placeholder: "Search name, state or backend", "aria-label": "Search jobs", size: 30,
    oninput: () => this.jobTable.setRows(this.filterJobs(), 0),
  });
  element = createElement("div", { class: "stack" },
    createElement("h1", {}, this.title), this.tiles, this.charts.element,
    createCard("Jobs", this.search, this.jobTable.element), createCard("Nodes", null, this.nodeTable.element));

  filterJobs() {
    const terms = this.search.value.toLowerCase().split(/\s+/);
    return this.jobs.filter((job) => terms.every((term) => `${job.name} ${job.state} ${job.backend}`.toLowerCase().includes(term)));
  }

  update(cluster, timeline, jobs, nodes) {
    this.jobs = jobs;
    const lateCount = jobs.filter(isOverFreshnessTarget).length;
    const failingCount = jobs.filter((job) => STATE_TONES[job.state] === "bad").length;
    this.tiles.replaceChildren(
      createTile("Machine time saved", formatPercent(cluster.machine_saving),
        `against the last day's peak (${cluster.peak_node_count})`, cluster.machine_saving > 0 ? "good" : ""),
      createTile("Nodes", cluster.node_count.toLocaleString("en"), `of at most ${cluster.max_nodes.toLocaleString("en")}`),
      createTile("Reserved slots", formatCount(cluster.reserved_slots), `of ${formatCount(cluster.slot_count)}`),
      createTile("Worst freshness", formatDuration(cluster.worst_freshness_s),
        lateCount ? `${lateCount} over target` : "no job over its target", lateCount ? "bad" : ""),
      createTile("Jobs", jobs.length.toLocaleString("en"), `${failingCount} stalled or failing`, failingCount ? "bad" : ""));
    this.charts.setPoints(timeline);
    this.jobTable.setRows(this.filterJobs());
    this.nodeTable.setRows(nodes.map((node) => ({ ...node, age_s: cluster.time_s - node.requested_at_s })));
  }
}

class JobPage {
  heading = createElement("div", { class: "row" });
  reason = createElement("pre", { hidden: "" });
  tiles = createElement("div", { class: "tiles" });
  graph = createElement("div", { class: "scroll" });
  charts = new TimelineCharts(["source_rate", "parallelism", "freshness_s", "backlog"], true);
  decision = createElement("span", { class: "muted" });
  operatorTable = new PagedTable(OPERATOR_COLUMNS, "The job has not been evaluated yet.");
  historyTable = new PagedTable(HISTORY_COLUMNS, "No decisions yet.");

  constructor(name) {
    this.title = name;
    this.paths = ["", "/timeline", "/history"].map((suffix) => `jobs/${encodeURIComponent(name)}${suffix}`);
    const legend = createElement("div", { class: "row muted" },
      LOAD_LEVELS.map(({ tone, label }) => createElement("span", {}, createSwatch(`var(--${tone})`), label)));
    this.element = createElement("div", { class: "stack" },
      this.heading, this.reason, this.tiles, createCard("Graph", legend, this.graph), this.charts.element,
      createCard("Operators", this.decision, this.operatorTable.element),
      createCard("Decisions", null, this.historyTable.element));
  }

  update(job, timeline, history) {
    const { status, settings } = job;
    const targetLabel = `target ${formatDuration(status.freshness_target_s)}`;
    const rescales = history.filter((entry) => entry.action === "rescale" && entry.outcome === "committed");
    const longestPauseS = rescales.length ? getMaximum(rescales.map((entry) => entry.pause_s)) : null;
    this.heading.replaceChildren(
      createElement("h1", {}, status.name), createStateBadge(status.state), createBadge(status.backend, "neutral"),
      createBadge(`autoscaling ${status.autoscaling}`, status.autoscaling === "on" ? "neutral" : "warning"));
    const message = [status.reason, ...job.messages].join("\n").trim();
    const messageTone = (status.reason && STATE_TONES[status.state]) || "warning";
    Object.assign(this.reason, { hidden: !message, textContent: message, className: `banner ${messageTone}` });
    this.tiles.replaceChildren(
      createTile("Traffic", formatRate(status.source_rate), `backlog ${formatCount(status.backlog)}`),
      createTile("Freshness", formatDuration(status.freshness_s), targetLabel, isOverFreshnessTarget(status) ? "bad" : ""),
      createTile("Subtasks", formatCount(status.subtask_count), `${job.graph.operators.length} operators`),
      createTile("Reserved slots", formatCount(status.reserved_slots), settings.slot_quota ? `quota ${settings.slot_quota}` : "no quota"),
      createTile("Recent rescales", formatCount(rescales.length), `longest pause ${formatDuration(longestPauseS)}`));
    this.graph.replaceChildren(createJobGraph(job.graph, job.operators));
    this.charts.setPoints(timeline, { freshness_s: { value: status.freshness_target_s, label: targetLabel } });
    this.decision.textContent = job.decision_action && `${job.decision_action}: ${job.decision_reason}`;
    this.operatorTable.setRows(job.operators);
    this.historyTable.setRows(history.toReversed());
  }
}
