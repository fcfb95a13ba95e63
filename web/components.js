// The building blocks of the views.

import { describeElement } from "./dom.js";
import { formatLabel, formatSize, formatTime } from "./format.js";

export function renderCard(title, ...children) {
  return describeElement(
    "section",
    { class: "card", "aria-label": title },
    describeElement("h2", null, title),
    children,
  );
}

export function renderTile(label, value, detail) {
  return describeElement(
    "div",
    { class: "card tile" },
    describeElement("div", { class: "muted" }, label),
    describeElement("div", { class: "value" }, value),
    describeElement("div", { class: "muted" }, detail),
  );
}

/** `severity` is "ok", "warning" or "critical". */
export function renderBadge(severity, text) {
  return describeElement("span", { class: `badge ${severity}` }, text);
}

/** `columns` maps each heading to a function from a row to its cell. */
export function renderTable(rows, columns, emptyText = "None") {
  if (!rows) return describeElement("p", { class: "muted" }, "Not available");
  if (rows.length === 0) return describeElement("p", { class: "muted" }, emptyText);
  const headings = Object.keys(columns).map((heading) => describeElement("th", { scope: "col" }, heading));
  const renderRow = (row) =>
    describeElement(
      "tr",
      null,
      Object.values(columns).map((renderCell) => describeElement("td", null, renderCell(row))),
    );
  const table = describeElement(
    "table",
    null,
    describeElement("thead", null, describeElement("tr", null, headings)),
    describeElement("tbody", null, rows.map(renderRow)),
  );
  return describeElement("div", { class: "scroll" }, table);
}

export function renderJournalUse(status) {
  if (status.journal_bytes === undefined) return formatSize(undefined);
  const meter = describeElement("progress", {
    value: status.journal_bytes,
    max: status.journal_size_bytes,
    "aria-label": "Journal use",
  });
  return describeElement(
    "span",
    { class: "nowrap" },
    meter,
    `${formatSize(status.journal_bytes)} of ${formatSize(status.journal_size_bytes)}`,
  );
}

export function renderExports(volumes) {
  return renderTable(volumes, {
    Volume: (volume) => volume.name,
    "NBD URI": (volume) => describeElement("code", null, volume.nbd_uri),
  });
}

export function renderEvents(events) {
  return renderTable(events, {
    Time: (event) => describeElement("span", { class: "nowrap" }, formatTime(event.time)),
    Group: (event) => event.group,
    Event: (event) => describeElement("span", { class: "nowrap" }, formatLabel(event.kind)),
    By: (event) => event.principal || event.appliance,
    Details: (event) => describeElement("span", { class: "prose" }, event.message),
  });
}

export function renderAlerts(severity, messages) {
  return describeElement(
    "div",
    { role: "status" },
    messages.map((message) => describeElement("p", { class: `alert ${severity}` }, message)),
  );
}
