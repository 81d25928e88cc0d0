// Time-series charts in SVG, shared by the dashboard and report.html.
"use strict";

const CHART_MARGIN = { top: 12, right: 12, bottom: 22, left: 48 };
const SERIES_COLOR_COUNT = 8;
const TIME_STEPS_S = [1, 2, 5, 10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400];

function getSeriesColor(index) {
  return `var(--series-${index % SERIES_COLOR_COUNT})`;
}

function getValueTicks(maximum, isInteger) {
  const roughStep = (maximum || 1) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = Math.max([1, 2, 5, 10].find((factor) => factor * magnitude >= roughStep) * magnitude, isInteger ? 1 : 0);
  return Array.from({ length: Math.floor(maximum / step) + 2 }, (_, index) => index * step);
}

function getTimeTicks(startS, endS, width, timeAxis) {
  const roughStepS = (endS - startS) / Math.max(2, width / 80);
  const stepS = TIME_STEPS_S.find((step) => step >= roughStepS) ?? Math.ceil(roughStepS / 86400) * 86400;
  const ticks = [];
  for (let timeS = Math.ceil(startS / stepS) * stepS; timeS <= endS; timeS += stepS) {
    ticks.push([timeS, timeAxis.formatTick(timeS, stepS)]);
  }
  return ticks;
}

function formatClockTime(timeS, hasSeconds, timeZone = undefined) {
  return new Date(timeS * 1000).toLocaleTimeString("en-GB", { timeStyle: hasSeconds ? "medium" : "short", timeZone });
}

function getZoneName(timeS) {
  return new Intl.DateTimeFormat("en", { timeZoneName: "short" }).formatToParts(timeS * 1000).at(-1).value;
}

function formatZonedTime(timeS) {
  return `${new Date(timeS * 1000).toLocaleString("sv")} ${getZoneName(timeS)}`;
}

// How times are labelled: Unix time in the browser's zone, time since the start, or time since a curve's first midnight.
const TIME_AXES = {
  unix: {
    unit: getZoneName(Date.now() / 1000),
    formatTick: (timeS, stepS) => formatClockTime(timeS, stepS < 60),
    formatTime: formatZonedTime,
  },
  elapsed: {
    formatTick: (timeS, stepS) => (stepS >= 3600 ? `${timeS / 3600} h` : stepS >= 60 ? `${timeS / 60} min` : `${timeS} s`),
    formatTime: formatDuration,
  },
  timeOfDay: {
    formatTick: (timeS, stepS) => (stepS >= 86400 ? `day ${timeS / 86400 + 1}` : formatClockTime(timeS, stepS < 60, "UTC")),
    formatTime: (timeS) => (timeS >= 86400 ? `day ${Math.floor(timeS / 86400) + 1}, ` : "") + formatClockTime(timeS, false, "UTC"),
  },
};

// Return the runs of consecutive [x, y] points. A missing value is a gap, never a zero.
function splitAtGaps(times, values, getX, getY) {
  const runs = [[]];
  values.forEach((value, index) => {
    if (value == null) runs.push([]);
    else runs.at(-1).push([getX(times[index]).toFixed(1), getY(value).toFixed(1)]);
  });
  return runs.filter((run) => run.length);
}

class TimeChart {
  constructor(title, { formatValue, isStep = false, timeAxis }) {
    Object.assign(this, { title, formatValue, isStep, timeAxis, times: [], series: [], pointerX: null });
    this.legend = createElement("div", { class: "row muted" });
    const followPointer = (event) => this.showTooltip(event.clientX - this.plot.getBoundingClientRect().left);
    this.plot = createElement("div", {
      class: "plot",
      onpointerdown: followPointer,
      onpointermove: followPointer,
      // A finger leaves at the end of each tap.
      onpointerleave: (event) => event.pointerType === "mouse" && this.showTooltip(null),
    });
    this.element = createCard(title, this.legend, this.plot);
    new ResizeObserver(() => this.draw()).observe(this.plot);
  }

  // series: [{name, color, values}]; reference: {value, label}, drawn as a dashed line.
  setData(times, series, reference = null) {
    Object.assign(this, { times, series, reference });
    const entries = series.slice(0, SERIES_COLOR_COUNT)
      .map(({ name, color }) => createElement("span", {}, createSwatch(color), name));
    if (series.length > entries.length) entries.push(`and ${series.length - entries.length} more`);
    updateChildren(this.legend, entries);
    this.draw();
  }

  draw() {
    const { times, series, reference } = this;
    const { clientWidth: width, clientHeight: height } = this.plot;
    this.tooltip = null;
    if (times.length < 2 || !width) {
      this.plot.replaceChildren(createElement("div", { class: "empty" }, "No measurements yet"));
      return;
    }
    const { top, left } = CHART_MARGIN;
    const [right, bottom] = [width - CHART_MARGIN.right, height - CHART_MARGIN.bottom];
    const maximum = Math.max(reference?.value ?? 0, ...series.map(({ values }) => getMaximum(values)));
    const valueTicks = getValueTicks(maximum, this.isStep || !maximum);
    const getX = (timeS) => left + ((timeS - times[0]) / (times.at(-1) - times[0] || 1)) * (right - left);
    const getY = (value) => bottom - (value / valueTicks.at(-1)) * (bottom - top);
    const createRule = (value, className) =>
      createSvgElement("line", { class: className, x1: left, x2: right, y1: getY(value), y2: getY(value) });
    const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);

