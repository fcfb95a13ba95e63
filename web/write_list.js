// The table of the writes and gaps that follow the selected point.

import { renderBadge, renderName, renderTable } from "./components.js";
import { describeElement } from "./dom.js";
import { formatSize, formatTime } from "./format.js";
import { isBefore } from "./writes.js";

export const LISTED_WRITE_COUNT = 4;

/** The API omits the writes inside a gap, so each gap gets a row, which is ordered by the point after it. */
function listRows(selection, gaps) {
  const gapRows = gaps
    .filter((gap) => !isBefore(gap.after, selection.point))
    .slice(0, LISTED_WRITE_COUNT)
    .map((gap) => ({ gap, point: gap.before, time: gap.startTime }));
  const compareRows = (left, right) =>
    Number(isBefore(right.point, left.point)) - Number(isBefore(left.point, right.point));
  return [...gapRows, ...selection.writes].sort(compareRows).slice(0, LISTED_WRITE_COUNT);
}

/** If `selection.writes` has fewer than LISTED_WRITE_COUNT entries, it is complete up to `selection.listedUntil`. */
export function renderWriteList(selection, gaps, renderPointLink) {
  const rows = listRows(selection, gaps);
  const columns = {
    Write: ({ gap, point }) => (gap ? renderBadge("warning", "gap") : renderPointLink(point)),
    "Time (UTC)": ({ time }) => describeElement("span", { title: formatTime(time, 6) }, time.slice(11, 26)),
    "In image": ({ point }) => (point === selection.point ? describeElement("strong", null, "yes, the last") : "no"),
    Volume: ({ gap, volume }) => renderName(gap ? `writes not listed: ${gap.reason}` : volume),
    Offset: ({ offset }) => offset,
    Length: ({ gap, length }) => !gap && formatSize(length),
  };
  const isLast = rows.every(({ point }) => point === selection.point);
  return [
    rows.length > 0 && renderTable(rows, columns, { getKey: ({ gap, point }) => (gap ? `gap ${point}` : point) }),
    isLast &&
      describeElement(
        "p",
        { class: "muted" },
        `No later write is in the journal up to ${formatTime(selection.listedUntil)}.`,
      ),
  ];
}
