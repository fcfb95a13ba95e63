// All groups, with problems first.

import { createSiteQueries, getResource } from "./api.js";
import { renderCharts } from "./charts.js";
import {
  renderAlerts,
  renderCard,
  renderJournalUse,
  renderName,
  renderProse,
  renderTable,
  renderTile,
} from "./components.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatLabel, formatRate, formatSize } from "./format.js";
import { SEVERITIES, formatState, getSeverity, renderHealthBadge } from "./health.js";
import { View, getSeries } from "./view.js";

const nameCollator = new Intl.Collator("en", { numeric: true });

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
  const result = await getResource("/v1/groups");
  for (const status of result.groups) getSeries(status.group).addStatus(status);
  getSeries("").addSample({
    rate: sumKnownValues(result.groups.map((status) => getSeries(status.group).getLatestRate())),
    lag: combineKnownValues(
      result.groups.map((status) => status.lag_seconds),
      Math.max,
    ),
  });
  result.groups.sort((left, right) => getRank(left) - getRank(right) || nameCollator.compare(left.group, right.group));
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
    renderTile("Throughput", formatRate(latest.rate), "committed at the recovery site"),
    renderTile(
      "Journals",
      formatSize(sumKnownValues(groups.map((status) => status.journal_bytes))),
      "one copy of each",
    ),
  );
}

const GROUP_COLUMNS = {
  Group: (status) =>
    renderName(describeElement("a", { href: `#/groups/${encodeURIComponent(status.group)}` }, status.group)),
  Health: renderHealthBadge,
  State: formatState,
  Mode: (status) => formatLabel(status.mode),
  Lag: (status) => formatDuration(status.lag_seconds),
  Throughput: (status) => formatRate(getSeries(status.group).getLatestRate()),
  Window: (status) => formatDuration(status.window_seconds),
  Journal: renderJournalUse,
  Reasons: (status) => status.reasons.map((reason) => renderProse(reason)),
};

function describeDeadAppliances(result) {
  return (result?.appliances ?? [])
    .filter((appliance) => !appliance.alive)
    .map(
      ({ name, site }) =>
        `Appliance ${name} at the ${site} site is down. Restart it, or run \`tidemark appliance remove\`.`,
    );
}

export class Overview extends View {
  title = "Groups";
  queries = { list: fetchGroups, ...createSiteQueries("/v1/appliances") };
  filterText = "";

  renderGroups(groups) {
    const oninput = (event) => {
      this.filterText = event.target.value;
      this.requestRender();
    };
    const isMatch = (status) => status.group.toLowerCase().includes(this.filterText.trim().toLowerCase());
    const hiddenNames = groups
      .filter((status) => !isMatch(status) && getSeverity(status) === "critical")
      .map((status) => status.group);
    const emptyText = groups.length > 0 ? "No group matches" : "No groups yet. `tidemark group create` makes one.";
    return renderCard(
      "Groups",
      describeElement("input", {
        class: "corner",
        type: "search",
        placeholder: "Filter",
        "aria-label": "Filter groups",
        value: this.filterText,
        oninput,
      }),
      renderAlerts(
        "critical",
        hiddenNames.length > 0 ? [`The filter hides critical groups: ${hiddenNames.join(", ")}`] : [],
      ),
      renderTable(groups.filter(isMatch), GROUP_COLUMNS, { emptyText, getKey: (status) => status.group }),
    );
  }

  render() {
    if (!this.results.list) return null;
    const { list } = this.results;
    const applianceLists = ["source", "recovery"].map((site) => !this.isOld(site) && this.results[site]);
    const warnings = [list, ...list.groups].flatMap((result) => result.warnings ?? []);
    return this.markIfOld("list", [
      renderAlerts("warning", [...applianceLists.flatMap(describeDeadAppliances), ...new Set(warnings)]),
      renderSummary(list.groups, this.isOld("list")),
      this.renderGroups(list.groups),
      renderCharts(getSeries(""), "Highest lag"),
    ]);
  }
}
