// Presents the events of docs/monitoring.md.

import { renderBadge, renderGroupLink, renderProse } from "./components.js";
import { describeElement } from "./dom.js";
import { formatHeading, formatLabel, formatTime } from "./format.js";
import { renderMessage } from "./messages.js";
import { PagedTable } from "./paged_table.js";

// The message of a command is its arguments as JSON, which are truncated if they are long, and its outcome.
const COMMAND_PATTERN = /^(?:(\{(?:"(?:[^"\\]|\\.)*"|[^"{}])*\})|\{.*?\.\.\.) (started|succeeded|failed|unknown)(?:: (.*))?$/s;
const OUTCOME_SEVERITIES = { started: "neutral", succeeded: "ok", failed: "critical", unknown: "warning" };
const OMITTED_ARGUMENTS = new Set(["group", "yes", "reservation", "exact", "timeout"]);

// Any other kind is shown as its words.
const TITLES = {
  appliance_down_ended: "Appliance answers again",
  failover_possible: "Failover possible again",
  host_silence_ended: "Host reports again",
  lagging_started: "Lag limit exceeded",
  lagging_ended: "Lag within its limit",
  "group.takeover": "Take over group",
  "group.set_mode": "Set mode",
  "group.discard_backlog": "Discard backlog",
  "copy.declare_lost": "Declare copies lost",
  "archive.rotate_key": "Rotate archive key",
};

/** "bookmark.create" becomes "Create bookmark". */
function getTitle(kind) {
  return TITLES[kind] ?? formatHeading(kind.split(".").reverse().join(" "));
}

function formatArguments(json) {
  try {
    return Object.entries(JSON.parse(json))
      .filter(([name, value]) => !OMITTED_ARGUMENTS.has(name) && value !== "false")
      .map(([name, value]) => formatLabel(name) + (value === "true" ? "" : `: ${[value].flat().join(", ")}`))
      .join(" · ");
  } catch {
    return "`tidemark event list` has the arguments";
  }
}

function parseEvent(event) {
  const match = event.principal && event.message.match(COMMAND_PATTERN);
  const title = getTitle(event.kind);
  if (!match) return { ...event, title };
  const [, json, outcome, message] = match;
  return { ...event, title, argumentText: formatArguments(json), outcome, message };
}

export function compareEvents(left, right) {
  return left.time < right.time ? 1 : -1;
}

/** Sorts the newest first, and omits the start of each command whose end is among `events`. */
export function parseEvents(events) {
  const endCounts = new Map();
  const sortedEvents = events.map(parseEvent).sort(compareEvents);
  return sortedEvents.filter(({ kind, group, principal, argumentText, outcome }) => {
    if (!outcome) return true;
    const key = JSON.stringify([kind, group, principal, argumentText]);
    const endCount = endCounts.get(key) ?? 0;
    endCounts.set(key, outcome === "started" ? Math.max(endCount - 1, 0) : endCount + 1);
    return outcome !== "started" || endCount === 0;
  });
}

function renderDescription({ title, outcome, principal, appliance, argumentText, message }) {
  return renderProse(
    describeElement("strong", null, title),
    describeElement("span", { class: "muted" }, principal ? ` by ${principal} ` : ` reported by ${appliance}`),
    outcome && renderBadge(OUTCOME_SEVERITIES[outcome], outcome),
    argumentText && describeElement("div", { class: "muted" }, argumentText),
    message && describeElement("div", null, renderMessage(message)),
  );
}

export class EventTable extends PagedTable {
  constructor(pageSize) {
    super("events", pageSize, (event) => Object.values(event).join(" "));
  }

  /** `events` is a result of parseEvents. */
  renderEvents(events, { hasGroupColumn }) {
    const columns = {
      Time: (event) => formatTime(event.time),
      ...(hasGroupColumn && { Group: (event) => event.group && renderGroupLink(event.group) }),
      Event: renderDescription,
    };
    const options = { getKey: (event) => `${event.time} ${event.appliance}`, ...(hasGroupColumn && { controls: [] }) };
    return describeElement("div", { class: "events" }, this.renderRows(events, columns, options));
  }
}
