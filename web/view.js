// The base of the pages.

import { SampleSeries } from "./charts.js";

const seriesByName = new Map();

/** Returns the samples of a group, or of all groups for "". They outlive the views. */
export function getSeries(name) {
  if (!seriesByName.has(name)) seriesByName.set(name, new SampleSeries());
  return seriesByName.get(name);
}

/**
 * A subclass defines `queries`, which maps names to functions that fetch a result, and render(). Each query is polled on
 * its own, so that a dead site delays only its own data. A failed query has an error and no result: stale data is never
 * shown as current.
 */
export class View {
  queries = {};
  results = {};
  errors = {};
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
      delete this.errors[name];
    } catch (error) {
      delete this.results[name];
      this.errors[name] = error.message;
    }
    this.requestRender();
  }

  listErrors() {
    return [...new Set(Object.values(this.errors))];
  }
}
