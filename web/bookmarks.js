// A group's bookmarks, and the operations on them.

import { renderActionButtons, renderRowButtons } from "./action_buttons.js";
import { fetchPlan, getGroupPath } from "./api.js";
import { renderBadge, renderCard, renderName, renderProse } from "./components.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";
import { renderMessage } from "./messages.js";
import { findBackgroundRefusal } from "./notifications.js";
import { PagedTable } from "./paged_table.js";
import { findBookmarkRefusal, findLockRefusal } from "./refusals.js";
import { isBefore } from "./writes.js";

function getBookmarkPath(group, name) {
  return getGroupPath(group, `/bookmarks/${encodeURIComponent(name)}`);
}

function createBookmarkAction(group, status) {
  return {
    title: "Create bookmark",
    operation: "bookmark.create",
    group,
    refusal: findBookmarkRefusal(status) ?? findBackgroundRefusal(),
    description: `Names a point that holds every write that ${group} has acknowledged so far.`,
    fields: [
      { name: "name", label: "Name", required: true },
      { name: "hold", label: "Hold it against trimming for (optional)", placeholder: "7d" },
    ],
    run: (command, { values }) => command.postOnce(getGroupPath(group, "/bookmarks"), values),
    describeBackgroundRun: ({ name }) => ({
      title: `Bookmark ${name} of ${group}`,
      progressText: "Waiting for its writes to reach the journal.",
      describeResult: ({ point, warnings = [] }) => [`Created at point ${point}`, ...warnings].join("; "),
    }),
  };
}

/** A request names its bookmark, and both directions can have that name. It selects the later point. */
function findChangeRefusal(bookmark, bookmarks) {
  if (bookmark.archive_only) return "Only the imported archive has this bookmark.";
  if (!bookmarks.some(({ name, point }) => name === bookmark.name && isBefore(bookmark.point, point))) return undefined;
  return "A newer bookmark has this name. Delete that one first, or use the command line with --direction.";
}

function createHoldAction(group, { name }, refusal) {
  return {
    title: "Hold bookmark",
    operation: "bookmark.hold",
    group,
    refusal,
    description: `Keeps the point of ${name} in ${group} offered while the journal is trimmed, which uses disk space. A longer hold stays.`,
    fields: [{ name: "hold", label: "Hold it from now for", value: "7d", required: true }],
    run: (command, { values }) => command.sendAttempt("POST", `${getBookmarkPath(group, name)}/hold`, values),
  };
}

function createDeleteAction(group, bookmark, status, refusal) {
  const path = getBookmarkPath(group, bookmark.name);
  const isHeld = bookmark.held_indefinitely || bookmark.hold_remaining_seconds > 0;
  return {
    title: "Delete bookmark",
    operation: "bookmark.delete",
    group,
    refusal: refusal ?? (isHeld ? findLockRefusal(status) : undefined),
    fetchPlan: () => fetchPlan("DELETE", path),
    run: (command, { yes }) => command.sendAttempt("DELETE", `${path}?yes=${yes}`),
  };
}

/** Only a pending or failed bookmark has a `state`. */
function renderBookmarkName({ name, point, state, offered, excluded_hosts: excludedHosts }, picker) {
  if (state) return name;
  if (!offered) return `${name} (not offered)`;
  return excludedHosts ? `${name} (without ${excludedHosts.join(", ")})` : picker.renderPointLink(point, name);
}

export class BookmarkTable extends PagedTable {
  constructor(picker) {
    super("bookmarks", 10, (bookmark) => `${bookmark.name} ${formatTime(bookmark.time)}`);
    this.picker = picker;
  }

  /** `list` is the result of bookmark.list, or undefined. */
  renderBookmarks(list, status) {
    const { group } = this.picker;
    const bookmarks = list && [...list.bookmarks, ...(list.pending_bookmarks ?? [])].reverse();
    const columns = {
      Bookmark: (bookmark) => [
        renderName(renderBookmarkName(bookmark, this.picker)),
        bookmark.provisional && renderBadge("warning", "provisional"),
        bookmark.state && renderBadge(bookmark.state === "failed" ? "critical" : "warning", bookmark.state),
        bookmark.state === "failed" && renderProse(renderMessage(bookmark.reason)),
      ],
      Time: (bookmark) => formatTime(bookmark.time),
      "Held for": (bookmark) =>
        bookmark.held_indefinitely ? "no limit" : formatDuration(bookmark.hold_remaining_seconds || undefined),
      "": (bookmark) => {
        const refusal = findChangeRefusal(bookmark, bookmarks);
        return renderRowButtons(
          { label: "Hold", action: createHoldAction(group, bookmark, refusal), isDisabled: !bookmark.offered },
          { label: "Delete", action: createDeleteAction(group, bookmark, status, refusal) },
        );
      },
    };
    return renderCard(
      "Bookmarks",
      describeElement("div", { class: "filter" }, renderActionButtons({ action: createBookmarkAction(group, status) })),
      this.renderRows(bookmarks, columns, { getKey: ({ name, point, state }) => `${name} ${point} ${state}` }),
    );
  }
}
