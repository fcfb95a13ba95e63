// The operations that the dashboard offers, in the form that confirmAction takes.

import { getGroupPath } from "./api.js";
import { renderAlerts, renderExports, renderFields } from "./components.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatTime, parseTime } from "./format.js";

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
    run: (command) => command.postOnce(getGroupPath(group, "/images"), { at: selection.point }),
    renderResult: (image) => renderOutcome(image, `Image ${image.image} is open.`),
  };
}

export function createCloseImageAction(image) {
  return {
    title: "Close image",
    description: `Disconnects the clients of image ${image.image} and discards what they wrote to it.`,
    run: (command) => command.sendAttempt("DELETE", `/v1/images/${encodeURIComponent(image.image)}`),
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
    run: (command) => command.postOnce(getGroupPath(group, "/rollback"), { at }),
    renderResult: (result) => {
      const exception = result.untouched_volumes.length > 0 ? ", except on the untouched volumes" : "";
      return renderOutcome(result, `Production serves point ${result.point}${exception}.`);
    },
    createUndoAction: ({ undo_bookmark: bookmark }) =>
      bookmark && createRestoreAction(group, "Undo rollback", bookmark, `bookmark ${bookmark}`),
  };
}

export function createRollbackAction(group, selection) {
  const target = `${describePoint(selection)}, removing every later write`;
  return { ...createRestoreAction(group, "Roll back", selection.point, target), warnings: selection.warnings };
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

/** Without a current `status` or a report from the source site, no host is known to be reachable. */
function listUnreachableHostWarnings(status) {
  const hosts = status?.hosts ?? [];
  const names = hosts.filter(({ presence }) => presence === "silent" || presence === "unknown").map(({ name }) => name);
  if (hosts.length > 0 && names.length === 0) return [];
  const subject = names.join(", ") || "every production host";
  return [`Not reachable from here: ${subject} may keep accepting writes. Stop the applications there.`];
}

function listLatestPointWarnings(status) {
  const silentNames = (status?.hosts ?? []).filter(({ presence }) => presence === "silent").map(({ name }) => name);
  if (silentNames.length === 0) return [];
  return [
    `The latest point waits for ${silentNames.join(", ")}. Unless you omit those volumes, the other hosts' newer ` +
      "writes are left out, although they have reached the recovery site.",
  ];
}

function describeLatestPoint(status) {
  if (!status?.latest_point) return "It uses the latest point, whose time is not known now.";
  const ageSeconds = Math.max(Date.now() / 1e3 - parseTime(status.latest_time) / 1e6, 0);
  const point = describePoint({ point: status.latest_point, time: status.latest_time });
  return `It uses the latest point, now ${point}, which is ${formatDuration(ageSeconds)} old.`;
}

/**
 * Without a `selection`, the point is chosen after fencing, so that it holds every synchronous write. `getStatus` returns
 * the group's current status, or undefined.
 */
export function createFailoverAction(group, selection, getStatus) {
  return {
    title: "Fail over",
    get description() {
      const loss = selection
        ? `Every write after ${describePoint(selection)} will be missing.`
        : `${describeLatestPoint(getStatus())} Later writes will be missing, unless they were acknowledged in synchronous mode.`;
      return `Serves ${group} at the recovery site. A production host refuses writes only once it has learned of the failover. ${loss}`;
    },
    get warnings() {
      const pointWarnings = selection ? (selection.warnings ?? []) : listLatestPointWarnings(getStatus());
      return [...listUnreachableHostWarnings(getStatus()), ...pointWarnings];
    },
    confirmationText: group,
    get options() {
      return selection ? [] : listFailoverOptions(getStatus()?.hosts ?? []);
    },
    getProgress: () => getStatus()?.reasons ?? [],
    run: (command, options) =>
      command.postOnce(getGroupPath(group, "/failover"), createFailoverRequest(selection, options)),
    renderResult: (result) => renderOutcome(result, `The recovery site serves ${describePoint(result)}.`),
  };
}

export function createFailbackAction(group, getStatus) {
  return {
    title: "Fail back",
    description:
      `Overwrites the production volumes of ${group} with the recovery site's. Disconnect the clients at the recovery ` +
      "site first. Production writes that the failover left behind are first saved in a salvage image.",
    confirmationText: group,
    getProgress: () => getStatus()?.reasons ?? [],
    run: (command) => command.postOnce(getGroupPath(group, "/failback"), {}),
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
    run: (command) => command.postOnce(`${getSalvagePath(group, salvage)}/images`, {}),
    // Its `point` and `time` are those of the base under the saved writes.
    renderResult: (image) => renderOutcome({ ...image, point: null, time: null }, `Image ${image.image} is open.`),
  };
}

export function createDeleteSalvageAction(group, salvage) {
  return {
    title: "Delete salvage image",
    description: `Deletes salvage ${salvage} of ${group}, which may hold the only copy of some writes.`,
    confirmationText: group,
    run: (command) => command.sendAttempt("DELETE", getSalvagePath(group, salvage)),
  };
}
