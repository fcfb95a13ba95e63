// The modal dialog that confirms an operation, runs it and shows its result.

import { Command } from "./api.js";
import { renderAlerts } from "./components.js";
import { describeElement, renderChildren } from "./dom.js";

const REFRESH_INTERVAL_MS = 250;

/**
 * `action` has a `title`, a `description`, `run` (returns a promise) and optionally `warnings` and `renderResult`. If it
 * has a `confirmationText`, the operator must type that text first. Each of its `options` is a checkbox with a `label`,
 * and each of its `fields` a text input with a `name` and a `label`. `run` receives a Command, the checked options and the
 * values of the fields that are not empty. `getProgress` may return what it is waiting for. `createUndoAction` may derive
 * another action from the result. The properties are read repeatedly, so getters can follow the group's state.
 *
 * Each call has its own dialog element, because an operation can still be running when the next dialog opens.
 */
export function confirmAction(action) {
  const dialog = document.body.appendChild(document.createElement("dialog"));
  const command = new Command();
  // By label. A checked option stays visible, also if the action no longer offers it.
  const checkedOptions = new Map();
  const listOptions = () => [
    ...new Map([...(action.options ?? []).map((option) => [option.label, option]), ...checkedOptions]).values(),
  ];
  const state = { typedText: "", isRunning: false, error: null, result: null };
  const renderCloseButton = (label) =>
    describeElement("button", { type: "button", onclick: closeDialog, disabled: state.isRunning }, label);
  const isConfirmed = () => !action.confirmationText || state.typedText === action.confirmationText;

  function closeDialog() {
    dialog.close();
    dialog.remove();
  }

  function updateState(changes) {
    Object.assign(state, changes);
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
      describeElement("div", { class: "toolbar" }, undoButton, renderCloseButton("Close")),
    ];
  }

  async function runAction(event) {
    event.preventDefault();
    if (state.isRunning || !isConfirmed()) return;
    const entries = (action.fields ?? []).map(({ name }) => [name, event.target.elements[name].value.trim()]);
    const values = Object.fromEntries(entries.filter(([, value]) => value !== ""));
    updateState({ isRunning: true, error: null });
    try {
      const result = await action.run(command, [...checkedOptions.values()], values);
      if (action.renderResult) updateState({ isRunning: false, result });
      else closeDialog();
    } catch (error) {
      updateState({ isRunning: false, error: error.message });
    }
    // The browser lets a second Escape close any dialog, and the outcome must still be seen.
    if (!dialog.open && (state.result || state.error)) dialog.showModal();
  }

  function renderOption(option) {
    const onchange = (event) =>
      event.target.checked ? checkedOptions.set(option.label, option) : checkedOptions.delete(option.label);
    const checkbox = describeElement("input", { type: "checkbox", onchange, disabled: state.isRunning });
    return describeElement("label", { class: "option", "data-key": option.label }, checkbox, option.label);
  }

  function renderField({ label, ...attributes }) {
    return describeElement(
      "label",
      null,
      label,
      describeElement("input", { ...attributes, readonly: state.isRunning }),
    );
  }

  function renderForm() {
    const oninput = (event) => updateState({ typedText: event.target.value.trim() });
    const submitAttributes = {
      class: action.confirmationText ? "danger" : "primary",
      disabled: state.isRunning || !isConfirmed(),
    };
    return describeElement(
      "form",
      { onsubmit: runAction },
      describeElement("p", null, action.description),
      renderAlerts("warning", action.warnings ?? []),
      action.fields?.map(renderField),
      listOptions().map(renderOption),
      action.confirmationText &&
        describeElement(
          "label",
          null,
          "Type ",
          describeElement("code", null, action.confirmationText),
          " to confirm",
          describeElement("input", { oninput, autocomplete: "off" }),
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
        { class: "toolbar" },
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
  // The page that it belongs to is gone. A running operation's outcome must still be seen.
  const closeIdleDialog = () => !state.isRunning && !state.result && closeDialog();
  window.addEventListener("hashchange", closeIdleDialog);
  const timer = setInterval(() => {
    if (dialog.isConnected) return updateState({});
    clearInterval(timer);
    window.removeEventListener("hashchange", closeIdleDialog);
  }, REFRESH_INTERVAL_MS);
  updateState({});
  dialog.showModal();
}

export function renderActionButton(label, action, isEnabled, style) {
  return describeElement("button", { class: style, disabled: !isEnabled, onclick: () => confirmAction(action) }, label);
}
