// The zoomable timeline of offered ranges, gaps and bookmarks. Times are microseconds since the Unix epoch.

import { describeElement, requestRender } from "./dom.js";
import { formatDuration, formatRfc3339, formatTime, parseTime } from "./format.js";

const MINIMUM_SPAN_US = 100;
const DRAG_THRESHOLD_PIXELS = 4;
const TICK_SPACING_PIXELS = 130;
const CHARACTER_PIXELS = 7;
const BAND = { y: 30, height: 44 };
const TICK_STEPS_US = [1, 10, 100, 1e3, 1e4, 1e5]
  .flatMap((step) => [step, 2 * step, 5 * step])
  .concat(
    [1, 2, 5, 15, 30, 60, 120, 300, 900, 1800, 3600, 10800, 21600, 43200, 86400, 604800].map(
      (seconds) => seconds * 1e6,
    ),
  );

function formatTick(timeUs, stepUs) {
  const text = formatRfc3339(timeUs);
  if (stepUs >= 86400e6) return text.slice(0, 10);
  if (stepUs >= 3600e6) return text.slice(5, 16).replace("T", " ");
  return text.slice(11, stepUs >= 1e6 ? 19 : stepUs >= 1e3 ? 23 : 26);
}

/** Thinning leaves such a gap between two kept points; it is no fault. */
export function isThinned(gap) {
  return gap.reason.startsWith("thinned");
}

/** Converts the result of point.list to consecutive intervals. A gap has a `gap` field. */
export function listIntervals(pointList) {
  const gapsByEnd = new Map(pointList.gaps.map((gap) => [gap.before, gap]));
  const intervals = [];
  for (const range of pointList.ranges) {
    const start = parseTime(range.first_time);
    const gap = gapsByEnd.get(range.first);
    if (gap && intervals.length > 0) intervals.push({ start: intervals.at(-1).end, end: start, gap });
    intervals.push({ start, end: parseTime(range.last_time), range });
  }
  return intervals;
}

export class Timeline {
  // The visible interval, or null to follow the whole history.
  zoomedView = null;
  intervals = [];
  widthPixels = 1200;
  drag = null;

  /** `onSelect` receives a point or an RFC 3339 time, and `onSelectGap` an interval. */
  constructor({ onSelect, onSelectGap, onStep }) {
    this.onSelect = onSelect;
    this.onSelectGap = onSelectGap;
    this.onStep = onStep;
  }

  getFullView() {
    const times = this.intervals.flatMap((interval) => [interval.start, interval.end]);
    const start = times.reduce((left, right) => Math.min(left, right));
    const span = Math.max(times.reduce((left, right) => Math.max(left, right)) - start, 1e6);
    return { start: start - 0.02 * span, span: 1.04 * span };
  }

  getView() {
    return this.zoomedView ?? this.getFullView();
  }

  setView(start, span) {
    const full = this.getFullView();
    const clampedStart = Math.min(Math.max(start, full.start), full.start + full.span - span);
    this.zoomedView = span >= full.span ? null : { start: clampedStart, span };
    requestRender();
  }

  /** Scales the span by `factor`, keeping `anchorUs` in position. */
  zoomView(factor, anchorUs) {
    const { start, span } = this.getView();
    const anchor = anchorUs >= start && anchorUs <= start + span ? anchorUs : start + span / 2;
    const newSpan = Math.max(span * factor, MINIMUM_SPAN_US);
    this.setView(anchor - ((anchor - start) * newSpan) / span, newSpan);
  }

  revealTime(timeUs) {
    const view = this.zoomedView;
    if (view && (timeUs < view.start || timeUs > view.start + view.span))
      this.setView(timeUs - view.span / 2, view.span);
  }

  getPointerTime(event) {
    const { start, span } = this.getView();
    const box = event.currentTarget.getBoundingClientRect();
    return start + (span * (event.clientX - box.left)) / box.width;
  }

  selectTime(timeUs) {
    const interval = this.intervals.findLast((candidate) => candidate.start <= timeUs);
    if (!interval) this.onSelect(this.intervals[0].range.first);
    else if (interval.gap) this.onSelectGap(interval);
    else this.onSelect(timeUs >= interval.end ? interval.range.last : formatRfc3339(timeUs));
  }

  createHandlers(selectedUs) {
    const keyActions = {
      ArrowLeft: () => this.onStep(-1),
      ArrowRight: () => this.onStep(1),
      "+": () => this.zoomView(0.5, selectedUs),
      "-": () => this.zoomView(2, selectedUs),
    };
    return {
      onwheel: (event) => {
        event.preventDefault();
        this.zoomView(Math.exp(Math.sign(event.deltaY) * 0.25), this.getPointerTime(event));
      },
      onpointerdown: (event) => (this.drag = { x: event.clientX, view: this.getView(), hasMoved: false }),
      onpointermove: (event) => {
        if (!this.drag || event.buttons === 0) return;
        const { x, view } = this.drag;
        this.drag.hasMoved ||= Math.abs(event.clientX - x) > DRAG_THRESHOLD_PIXELS;
        if (this.drag.hasMoved)
          this.setView(view.start - (view.span * (event.clientX - x)) / this.widthPixels, view.span);
      },
      onclick: (event) => {
        const point = event.target.closest("[data-point]")?.dataset.point;
        if (this.drag?.hasMoved) this.drag = null;
        else if (point) this.onSelect(point);
        else this.selectTime(this.getPointerTime(event));
      },
      onkeydown: (event) => {
        if (!(event.key in keyActions)) return;
        event.preventDefault();
        keyActions[event.key]();
      },
    };
  }

