// The progress and the outcomes of operations that run without a dialog. They stay across changes of the page.

import { describeElement, requestRender } from "./dom.js";
import { renderMessage } from "./messages.js";

// A running operation occupies one of the browser's six connections to the appliance, and polling needs the others.
const MAXIMUM_RUNNING_COUNT = 3;

const notifications = new Set();

export function findBackgroundRefusal() {
  if ([...notifications].filter(({ isRunning }) => isRunning).length >= MAXIMUM_RUNNING_COUNT)
    return `${MAXIMUM_RUNNING_COUNT} operations are already waiting.`;
}

/** Shows `progressText` until `outcome`, a promise of a sentence, settles. */
export async function reportInBackground(title, progressText, outcome) {
  const notification = { title, severity: "neutral", message: progressText, isRunning: true };
  notifications.add(notification);
  requestRender();
  try {
    Object.assign(notification, { message: await outcome, severity: "ok" });
  } catch (error) {
    Object.assign(notification, { message: error.message, severity: error.isOutcomeKnown ? "critical" : "warning" });
  }
  notification.isRunning = false;
  requestRender();
}

function renderNotification(notification) {
  const { title, severity, message, isRunning } = notification;
  const onclick = () => {
    notifications.delete(notification);
    requestRender();
  };
  return describeElement(
    "p",
    { class: `alert ${severity}` },
    describeElement("span", null, describeElement("strong", null, `${title}. `), renderMessage(message)),
    isRunning
      ? describeElement("progress", { "aria-label": "Running" })
      : describeElement("button", { onclick }, "Dismiss"),
  );
}

export function renderNotifications() {
  return describeElement("div", { id: "notifications", role: "status" }, [...notifications].map(renderNotification));
}
