// Presents the `health` field of a group's status.

import { renderBadge } from "./components.js";
import { formatLabel } from "./format.js";

export const SEVERITIES = ["critical", "warning", "ok"];
const PRESENCE_SEVERITIES = { attached: "ok", stopped: "warning", silent: "critical" };

export function getSeverity(status) {
  return SEVERITIES.includes(status.health) ? status.health : "critical";
}

function getHealthLabel(status) {
  if (status.health === "ok") return "protected";
  if (status.state === "unknown" || status.state === "initializing") return status.state;
  if (status.failover_ready === false) return "cannot fail over";
  if (status.lagging) return "lagging";
  if (status.state !== "replicating") return formatLabel(status.state);
  return status.degraded ? "degraded" : "warning";
}

/** The hosts' states reach the recovery site through the link. */
export function formatState(status) {
  const isReported = status.state !== "replicating" || !status.hosts?.some(({ presence }) => presence === "unknown");
  return isReported ? formatLabel(status.state) : "unknown";
}

export function renderHealthBadge(status) {
  return renderBadge(getSeverity(status), getHealthLabel(status));
}

export function renderPresenceBadge(presence) {
  return renderBadge(PRESENCE_SEVERITIES[presence] ?? "neutral", presence);
}
