// The base of the pages.

import { UnreachableError, getResponseSize } from "./api.js";
import { SampleSeries } from "./charts.js";
import { markAsOld, renderAlerts } from "./components.js";
import { describeElement, requestRender } from "./dom.js";
import { formatDuration } from "./format.js";
import { renderMessage } from "./messages.js";

// An appliance answers within 3 s even for a group without a coordinator.
const POLL_TIMEOUT_MS = 3500;
// A large result is polled less often than `intervalMs`, to keep its query below this rate.
const QUERY_BYTES_PER_MS = 64;
const MAXIMUM_INTERVAL_MS = 15000;
// What a query loads, where its name does not say that.
const QUERY_SUBJECTS = {
  source: "data of the source site",
  recovery: "data of the recovery site",
  salvages: "salvage images",
};

const seriesByName = new Map();
const listFormat = new Intl.ListFormat("en-GB");

/** Returns the samples of a group, or of all groups for "". They outlive the views. */
export function getSeries(name) {
  if (!seriesByName.has(name)) seriesByName.set(name, new SampleSeries());
  return seriesByName.get(name);
}

/** A refusal explains itself. Any other error of the server describes internals, so it is collapsed. */
function renderQueryError(error, queryNames) {
  if (error instanceof UnreachableError || error.isOutcomeKnown) return error.message;
  const subjects = listFormat.format(queryNames.map((name) => QUERY_SUBJECTS[name] ?? name));
  const summary = describeElement("summary", null, `The ${subjects} cannot be loaded now.`);
  return describeElement("details", null, summary, renderMessage(error.message));
}

/**
 * A subclass defines `queries`, which maps names to functions that fetch a result, and render(). Each query is polled on
 * its own, so that a dead site delays only its own data. After a failed or missed poll the last result stays, and
 * render() must pass what it derives from that result through markIfOld.
 */
export class View {
  queries = {};
  results = {};
  resultTimesMs = {};
  errors = {};
  dimmableNames = new Set();
  intervalMs = 2000;
  isClosed = false;

  startPolling() {
    for (const name of Object.keys(this.queries)) this.pollQuery(name);
  }

  /** Runs after each update of the DOM. */
  finishRendering() {}

  getIntervalMs(name) {
    const sizeIntervalMs = getResponseSize(this.results[name]) / QUERY_BYTES_PER_MS;
    return Math.max(this.intervalMs, Math.min(sizeIntervalMs, MAXIMUM_INTERVAL_MS));
  }

  async pollQuery(name) {
    while (!this.isClosed) {
      if (!document.hidden) await this.runQuery(name);
      await new Promise((resolve) => setTimeout(resolve, document.hidden ? this.intervalMs : this.getIntervalMs(name)));
    }
  }

  async runQuery(name) {
    try {
      this.results[name] = await this.queries[name]();
      this.resultTimesMs[name] = Date.now();
      delete this.errors[name];
    } catch (error) {
      // Every result comes through the same appliance.
      const failedNames = error instanceof UnreachableError ? Object.keys(this.queries) : [name];
      for (const failedName of failedNames) this.errors[failedName] = error;
    }
    requestRender();
  }

  /** Uses the wall clock, because performance.now() stops while the computer is suspended. */
  getResultAgeMs(name) {
    return Date.now() - this.resultTimesMs[name];
  }

  isOld(name) {
    const isOverdue = this.getResultAgeMs(name) > this.getIntervalMs(name) + POLL_TIMEOUT_MS;
    return name in this.results && (name in this.errors || isOverdue);
  }

  markIfOld(name, description) {
    this.dimmableNames.add(name);
    return this.isOld(name) ? markAsOld(description) : description;
  }

  renderErrors() {
    const failedNames = Object.keys(this.queries).filter((name) => name in this.errors);
    const errors = new Map(failedNames.map((name) => [this.errors[name].message, this.errors[name]]));
    const alerts = [...errors].map(([message, error]) =>
      renderQueryError(
        error,
        failedNames.filter((name) => this.errors[name].message === message),
      ),
    );
    const agesMs = [...this.dimmableNames].flatMap((name) => (this.isOld(name) ? this.getResultAgeMs(name) : []));
    if (agesMs.length > 0)
      alerts.unshift(`The dimmed data is old: no update for ${formatDuration(Math.ceil(Math.max(...agesMs) / 1000))}.`);
    return renderAlerts("critical", alerts);
  }
}