  /** Draws the ranges or the gaps. Of several within one pixel, only the first is drawn. */
  renderIntervals(intervals, toPixels) {
    let drawnEnd = -Infinity;
    return intervals.flatMap(({ start, end, gap }) => {
      const x = Math.max(toPixels(start), -1);
      const right = Math.min(toPixels(end), this.widthPixels + 1);
      if (right < 0 || x > this.widthPixels || right < drawnEnd) return [];
      const width = Math.max(right - x, 2);
      drawnEnd = x + width;
      if (!gap) return describeElement("rect", { class: "range", x, width, ...BAND });
      const hasRoom = !isThinned(gap) && width > (gap.reason.length + 2) * CHARACTER_PIXELS;
      return describeElement(
        "g",
        { class: isThinned(gap) ? "thinned" : "gap" },
        describeElement("title", null, `Gap of ${formatDuration((end - start) / 1e6)}: ${gap.reason}`),
        describeElement("rect", { x, width, ...BAND }),
        hasRoom && describeElement("text", { x: x + width / 2, y: BAND.y + 26 }, gap.reason),
      );
    });
  }

  renderTicks({ start, span }, toPixels) {
    const minimumStep = (span * TICK_SPACING_PIXELS) / this.widthPixels;
    const step = TICK_STEPS_US.find((candidate) => candidate >= minimumStep) ?? minimumStep;
    const ticks = [];
    for (let time = Math.ceil(start / step) * step; time < start + span; time += step) {
      const x = toPixels(time);
      const label = formatTick(time, step);
      const hasRoom = Math.min(x, this.widthPixels - x) > ((label.length + 1) * CHARACTER_PIXELS) / 2;
      ticks.push(
        describeElement("line", { x1: x, x2: x, y1: 74, y2: 82 }),
        hasRoom && describeElement("text", { x, y: 96 }, label),
      );
    }
    return describeElement("g", { class: "axis" }, ticks);
  }

  renderBookmarks(bookmarks, toPixels) {
    const marks = bookmarks
      .map((bookmark) => ({ ...bookmark, x: toPixels(parseTime(bookmark.time)) }))
      .filter(({ x, offered }) => offered && x >= 0 && x <= this.widthPixels)
      .sort((left, right) => left.x - right.x);
    return marks.map(({ name, point, x }, index) => {
      const hasRoom = (marks[index + 1]?.x ?? this.widthPixels) - x > (name.length + 2) * CHARACTER_PIXELS;
      return describeElement(
        "g",
        { class: "bookmark", "data-point": point },
        describeElement("title", null, `Bookmark ${name}`),
        describeElement("path", { d: `M${x},74 V8 l10,6 l-10,6` }),
        hasRoom && describeElement("text", { x: x + 14, y: 18 }, name),
      );
    });
  }

  renderToolbar(view, selectedUs) {
    const renderButton = (label, onclick, disabled) => describeElement("button", { onclick, disabled }, label);
    return describeElement(
      "div",
      { class: "corner toolbar" },
      describeElement(
        "span",
        { class: "muted" },
        `${formatDuration(view.span / 1e6)} from ${formatTime(formatRfc3339(view.start))}`,
      ),
      renderButton("Zoom in", () => this.zoomView(0.25, selectedUs), view.span <= MINIMUM_SPAN_US),
      renderButton("Zoom out", () => this.zoomView(4, selectedUs), !this.zoomedView),
      renderButton("Show all", () => this.setView(0, Infinity), !this.zoomedView),
    );
  }

  /** `selectedUs` may be undefined. */
  render(intervals, bookmarks, selectedUs) {
    this.intervals = intervals;
    if (intervals.length === 0) return describeElement("p", { class: "muted" }, "No point is offered.");
    this.widthPixels = document.getElementById("timeline")?.clientWidth || this.widthPixels;
    const view = this.getView();
    const toPixels = (timeUs) => ((timeUs - view.start) / view.span) * this.widthPixels;
    const drawing = describeElement(
      "svg",
      {
        id: "timeline",
        tabindex: 0,
        role: "application",
        "aria-label": "Timeline. The arrow keys step by one write; plus and minus zoom.",
        viewBox: `0 0 ${this.widthPixels} 104`,
        ...this.createHandlers(selectedUs),
      },
      describeElement(
        "g",
        null,
        this.renderIntervals(
          intervals.filter(({ range }) => range),
          toPixels,
        ),
      ),
      describeElement(
        "g",
        null,
        this.renderIntervals(
          intervals.filter(({ gap }) => gap),
          toPixels,
        ),
      ),
      this.renderTicks(view, toPixels),
      describeElement("g", null, this.renderBookmarks(bookmarks, toPixels)),
      selectedUs !== undefined &&
        describeElement("path", { class: "cursor", d: `M${toPixels(selectedUs)},82 V28 l-5,-7 h10 l-5,7` }),
    );
    const legend = describeElement(
      "div",
      { class: "caption" },
      describeElement(
        "span",
        null,
        ["range", "thinned", "gap", "bookmark"].map((kind) =>
          describeElement("span", { class: `key ${kind}` }, kind === "range" ? "every write restorable" : kind),
        ),
      ),
      describeElement("span", null, "Click to pick a moment, scroll to zoom, drag to pan"),
    );
    return describeElement("div", null, this.renderToolbar(view, selectedUs), drawing, legend);
  }
}
