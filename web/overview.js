// All groups, with problems first.

import { renderActionButtons } from "./action_buttons.js";
import { createSiteQueries, getResource } from "./api.js";
import { createBatchFailoverAction } from "./batch_failover.js";
import { renderCharts } from "./charts.js";
import {
  renderAlerts,
  renderCard,
  renderGroupLink,
  renderJournalUse,
  renderName,
  renderProse,
  renderTile,
} from "./components.js";
import { describeElement, requestRender } from "./dom.js";
import {
  compareNames,
  formatCount,
  formatDirection,
  formatDuration,
  formatLabel,
  formatNames,
  formatRate,
  formatSize,
} from "./format.js";
import {
  SEVERITIES,
  formatState,
  getHealthLabel,
  getSeverity,
  isProductionSiteSilent,
  renderHealthBadge,
} from "./health.js";
import { renderMessage } from "./messages.js";
import { PagedTable } from "./paged_table.js";
import { isPermitted } from "./session.js";
import { View, getSeries } from "./view.js";

const SITES = ["source", "recovery"];
const LISTED_REASON_COUNT = 2;

function getSearchText(status) {
  const hosts = status.hosts.map((host) => host.name);
  return [status.group, getSeverity(status), getHealthLabel(status), formatState(status), status.mode, hosts].join(" ");
}

// It outlives the view, so that the filter and the page stay after a visit to a group.
const groupTable = new PagedTable("groups", 25, getSearchText);

function getRank(status) {
  return SEVERITIES.indexOf(getSeverity(status));
}

function combineKnownValues(values, combine) {
  const knownValues = values.filter(Number.isFinite);
  return knownValues.length > 0 ? knownValues.reduce((left, right) => combine(left, right)) : undefined;
}

function sumKnownValues(values) {
  return combineKnownValues(values, (left, right) => left + right);
}

async function fetchGroups() {
  const result = await getResource("/v1/summaries/groups");
  for (const status of result.groups) getSeries(status.group).addStatus(status, result.age_seconds * 1000);
  getSeries("").addSample({
    rate: sumKnownValues(result.groups.map((status) => getSeries(status.group).getLatestRate())),
    lag: combineKnownValues(
      result.groups.map((status) => status.lag_seconds),
      Math.max,
    ),
  });
  result.groups.sort((left, right) => getRank(left) - getRank(right) || compareNames(left.group, right.group));
  return result;
}

function renderSummary(groups, isOld) {
  const [criticalCount, warningCount, protectedCount] = SEVERITIES.map(
    (_, rank) => groups.filter((status) => getRank(status) === rank).length,
  );
  const latest = getSeries("").samples.at(-1);
  return describeElement(
    "div",
    { class: "tiles" },
    renderTile(
      "Protected groups",
      isOld ? "unknown" : `${protectedCount} of ${groups.length}`,
      `${criticalCount} critical, ${warningCount} with warnings`,
    ),
    renderTile("Highest lag", formatDuration(latest.lag), "of the groups whose lag is known"),
    renderTile("Throughput", formatRate(latest.rate), "committed in the journals"),
    renderTile(
      "Journals",
      formatSize(sumKnownValues(groups.map((status) => status.journal_bytes))),
      "one copy of each",
    ),
  );
}

/** `sharedWarnings` are those that the banners show. */
function renderProblems(status, sharedWarnings) {
  const problems = [...status.reasons, ...(status.warnings ?? []).filter((warning) => !sharedWarnings.has(warning))];
  const omittedCount = problems.length - LISTED_REASON_COUNT;
  return [
    problems.slice(0, LISTED_REASON_COUNT).map((problem) => renderProse(renderMessage(problem))),
    omittedCount > 0 && describeElement("span", { class: "muted" }, `and ${omittedCount} more`),
  ];
}

/** Returns the warnings that concern every group, or no group in particular. */
function listSharedWarnings({ groups, warnings = [] }) {
  const groupCounts = new Map(warnings.map((warning) => [warning, 0]));
  for (const warning of groups.flatMap((status) => status.warnings ?? []))
    groupCounts.set(warning, (groupCounts.get(warning) ?? 0) + 1);
  return [...groupCounts].filter(([, count]) => count === 0 || count === groups.length).map(([warning]) => warning);
}

const GROUP_COLUMNS = {
  Group: (status) => renderGroupLink(status.group),
  Health: renderHealthBadge,
  State: formatState,
  Direction: (status) => renderName(formatDirection(status)),
  Mode: (status) => formatLabel(status.mode),
  Lag: (status) => formatDuration(isFailedOver(status) ? undefined : status.lag_seconds),
  Throughput: (status) => formatRate(getSeries(status.group).getLatestRate()),
  Window: (status) => formatDuration(status.window_seconds),
  Journal: renderJournalUse,
};

