// The buttons that open the dialogs of actions. A disabled button states its reason.

import { confirmAction } from "./dialog.js";
import { describeElement } from "./dom.js";
import { isPermitted, session } from "./session.js";

const ROLE_REFUSAL = `The ${session.role} role does not allow this.`;

function findRefusal(action) {
  return isPermitted(action.operation) ? action.refusal : ROLE_REFUSAL;
}

/** A button has an `action`, and optionally a `label`, a CSS class as `style`, and `isDisabled`. */
function renderButton({ action, label = action.title, style = undefined, isDisabled = false }) {
  const refusal = findRefusal(action);
  const attributes = { class: style, disabled: isDisabled || Boolean(refusal), title: refusal };
  return describeElement("button", { ...attributes, onclick: () => confirmAction(action) }, label);
}

/** The reasons are text, because a touch screen shows no `title`. */
function renderWithRefusals(buttons, refusals) {
  const text = [...new Set(refusals.filter(Boolean))].join(" ");
  return describeElement(
    "div",
    { class: "toolbar actions" },
    buttons.map(renderButton),
    text && describeElement("span", { class: "refusal" }, text),
  );
}

export function renderActionButtons(...buttons) {
  return renderWithRefusals(
    buttons,
    buttons.map(({ action }) => findRefusal(action)),
  );
}

/** For a table's row. It omits the refusal for the role, which would be the same in each row. */
export function renderRowButtons(...buttons) {
  return renderWithRefusals(
    buttons,
    buttons.map(({ action }) => isPermitted(action.operation) && action.refusal),
  );
}
