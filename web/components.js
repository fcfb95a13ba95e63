// The building blocks of the views.

import { describeElement } from "./dom.js";
import { formatSize } from "./format.js";
import { renderMessage } from "./messages.js";
import { getGroupFragment } from "./routes.js";

const EXPANDED_ALERT_COUNT = 5;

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

export function renderGroupLink(group) {
  return renderName(describeElement("a", { href: getGroupFragment(group) }, group));
}

/** Each of `messages` is a string, which renderMessage formats, or a description. A long list is partly collapsed. */
export function renderAlerts(severity, messages) {
  const alerts = messages.map((message) =>
    describeElement(
      "div",
      { class: `alert ${severity}` },
      typeof message === "string" ? renderMessage(message) : message,
    ),
  );
  const collapsedAlerts = alerts.splice(EXPANDED_ALERT_COUNT);
  const summary = describeElement("summary", { class: `alert ${severity}` }, `${collapsedAlerts.length} more`);
  return describeElement(
    "div",
    { role: "status" },
    alerts,
    collapsedAlerts.length > 0 && describeElement("details", null, summary, collapsedAlerts),
  );
}
