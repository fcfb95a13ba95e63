// The operations that the dashboard offers, in the form that confirmAction takes.

import { deleteResource, getGroupPath, postResource } from "./api.js";
import { renderAlerts, renderExports, renderFields } from "./components.js";
import { describeElement } from "./dom.js";
import { formatTime } from "./format.js";

function describePoint({ point, time }) {
  return `point ${point} (${formatTime(time, 6)})`;
}

function renderOutcome({ warnings = [], volumes = undefined, ...fields }, text) {
  return [
    describeElement("p", null, text),
    renderAlerts("warning", warnings),
    renderFields(fields),
    volumes && renderExports(volumes),
  ];
}

export function createImageAction(group, selection) {
  return {
    title: "Open test image",
    description: `Opens a writable copy of ${group} at ${describePoint(selection)}. Production and the history are not affected.`,
    run: () => postResource(getGroupPath(group, "/images"), { at: selection.point }),
    renderResult: (image) => renderOutcome(image, `Image ${image.image} is open.`),
  };
}

export function createCloseImageAction(image) {
  return {
    title: "Close image",
    description: `Disconnects the clients of image ${image.image} and discards what they wrote to it.`,
    run: () => deleteResource(`/v1/images/${encodeURIComponent(image.image)}`),
  };
}

/** `at` is a point or a bookmark, and `target` its description. */
function createRestoreAction(group, title, at, target) {
  return {
    title,
    description:
      `Overwrites the production volumes of ${group} with ${target}. Disconnect their clients first. ` +
      "A held bookmark keeps their current content, so that another rollback can undo this one.",
    confirmationText: group,
    run: () => postResource(getGroupPath(group, "/rollback"), { at }),
    renderResult: (result) => {
      const exception = result.untouched_volumes.length > 0 ? ", except on the untouched volumes" : "";
      return renderOutcome(result, `Production serves point ${result.point}${exception}.`);
    },
    createUndoAction: ({ undo_bookmark: bookmark }) =>
      bookmark && createRestoreAction(group, "Undo rollback", bookmark, `bookmark ${bookmark}`),
  };
}

export function createRollbackAction(group, selection) {
  return createRestoreAction(
    group,
    "Roll back",
    selection.point,
    `${describePoint(selection)}, removing every later write`,
  );
}

/** Only a silent host holds back the points, so only those are offered for exclusion. */
function listFailoverOptions(hosts) {
  return [
    { label: "Planned: first stop and drain the production volumes, so that no write is missing", isPlanned: true },
    ...hosts
      .filter((host) => host.presence === "silent")
      .map(({ name }) => ({ label: `Omit the volumes of the silent host ${name}`, excludedHost: name })),
  ];
}

function createFailoverRequest(selection, options) {
  const excludedHosts = options.flatMap((option) => option.excludedHost ?? []);
  return {
    at: selection?.point ?? "latest",
    ...(options.some((option) => option.isPlanned) && { planned: true }),
    ...(excludedHosts.length > 0 && { exclude_hosts: excludedHosts }),
  };
}

function listUnreachableHostWarnings(hosts) {
  const names = hosts.filter(({ presence }) => presence === "silent" || presence === "unknown").map(({ name }) => name);
  if (names.length === 0) return [];
  return [`Not reachable from here: ${names.join(", ")} may keep accepting writes. Stop the applications there.`];
}

/** Without a `selection`, the point is chosen after fencing, so that it holds every synchronous write. */
export function createFailoverAction(group, selection, hosts = []) {
  const loss = selection
    ? `Every write after ${describePoint(selection)} will be missing.`
    : "It uses the latest point. Writes that have not reached the recovery site will be missing.";
  return {
    title: "Fail over",
    description: `Serves ${group} at the recovery site. A production host refuses writes only once it has learned of the failover. ${loss}`,
    warnings: listUnreachableHostWarnings(hosts),
    confirmationText: group,
    options: selection ? [] : listFailoverOptions(hosts),
    run: (options) => postResource(getGroupPath(group, "/failover"), createFailoverRequest(selection, options)),
    renderResult: (result) => renderOutcome(result, `The recovery site serves ${describePoint(result)}.`),
  };
}

export function createFailbackAction(group) {
  return {
    title: "Fail back",
    description:
      `Overwrites the production volumes of ${group} with the recovery site's. Disconnect the clients at the recovery ` +
      "site first. Production writes that the failover left behind are first saved in a salvage image.",
    confirmationText: group,
    run: () => postResource(getGroupPath(group, "/failback"), {}),
    renderResult: (result) => renderOutcome(result, "Production serves again."),
  };
}

function getSalvagePath(group, salvage) {
  return getGroupPath(group, `/salvages/${encodeURIComponent(salvage)}`);
}

export function createOpenSalvageAction(group, salvage) {
  return {
    title: "Open salvage image",
    description:
      "Opens a writable copy of the volumes as they were before they were overwritten or abandoned. " +
      "It is not an offered point: the volumes of different hosts may not be consistent with each other.",
    run: () => postResource(`${getSalvagePath(group, salvage)}/images`, {}),
    renderResult: (image) => renderOutcome(image, `Image ${image.image} is open.`),
  };
}

export function createDeleteSalvageAction(group, salvage) {
  return {
    title: "Delete salvage image",
    description: `Deletes salvage ${salvage}, which may hold the only copy of some writes.`,
    confirmationText: group,
    run: () => deleteResource(getSalvagePath(group, salvage)),
  };
}
