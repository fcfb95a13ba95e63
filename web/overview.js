// All groups, with problems first.

import { getResource } from "./api.js";
import { renderCharts } from "./charts.js";
import { renderAlerts, renderCard, renderJournalUse, renderTable, renderTile } from "./components.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatLabel, formatRate, formatSize } from "./format.js";
import { SEVERITIES, getHealth, renderHealthBadge } from "./health.js";
import { View, getSeries } from "./view.js";

const nameCollator = new Intl.Collator("en", { numeric: true });

function getRank(status) {
  return SEVERITIES.indexOf(getHealth(status).severity);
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

function renderSummary(groups) {
  const [criticalCount, warningCount, protectedCount] = SEVERITIES.map(
    (_, rank) => groups.filter((status) => getRank(status) === rank).length,
  );
  const latest = getSeries("").samples.at(-1);
  return describeElement(
    "div",
    { class: "tiles" },
    renderTile(
      "Protected groups",
      `${protectedCount} of ${groups.length}`,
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
  Group: (status) => describeElement("a", { href: `#/groups/${encodeURIComponent(status.group)}` }, status.group),
  Health: renderHealthBadge,
  State: (status) => formatLabel(status.state),
  Mode: (status) => formatLabel(status.mode),
  Lag: (status) => formatDuration(status.lag_seconds),
  Throughput: (status) => formatRate(getSeries(status.group).getLatestRate()),
  Window: (status) => formatDuration(status.window_seconds),
  Journal: renderJournalUse,
  Reasons: (status) => describeElement("span", { class: "prose" }, status.reasons.join("; ")),
};

export class Overview extends View {
  title = "Groups";
  queries = { list: fetchGroups };
  filter = "";

  render() {
    if (!this.results.list) return null;
    const { groups, warnings } = this.results.list;
    const oninput = (event) => {
      this.filter = event.target.value.trim().toLowerCase();
      this.requestRender();
    };
    const matches = groups.filter((status) => status.group.toLowerCase().includes(this.filter));
    const emptyText = groups.length > 0 ? "No group matches" : "No groups yet. `tidemark group create` makes one.";
    return [
      renderAlerts("warning", warnings),
      renderSummary(groups),
      renderCard(
        "Groups",
        describeElement("input", {
          class: "corner",
          type: "search",
          placeholder: "Filter",
          "aria-label": "Filter groups",
          oninput,
        }),
        renderTable(matches, GROUP_COLUMNS, emptyText),
      ),
      renderCharts(getSeries(""), "Highest lag"),
    ];
  }
}
