// A sortable table with pages.
"use strict";

const PAGE_ROW_COUNT = 50;

// A table that keeps only one page of rows in the DOM. A column with a sortKey can be sorted by that field.
class PagedTable {
  constructor(columns, emptyText, keyField, sortKey = null, pageRowCount = PAGE_ROW_COUNT) {
    Object.assign(this, { columns, emptyText, keyField, sortKey, pageRowCount, sortDirection: 1, pageIndex: 0, rows: [] });
    this.body = createElement("div", { class: "scroll stacked" });
    this.position = createElement("span", { class: "muted" });
    this.previousButton = createElement("button", { onclick: () => this.showPage(this.pageIndex - 1) }, "Previous");
    this.nextButton = createElement("button", { onclick: () => this.showPage(this.pageIndex + 1) }, "Next");
    this.pager = createElement("div", { class: "row" }, this.previousButton, this.nextButton, this.position);
    this.element = createElement("div", { class: "stack" }, this.body, this.pager);
  }

  setRows(rows, pageIndex = this.pageIndex) {
    const compareRows = (first, second) => {
      const [a, b] = [first[this.sortKey] ?? -1, second[this.sortKey] ?? -1];
      const order = this.sortDirection * (typeof a === "string" ? PagedTable.collator.compare(a, b) : a - b);
      return order || PagedTable.collator.compare(first[this.keyField], second[this.keyField]);
    };
    this.rows = this.sortKey ? rows.toSorted(compareRows) : rows;
    this.showPage(pageIndex);
  }

  // Like setRows, but rows keep their order while the user points at one, or has focus or a selection in one.
  refreshRows(rows) {
    const body = this.body.querySelector("tbody");
    if (!body || !(body.matches(":hover, :focus-within") || isSelected(body))) return this.setRows(rows);
    const indexes = new Map(this.rows.map((row, index) => [row[this.keyField], index]));
    const getIndex = (row) => indexes.get(row[this.keyField]) ?? (this.sortKey ? indexes.size : -1);
    this.rows = rows.toSorted((first, second) => getIndex(first) - getIndex(second));
    this.showPage(this.pageIndex);
  }

  sortBy(column) {
    const initialDirection = column.class === "number" ? -1 : 1;
    this.sortDirection = column.sortKey === this.sortKey ? -this.sortDirection : initialDirection;
    this.sortKey = column.sortKey;
    this.setRows(this.rows, 0);
  }

  showPage(pageIndex) {
    const lastIndex = Math.max(0, Math.ceil(this.rows.length / this.pageRowCount) - 1);
    this.pageIndex = Math.min(pageIndex, lastIndex);
    const start = this.pageIndex * this.pageRowCount;
    const rows = this.rows.slice(start, start + this.pageRowCount);
    const sortOrder = this.sortDirection > 0 ? "ascending" : "descending";
    const columns = this.columns.map((column) => !column.sortKey ? column : {
      ...column,
      header: createElement("button", { onclick: () => this.sortBy(column) }, column.title),
      sortOrder: column.sortKey === this.sortKey ? sortOrder : null,
    });
    updateChildren(this.body, createTable(columns, rows, this.emptyText, this.keyField));
    this.pager.hidden = lastIndex === 0;
    this.previousButton.disabled = this.pageIndex === 0;
    this.nextButton.disabled = this.pageIndex === lastIndex;
    this.position.textContent = `${start + 1} to ${start + rows.length} of ${this.rows.length.toLocaleString("en")}`;
  }

  static collator = new Intl.Collator("en", { numeric: true });
}
