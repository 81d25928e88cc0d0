// Renders the report.json that is embedded in report.html.
"use strict";

const REQUIRED_WITHIN_TARGET = 0.999;

function formatReasonCounts(counts) {
  return Object.entries(counts).map(([reason, count]) => `${reason.replaceAll("_", " ")} ${count}`).join(", ") || "none";
}

function createReportTiles(report) {
  const { freshness, rescales, cost_per_hour: cost } = report;
  const violationCount = Object.values(report.violations).reduce((sum, count) => sum + (count ?? 0), 0);
  const isFresh = freshness.worst_job_within_target >= REQUIRED_WITHIN_TARGET;
  return createElement("div", { class: "tiles" },
    createTile("Machine time saved", formatPercent(report.machine_saving, 1),
      `ideal ${formatPercent(report.ideal_saving, 1)}, limit ${formatPercent(report.saving_limit, 1)}`,
      isFresh && report.machine_saving > 0 ? "good" : ""),
    cost && createTile("Net saving", formatPercent(cost.net_saving, 1),
      `${formatPrice(cost.total)} an hour, instead of ${formatPrice(cost.static_nodes)}`, isFresh && cost.net_saving > 0 ? "good" : ""),
    createTile("Within freshness target", formatPercent(freshness.worst_job_within_target, 2),
      `in the worst job; ${formatPercent(freshness.within_target, 2)} over all jobs`, isFresh ? "good" : "warning"),
    createTile("Rescales", formatCount(rescales.count), `longest pause ${formatDuration(rescales.max_pause_s)}`),
    createTile("Mean utilization", formatPercent(report.utilization.mean), `peak of ${report.peak_node_count} nodes`),
    createTile("Violations", formatCount(violationCount),
      report.violations.lost == null ? "output is not simulated" : `${formatCount(report.events_appended)} source events`,
      violationCount ? "bad" : "good"));
}

function formatPrice(price) {
  return price.toLocaleString("en", { minimumFractionDigits: 2, maximumFractionDigits: 2 });
}

function createSavingCard(report) {
  const meanNodeCount = report.node_seconds / (report.duration_s - report.warmup_s);
  const cost = report.cost_per_hour;
  return createCard("Saving", null, createElement("dl", {}, createDescriptionList([
    ["Saved", `${meanNodeCount.toFixed(1)} nodes on average, against ${report.static_node_count} if sized for the peak. ` +
      `Against a static size at the autoscaler's own utilization, the saving is ${formatPercent(report.equal_utilization_saving, 1)}.`],
    ["Ideal", "The saving if the static sizing followed the traffic instantly and at no cost."],
    ["Limit", "The saving if every node were always fully busy. No policy that stays fresh exceeds it."],
    cost && ["Net", `An hour costs ${formatPrice(cost.nodes)} for nodes, ${formatPrice(cost.control_plane)} for the control plane ` +
      `and ${formatPrice(cost.store_requests)} for store requests. The static cluster pays only for its nodes.`],
  ])));
}

function createFigureTable(title, rows) {
  const columns = [
    { title: "Figure", class: "label", render: (row) => row[0] },
    { title: "Value", class: "number wrap", render: (row) => row[1] },
  ];
  return createCard(title, null, createTable(columns, rows));
}

function createRescaleTable(report, formatRunTime) {
  let previous = report.timeline[0].parallelism;
  const rows = report.rescale_history.map((rescale) => {
    const changes = Object.entries(rescale.parallelism).filter(([name, count]) => count !== previous[name])
      .map(([name, count]) => `${name} ${previous[name]} → ${count}`);
    if (rescale.is_completed) previous = rescale.parallelism;
    return { ...rescale, change: (changes.join(", ") || "migration") + (rescale.is_completed ? "" : " (aborted)") };
  });
  const columns = [
    { title: "Time", render: (row) => formatRunTime(row.decided_s) },
    { title: "Pause", class: "number", render: (row) => formatDuration(row.pause_s) },
    { title: "Change", class: "wrap", render: (row) => row.change },
    { title: "Reason", class: "wrap", render: (row) => row.reason },
  ];
  return rows.length > 0 && createCard("Rescale history", createElement("span", { class: "muted" }, `job ${rows[0].job}`),
    createElement("div", { class: "scroll limited stacked" }, createTable(columns, rows)));
}

