// One group: its status, timeline, test images, hosts, copies and events.

import { renderActionButtons } from "./action_buttons.js";
import { createFailbackAction, createFailoverAction, createSwitchoverAction } from "./actions.js";
import { getGroupPath, getResource } from "./api.js";
import { BookmarkTable } from "./bookmarks.js";
import { renderCharts } from "./charts.js";
import { renderAlerts, renderBadge, renderCard, renderName, renderTable, renderTile } from "./components.js";
import { describeElement } from "./dom.js";
import { EventTable, parseEvents } from "./events.js";
import { ExportTable } from "./exports.js";
import {
  formatDirection,
  formatDuration,
  formatLabel,
  formatRate,
  formatSize,
  formatTime,
  getJournalSite,
  parseTime,
} from "./format.js";
import { compareHosts, formatState, getSeverity, renderHealthBadge, renderPresenceBadge } from "./health.js";
import { ImageList, renderSalvages } from "./images.js";
import { PagedTable } from "./paged_table.js";
import { PointPicker } from "./point_picker.js";
import { isThinned } from "./timeline.js";
import { View, getSeries } from "./view.js";
import { listTimedGaps } from "./writes.js";

const EVENT_LIMIT = 50;
const PAGE_SIZE = 10;

const HOST_COLUMNS = {
  Host: (host) => renderName(host.name),
  State: (host) => renderPresenceBadge(host.presence),
  "Report age": (host) => formatDuration(host.report_age_seconds),
  Lag: (host) => formatDuration(host.lag_seconds),
  Buffered: (host) => formatSize(host.buffered_bytes),
  Tolerance: (host) => formatDuration(host.outage_tolerance_seconds),
  "To resync": (host) => formatSize(host.resync_remaining_bytes),
};

function renderCopyState(copy) {
  if (copy.alive === null) return renderBadge("neutral", "unknown");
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

function renderRedundancy(status) {
  if (!Number.isFinite(status?.write_copy_count)) return null;
  const renderCopyCount = (label, count) =>
    describeElement(
      "span",
      null,
      `${label} `,
      renderBadge(count >= status.journal_copies ? "ok" : "warning", `${count} of ${status.journal_copies} copies`),
    );
  return describeElement(
    "div",
    { class: "toolbar facts filter" },
    renderCopyCount("New writes", status.write_copy_count),
    renderCopyCount("Whole history", status.complete_copy_count),
    status.rebuild_remaining_bytes > 0 && `${formatSize(status.rebuild_remaining_bytes)} left to rebuild`,
  );
}

function describeStandbys(status) {
  if (!status.standby && status.failover_ready !== null) return "no standby hosts";
  if (!status.standby || status.switchover_ready === null) return "switchover readiness unknown";
  return status.switchover_ready ? "ready to switch over" : "not ready to switch over";
}

const STANDBY_COLUMNS = {
  "Standby host": (entry) => renderName(entry.standby_host),
  State: (entry) => renderPresenceBadge(entry.presence ?? "unknown"),
  For: (entry) => renderName(entry.host),
  "To copy": (entry) => formatSize(entry.remaining_bytes),
};

function renderStandbys(table, { reasons, hosts }) {
  return renderCard(
    "Standby hosts",
    renderAlerts("warning", reasons ?? []),
    table.renderRows(hosts, STANDBY_COLUMNS, { getKey: (entry) => entry.host }),
  );
}

function renderStatus(status, exportTable) {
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
      status.state === "failed_over"
        ? renderTile("Lag", formatDuration(undefined), "not replicated")
        : renderTile("Lag", formatDuration(status.lag_seconds), `limit ${formatDuration(status.lag_limit_seconds)}`),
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
      (status.standby || status.direction === "reverse") &&
        renderTile("Direction", formatDirection(status), describeStandbys(status)),
      status.verify &&
        renderTile(
          "Verify",
          `${formatSize(status.verify.remaining_bytes)} left`,
          `of ${formatSize(status.verify.total_bytes)}`,
        ),
      thinned?.point_count > 0 &&
        renderTile(
          "Thinned history",
          formatDuration(thinned.window_seconds),
          `${thinned.point_count} points in ${formatSize(thinned.bytes)}`,
        ),
    ),
    status.volumes &&
      renderCard(`Volumes served at the ${getJournalSite(status)} site`, exportTable.renderVolumes(status.volumes)),
  );
}

