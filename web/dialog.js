// The modal dialog that confirms an operation, runs it and shows its result.

import { Command } from "./api.js";
import { renderAlerts } from "./components.js";
import { RENDER_EVENT, describeElement, renderChildren } from "./dom.js";
import { reportInBackground } from "./notifications.js";
import { PlanPoller } from "./plan.js";

const REFRESH_INTERVAL_MS = 250;
const INPUT_DEBOUNCE_MS = 400;
// Long enough for the refusal of an argument to appear beside its field.
const BACKGROUND_DELAY_MS = 1000;
const FORCE_OPTION = { label: "Force: continue although the requests of connected clients will fail" };

/**
 * Opens the dialog of `action`, whose properties are read repeatedly, so that getters can follow the group's state:
 *
 * - `title`, `group` and `run(command, {options, values, plan, yes, force})`, which returns a promise of the result. It
 *   receives a Command or the result of `createCommand()`, the checked options, the values of the non-empty fields, the
 *   displayed plan and the operator's consent. The other properties are optional.
 * - `description` and `warnings`.
 * - `confirmationText`, which the operator must type. It defaults to `group` if the plan needs confirmation.
 * - `options`, checkboxes with a `label`, and `fields`, text inputs with a `name` and a `label`.
 * - `fetchPlan(options, values)`, with `renderPlan(plan)`, `planIntervalMs` and `needsPlan`; see PlanPoller.
 * - `getProgress()`, which returns what the operation is waiting for.
 * - `renderResult(result)` and `createUndoAction(result)`.
 * - `describeBackgroundRun(values)`, which returns `{title, progressText, describeResult}`. The dialog then closes after
 *   at most BACKGROUND_DELAY_MS, and a notification reports the outcome.
 *
 * Each call has its own dialog element, because an operation can still be running when the next dialog opens.
 */
