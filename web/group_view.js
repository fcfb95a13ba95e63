// One group: its status, timeline, test images, hosts, copies and events.

import { createCloseImageAction, createFailbackAction, createFailoverAction } from "./actions.js";
import { getGroupPath, getResource } from "./api.js";
import { renderCharts } from "./charts.js";
import {
  renderAlerts,
  renderBadge,
  renderCard,
  renderEvents,
  renderExports,
  renderTable,
  renderTile,
} from "./components.js";
import { confirmAction } from "./dialog.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatLabel, formatRate, formatSize, formatTime } from "./format.js";
import { getHealth, renderHealthBadge } from "./health.js";
import { PointPicker } from "./point_picker.js";
import { View, getSeries } from "./view.js";

const EVENT_LIMIT = 10;
const LISTED_GAP_COUNT = 50;
const PRESENCE_SEVERITIES = { attached: "ok", stopped: "warning", silent: "critical" };

const HOST_COLUMNS = {
  Host: (host) => host.name,
  State: (host) => renderBadge(PRESENCE_SEVERITIES[host.presence], host.presence),
  Lag: (host) => formatDuration(host.lag_seconds),
  Buffered: (host) => formatSize(host.buffered_bytes),
  "To resync": (host) => formatSize(host.resync_remaining_bytes),
};

function renderCopyState(copy) {
  if (!copy.alive) return renderBadge("critical", "down");
  return renderBadge(
    copy.in_sync_count === copy.stream_count ? "ok" : "warning",
    `${copy.in_sync_count} of ${copy.stream_count} in sync`,
  );
}

const COPY_COLUMNS = {
  Appliance: (copy) => copy.appliance,
  Streams: renderCopyState,
  Journal: (copy) => formatSize(copy.journal_bytes),
  Replica: (copy) => formatSize(copy.replica_bytes),
  "Disk free": (copy) => formatSize(copy.alive ? copy.disk_available_bytes : undefined),
};

function renderStatus(status) {
  const { severity } = getHealth(status);
  const restore = status.restore;
  const progress =
    restore &&
    `${restore.kind}: ${formatSize(restore.transferred_bytes)} copied, ${formatSize(restore.remaining_bytes)} left`;
  return describeElement(
    "div",
    null,
    renderAlerts(severity, status.reasons),
    renderAlerts("warning", status.warnings),
    describeElement(
      "div",
      { class: "tiles" },
      renderTile("State", formatLabel(status.state), progress ?? `${formatLabel(status.mode)} mode`),
      renderTile("Lag", formatDuration(status.lag_seconds), `limit ${formatDuration(status.lag_limit_seconds)}`),
      renderTile(
        "Throughput",
        formatRate(getSeries(status.group).getLatestRate()),
        `up to ${formatTime(status.latest_time)}`,
      ),
      renderTile(
        "Window",
        formatDuration(status.window_seconds),
        `retention ${formatDuration(status.retention_seconds)}`,
      ),
      renderTile("Journal", formatSize(status.journal_bytes), `limit ${formatSize(status.journal_size_bytes)}`),
    ),
    status.volumes && renderCard("Volumes served at the recovery site", renderExports(status.volumes)),
  );
}

export class GroupView extends View {
  intervalMs = 1000;

  constructor(session, requestRender, group) {
    super(session, requestRender);
    this.title = this.group = group;
    this.picker = new PointPicker(group, this.isAdmin, requestRender);
    this.queries = {
      status: async () => {
        const status = await getResource(getGroupPath(group));
        getSeries(group).addStatus(status);
        return status;
      },
      points: () => getResource(getGroupPath(group, "/points")),
      bookmarks: () => getResource(getGroupPath(group, "/bookmarks")),
      images: () => getResource(getGroupPath(group, "/images")),
      events: () => getResource("/v1/events", { group, limit: EVENT_LIMIT }),
    };
  }

  renderActionButton(label, action, style) {
    return describeElement(
      "button",
      { class: style, disabled: !this.isAdmin, onclick: () => confirmAction(action) },
      label,
    );
  }

  renderHeading(status) {
    const failover = createFailoverAction(this.group, null, status?.hosts);
    const button =
      status?.state === "failed_over"
        ? this.renderActionButton("Fail back", createFailbackAction(this.group), "caution")
        : this.renderActionButton("Fail over to latest", failover, "caution");
    return describeElement(
      "div",
      { class: "heading" },
      describeElement("h1", null, this.group),
      status && renderHealthBadge(status),
      button,
    );
  }

  renderImages(images) {
    return renderTable(images, {
      Image: (image) => [image.image, image.revoked && renderBadge("critical", "revoked")],
      Point: (image) => this.picker.renderPointLink(image.point),
      Time: (image) => formatTime(image.time, 3),
      Volumes: (image) =>
        describeElement(
          "details",
          null,
          describeElement("summary", null, `${image.volumes.length} NBD URIs`),
          renderExports(image.volumes),
        ),
      "": (image) => this.renderActionButton("Close image", createCloseImageAction(image)),
    });
  }

  renderBookmarks(bookmarks) {
    return renderTable(bookmarks, {
      Bookmark: ({ name, point, offered }) =>
        offered ? this.picker.renderPointLink(point, name) : `${name} (not offered)`,
      Time: (bookmark) => formatTime(bookmark.time, 3),
      "Held for": (bookmark) => formatDuration(bookmark.hold_remaining_seconds || undefined),
    });
  }

  renderGaps(gaps) {
    return renderTable(gaps?.slice(-LISTED_GAP_COUNT).reverse(), {
      After: (gap) => this.picker.renderPointLink(gap.after),
      Before: (gap) => this.picker.renderPointLink(gap.before),
      Reason: (gap) => describeElement("span", { class: "prose" }, gap.reason),
    });
  }

  render() {
    const { status, points, bookmarks, images, events } = this.results;
    const renderColumns = (...cards) => describeElement("div", { class: "columns" }, cards);
    return [
      this.renderHeading(status),
      status && renderStatus(status),
      this.picker.render(points, bookmarks?.bookmarks ?? []),
      images?.images.length > 0 && renderCard("Test images", this.renderImages(images.images)),
      renderCharts(getSeries(this.group), "Lag"),
      renderColumns(
        renderCard("Hosts", renderTable(status?.hosts, HOST_COLUMNS)),
        renderCard("Copies", renderTable(status?.copies, COPY_COLUMNS)),
      ),
      renderColumns(
        renderCard("Bookmarks", this.renderBookmarks(bookmarks?.bookmarks)),
        renderCard("Recent gaps", this.renderGaps(points?.gaps)),
      ),
      renderCard("Recent events", renderEvents(events?.events)),
    ];
  }
}
