// A group's bookmarks, and the operations on them.

import { getGroupPath } from "./api.js";
import { renderCard, renderFields, renderName, renderTable } from "./components.js";
import { renderActionButton } from "./dialog.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

function getBookmarkPath(group, name) {
  return getGroupPath(group, `/bookmarks/${encodeURIComponent(name)}`);
}

function createBookmarkAction(group) {
  return {
    title: "Create bookmark",
    description: `Names a point that holds every write that ${group} has acknowledged so far.`,
    fields: [
      { name: "name", label: "Name", required: true },
      { name: "hold", label: "Hold it against trimming for (optional)", placeholder: "7d" },
    ],
    run: (command, _options, values) => command.postOnce(getGroupPath(group, "/bookmarks"), values),
    renderResult: renderFields,
  };
}

function createHoldAction(group, { name }) {
  return {
    title: "Hold bookmark",
    description: `Keeps the point of ${name} in ${group} offered while the journal is trimmed, which uses disk space. A longer hold stays.`,
    fields: [{ name: "hold", label: "Hold it from now for", value: "7d", required: true }],
    run: (command, _options, values) => command.sendAttempt("POST", `${getBookmarkPath(group, name)}/hold`, values),
  };
}

function createDeleteAction(group, { name }, getBookmarks) {
  const isHeld = () => getBookmarks()?.find((bookmark) => bookmark.name === name)?.hold_remaining_seconds > 0;
  return {
    title: "Delete bookmark",
    description: `Deletes ${name} of ${group}.`,
    get warnings() {
      return isHeld() ? ["This ends its hold. If trimming has passed its point, that point is lost for good."] : [];
    },
    get confirmationText() {
      return isHeld() ? group : undefined;
    },
    run: (command) => command.sendAttempt("DELETE", getBookmarkPath(group, name)),
  };
}

function renderBookmarkName({ name, point, offered, excluded_hosts: excludedHosts }, picker) {
  if (!offered) return `${name} (not offered)`;
  return excludedHosts ? `${name} (without ${excludedHosts.join(", ")})` : picker.renderPointLink(point, name);
}

export function renderBookmarks(group, getBookmarks, picker, isAdmin) {
  const columns = {
    Bookmark: (bookmark) => renderName(renderBookmarkName(bookmark, picker)),
    Time: (bookmark) => formatTime(bookmark.time),
    "Held for": (bookmark) =>
      bookmark.held_indefinitely ? "no limit" : formatDuration(bookmark.hold_remaining_seconds || undefined),
    "": (bookmark) => [
      renderActionButton("Hold", createHoldAction(group, bookmark), isAdmin && bookmark.offered),
      renderActionButton("Delete", createDeleteAction(group, bookmark, getBookmarks), isAdmin),
    ],
  };
  const createButton = renderActionButton("Create bookmark", createBookmarkAction(group), isAdmin);
  return renderCard(
    "Bookmarks",
    describeElement("div", { class: "corner" }, createButton),
    renderTable(getBookmarks(), columns),
  );
}