export class GroupView extends View {
  intervalMs = 1000;
  getCurrentStatus = () => (this.isOld("status") ? undefined : this.results.status);
  exportTable = new ExportTable();
  eventTable = new EventTable(PAGE_SIZE);
  hostTable = new PagedTable("hosts", PAGE_SIZE, (host) => `${host.name} ${host.presence}`);
  standbyTable = new PagedTable("standby hosts", PAGE_SIZE, (entry) => `${entry.host} ${entry.standby_host}`);
  gapTable = new PagedTable("gaps", PAGE_SIZE, (gap) => `${formatTime(gap.startTime)} ${gap.reason}`);

  constructor(group) {
    super();
    this.title = this.group = group;
    this.picker = new PointPicker(group);
    this.imageList = new ImageList(this.picker);
    this.bookmarkTable = new BookmarkTable(this.picker);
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
    const { group, getCurrentStatus } = this;
    const buttons = [
      status?.standby && { action: createSwitchoverAction(group, getJournalSite(status), getCurrentStatus) },
      status?.state === "failed_over"
        ? { action: createFailbackAction(group, getCurrentStatus) }
        : { action: createFailoverAction(group, null, getCurrentStatus), label: "Fail over to latest" },
    ];
    return describeElement(
      "div",
      { class: "heading" },
      describeElement("h1", null, group),
      status && renderHealthBadge(status),
      renderActionButtons(...buttons.filter(Boolean).map((button) => ({ ...button, style: "caution" }))),
    );
  }

  /** The status is above the timeline, so its arrival would move the selection out of the viewport. */
  finishRendering() {
    if ("status" in this.results || "status" in this.errors) this.picker.scrollIfPending();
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
      this.gapTable.renderRows(gaps?.reverse(), columns, { getKey: (gap) => gap.after }),
    );
  }

  render() {
    const { status, points, bookmarks, images, salvages, events } = this.results;
    const currentStatus = this.getCurrentStatus();
    const eventRows = this.eventTable.renderEvents(events && parseEvents(events.events), { hasGroupColumn: false });
    const listWarnings = [points, bookmarks, images, salvages].flatMap((list) => list?.warnings ?? []);
    const renderColumns = (...cards) => describeElement("div", { class: "columns" }, cards);
    return [
      this.markIfOld("status", [this.renderHeading(status), status && renderStatus(status, this.exportTable)]),
      renderAlerts("warning", [...new Set(listWarnings)]),
      this.markIfOld("points", this.picker.render(points, bookmarks?.bookmarks ?? [], this.getCurrentStatus)),
      images?.images.length > 0 && this.markIfOld("images", this.imageList.renderImages(images.images)),
      salvages?.salvages.length > 0 &&
        this.markIfOld("salvages", renderSalvages(this.group, salvages.salvages, currentStatus, images?.images ?? [])),
      this.markIfOld("status", [
        renderCharts(getSeries(this.group), "Lag"),
        renderCard("Hosts", this.hostTable.renderRows(status?.hosts?.toSorted(compareHosts), HOST_COLUMNS)),
        renderCard(
          "Copies",
          renderRedundancy(status),
          renderTable(status?.copies, COPY_COLUMNS, { getKey: (copy) => copy.appliance }),
        ),
        status?.standby && renderStandbys(this.standbyTable, status.standby),
      ]),
      renderColumns(
        this.markIfOld("bookmarks", this.bookmarkTable.renderBookmarks(bookmarks, currentStatus)),
        this.markIfOld("points", this.renderGaps(points)),
      ),
      this.markIfOld("events", renderCard("Recent events", eventRows)),
    ];
  }
}
