// Why an operation cannot succeed in a group's present state. Each function returns a sentence, or undefined. An
// undefined `status` refuses nothing: the operation's dialog also asks the server.

import { formatNames, formatTime } from "./format.js";
import { isProductionSiteSilent } from "./health.js";

function findLinkRefusal(status, operation) {
  if (isProductionSiteSilent(status))
    return `${operation} needs the ${status.production_site} site, which does not answer.`;
}

/** `failover_ready` is not used, because a failover to an older point or without some hosts can still work. */
export function findFailoverRefusal(status) {
  const canOmitHost = status?.hosts?.some((host) => host.presence === "silent");
  if (status?.state === "initializing" && !status.latest_point && !canOmitHost)
    return "A failover needs a point, and the initial copy has not finished.";
}

export function findRollbackRefusal(status) {
  if (status?.state === "failed_over")
    return "A failed-over group cannot be rolled back. Fail over to the point instead, or fail back first.";
  if (status?.state === "paused") return "A paused group cannot be rolled back.";
  return findLinkRefusal(status, "A rollback");
}

export function findFailbackRefusal(status) {
  return findLinkRefusal(status, "A failback");
}

export function findSwitchoverRefusal(status) {
  if (status?.state !== "failed_over") return findLinkRefusal(status, "Without a failover first, a switchover");
}

export function findBookmarkRefusal(status) {
  if (status?.state === "paused") return "A bookmark needs a new point, and the group is paused.";
  if (status?.state !== "failed_over") return findLinkRefusal(status, "A bookmark");
}

export function findLockRefusal(status) {
  if (Date.parse(status?.locked_until) > Date.now())
    return `The group is locked until ${formatTime(status.locked_until)}.`;
}

export function findSalvageDeletionRefusal(status, salvage, images) {
  const ids = images.filter((image) => image.salvage === salvage && !image.revoked).map((image) => image.image);
  return (
    findLockRefusal(status) ?? (ids.length > 0 ? `To delete it, first close image ${formatNames(ids)}.` : undefined)
  );
}
