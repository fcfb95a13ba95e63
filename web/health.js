// Classifies a group's status in the same way as `tidemark group check`.

import { renderBadge } from "./components.js";
import { formatLabel } from "./format.js";

export const SEVERITIES = ["critical", "warning", "ok"];

export function getHealth(status) {
  if (status.state === "unknown") return { severity: "critical", label: "unknown" };
  if (status.lagging) return { severity: "critical", label: "lagging" };
  if (status.state !== "replicating") return { severity: "warning", label: formatLabel(status.state) };
  if (status.degraded) return { severity: "warning", label: "degraded" };
  if (status.mode === "sync_pending" || status.reasons.length > 0) return { severity: "warning", label: "warning" };
  return { severity: "ok", label: "protected" };
}

export function renderHealthBadge(status) {
  const { severity, label } = getHealth(status);
  return renderBadge(severity, label);
}