export function confirmAction(action) {
  const dialog = document.body.appendChild(document.createElement("dialog"));
  const command = action.createCommand?.() ?? new Command(action.group);
  // By label. A checked option stays visible, also if the action no longer offers it.
  const checkedOptions = new Map();
  const fieldTexts = new Map((action.fields ?? []).map(({ name, value = "" }) => [name, value]));
  const getValues = () => Object.fromEntries([...fieldTexts].filter(([, text]) => text !== ""));
  const poller = action.fetchPlan && new PlanPoller(action);
  const needsForce = () => Boolean(poller?.getPlan()?.force_reason);
  const isForced = () => checkedOptions.has(FORCE_OPTION.label);
  const getConfirmationText = () =>
    action.confirmationText ?? (poller?.getPlan()?.needs_confirmation ? action.group : undefined);
  const listOfferedOptions = () => [...(action.options ?? []), ...(needsForce() ? [FORCE_OPTION] : [])];
  const listOptions = () => [
    ...new Map([...listOfferedOptions(), ...checkedOptions.values()].map((option) => [option.label, option])).values(),
  ];
  // With `mayHaveRun`, the plan can be a refusal because of the first attempt, whose result a repetition returns.
  const state = { typedText: "", isRunning: false, mayHaveRun: false, error: null, result: null };
  const renderCloseButton = (label) =>
    describeElement("button", { type: "button", onclick: closeDialog, disabled: state.isRunning }, label);
  const canSubmit = () =>
    !state.isRunning &&
    (getConfirmationText() ? state.typedText === getConfirmationText() : !poller?.isPending()) &&
    (!needsForce() || isForced()) &&
    (!poller || poller.allowsOperation() || (state.mayHaveRun && !action.needsPlan));

  function closeDialog() {
    dialog.close();
    dialog.remove();
  }

  function updateState(changes) {
    Object.assign(state, changes);
    if (!state.isRunning && !state.result) poller?.refreshPlan([...checkedOptions.values()], getValues());
    renderChildren(dialog, describeElement("h2", null, action.title), state.result ? renderResult() : renderForm());
  }

  function renderResult() {
    const undoAction = action.createUndoAction?.(state.result);
    const onclick = () => {
      closeDialog();
      confirmAction(undoAction);
    };
    const undoButton = undoAction && describeElement("button", { class: "caution", onclick }, undoAction.title);
    return [
      action.renderResult(state.result),
      describeElement("div", { class: "toolbar footer" }, undoButton, renderCloseButton("Close")),
    ];
  }

  /** Throws if `outcome` is rejected within BACKGROUND_DELAY_MS. */
  async function moveToBackground(outcome) {
    await Promise.race([outcome, new Promise((resolve) => setTimeout(resolve, BACKGROUND_DELAY_MS))]);
    const { title, progressText, describeResult } = action.describeBackgroundRun(getValues());
    reportInBackground(title, progressText, outcome.then(describeResult));
  }

  async function runAction(event) {
    event.preventDefault();
    if (!canSubmit()) return;
    updateState({ isRunning: true, error: null });
    try {
      const outcome = action.run(command, {
        options: [...checkedOptions.values()],
        values: getValues(),
        plan: poller?.getPlan(),
        yes: Boolean(getConfirmationText()),
        force: isForced(),
      });
      const result = await (action.describeBackgroundRun ? moveToBackground(outcome) : outcome);
      if (action.renderResult) updateState({ isRunning: false, result });
      else closeDialog();
    } catch (error) {
      updateState({ isRunning: false, mayHaveRun: !error.isOutcomeKnown, error: error.message });
    }
    // The browser lets a second Escape close any dialog, and the outcome must still be seen.
    if (!dialog.open && (state.result || state.error)) dialog.showModal();
  }

  function renderOption(option) {
    const onchange = (event) => {
      event.target.checked ? checkedOptions.set(option.label, option) : checkedOptions.delete(option.label);
      if (option !== FORCE_OPTION) poller?.discardPlan();
      updateState({});
    };
    const checkbox = describeElement("input", { type: "checkbox", onchange, disabled: state.isRunning });
    return describeElement("label", { class: "option", "data-key": option.label }, checkbox, option.label);
  }

  function renderField({ label, ...attributes }) {
    const oninput = (event) => {
      fieldTexts.set(attributes.name, event.target.value.trim());
      poller?.discardPlan(INPUT_DEBOUNCE_MS);
      updateState({});
    };
    const input = describeElement("input", { ...attributes, oninput, readonly: state.isRunning });
    return describeElement("label", null, label, input);
  }

  function renderForm() {
    const oninput = (event) => updateState({ typedText: event.target.value.trim() });
    const submitAttributes = { class: getConfirmationText() ? "danger" : "primary", disabled: !canSubmit() };
    return describeElement(
      "form",
      { onsubmit: runAction },
      action.description && describeElement("p", null, action.description),
      poller?.renderPlan(),
      renderAlerts("warning", action.warnings ?? []),
      action.fields?.map(renderField),
      listOptions().map(renderOption),
      getConfirmationText() &&
        describeElement(
          "label",
          null,
          "Type ",
          describeElement("code", null, getConfirmationText()),
          " to confirm",
          describeElement("input", { oninput, autocomplete: "off", autofocus: true }),
        ),
      renderAlerts("critical", state.error ? [state.error] : []),
      state.isRunning &&
        describeElement(
          "p",
          null,
          describeElement("progress", { "aria-label": "Running" }),
          "Running. It continues if you leave this page.",
        ),
      state.isRunning && renderAlerts("warning", action.getProgress?.() ?? []),
      describeElement(
        "div",
        { class: "toolbar footer" },
        renderCloseButton("Cancel"),
        describeElement("button", submitAttributes, action.title),
      ),
    );
  }

  dialog.setAttribute("aria-label", action.title);
  dialog.onclose = () => {
    if (!state.isRunning && !dialog.open) dialog.remove();
  };
  dialog.oncancel = () => !state.isRunning;
  dialog.onclick = (event) => {
    if (event.target instanceof HTMLAnchorElement) closeDialog();
  };
  const listeners = new AbortController();
  const { signal } = listeners;
  // The page that it belongs to is gone. A running operation's outcome must still be seen.
  window.addEventListener("hashchange", () => !state.isRunning && !state.result && closeDialog(), { signal });
  window.addEventListener(RENDER_EVENT, () => updateState({}), { signal });
  const timer = setInterval(() => {
    if (dialog.isConnected) return updateState({});
    clearInterval(timer);
    listeners.abort();
  }, REFRESH_INTERVAL_MS);
  updateState({});
  dialog.showModal();
}
