// The building blocks of the views.

import { describeElement } from "./dom.js";
import { formatDuration, formatLabel, formatSize, formatTime } from "./format.js";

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

/** `severity` is "ok", "warning", "critical" or "neutral". */
export function renderBadge(severity, text) {
  return describeElement("span", { class: `badge ${severity}` }, text);
}

/** Dims a tree of descriptions, and replaces its badges, whose states may no longer be true. */
export function markAsOld(description) {
  if (Array.isArray(description)) return description.map(markAsOld);
  if (!description?.tag) return description;
  const { tag, attributes, children } = description;
  if (attributes.class?.startsWith("badge ")) return renderBadge("neutral", "unknown");
  const isCard = attributes.class?.startsWith("card");
  return describeElement(
    tag,
    isCard ? { ...attributes, class: `${attributes.class} old` } : attributes,
    markAsOld(children),
  );
}

/** `columns` maps each heading to a function from a row to its cell. `getKey` identifies a row across refreshes. */
export function renderTable(rows, columns, { emptyText = "None", getKey = (row) => row.name } = {}) {
  if (!rows) return describeElement("p", { class: "muted" }, "Not available");
  if (rows.length === 0) return describeElement("p", { class: "muted" }, emptyText);
  const headings = Object.keys(columns).map((heading) => describeElement("th", { scope: "col" }, heading));
  const renderRow = (row) =>
    describeElement(
      "tr",
      { "data-key": getKey(row) },
      Object.entries(columns).map(([heading, renderCell]) =>
        describeElement("td", { "data-label": heading }, renderCell(row)),
      ),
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

export function renderProse(...children) {
  return describeElement("span", { class: "prose" }, children);
}

/** A name or identifier that may be too long for one line. */
export function renderName(...children) {
  return describeElement("span", { class: "name" }, children);
}

export function renderCopyableText(text) {
  const onclick = async ({ currentTarget: button }) => {
    // The selection confirms the copy, and lets the operator make it if the browser refuses.
    getSelection().selectAllChildren(button.previousSibling);
    await navigator.clipboard.writeText(text);
  };
  return describeElement(
    "span",
    { class: "copyable" },
    describeElement("code", null, text),
    describeElement("button", { type: "button", class: "copy", onclick }),
  );
}

export function renderExports(volumes) {
  return renderTable(volumes, {
    Volume: (volume) => renderName(volume.name),
    "NBD URI": (volume) => renderCopyableText(volume.nbd_uri),
  });
}

export function renderEvents(events) {
  const columns = {
    Time: (event) => formatTime(event.time),
    Group: (event) => event.group && renderName(event.group),
    Event: (event) => formatLabel(event.kind),
    By: (event) => renderName(event.principal || event.appliance),
    Details: (event) => renderProse(event.message),
  };
  return renderTable(events, columns, { getKey: (event) => `${event.time} ${event.appliance}` });
}

function formatFieldValue(name, value) {
  if (Array.isArray(value)) return value.map((element) => formatFieldValue(name, element)).join(", ");
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value === "number" && name.includes("bytes")) return formatSize(value);
  if (typeof value === "number" && name.endsWith("_seconds")) return formatDuration(value);
  return typeof value === "string" ? value : JSON.stringify(value);
}

/** Lists every non-empty field of an API result, including those that the dashboard does not know. */
export function renderFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== null && value.length !== 0);
  return describeElement(
    "dl",
    null,
    entries.map(([name, value]) => [
      describeElement("dt", null, formatLabel(name)),
      describeElement("dd", null, formatFieldValue(name, value)),
    ]),
  );
}

export function renderAlerts(severity, messages) {
  return describeElement(
    "div",
    { role: "status" },
    messages.map((message) => describeElement("p", { class: `alert ${severity}` }, message)),
  );
}
