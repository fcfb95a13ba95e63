// The modal dialog that confirms an operation, runs it and shows its result.

import { renderAlerts } from "./components.js";
import { describeElement, renderChildren } from "./dom.js";

/**
 * `action` has a `title`, a `description`, `run` (returns a promise) and optionally `renderResult`. If it has a
 * `confirmationText`, the operator must type that text first. Each of its `options` is a checkbox with a `label`, and
 * `run` receives the checked ones.
 */
export function confirmAction(action) {
  const dialog = document.querySelector("dialog");
  const checkedOptions = new Set();
  const state = { typedText: "", isRunning: false, error: null, result: null };
  const closeButton = (label) =>
    describeElement("button", { type: "button", onclick: () => dialog.close(), disabled: state.isRunning }, label);
  const isConfirmed = () => state.typedText === (action.confirmationText ?? "");

  function updateState(changes) {
    Object.assign(state, changes);
    const body = state.result
      ? [action.renderResult(state.result), describeElement("div", { class: "toolbar" }, closeButton("Close"))]
      : renderForm();
    renderChildren(dialog, describeElement("h2", { id: "dialog-title" }, action.title), body);
  }

  async function runAction(event) {
    event.preventDefault();
    if (state.isRunning || !isConfirmed()) return;
    updateState({ isRunning: true, error: null });
    try {
      const result = await action.run([...checkedOptions]);
      if (action.renderResult) updateState({ isRunning: false, result });
      else dialog.close();
    } catch (error) {
      updateState({ isRunning: false, error: error.message });
    }
    // The browser lets a second Escape close any dialog, and the outcome must still be seen.
    if (!dialog.open && (state.result || state.error)) dialog.showModal();
  }

  function renderOption(option) {
    const onchange = (event) => (event.target.checked ? checkedOptions.add(option) : checkedOptions.delete(option));
    const checkbox = describeElement("input", { type: "checkbox", onchange, disabled: state.isRunning });
    return describeElement("label", { class: "option" }, checkbox, option.label);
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
      action.options?.map(renderOption),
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
      describeElement(
        "div",
        { class: "toolbar" },
        closeButton("Cancel"),
        describeElement("button", submitAttributes, action.title),
      ),
    );
  }

  dialog.replaceChildren();
  dialog.oncancel = () => !state.isRunning;
  updateState({});
  dialog.showModal();
}
