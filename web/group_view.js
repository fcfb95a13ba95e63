// One group: its status, timeline, test images, hosts, copies and events.

import {
  createCloseImageAction,
  createDeleteSalvageAction,
  createFailbackAction,
  createFailoverAction,
  createOpenSalvageAction,
} from "./actions.js";
import { getGroupPath, getResource } from "./api.js";
import { renderBookmarks } from "./bookmarks.js";
import { renderCharts } from "./charts.js";
import {
  renderAlerts,
  renderBadge,
  renderCard,
  renderEvents,
  renderExports,
  renderName,
  renderTable,
  renderTile,
} from "./components.js";
import { renderActionButton } from "./dialog.js";
import { describeElement } from "./dom.js";
import { formatDuration, formatLabel, formatRate, formatSize, formatTime, parseTime } from "./format.js";
import { formatState, getSeverity, renderHealthBadge, renderPresenceBadge } from "./health.js";
import { PointPicker } from "./point_picker.js";
import { isThinned } from "./timeline.js";
import { View, getSeries } from "./view.js";
import { listTimedGaps } from "./writes.js";

const EVENT_LIMIT = 10;
const LISTED_GAP_COUNT = 50;

const HOST_COLUMNS = {
  Host: (host) => renderName(host.name),
  State: (host) => renderPresenceBadge(host.presence),
  "Report age": (host) => formatDuration(host.report_age_seconds),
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
  Appliance: (copy) => renderName(copy.appliance),
  Streams: renderCopyState,
  Journal: (copy) => formatSize(copy.journal_bytes),
  Replica: (copy) => formatSize(copy.replica_bytes),
  "Disk free": (copy) => formatSize(copy.alive ? copy.disk_available_bytes : undefined),
};

function renderStatus(status) {
  const { restore, thinned_history: thinned } = status;
  const progress =
    restore &&
    `${restore.kind}: ${formatSize(restore.transferred_bytes)} copied, ${formatSize(restore.remaining_bytes)} left`;
  return describeElement(
    "div",
    null,
    renderAlerts(getSeverity(status), status.reasons),
    renderAlerts("warning", status.warnings),
    describeElement(
      "div",
      { class: "tiles" },
      renderTile("State", formatState(status), progress ?? `${formatLabel(status.mode)} mode`),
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
      thinned?.point_count > 0 &&
        renderTile(
          "Thinned history",
          formatDuration(thinned.window_seconds),
          `${thinned.point_count} points in ${formatSize(thinned.bytes)}`,
        ),
    ),
    status.volumes && renderCard("Volumes served at the recovery site", renderExports(status.volumes)),
  );
}

export class GroupView extends View {
  intervalMs = 1000;
  getCurrentStatus = () => (this.isOld("status") ? undefined : this.results.status);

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
      salvages: () => getResource(getGroupPath(group, "/salvages")),
      writes: () => this.picker.refreshWrites(),
      events: () => getResource("/v1/events", { group, limit: EVENT_LIMIT }),
    };
  }

  renderHeading(status) {
    const button =
      status?.state === "failed_over"
        ? renderActionButton("Fail back", createFailbackAction(this.group, this.getCurrentStatus), this.isAdmin, "caution")
        : renderActionButton(
            "Fail over to latest",
            createFailoverAction(this.group, null, this.getCurrentStatus),
            this.isAdmin,
            "caution",
          );
    return describeElement(
      "div",
      { class: "heading" },
      describeElement("h1", null, this.group),
      status && renderHealthBadge(status),
      button,
    );
  }

  renderImages(images) {
    const columns = {
      Image: (image) => [image.image, image.revoked && renderBadge("critical", "revoked")],
      Content: (image) => (image.salvage ? `salvage ${image.salvage}` : this.picker.renderPointLink(image.point)),
      Time: (image) => formatTime(image.salvage ? undefined : image.time, 3),
      Volumes: (image) =>
        describeElement(
          "details",
          null,
          describeElement("summary", null, `${image.volumes.length} NBD URIs`),
          renderExports(image.volumes),
        ),
      "": (image) => renderActionButton("Close image", createCloseImageAction(image), this.isAdmin),
    };
    return renderCard("Test images", renderTable(images, columns, { getKey: (image) => image.image }));
  }

  renderSalvages(salvages) {
    const columns = {
      Salvage: (salvage) => salvage.salvage,
      Created: (salvage) => formatTime(salvage.time),
      Cause: (salvage) => salvage.cause,
      Saved: (salvage) => formatSize(salvage.saved_bytes),
      "": ({ salvage }) => [
        renderActionButton("Open", createOpenSalvageAction(this.group, salvage), this.isAdmin),
        renderActionButton("Delete", createDeleteSalvageAction(this.group, salvage), this.isAdmin),
      ],
    };
    return renderCard("Salvage images", renderTable(salvages, columns, { getKey: (salvage) => salvage.salvage }));
  }

  renderGaps(pointList) {
    const gaps = pointList && listTimedGaps(pointList).filter((gap) => !isThinned(gap));
    const columns = {
      From: (gap) => formatTime(gap.startTime),
      Length: (gap) => formatDuration((parseTime(gap.endTime) - parseTime(gap.startTime)) / 1e6),
      "Between points": (gap) =>
        [gap.after, gap.before].map((point) => describeElement("div", null, this.picker.renderPointLink(point))),
      Reason: (gap) => renderName(gap.reason),
    };
    return renderCard(
      "Recent gaps",
      renderTable(gaps?.slice(-LISTED_GAP_COUNT).reverse(), columns, { getKey: (gap) => gap.after }),
    );
  }

  render() {
    const { status, points, bookmarks, images, salvages, events } = this.results;
    const getBookmarks = () => this.results.bookmarks?.bookmarks;
    const renderColumns = (...cards) => describeElement("div", { class: "columns" }, cards);
    return [
      this.markIfOld("status", [this.renderHeading(status), status && renderStatus(status)]),
      this.markIfOld("points", this.picker.render(points, bookmarks?.bookmarks ?? [], this.getCurrentStatus)),
      images?.images.length > 0 && this.markIfOld("images", this.renderImages(images.images)),
      salvages?.salvages.length > 0 && this.markIfOld("salvages", this.renderSalvages(salvages.salvages)),
      this.markIfOld("status", [
        renderCharts(getSeries(this.group), "Lag"),
        renderColumns(
          renderCard("Hosts", renderTable(status?.hosts, HOST_COLUMNS)),
          renderCard("Copies", renderTable(status?.copies, COPY_COLUMNS, { getKey: (copy) => copy.appliance })),
        ),
      ]),
      renderColumns(
        this.markIfOld("bookmarks", renderBookmarks(this.group, getBookmarks, this.picker, this.isAdmin)),
        this.markIfOld("points", this.renderGaps(points)),
      ),
      this.markIfOld("events", renderCard("Recent events", renderEvents(events?.events))),
    ];
  }
}
