// The timeline together with the selected point, its neighbouring writes and the operations on it.

import { renderActionButtons } from "./action_buttons.js";
import { createFailoverAction, createImageAction, createRollbackAction } from "./actions.js";
import { getGroupPath, getResource } from "./api.js";
import { renderAlerts, renderCard, renderTable } from "./components.js";
import { describeElement, requestRender } from "./dom.js";
import { formatDuration, formatTime, parseTime } from "./format.js";
import { getGroupFragment, parseGroupFragment } from "./routes.js";
import { Timeline, listIntervals } from "./timeline.js";
import { LISTED_WRITE_COUNT, renderWriteList } from "./write_list.js";
import { findNextWrite, findPreviousWrite, isBefore, listTimedGaps, listWritesFrom } from "./writes.js";

/** The text field is either empty or the source of the selection. */
function clearTextField() {
  document.querySelector(".picker")?.querySelector("form").reset();
}

export class PointPicker {
  // At most one of these is set.
  selection = null;
  selectedGap = null;

  notice = null;
  ranges = [];
  // Requests run in order, so that quick steps each start from the previous one's result.
  pendingWork = Promise.resolve();
  // While it is positive, the selection is about to change, so no operation may use it.
  pendingWorkCount = 0;
  isScrollPending = false;

  constructor(group) {
    this.group = group;
    this.timeline = new Timeline({
      onSelect: (when) => this.selectPoint(when),
      onSelectGap: (interval) => {
        clearTextField();
        this.clearSelection(interval);
      },
      onStep: (direction) => this.stepSelection(direction),
    });
  }

  enqueueWork(work) {
    ++this.pendingWorkCount;
    requestRender();
    this.pendingWork = this.pendingWork
      .then(() => (this.notice = null))
      .then(work)
      .catch((error) => (this.notice = error.message))
      .then(() => --this.pendingWorkCount === 0 && this.updateUrl())
      .then(requestRender);
  }

  /** Replaces the history entry, so that "Back" leaves the page instead of undoing each step. */
  updateUrl() {
    if (parseGroupFragment().group === this.group)
      history.replaceState(null, "", getGroupFragment(this.group, this.selection?.point));
  }

  /** Selects `when` for a URL, or for a link that may be far from the timeline. */
  revealPoint(when, label = when) {
    this.isScrollPending = true;
    this.selectPoint(when, label);
  }

  scrollIfPending() {
    const element = document.querySelector(".picker");
    if (!this.isScrollPending || this.pendingWorkCount > 0 || !element) return;
    this.isScrollPending = false;
    // On a small screen, the selection and its operations take precedence over the rest of the card.
    for (const target of [element.parentElement, element.firstElementChild])
      target.scrollIntoView({ block: "nearest" });
  }

  async loadWrites(selection) {
    const latestTime = this.ranges.at(-1)?.last_time;
    selection.writes = await listWritesFrom(this.group, selection.point, LISTED_WRITE_COUNT);
    selection.listedUntil = latestTime > selection.time ? latestTime : selection.time;
  }

  /** Adds the writes that have arrived since the point was selected. */
  async refreshWrites() {
    if (this.selection?.writes.length < LISTED_WRITE_COUNT) await this.loadWrites(this.selection);
  }

  /** `label` is the operator's name for the point, such as a bookmark. */
  async loadSelection(when, label = when) {
    const selection = await getResource(getGroupPath(this.group, "/resolve"), { at: when });
    await this.loadWrites(selection);
    this.selection = Object.assign(selection, { label });
    this.selectedGap = null;
    this.timeline.revealTime(parseTime(selection.time));
  }

  clearSelection(selectedGap = null) {
    this.enqueueWork(() => Object.assign(this, { selection: null, selectedGap }));
  }

  selectPoint(when, label = when) {
    clearTextField();
    this.requestSelection(when, label);
  }

  requestSelection(when, label = when) {
    this.enqueueWork(() =>
      this.loadSelection(when, label).catch((error) => {
        // Keeping the old selection would let an operation use a point that the operator has moved away from.
        this.selection = null;
        throw error;
      }),
    );
  }

