// Renders the report of `streamscale flink --report`.
"use strict";

TIMELINE_CHARTS.slot_count = { ...TIMELINE_CHARTS.node_count, title: "Slots held", name: "slots" };

function showFleetReport(report) {
  const hasCurves = report.jobs.every((job) => job.start_time_of_day_s != null);
  const charts = new TimelineCharts(["source_rate", "slot_count", "freshness_s"], hasCurves ? TIME_AXES.timeOfDay : TIME_AXES.elapsed);
  const targets = [...new Set(report.jobs.map((job) => formatDuration(job.freshness_target_s)))].join(" or ");
  const selectedTitle = createElement("h2", { class: "wrap" });
  const selectJob = (job) => {
    selectedTitle.textContent = job.job;
    const startS = hasCurves ? job.start_time_of_day_s : 0;
    charts.setPoints(job.timeline.map((point) => ({ ...point, t_s: startS + point.t_s })), {
      slot_count: { value: job.slot_count, label: "today" },
      freshness_s: { value: job.freshness_target_s, label: `target ${formatDuration(job.freshness_target_s)}` },
    });
  };
  const showJob = (job) => {
    selectJob(job);
    charts.element.scrollIntoView({ block: "nearest" });
  };
  const createColumn = (title, sortKey, render) => ({ title, sortKey, class: "number", render: (job) => render(job[sortKey], job) });
  const nameColumn = { title: "Job", sortKey: "job", class: "wrap", render: (row) => row.job };
  const slotColumn = createColumn("Slots today", "slot_count", formatCount);
  const reasonColumn = { title: "Reason", class: "wrap", render: (row) => row.reason };
  const columns = [
    { ...nameColumn, render: (job) => [
      createElement("button", { onclick: () => showJob(job) }, job.job),
      job.exclusion_reasons.map((reason) => createElement("div", { class: "toned warning" }, reason))] },
    slotColumn,
    createColumn("Mean slots", "mean_slot_count", (slots) => slots.toFixed(1)),
    createColumn("Peak slots", "peak_slot_count", formatCount),
    createColumn("Slots saved", "saved_slot_count", (slots, job) => `${slots.toFixed(1)} (${formatPercent(job.saving)})`),
    createColumn("Over target a day", "over_target_s_per_day", formatDuration),
    createColumn("Rescales a day", "rescales_per_day", (count) => count.toFixed(0)),
    createColumn("Traffic replayed", "duration_s", formatDuration),
    createColumn("Restart", "restart_pause_s", (pauseS, job) => formatDuration(pauseS) + (job.is_restart_pause_assumed ? " (assumed)" : "")),
  ];
  const createTableCard = (title, tableColumns, rows) => {
    const table = new PagedTable(tableColumns, "", "index", null, rows.length);
    table.setRows(rows.map((row, index) => ({ ...row, index })));
    return rows.length > 0 && createCard(title, null, table.element);
  };
  const createCountTile = (label, rows, tone) => createTile(label, formatCount(rows.length),
    `with ${rows.reduce((sum, row) => sum + row.slot_count, 0)} slots today`, rows.length ? tone : "");
  const counted = report.jobs.filter((job) => !job.exclusion_reasons.length);
  const excluded = report.jobs.filter((job) => job.exclusion_reasons.length);
  const skipped = report.skipped_jobs.map(([job, reason]) => ({ job, reason, slot_count: report.skipped_slot_counts[job] }));
  document.title = "Flink fleet · streamscale";
  populateElement(document.querySelector("main"), {}, [
    createElement("div", { class: "row" }, createElement("h1", {}, "What autoscaling would save"), createBadge("simulated", "idle")),
    createElement("div", { class: "tiles" },
      createTile("Slots saved", formatPercent(report.saved_slot_count / report.slot_count || 0, 1),
        `${report.saved_slot_count.toFixed(1)} of all ${report.slot_count}`, report.saved_slot_count > 0 ? "good" : ""),
      createCountTile("Jobs counted", counted, ""), createCountTile("Not counted", excluded, "warning"),
      createCountTile("Skipped", skipped, "warning")),
    createTableCard(`Jobs that can be autoscaled within their freshness target of ${targets}`, columns, counted),
    createTableCard("Jobs whose saving is not counted", columns, excluded),
    createTableCard("Skipped jobs", [nameColumn, slotColumn, reasonColumn], skipped),
    createTableCard("Warnings", [nameColumn, reasonColumn], report.warnings.map(([job, reason]) => ({ job, reason }))),
    report.jobs.length > 0 && [selectedTitle, charts.element],
  ]);
  if (report.jobs.length) selectJob(report.jobs[0]);
}

showFleetReport(JSON.parse(document.querySelector("#data").textContent));
