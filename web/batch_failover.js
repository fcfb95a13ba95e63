// The action that fails over several groups.

import { PLANNED_OPTION } from "./actions.js";
import { Command, describeApiError, fetchPlan } from "./api.js";
import { renderAlerts, renderBadge, renderName, renderProse } from "./components.js";
import { describeElement } from "./dom.js";
import { formatCount, formatDuration, formatNames, formatTime } from "./format.js";
import { renderMessage } from "./messages.js";
import { PagedTable } from "./paged_table.js";

const PATH = "/v1/failovers";
const PLAN_INTERVAL_PER_GROUP_MS = 20;

/** An entry is one group's plan, result or error. */
function getEntryRank(entry) {
  return entry.error ? 0 : entry.warnings?.length > 0 ? 1 : 2;
}

function renderEntries(table, entries, errorLabel, renderSuccess) {
  const columns = {
    Group: (entry) => renderName(entry.group),
    "": (entry) =>
      entry.error
        ? renderProse(renderBadge("critical", errorLabel), " ", renderMessage(describeApiError(entry.error)))
        : renderProse(renderSuccess(entry), renderAlerts("warning", entry.warnings ?? [])),
  };
  const rows = entries.toSorted((left, right) => getEntryRank(left) - getEntryRank(right));
  return describeElement(
    "div",
    { class: "batch" },
    table.renderRows(rows, columns, { getKey: (entry) => entry.group }),
  );
}

function renderFailures({ failed_groups: groups }, predicate) {
  const message = `${formatCount(groups.length, "group")} ${predicate}: ${formatNames(groups)}`;
  return renderAlerts("critical", groups.length > 0 ? [message] : []);
}

function listSuccessfulEntries(batch) {
  return batch.groups.filter((entry) => !entry.error);
}

function listSentences(entry) {
  return entry.consequences.flatMap((consequence) => consequence.split(/(?<=\.) (?=[A-Z])/));
}

/** A sentence that is in the plan of every group is shown once. */
function renderPlan(table, plan) {
  const sentenceLists = listSuccessfulEntries(plan).map(listSentences);
  const isShared = (sentence) => sentenceLists.length > 1 && sentenceLists.every((list) => list.includes(sentence));
  const introduction = `${formatCount(sentenceLists.length, "group")} will fail over, each to its own point.`;
  const renderOwnSentences = (entry) =>
    renderMessage(
      listSentences(entry)
        .filter((sentence) => !isShared(sentence))
        .join(" "),
    );
  return [
    describeElement("p", null, renderMessage([introduction, ...(sentenceLists[0] ?? []).filter(isShared)].join(" "))),
    renderFailures(plan, "will be left unchanged"),
    renderEntries(table, plan.groups, "refused", renderOwnSentences),
  ];
}

function renderResult(table, result) {
  const successCount = listSuccessfulEntries(result).length;
  const describeSuccess = ({ point, time, point_age_seconds: ageSeconds, excluded_volumes: excludedVolumes }) => [
    `Serves point ${point} of ${formatTime(time, 3)}`,
    ageSeconds === undefined ? "." : `, which was ${formatDuration(ageSeconds)} old.`,
    excludedVolumes?.length > 0 && ` Not served: ${formatNames(excludedVolumes)}.`,
  ];
  return [
    describeElement(
      "p",
      null,
      `${successCount} of ${formatCount(result.groups.length, "group")} failed over. `,
      successCount > 0 && describeElement("a", { href: "#/volumes" }, "Show the NBD URIs"),
    ),
    renderFailures(result, "reported an error"),
    renderEntries(table, result.groups, "error", describeSuccess),
  ];
}

async function fetchBatchPlan(statuses, options, values) {
  const request = { at: values.at ?? "latest", planned: options.includes(PLANNED_OPTION) };
  if (statuses.length > 1 && /^\d+\.\d+$/.test(request.at)) {
    const message = `Point ${request.at} belongs to one group. For several groups, enter a time or a bookmark.`;
    throw Object.assign(new Error(message), { isOutcomeKnown: true });
  }
  const batch = await fetchPlan("POST", PATH, { groups: statuses.map(({ group }) => ({ group, ...request })) });
  const at = batch.groups.find((entry) => entry.at)?.at;
  return {
    ...batch,
    request,
    resolvedValues: at && { at },
    force_reason: batch.groups.find((entry) => entry.force_reason)?.force_reason,
    isRefused: listSuccessfulEntries(batch).length === 0,
  };
}

/** Each direction has its own revision, and so its own Command. */
function createCommands(statuses) {
  return [...new Set(statuses.map((status) => status.production_site))].map((site) => {
    const groups = statuses.filter((status) => status.production_site === site).map((status) => status.group);
    return { groups: new Set(groups), command: new Command(groups[0]) };
  });
}

/** Runs what `plan` shows: its groups, at its points, with `force` only where it names clients. */
async function runBatch(commands, { plan, force }) {
  const sendBatch = ({ groups, command }) => {
    const requests = listSuccessfulEntries(plan)
      .filter((entry) => groups.has(entry.group))
      .map((entry) => ({
        ...plan.request,
        ...(entry.target && { at: entry.target.point }),
        group: entry.group,
        force: force && Boolean(entry.force_reason),
        operation_id: command.getOperationId(plan.request),
      }));
    return requests.length > 0 ? command.sendAttempt("POST", PATH, { groups: requests }) : { groups: [] };
  };
  const results = await Promise.all(commands.map(sendBatch));
  const entries = [...plan.groups.filter((entry) => entry.error), ...results.flatMap((result) => result.groups)];
  return { groups: entries, failed_groups: entries.filter((entry) => entry.error).map((entry) => entry.group) };
}

export function createBatchFailoverAction(statuses) {
  const table = new PagedTable("groups", 10, (entry) => entry.group);
  const countText = formatCount(statuses.length, "group");
  return {
    title: `Fail over ${countText}`,
    operation: "failover",
    confirmationText: statuses.length === 1 ? statuses[0].group : countText,
    fields: [{ name: "at", label: "Point (optional)", placeholder: "latest, 5m ago, a time or a bookmark" }],
    options: [PLANNED_OPTION],
    fetchPlan: (options, values) => fetchBatchPlan(statuses, options, values),
    planIntervalMs: PLAN_INTERVAL_PER_GROUP_MS * statuses.length,
    needsPlan: true,
    renderPlan: (plan) => renderPlan(table, plan),
    createCommand: () => createCommands(statuses),
    run: runBatch,
    renderResult: (result) => renderResult(table, result),
  };
}