    this.getX = getX;
    this.cursor = createSvgElement("line", { class: "cursor", y1: top, y2: bottom });
    this.tooltip = createElement("div", { class: "tooltip" });
    this.plot.replaceChildren(createSvgElement("svg", { width, height, role: "img", "aria-label": `${this.title} over time` },
      valueTicks.map((value) =>
        [createRule(value, "grid-line"), createLabel(left - 8, getY(value) + 4, "end", this.formatValue(value))]),
      getTimeTicks(times[0], times.at(-1), right - left, this.timeAxis)
        .filter(([timeS]) => getX(timeS) < right - 12 && getX(timeS) >= left + (this.timeAxis.unit ? 36 : 0))
        .map(([timeS, text]) => createLabel(getX(timeS), height - 5, "middle", text)),
      this.timeAxis.unit && createLabel(0, height - 5, "start", this.timeAxis.unit),
      series.map(({ color, values }) =>
        splitAtGaps(times, values, getX, getY).map((run) => this.createPaths(run, color, bottom))),
      reference && [
        createRule(reference.value, "reference"), createLabel(right, getY(reference.value) - 4, "end", reference.label)],
      this.cursor), this.tooltip);
    this.showTooltip(this.pointerX);
  }

  createPaths(run, color, bottom) {
    const outline = `M${run[0]}${run.map(([x, y]) => (this.isStep ? `H${x}V${y}` : `L${x},${y}`)).join("")}`;
    return [
      this.series.length === 1 &&
        createSvgElement("path", { class: "area", d: `${outline}V${bottom}H${run[0][0]}Z`, style: { fill: color } }),
      createSvgElement("path", { class: "line", d: outline, style: { stroke: color } }),
    ];
  }

  showTooltip(pointerX) {
    this.pointerX = pointerX;
    if (!this.tooltip) return;
    for (const element of [this.tooltip, this.cursor]) element.toggleAttribute("hidden", pointerX == null);
    if (pointerX == null) return;
    const index = Math.max(0, this.times.findLastIndex((timeS) => this.getX(timeS) <= pointerX));
    const timeS = this.times[index];
    const x = this.getX(timeS);
    populateElement(this.cursor, { x1: x, x2: x }, []);
    this.tooltip.replaceChildren(
      createElement("div", { class: "muted" }, this.timeAxis.formatTime(timeS)),
      ...this.series.slice(0, SERIES_COLOR_COUNT).map(({ name, color, values }) =>
        createElement("div", {}, createSwatch(color), createElement("b", {}, this.formatValue(values[index])), ` ${name}`)));
    this.tooltip.style.left = `${x > this.plot.clientWidth / 2 ? x - this.tooltip.offsetWidth - 10 : x + 10}px`;
  }
}

function getMaximum(values) {
  return values.reduce((maximum, value) => Math.max(maximum, value ?? 0), 0);
}

// The charts of a timeline, by the key of its points.
const TIMELINE_CHARTS = {
  source_rate: { title: "Traffic", name: "records/s", formatValue: formatCount, colorIndex: 0 },
  node_count: { title: "Nodes held", name: "nodes", formatValue: formatCount, colorIndex: 2, isStep: true },
  parallelism: { title: "Parallelism", formatValue: formatCount, isStep: true },
  freshness_s: { title: "Freshness", name: "output lag", formatValue: formatDuration, colorIndex: 5 },
  backlog: { title: "Backlog", name: "unread records", formatValue: formatCount, colorIndex: 1 },
};

function getParallelismSeries(points) {
  const names = [...new Set(points.flatMap((point) => Object.keys(point.parallelism)))];
  // Operators with identical values, such as a forward group, share one line.
  const lines = new Map();
  for (const name of names) {
    const values = points.map((point) => point.parallelism[name]);
    const line = lines.get(values.join());
    lines.set(values.join(), { name: line ? `${line.name}, ${name}` : name, values });
  }
  const series = [...lines.values()];
  if (series.length > SERIES_COLOR_COUNT) series.sort((a, b) => getMaximum(b.values) - getMaximum(a.values));
  return series.map((entry, index) =>
    ({ ...entry, color: index < SERIES_COLOR_COUNT ? getSeriesColor(index) : "var(--border)" }));
}

class TimelineCharts {
  // subjects: by key, the jobs that a chart shows.
  constructor(keys, timeAxis, subjects = {}) {
    const getTitle = (key) => TIMELINE_CHARTS[key].title + (subjects[key] ? ` of ${subjects[key]}` : "");
    this.charts = keys.map((key) => [key, new TimeChart(getTitle(key), { ...TIMELINE_CHARTS[key], timeAxis })]);
    this.element = createElement("div", { class: "charts" }, this.charts.map(([, chart]) => chart.element));
  }

  setPoints(points, references = {}) {
    const times = points.map((point) => point.t_s);
    for (const [key, chart] of this.charts) {
      const { name, colorIndex } = TIMELINE_CHARTS[key];
      const series = key === "parallelism"
        ? getParallelismSeries(points)
        : [{ name, color: getSeriesColor(colorIndex), values: points.map((point) => point[key]) }];
      chart.setData(times, series, references[key]);
    }
  }
}
