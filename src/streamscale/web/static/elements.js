// DOM helpers and number formats. Strings always become text nodes, so names and reasons cannot inject markup.
"use strict";

const MISSING = "–";
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else if (name.startsWith("on")) element[name] = value;
    else if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Make parent's children equal to children. Existing nodes are kept, and with them focus, selection and a click in progress.
function updateChildren(parent, ...children) {
  const nodes = [...createElement("div", {}, children).childNodes];
  const keys = new Set(nodes.map((node) => node.dataset?.key));
  for (const child of [...parent.children]) if (child.dataset.key && !keys.has(child.dataset.key)) child.remove();
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index] ?? null;
    if (current?.nodeName === node.nodeName && current.dataset?.key === node.dataset?.key) updateNode(current, node);
    else parent.insertBefore(node, current);
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function updateNode(current, node) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (current.data !== node.data && !isSelected(current)) current.data = node.data;
    return;
  }
  for (const { name } of [...current.attributes]) if (!node.hasAttribute(name)) current.removeAttribute(name);
  // The content security policy allows styles only through the CSS object model.
  for (const { name, value } of node.attributes) {
    if (name === "style") current.style.cssText = value;
    else if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
  current.onclick = node.onclick;
  updateChildren(current, [...node.childNodes]);
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(node);
}

function formatCount(value) {
  return value == null ? MISSING : compactFormat.format(value);
}

function formatRate(value) {
  return value == null ? MISSING : `${formatCount(value)}/s`;
}

function formatPercent(fraction, digitCount = 0) {
  return fraction == null ? MISSING : `${(fraction * 100).toFixed(digitCount)}%`;
}

function formatDuration(seconds) {
  if (seconds == null) return MISSING;
  const [divisor, unit] = seconds >= 7200 ? [3600, "h"] : seconds >= 600 ? [60, "min"] : [1, "s"];
  return `${Number((seconds / divisor).toFixed(seconds < 10 ? 2 : 1))} ${unit}`;
}

function formatBytes(byteCount) {
  if (byteCount == null) return MISSING;
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

function createSwatch(color) {
  return createElement("span", { class: "swatch", style: { background: color } });
}

// With buttonAttributes, the tile is a button.
function createTile(label, value, note, tone = "", buttonAttributes = null) {
  return createElement(buttonAttributes ? "button" : "div", { class: `card tile ${tone}`, ...buttonAttributes },
    createElement("div", { class: "muted" }, label),
    createElement("div", { class: "tile-value" }, value),
    createElement("div", { class: "muted" }, note));
}

function createDescriptionList(entries) {
  return entries.filter(Boolean).map(([term, text]) => [createElement("dt", {}, term), createElement("dd", {}, text)]);
}

function createCard(title, controls, ...content) {
  return createElement("section", { class: "card", "aria-label": title },
    createElement("div", { class: "row spread" }, createElement("h2", {}, title), controls), content);
}

// columns: [{title, render(row), class, header, sortOrder}]
function createTable(columns, rows, emptyText, keyField = null) {
  if (!rows.length) return createElement("div", { class: "empty" }, emptyText);
  const headers = columns.map((column) =>
    createElement("th", { class: column.class, "aria-sort": column.sortOrder }, column.header ?? column.title));
  const createRow = (row) =>
    createElement("tr", { "data-key": row[keyField] },
      columns.map((column) => createElement("td", { class: column.class, "data-title": column.title }, column.render(row))));
  return createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, headers)), createElement("tbody", {}, rows.map(createRow)));
}