function createReportTables({ rescales, violations, faults }, formatRunTime) {
  const faultColumns = [
    { title: "Action", render: (fault) => fault.action },
    { title: "Target", render: (fault) => fault.target },
    { title: "Fired at", class: "number", render: (fault) => (fault.fired_at_s == null ? "never" : formatRunTime(fault.fired_at_s)) },
    { title: "Output gap", class: "number", render: (fault) => formatDuration(fault.output_gap_s) },
    { title: "Over target", class: "number", render: (fault) => formatDuration(fault.over_target_s) },
    { title: "Recovered after", class: "number", render: (fault) => formatDuration(fault.recovered_s) },
  ];
  return [
    createElement("div", { class: "charts" },
      createFigureTable("Rescales", [
        ["Migrations", formatCount(rescales.migrations)],
        ["Reversals", formatCount(rescales.reversals)],
        ["State moved", formatBytes(rescales.bytes_moved)],
        ["Longest duration", formatDuration(rescales.max_duration_s)],
        ["Longest lag window", formatDuration(rescales.max_lag_window_s)],
        ["Deferred", formatReasonCounts(rescales.deferred)],
        ["Refused", formatReasonCounts(rescales.refused)],
      ]),
      createFigureTable("Violations", Object.entries(violations).map(([name, count]) => [name.replaceAll("_", " "), formatCount(count)]))),
    faults.length > 0 && createCard("Faults", null, createElement("div", { class: "scroll stacked" }, createTable(faultColumns, faults))),
  ];
}

function showReport({ report, freshness_target_s: targetS }) {
  const hasCurve = report.start_time_of_day_s != null;
  const timeAxis = hasCurve ? TIME_AXES.timeOfDay : TIME_AXES.elapsed;
  const convertTime = (runS) => (hasCurve ? report.start_time_of_day_s + runS * report.time_scale : runS);
  const formatRunTime = (runS) => timeAxis.formatTime(convertTime(runS));
  const [allJobs, worstJob] = report.job_count > 1 ? [`all ${report.job_count} jobs`, "the worst job"] : [report.first_job, report.first_job];
  const charts = new TimelineCharts(Object.keys(TIMELINE_CHARTS), timeAxis,
    { source_rate: allJobs, backlog: allJobs, freshness_s: worstJob, parallelism: report.first_job });
  charts.element.append(createFigureTable("Freshness percentiles", [
    ["Median", formatDuration(report.freshness.p50_s)],
    ["99th percentile", formatDuration(report.freshness.p99_s)],
    ["Maximum", formatDuration(report.freshness.max_s)],
    ["Largest rise during a rescale", formatDuration(report.rescales.max_lag_increase_s)],
  ]));
  document.title = `${report.scenario} · streamscale ${report.mode}`;
  document.querySelector("#caption").textContent = `streamscale ${report.mode}, seed ${report.seed}`;
  populateElement(document.querySelector("main"), {}, [
    createElement("div", { class: "row" }, createElement("h1", {}, report.scenario),
      createBadge(report.mode === "simulate" ? "simulated" : "measured", "idle"), createBadge(`policy ${report.policy}`, "neutral")),
    createReportTiles(report), createSavingCard(report), charts.element,
    createRescaleTable(report, formatRunTime), createReportTables(report, formatRunTime),
  ]);
  charts.setPoints(report.timeline.map((point) => ({ ...point, t_s: convertTime(point.t_s) })), {
    node_count: { value: report.static_node_count, label: "sized for the peak" },
    freshness_s: { value: targetS, label: `target ${formatDuration(targetS)}` },
  });
}

showReport(JSON.parse(document.querySelector("#data").textContent));