  stepSelection(direction) {
    clearTextField();
    this.enqueueWork(async () => {
      if (!this.selection) return;
      const point =
        direction > 0
          ? await findNextWrite(this.group, this.selection.point, this.ranges)
          : await findPreviousWrite(this.group, this.selection.point, this.ranges);
      if (point) await this.loadSelection(point);
      else this.notice = `No ${direction > 0 ? "later" : "earlier"} write is offered as a point.`;
    });
  }

  /** The selection can be newer than the last list of ranges. The point of a final cut, with index 0, is in no range. */
  isSelectionOffered() {
    if (!this.selection) return false;
    if (this.selection.point.endsWith(".0")) return true;
    const range = this.ranges.find(({ last }) => !isBefore(last, this.selection.point));
    return !range || !isBefore(this.selection.point, range.first);
  }

  renderPointLink(point, label = point) {
    return describeElement("button", { class: "link", onclick: () => this.revealPoint(point, label) }, label);
  }

  renderControls() {
    const onsubmit = (event) => {
      event.preventDefault();
      this.requestSelection(event.target.elements.when.value.trim() || "latest");
    };
    const oninput = () => (this.selection || this.pendingWorkCount > 0) && this.clearSelection();
    const renderStepButton = (label, direction) =>
      describeElement(
        "button",
        { type: "button", disabled: !this.selection, onclick: () => this.stepSelection(direction) },
        label,
      );
    return describeElement(
      "form",
      { class: "toolbar", onsubmit },
      describeElement("input", {
        name: "when",
        oninput,
        placeholder: "latest, 5m ago, a time or a bookmark",
        "aria-label": "Go to a point",
      }),
      describeElement("button", null, "Go"),
      renderStepButton("Previous write", -1),
      renderStepButton("Next write", 1),
    );
  }

  renderDescription() {
    if (this.selection) {
      const { point, time, earlier_by_seconds: earlierBySeconds } = this.selection;
      return describeElement(
        "p",
        { id: "selection" },
        "Point ",
        describeElement("strong", null, point),
        ` at ${formatTime(time, 6)}`,
        earlierBySeconds >= 1 && `, ${formatDuration(earlierBySeconds)} before the requested time`,
        !this.isSelectionOffered() && " is no longer offered.",
      );
    }
    if (!this.selectedGap)
      return describeElement(
        "p",
        { id: "selection", class: "muted" },
        "Select a point to open it, roll back or fail over.",
      );
    const { start, end, gap } = this.selectedGap;
    return describeElement(
      "p",
      { id: "selection" },
      `Nothing can be restored inside this gap of ${formatDuration((end - start) / 1e6)}: ${gap.reason}. Choose `,
      this.renderPointLink(gap.after, "the point before it"),
      " or ",
      this.renderPointLink(gap.before, "the point after it"),
      ".",
    );
  }

  renderOperations(getStatus) {
    const isDisabled = !this.isSelectionOffered() || this.pendingWorkCount > 0;
    const describeButton = (label, style, createAction) => ({
      label,
      style,
      isDisabled,
      action: createAction(this.group, this.selection, getStatus),
    });
    return renderActionButtons(
      describeButton("Open test image", "primary", createImageAction),
      describeButton("Roll back to this point", "caution", createRollbackAction),
      describeButton("Fail over to this point", "caution", createFailoverAction),
    );
  }

  /** `pointList` is undefined while it is not available. */
  render(pointList, bookmarks, getStatus) {
    if (!pointList) return renderCard("Timeline", renderTable(undefined));
    this.ranges = pointList.ranges;
    const selectedUs = this.selection ? parseTime(this.selection.time) : undefined;
    const notices = renderAlerts("warning", this.notice ? [this.notice] : (this.selection?.warnings ?? []));
    return renderCard(
      "Timeline",
      this.timeline.render(listIntervals(pointList), bookmarks, selectedUs),
      describeElement(
        "div",
        { class: "columns picker" },
        describeElement(
          "div",
          null,
          this.renderControls(),
          notices,
          this.renderDescription(),
          this.renderOperations(getStatus),
        ),
        describeElement(
          "div",
          { id: "writes" },
          this.selection &&
            renderWriteList(this.selection, listTimedGaps(pointList), (point) => this.renderPointLink(point)),
        ),
      ),
    );
  }
}
