// Renders the report of `streamscale flink --report`.
"use strict";

TIMELINE_CHARTS.slot_count = { ...TIMELINE_CHARTS.node_count, title: "Slots held", name: "slots" };

function showFleetReport(report) {
  const charts = new TimelineCharts(["source_rate", "slot_count", "freshness_s"], TIME_AXES.elapsed);
  const selectedTitle = createElement("h2", { class: "wrap" });
  const selectJob = (job) => {
    selectedTitle.textContent = job.job;
    charts.setPoints(job.timeline, { slot_count: { value: job.slot_count, label: "today" } });
  };
  const columns = [
    { title: "Job", class: "wrap", render: (job) => createElement("button", { onclick: () => selectJob(job) }, job.job) },
    { title: "Slots today", class: "number", render: (job) => formatCount(job.slot_count) },
    { title: "Mean slots", class: "number", render: (job) => job.mean_slot_count.toFixed(1) },
    { title: "Slots saved", class: "number", render: (job) => `${job.saved_slot_count.toFixed(1)} (${formatPercent(job.saving)})` },
    { title: "Over target a day", class: "number", render: (job) => formatDuration(job.over_target_s_per_day) },
    { title: "Rescales a day", class: "number", render: (job) => job.rescales_per_day.toFixed(0) },
    { title: "Traffic replayed", class: "number", render: (job) => formatDuration(job.duration_s) },
    { title: "Restart", class: "number",
      render: (job) => formatDuration(job.restart_pause_s) + (job.is_restart_pause_assumed ? " (assumed)" : "") },
  ];
  const reasonColumns = ["Job", "Reason"].map((title, index) => ({ title, class: "wrap", render: (row) => row[index] }));
  const createTableCard = (title, ...tableArguments) =>
    createCard(title, null, createElement("div", { class: "scroll limited stacked" }, createTable(...tableArguments)));
  document.title = "Flink fleet · streamscale";
  populateElement(document.querySelector("main"), {}, [
    createElement("div", { class: "row" }, createElement("h1", {}, "What autoscaling would save"), createBadge("simulated", "idle")),
    createElement("div", { class: "tiles" },
      createTile("Slots saved", formatPercent(report.saved_slot_count / report.slot_count || 0, 1),
        `${report.saved_slot_count.toFixed(1)} of ${report.slot_count}`, report.saved_slot_count > 0 ? "good" : ""),
      createTile("Jobs replayed", formatCount(report.jobs.length), `${report.skipped_jobs.length} skipped`,
        report.skipped_jobs.length ? "warning" : "")),
    createTableCard("Jobs", columns, report.jobs, "No job could be replayed"),
    report.warnings.length > 0 && createTableCard("Warnings", reasonColumns, report.warnings),
    report.jobs.length > 0 && [selectedTitle, charts.element],
    report.skipped_jobs.length > 0 && createTableCard("Skipped jobs", reasonColumns, report.skipped_jobs),
  ]);
  if (report.jobs.length) selectJob(report.jobs[0]);
}

showFleetReport(JSON.parse(document.querySelector("#data").textContent));
