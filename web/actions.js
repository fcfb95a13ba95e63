// The operations that the dashboard offers, in the form that confirmAction takes.

import { deleteResource, getGroupPath, postResource } from "./api.js";
import { renderAlerts, renderExports } from "./components.js";
import { describeElement } from "./dom.js";
import { formatSize, formatTime } from "./format.js";

function describePoint({ point, time }) {
  return `point ${point} (${formatTime(time, 6)})`;
}

function renderOutcome(result, text) {
  return [
    describeElement("p", null, text),
    renderAlerts("warning", result.warnings ?? []),
    result.volumes && renderExports(result.volumes),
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

export function createRollbackAction(group, selection) {
  return {
    title: "Roll back",
    description:
      `Overwrites the production volumes of ${group}, removing every write after ${describePoint(selection)}. ` +
      "Disconnect their clients first. Later points stay offered until they are trimmed, so another rollback can undo it.",
    confirmationText: group,
    run: () => postResource(getGroupPath(group, "/rollback"), { at: selection.point }),
    renderResult: (result) =>
      renderOutcome(
        result,
        `Production serves point ${result.point}. ${formatSize(result.bytes_transferred)} were copied.`,
      ),
  };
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

/** Without a `selection`, the point is chosen after fencing, so that it holds every synchronous write. */
export function createFailoverAction(group, selection, hosts = []) {
  const loss = selection
    ? `Every write after ${describePoint(selection)} will be missing.`
    : "It uses the latest point. Writes that have not reached the recovery site will be missing.";
  return {
    title: "Fail over",
    description: `Serves ${group} at the recovery site, and its production volumes will refuse writes. ${loss}`,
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
    renderResult: (result) => [
      renderOutcome(result, `Production serves again. ${formatSize(result.bytes_transferred)} were copied.`),
      result.salvages.map((salvage) =>
        describeElement(
          "p",
          null,
          "To read the previous production data: ",
          describeElement("code", null, `tidemark salvage open ${group} ${salvage}`),
        ),
      ),
    ],
  };
}
