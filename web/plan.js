// The server's plan of a dialog's operation, which follows the group's state and the dialog's inputs.

import { renderAlerts } from "./components.js";
import { describeElement } from "./dom.js";
import { renderMessage } from "./messages.js";

const REFRESH_INTERVAL_MS = 1000;

function renderConsequences(plan) {
  return [
    describeElement("p", null, renderMessage(plan.consequences.join(" "))),
    renderAlerts("warning", plan.warnings),
  ];
}

export class PlanPoller {
  /** `action` is as for confirmAction. */
  constructor(action) {
    this.action = action;
    this.discardPlan();
  }

  /** The reply to a running request is ignored too. The next request is sent after `delayMs`. */
  discardPlan(delayMs = 0) {
    this.current = { plan: null, error: null, resolvedValues: {}, nextRequestTimeMs: performance.now() + delayMs };
  }

  getPlan() {
    return this.current.plan;
  }

  isPending() {
    return !this.current.plan && !this.current.error;
  }

  /** A plan that is merely unavailable does not prevent the operation, unless the action has `needsPlan`. */
  allowsOperation() {
    const { plan, error } = this.current;
    return plan ? !plan.isRefused : !error?.isOutcomeKnown && !this.action.needsPlan;
  }

  async refreshPlan(options, values) {
    const current = this.current;
    if (performance.now() < current.nextRequestTimeMs) return;
    current.nextRequestTimeMs = Infinity;
    try {
      // A relative time keeps the moment to which it first resolved.
      const plan = await this.action.fetchPlan(options, { ...values, ...current.resolvedValues });
      Object.assign(current.resolvedValues, plan.resolvedValues);
      Object.assign(current, { plan, error: null });
    } catch (error) {
      Object.assign(current, { plan: null, error });
    }
    current.nextRequestTimeMs = performance.now() + Math.max(REFRESH_INTERVAL_MS, this.action.planIntervalMs ?? 0);
  }

  renderContent() {
    const { plan, error } = this.current;
    if (plan) return (this.action.renderPlan ?? renderConsequences)(plan);
    if (!error) return describeElement("p", null, "Computing the consequences…");
    return [
      describeElement("p", null, error.isOutcomeKnown ? "This is not possible now." : "The consequences are unknown."),
      renderAlerts(error.isOutcomeKnown ? "critical" : "warning", [error.message]),
    ];
  }

  renderPlan() {
    return describeElement("div", { class: "plan" }, this.renderContent());
  }
}
