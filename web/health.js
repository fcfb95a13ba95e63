// Presents the `health` field of a group's status.

import { renderBadge } from "./components.js";
import { compareNames, formatLabel } from "./format.js";

export const SEVERITIES = ["critical", "warning", "ok"];
// The most severe first.
export const PRESENCES = ["silent", "unknown", "stopped", "attached", "in no group"];
const PRESENCE_SEVERITIES = { attached: "ok", stopped: "warning", silent: "critical" };

export function getSeverity(status) {
  return SEVERITIES.includes(status.health) ? status.health : "critical";
}

export function getHealthLabel(status) {
  if (status.health === "ok") return "protected";
  if (status.state === "unknown" || status.state === "initializing") return status.state;
  if (status.failover_ready === false) return "cannot fail over";
  if (status.lagging) return "lagging";
  if (status.state !== "replicating") return formatLabel(status.state);
  return status.degraded ? "degraded" : "warning";
}

/** The hosts' states reach the recovery site through the link. */
export function isProductionSiteSilent(status) {
  return Boolean(status?.hosts?.some(({ presence }) => presence === "unknown"));
}

export function formatState(status) {
  return status.state === "replicating" && isProductionSiteSilent(status) ? "unknown" : formatLabel(status.state);
}

export function compareHosts(left, right) {
  return PRESENCES.indexOf(left.presence) - PRESENCES.indexOf(right.presence) || compareNames(left.name, right.name);
}

export function renderHealthBadge(status) {
  return renderBadge(getSeverity(status), getHealthLabel(status));
}

export function renderPresenceBadge(presence) {
  return renderBadge(PRESENCE_SEVERITIES[presence] ?? "neutral", presence);
}
