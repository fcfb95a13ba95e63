// Finds the writes next to a point. Points exceed the range of Number, so they are compared as BigInt pairs.

import { getGroupPath, getResource } from "./api.js";

function parsePoint(point) {
  return point.split(".").map(BigInt);
}

export function isBefore(left, right) {
  const [[leftTerm, leftIndex], [rightTerm, rightIndex]] = [parsePoint(left), parsePoint(right)];
  return leftTerm < rightTerm || (leftTerm === rightTerm && leftIndex < rightIndex);
}

async function listWritesAfter(group, after, limit) {
  return (await getResource(getGroupPath(group, "/writes"), { after, limit })).writes;
}

/** Lists the write at `point`, if there is one, and the writes that follow. */
export function listWritesFrom(group, point, limit) {
  const [term, index] = parsePoint(point);
  return listWritesAfter(group, `${term}.${index > 0n ? index - 1n : index}`, limit);
}

/** Returns the next kept point, else the point of the next write, or undefined. */
export async function findNextWrite(group, point, ranges) {
  const kept = ranges.find((range) => range.kept && isBefore(point, range.first));
  return kept?.first ?? (await listWritesAfter(group, point, 1))[0]?.point;
}

/**
 * Returns the point of the previous write in the range of `point`, else that range's start, else the end of the range
 * before it, or undefined. The API lists only forwards, and an idle group has many points without a write, so this is an
 * exponential search followed by a binary search.
 */
export async function findPreviousWrite(group, point, ranges) {
  const range = ranges.findLast((candidate) => isBefore(candidate.first, point));
  if (!range || parsePoint(range.last)[0] !== parsePoint(point)[0] || ranges.some(({ first }) => first === point)) {
    return range?.last;
  }
  const [term, firstIndex] = parsePoint(range.first);
  // The answer is at least `low`, and there is no write from `high` up to `point`.
  let [low, high] = [firstIndex, parsePoint(point)[1]];
  for (let distance = 1n; high - low > 1n; distance *= 4n) {
    const middle = (low + high) / 2n;
    const probe = high - distance > middle ? high - distance : middle;
    const [write] = await listWritesFrom(group, `${term}.${probe}`, 1);
    if (write && isBefore(write.point, `${term}.${high}`)) low = parsePoint(write.point)[1];
    else high = probe;
  }
  return `${term}.${low}`;
}

/** Returns the gaps of a point.list result, each with the `startTime` and `endTime` of the points around it. */
export function listTimedGaps({ ranges, gaps }) {
  const times = new Map(
    ranges.flatMap((range) => [
      [range.first, range.first_time],
      [range.last, range.last_time],
    ]),
  );
  return gaps.map((gap) => ({ ...gap, startTime: times.get(gap.after), endTime: times.get(gap.before) }));
}
