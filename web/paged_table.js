// Tables of any length: the DOM has only one page of the rows that match the filter.

import { renderTable } from "./components.js";
import { describeElement, requestRender } from "./dom.js";
import { formatNumber } from "./format.js";

export class PagedTable {
  filterText = "";
  pageIndex = 0;

  /** `noun` names the rows, in the plural. A row matches if `getSearchText(row)` has every word of the filter. */
  constructor(noun, pageSize, getSearchText) {
    this.noun = noun;
    this.pageSize = pageSize;
    this.getSearchText = getSearchText;
  }

  filterRows(rows) {
    const words = this.filterText.toLowerCase().match(/\S+/g);
    if (!words) return rows;
    return rows.filter((row) => {
      const text = this.getSearchText(row).toLowerCase();
      return words.every((word) => text.includes(word));
    });
  }

  renderFilter() {
    const oninput = (event) => {
      this.filterText = event.target.value;
      this.pageIndex = 0;
      requestRender();
    };
    const label = `Filter ${this.noun}`;
    // Enter would submit an enclosing dialog.
    const onkeydown = (event) => event.key !== "Enter";
    const attributes = { type: "search", placeholder: label, "aria-label": label, value: this.filterText };
    return describeElement("input", { ...attributes, oninput, onkeydown });
  }

  renderPageControls(rowCount) {
    const startIndex = this.pageIndex * this.pageSize;
    const endIndex = Math.min(startIndex + this.pageSize, rowCount);
    const renderButton = (label, step, disabled) => {
      const onclick = () => {
        this.pageIndex += step;
        requestRender();
      };
      return describeElement("button", { type: "button", disabled, onclick }, label);
    };
    const range = `${formatNumber(startIndex + 1)}–${formatNumber(endIndex)} of ${formatNumber(rowCount)}`;
    return describeElement(
      "span",
      { class: "toolbar pager" },
      describeElement("span", { class: "muted" }, range),
      renderButton("Previous", -1, startIndex === 0),
      renderButton("Next", 1, endIndex === rowCount),
    );
  }

  /**
   * Takes the arguments of renderTable. `options.controls` are shown beside the filter. Without them, a table of one page
   * has no filter.
   */
  renderRows(rows, columns, options = {}) {
    if (!rows || rows.length === 0) return [null, renderTable(rows, columns, options)];
    const matches = this.filterRows(rows);
    this.pageIndex = Math.max(0, Math.min(this.pageIndex, Math.ceil(matches.length / this.pageSize) - 1));
    const pageRows = matches.slice(this.pageIndex * this.pageSize, (this.pageIndex + 1) * this.pageSize);
    const hasToolbar = "controls" in options || rows.length > this.pageSize || this.filterText !== "";
    const pageControls = matches.length > this.pageSize && this.renderPageControls(matches.length);
    return [
      hasToolbar &&
        describeElement("div", { class: "toolbar filter" }, this.renderFilter(), options.controls, pageControls),
      renderTable(pageRows, columns, { ...options, emptyText: `No ${this.noun} match the filter.` }),
    ];
  }
}
