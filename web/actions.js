// The operations that the dashboard offers, in the form that confirmAction takes. For its button, an action also has the
// name of its admin `operation`, and a `refusal` while it cannot succeed.

import { fetchPlan, getGroupPath } from "./api.js";
import { formatTime, getJournalSite } from "./format.js";
import { findFailbackRefusal, findFailoverRefusal, findRollbackRefusal, findSwitchoverRefusal } from "./refusals.js";
import { renderOutcome } from "./results.js";
import { session } from "./session.js";

export const PLANNED_OPTION = {
  label: "Planned: first stop and drain the production volumes, so that no write is missing",
};

// The fields that a result's first sentence replaces.
const POINT_FIELDS = ["point", "time"];
const IMAGE_FIELDS = ["image", "revoked", ...POINT_FIELDS];

function describePoint({ point, time }) {
  return `point ${point} (${formatTime(time, 6)})`;
}

function describeSelection(selection) {
  return selection.label === selection.point
    ? `The target is ${describePoint(selection)}.`
    : `"${selection.label}" is ${describePoint(selection)}.`;
}

export function createImageAction(group, selection) {
  return {
    title: "Open test image",
    operation: "image.open",
    group,
    get description() {
      return `Opens a writable copy of ${group} at ${describePoint(selection)}. Production and the history are not affected.`;
    },
    fields: [{ name: "expires", label: "Close it automatically after (optional)", placeholder: "8h" }],
    run: (command, { values }) => command.postOnce(getGroupPath(group, "/images"), { ...values, at: selection.point }),
    renderResult: (image) =>
      renderOutcome(image, `Image ${image.image} is open at ${describePoint(image)}.`, IMAGE_FIELDS),
  };
}

export function createCloseImageAction(group, image) {
  const isForeign = session.role === "operator" && image.operator !== session.principal;
  const path = `/v1/images/${encodeURIComponent(image.image)}`;
  return {
    title: "Close image",
    operation: "image.close",
    group,
    refusal: isForeign ? "An operator can close only their own images." : undefined,
    fetchPlan: () => fetchPlan("DELETE", path),
    run: (command, { force }) => command.sendAttempt("DELETE", `${path}?force=${force}`),
  };
}

/** `at` is a point or a bookmark. */
function createRestoreAction(group, title, at) {
  return {
    title,
    operation: "rollback",
    group,
    description: "Disconnect the clients of the production volumes first.",
    fetchPlan: () => fetchPlan("POST", getGroupPath(group, "/rollback"), { at }),
    confirmationText: group,
    run: (command) => command.postOnce(getGroupPath(group, "/rollback"), { at }),
    renderResult: (result) => {
      const exception = result.untouched_volumes.length > 0 ? ", except on the untouched volumes" : "";
      return renderOutcome(result, `Production serves ${describePoint(result)}${exception}.`, POINT_FIELDS);
    },
    createUndoAction: ({ undo_bookmark: bookmark }) =>
      bookmark && createRestoreAction(group, "Undo rollback", bookmark),
  };
}

export function createRollbackAction(group, selection, getStatus) {
  const action = createRestoreAction(group, "Roll back", selection?.point);
  return {
    ...action,
    description: selection && `${describeSelection(selection)} ${action.description}`,
    warnings: selection?.warnings,
    refusal: findRollbackRefusal(getStatus()),
  };
}

/** Only a silent host holds back the points, so only those are offered for exclusion. */
function listFailoverOptions(hosts) {
  return [
    PLANNED_OPTION,
    ...hosts
      .filter((host) => host.presence === "silent")
      .map(({ name }) => ({
        label: `Omit the volumes of the silent host ${name} (--exclude-host)`,
        excludedHost: name,
      })),
  ];
}

function createFailoverRequest(selection, options) {
  const excludedHosts = options.flatMap((option) => option.excludedHost ?? []);
  return {
    at: selection?.point ?? "latest",
    ...(options.includes(PLANNED_OPTION) && { planned: true }),
    ...(excludedHosts.length > 0 && { exclude_hosts: excludedHosts }),
  };
}

/**
 * Without a `selection`, the point is chosen after fencing, so that it holds every synchronous write. `getStatus` returns
 * the group's current status, or undefined.
 */
export function createFailoverAction(group, selection, getStatus) {
  const path = getGroupPath(group, "/failover");
  return {
    title: "Fail over",
    operation: "failover",
    group,
    refusal: selection ? undefined : findFailoverRefusal(getStatus()),
    description: selection && describeSelection(selection),
    warnings: selection?.warnings,
    fetchPlan: (options) => fetchPlan("POST", path, createFailoverRequest(selection, options)),
    confirmationText: group,
    get options() {
      return selection ? [] : listFailoverOptions(getStatus()?.hosts ?? []);
    },
    getProgress: () => getStatus()?.reasons ?? [],
    run: (command, { options, force }) =>
      command.postOnce(path, { ...createFailoverRequest(selection, options), force }),
    renderResult: (result) =>
      renderOutcome(result, `The ${getJournalSite(getStatus())} site serves ${describePoint(result)}.`, POINT_FIELDS),
  };
}

export function createFailbackAction(group, getStatus) {
  return {
    title: "Fail back",
    operation: "failback",
    group,
    refusal: findFailbackRefusal(getStatus()),
    description: `Disconnect the clients at the ${getJournalSite(getStatus())} site first.`,
    fetchPlan: () => fetchPlan("POST", getGroupPath(group, "/failback"), {}),
    confirmationText: group,
    getProgress: () => getStatus()?.reasons ?? [],
    run: (command) => command.postOnce(getGroupPath(group, "/failback"), {}),
    renderResult: (result) => renderOutcome(result, "Production serves again."),
  };
}

/** The destination is fixed, so that a repeated request cannot switch back. */
export function createSwitchoverAction(group, destination, getStatus) {
  const path = getGroupPath(group, "/switchover");
  return {
    title: "Switch over",
    operation: "switchover",
    group,
    refusal: findSwitchoverRefusal(getStatus()),
    description: `Moves production to the hosts of the ${destination} site. Disconnect the clients first.`,
    fetchPlan: () => fetchPlan("POST", path, { to: destination }),
    confirmationText: group,
    getProgress: () => getStatus()?.reasons ?? [],
    run: (command) => command.postOnce(path, { to: destination }),
    renderResult: (result) =>
      renderOutcome(result, `The hosts of the ${result.production_site} site serve production.`, ["production_site"]),
  };
}

function getSalvagePath(group, salvage) {
  return getGroupPath(group, `/salvages/${encodeURIComponent(salvage)}`);
}

export function createOpenSalvageAction(group, salvage) {
  return {
    title: "Open salvage image",
    operation: "salvage.open",
    group,
    description:
      "Opens a writable copy of the volumes as they were before they were overwritten or abandoned. " +
      "It is not an offered point: the volumes of different hosts may not be consistent with each other.",
    run: (command) => command.postOnce(`${getSalvagePath(group, salvage)}/images`, {}),
    // Its `point` and `time` are those of the base under the saved writes.
    renderResult: (image) => renderOutcome(image, `Image ${image.image} is open.`, IMAGE_FIELDS),
  };
}

export function createDeleteSalvageAction(group, salvage, refusal) {
  return {
    title: "Delete salvage image",
    operation: "salvage.delete",
    group,
    refusal,
    fetchPlan: () => fetchPlan("DELETE", getSalvagePath(group, salvage)),
    confirmationText: group,
    run: (command) => command.sendAttempt("DELETE", getSalvagePath(group, salvage)),
  };
}
