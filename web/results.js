// Presents the result of an operation.

import { renderAlerts } from "./components.js";
import { describeElement } from "./dom.js";
import { ExportTable } from "./exports.js";
import { formatDuration, formatHeading, formatLabel, formatSize, formatTime } from "./format.js";

// Any other field is shown under the words of its name.
const FIELD_LABELS = {
  bytes_transferred: "Copied",
  downtime_seconds: "Downtime",
  expires_in_seconds: "Expires in",
  point_age_seconds: "Age of the point",
  salvages: "Salvage images",
  time: "Time of the point",
  undo_is_complete: "The undo restores every write",
};

// By array of volumes, so that a table keeps its page while its dialog is open.
const exportTables = new WeakMap();

function formatFieldValue(name, value) {
  if (Array.isArray(value)) return value.map((element) => formatFieldValue(name, element)).join(", ");
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value === "number" && name.includes("bytes")) return formatSize(value);
  if (typeof value === "number" && name.endsWith("_seconds")) return formatDuration(value);
  if (typeof value === "string" && /(^|_)time$/.test(name)) return formatTime(value, 6);
  if (typeof value !== "object") return String(value);
  return listFields(value)
    .map(([key, element]) => `${formatLabel(key)} ${formatFieldValue(key, element)}`)
    .join(" · ");
}

function listFields(fields) {
  return Object.entries(fields).filter(([, value]) => value !== null && value.length !== 0);
}

/** Shows `text`, then every non-empty field of `result` except `omittedNames`, including unknown fields. */
export function renderOutcome({ warnings = [], volumes = undefined, ...fields }, text, omittedNames = []) {
  if (volumes && !exportTables.has(volumes)) exportTables.set(volumes, new ExportTable());
  const definitions = listFields(fields)
    .filter(([name]) => !omittedNames.includes(name))
    .map(([name, value]) => [
      describeElement("dt", null, FIELD_LABELS[name] ?? formatHeading(name.replace(/_(seconds|bytes)$/, ""))),
      describeElement("dd", null, formatFieldValue(name, value)),
    ]);
  return [
    describeElement("p", null, text),
    renderAlerts("warning", warnings),
    describeElement("dl", null, definitions),
    volumes && exportTables.get(volumes).renderVolumes(volumes),
  ];
}