function describeDeadAppliances(site, appliances) {
  const deadAppliances = appliances.filter((appliance) => !appliance.alive);
  const mismatches = deadAppliances.flatMap(({ name, version_mismatch: mismatch }) =>
    mismatch ? `Appliance ${name} at the ${site} site ${mismatch}.` : [],
  );
  const names = deadAppliances.filter((appliance) => !appliance.version_mismatch).map((appliance) => appliance.name);
  if (names.length === 0) return mismatches;
  const [subject, verb, pronoun] = names.length === 1 ? ["Appliance", "is", "it"] : ["Appliances", "are", "them"];
  const advice = `Restart ${pronoun}, or run \`tidemark appliance remove\`.`;
  return [`${subject} ${formatNames(names)} at the ${site} site ${verb} down. ${advice}`, ...mismatches];
}

function isFailedOver(status) {
  return status.state === "failed_over";
}

function describeSilentSite(site, groups) {
  const isAffected = (status) =>
    status.production_site === site && !isFailedOver(status) && isProductionSiteSilent(status);
  const groupCount = groups.filter(isAffected).length;
  if (groupCount === 0) return [];
  return (
    `The ${site} site sends no reports for ${formatCount(groupCount, "group")}, so the link or that site may be down. ` +
    "If the site is lost, select the groups and fail them over."
  );
}

function describeFailedOverGroups(groups) {
  const groupCount = groups.filter(isFailedOver).length;
  const link = describeElement("a", { href: "#/volumes" }, "Show the NBD URIs");
  return groupCount > 0 ? [[`${formatCount(groupCount, "group")} failed over. `, link]] : [];
}

export class Overview extends View {
  title = "Groups";
  queries = { groups: fetchGroups, ...createSiteQueries("/v1/appliances") };
  selectedNames = new Set();

  selectGroups(groups, isSelected) {
    for (const { group } of groups) isSelected ? this.selectedNames.add(group) : this.selectedNames.delete(group);
    requestRender();
  }

  renderGroupCell(status) {
    const checkbox = describeElement("input", {
      type: "checkbox",
      "aria-label": `Select ${status.group}`,
      checked: this.selectedNames.has(status.group),
      disabled: isFailedOver(status),
      title: isFailedOver(status) && "It has already failed over.",
      onchange: (event) => this.selectGroups([status], event.target.checked),
    });
    return describeElement("span", { class: "selectable" }, checkbox, renderGroupLink(status.group));
  }

  /** "Select all" covers every page of the groups that match the filter. */
  renderSelectionControls(groups, matches) {
    for (const status of groups.filter(isFailedOver)) this.selectedNames.delete(status.group);
    const selectedGroups = groups.filter((status) => this.selectedNames.has(status.group));
    const candidates = matches.filter((status) => !isFailedOver(status));
    const renderButton = (label, disabled, onclick) => describeElement("button", { disabled, onclick }, label);
    const isEmpty = selectedGroups.length === 0;
    const action = createBatchFailoverAction(selectedGroups);
    return [
      renderButton(
        matches.length < groups.length ? "Select matching" : "Select all",
        candidates.every((status) => this.selectedNames.has(status.group)),
        () => this.selectGroups(candidates, true),
      ),
      renderButton("Select none", isEmpty, () => this.selectGroups(groups, false)),
      renderActionButtons({
        action,
        label: isEmpty ? "Fail over selected" : action.title,
        style: "caution",
        isDisabled: isEmpty,
      }),
    ];
  }

  renderGroups(groups, sharedWarnings) {
    const matches = new Set(groupTable.filterRows(groups));
    const hiddenNames = groups
      .filter((status) => !matches.has(status) && getSeverity(status) === "critical")
      .map((status) => status.group);
    const columns = { ...GROUP_COLUMNS, Problems: (status) => renderProblems(status, sharedWarnings) };
    if (!groups.some((status) => "switchover_ready" in status || status.direction === "reverse"))
      delete columns.Direction;
    if (isPermitted("failover")) columns.Group = (status) => this.renderGroupCell(status);
    const [toolbar, table] = groupTable.renderRows(groups, columns, {
      controls: isPermitted("failover") && this.renderSelectionControls(groups, [...matches]),
      emptyText: renderMessage("No groups yet. `tidemark group create` makes one."),
      getKey: (status) => status.group,
    });
    const alerts = hiddenNames.length > 0 ? [`The filter hides critical groups: ${formatNames(hiddenNames)}`] : [];
    return renderCard("Groups", toolbar, renderAlerts("critical", alerts), table);
  }

  render() {
    if (!this.results.groups) return null;
    const { groups } = this.results.groups;
    const sharedWarnings = listSharedWarnings(this.results.groups);
    const applianceWarnings = SITES.filter((site) => site in this.results && !this.isOld(site)).flatMap((site) =>
      describeDeadAppliances(site, this.results[site].appliances),
    );
    return this.markIfOld("groups", [
      renderAlerts(
        "critical",
        SITES.flatMap((site) => describeSilentSite(site, groups)),
      ),
      renderAlerts("neutral", describeFailedOverGroups(groups)),
      renderAlerts("warning", [...applianceWarnings, ...sharedWarnings]),
      renderSummary(groups, this.isOld("groups")),
      this.renderGroups(groups, new Set(sharedWarnings)),
      renderCharts(getSeries(""), "Highest lag"),
    ]);
  }
}
