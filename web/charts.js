// Throughput and lag over the last minutes, from the statuses that this page has received.

import { renderCard } from "./components.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatRate } from "./format.js";

const MAXIMUM_SPAN_MS = 10 * 60 * 1000;
const MINIMUM_SPAN_MS = 30 * 1000;
// Samples further apart than this are not joined, so that missing data is visible.
const MAXIMUM_SAMPLE_INTERVAL_MS = 20000;
// A sample that follows sooner is the same cached status again.
const MINIMUM_SAMPLE_INTERVAL_MS = 500;

/** The samples of one group, or of all groups together. */
export class SampleSeries {
  samples = [];

  addSample(sample) {
    this.samples.push({ timeMs: performance.now(), ...sample });
    while (this.samples[0].timeMs < performance.now() - MAXIMUM_SPAN_MS) this.samples.shift();
  }

  /** `ageMs` is the time for which the appliance had cached `status`. */
  addStatus(status, ageMs = 0) {
    const previous = this.samples.at(-1);
    const timeMs = performance.now() - ageMs;
    if (timeMs - previous?.timeMs < MINIMUM_SAMPLE_INTERVAL_MS) return;
    const totalBytes = status.replicated_bytes_total;
    const rate = ((totalBytes - previous?.totalBytes) * 1000) / (timeMs - previous?.timeMs);
    this.addSample({ timeMs, totalBytes, rate: rate >= 0 ? rate : undefined, lag: status.lag_seconds });
  }

  getLatestRate() {
    return this.samples.at(-1)?.rate;
  }
}

/** Returns runs of [x, y] pairs in a 100 by 100 box. */
function listRuns(samples, field, spanMs, maximum) {
  const runs = [];
  let previous = null;
  for (const sample of samples.filter((candidate) => Number.isFinite(candidate[field]))) {
    if (!previous || sample.timeMs - previous.timeMs > MAXIMUM_SAMPLE_INTERVAL_MS) runs.push([]);
    const x = 100 - (100 * (samples.at(-1).timeMs - sample.timeMs)) / spanMs;
    runs.at(-1).push([x.toFixed(2), (100 - (100 * sample[field]) / maximum).toFixed(2)]);
    previous = sample;
  }
  return runs;
}

function renderChart(title, samples, field, formatValue, minimumScale) {
  const spanMs = Math.max(MINIMUM_SPAN_MS, samples.at(-1)?.timeMs - samples[0]?.timeMs || 0);
  const maximum = Math.max(minimumScale, ...samples.map((sample) => 1.15 * sample[field] || 0));
  const paths = listRuns(samples, field, spanMs, maximum).map((run) => [
    describeElement("path", { class: "area", d: `M${run[0][0]},100 L${run.join(" ")} V100 Z` }),
    describeElement("path", { class: "curve", d: `M${run.join(" ")}` }),
  ]);
  const renderCaption = (left, right) =>
    describeElement(
      "div",
      { class: "caption" },
      describeElement("span", null, left),
      describeElement("span", null, right),
    );
  return renderCard(
    title,
    renderCaption(formatValue(maximum), `now ${formatValue(samples.at(-1)?.[field])}`),
    describeElement(
      "svg",
      { class: "chart", viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": title },
      paths,
    ),
    renderCaption(`${formatDuration(spanMs / 1000)} ago`, "now"),
  );
}

export function renderCharts(series, lagTitle) {
  return describeElement(
    "div",
    { class: "columns" },
    renderChart("Throughput", series.samples, "rate", formatRate, 1 << 20),
    renderChart(lagTitle, series.samples, "lag", formatDuration, 0.1),
  );
}
