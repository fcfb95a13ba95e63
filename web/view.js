// The base of the pages.

import { UnreachableError } from "./api.js";
import { SampleSeries } from "./charts.js";
import { markAsOld } from "./components.js";
import { formatDuration } from "./format.js";

// An appliance answers within 3 s even for a group without a coordinator.
const POLL_TIMEOUT_MS = 3500;

const seriesByName = new Map();

/** Returns the samples of a group, or of all groups for "". They outlive the views. */
export function getSeries(name) {
  if (!seriesByName.has(name)) seriesByName.set(name, new SampleSeries());
  return seriesByName.get(name);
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

  constructor(session, requestRender) {
    this.isAdmin = session.role === "admin";
    this.requestRender = requestRender;
  }

  startPolling() {
    for (const name of Object.keys(this.queries)) this.pollQuery(name);
  }

  async pollQuery(name) {
    while (!this.isClosed) {
      if (!document.hidden) await this.runQuery(name);
      await new Promise((resolve) => setTimeout(resolve, this.intervalMs));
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
      for (const failedName of failedNames) this.errors[failedName] = error.message;
    }
    this.requestRender();
  }

  /** Uses the wall clock, because performance.now() stops while the computer is suspended. */
  getResultAgeMs(name) {
    return Date.now() - this.resultTimesMs[name];
  }

  isOld(name) {
    return (
      name in this.results && (name in this.errors || this.getResultAgeMs(name) > this.intervalMs + POLL_TIMEOUT_MS)
    );
  }

  markIfOld(name, description) {
    this.dimmableNames.add(name);
    return this.isOld(name) ? markAsOld(description) : description;
  }

  listErrors() {
    const errors = [...new Set(Object.values(this.errors))];
    const agesMs = [...this.dimmableNames].flatMap((name) => (this.isOld(name) ? this.getResultAgeMs(name) : []));
    if (agesMs.length === 0) return errors;
    return [
      `The dimmed data is old: no update for ${formatDuration(Math.ceil(Math.max(...agesMs) / 1000))}.`,
      ...errors,
    ];
  }
}
