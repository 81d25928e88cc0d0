// A job's operators as a left-to-right graph, coloured by load.
"use strict";

const BOX = { width: 168, height: 68, columnGap: 76, rowGap: 26, padding: 4, maxNameLength: 16 };
const LOAD_LEVELS = [
  { limit: 0.35, tone: "idle", label: "under 35%" },
  { limit: 0.85, tone: "good", label: "35 to 85%" },
  { limit: 0.95, tone: "warning", label: "85 to 95%" },
  { limit: Infinity, tone: "bad", label: "over 95% busy" },
];

function getLoadTone(utilization) {
  return utilization == null ? "neutral" : LOAD_LEVELS.find(({ limit }) => utilization < limit).tone;
}

// Return each operator's cell, and for each edge the cells that it passes through. An edge that spans
// several columns takes a cell in each, so that it never runs behind an operator.
function computeLayout(operators) {
  const columns = [];
  const cells = new Map();
  const edges = [];
  const addCell = (columnIndex, height) => {
    const cell = { columnIndex, height, x: BOX.padding + columnIndex * (BOX.width + BOX.columnGap) };
    (columns[columnIndex] ??= []).push(cell);
    return cell;
  };
  for (const { name, inputs = [] } of operators) {
    const cell = addCell(Math.max(-1, ...inputs.map(({ upstream }) => cells.get(upstream).columnIndex)) + 1, BOX.height);
    cells.set(name, cell);
    for (const { upstream, partitioning } of inputs) {
      const route = [cells.get(upstream)];
      while (route.at(-1).columnIndex + 1 < cell.columnIndex) route.push(addCell(route.at(-1).columnIndex + 1, 0));
      edges.push({ partitioning, route: [...route, cell] });
    }
  }
  const getColumnHeight = (column) => column.reduce((sum, cell) => sum + cell.height + BOX.rowGap, -BOX.rowGap);
  const height = Math.max(...columns.map(getColumnHeight)) + 2 * BOX.padding;
  for (const column of columns) {
    let top = (height - getColumnHeight(column)) / 2;
    for (const cell of column) {
      cell.centerY = top + cell.height / 2;
      top += cell.height + BOX.rowGap;
    }
  }
  return { cells, edges, height, width: columns.at(-1)[0].x + BOX.width + BOX.padding };
}

function createEdge({ partitioning, route }) {
  const [start, end] = [route[0], route.at(-1)];
  const curves = route.slice(1).map((cell, index) => {
    const controlX = cell.x - BOX.columnGap / 2;
    return `H${route[index].x + BOX.width}C${controlX},${route[index].centerY} ${controlX},${cell.centerY} ${cell.x - 6},${cell.centerY}`;
  });
  const isStraight = route.length === 2 && start.centerY === end.centerY;
  return [
    createSvgElement("path", { class: `edge ${partitioning}`, d: `M${start.x + BOX.width},${start.centerY}${curves.join("")}` },
      createSvgElement("title", {}, partitioning)),
    createSvgElement("path", { class: "arrow", d: `M${end.x},${end.centerY}l-8,-4v8z` }),
    isStraight &&
      createSvgElement("text", { x: end.x - BOX.columnGap / 2, y: end.centerY - 7, "text-anchor": "middle" }, partitioning),
  ];
}

function createOperatorBox({ name, kind }, cell, row, utilization) {
  const trackWidth = BOX.width - 24;
  const createBar = (className, width) => createSvgElement("rect", { class: className, x: 12, y: 52, width, height: 5, rx: 2.5 });
  const shortName = name.length > BOX.maxNameLength ? `${name.slice(0, BOX.maxNameLength - 1)}…` : name;
  const alignRight = { x: BOX.width - 12, "text-anchor": "end" };
  return createSvgElement("g",
    { class: `operator ${getLoadTone(utilization)}`, transform: `translate(${cell.x},${cell.centerY - BOX.height / 2})` },
    createSvgElement("title", {}, `${name} (${kind})`),
    createSvgElement("rect", { class: "box", width: BOX.width, height: BOX.height, rx: 9 }),
    createSvgElement("text", { class: "name", x: 12, y: 23 }, shortName),
    row && createSvgElement("text", { class: "name", y: 23, ...alignRight }, `×${row.current_parallelism}`),
    createSvgElement("text", { x: 12, y: 42 }, `${kind} · ${formatRate(row?.demand_rate)}`),
    createSvgElement("text", { y: 42, ...alignRight }, formatPercent(utilization)),
    createBar("track", trackWidth), createBar("load", trackWidth * Math.min(1, utilization ?? 0)));
}

// An operator's colour is its own share of the time of its busiest subtask. Other backends report only the mean.
function createJobGraph(graph, explanationRows, busyFractions) {
  const { cells, edges, width, height } = computeLayout(graph.operators);
  const boxes = graph.operators.map((operator) => {
    const row = explanationRows.find((candidate) => candidate.operator === operator.name);
    const busyFraction = busyFractions[operator.name] ?? row?.busy_fraction ?? row?.utilization;
    return createOperatorBox(operator, cells.get(operator.name), row, busyFraction);
  });
  const style = { width: "100%", maxWidth: `${width}px`, minWidth: `${width * 0.75}px` };
  return createSvgElement("svg", { class: "graph", viewBox: `0 0 ${width} ${height}`, style }, edges.map(createEdge), boxes);
}
