// Readable units. An unknown value is a dash. Times are in UTC, as on the command line.

const UNKNOWN = "–";
const LISTED_NAME_COUNT = 6;
const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
/** @type {[string, number][]} */
const DURATION_UNITS = [
  ["d", 86400],
  ["h", 3600],
  ["min", 60],
  ["s", 1],
];

function formatAmount(amount, unit) {
  return `${Number(amount.toFixed(amount < 100 ? 1 : 0))} ${unit}`;
}

export function formatSize(bytes) {
  if (!Number.isFinite(bytes)) return UNKNOWN;
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), SIZE_UNITS.length - 1);
  return formatAmount(bytes / 1024 ** exponent, SIZE_UNITS[exponent]);
}

export function formatRate(bytesPerSecond) {
  return Number.isFinite(bytesPerSecond) ? `${formatSize(bytesPerSecond)}/s` : UNKNOWN;
}

export function formatDuration(seconds) {
  if (!Number.isFinite(seconds)) return UNKNOWN;
  const [unit, unitSeconds] = DURATION_UNITS.find(([, length]) => seconds >= length) ?? ["ms", 0.001];
  return formatAmount(seconds / unitSeconds, unit);
}

/** Turns an identifier such as "failed_over" into words. */
export function formatLabel(identifier) {
  return identifier?.replaceAll("_", " ") ?? UNKNOWN;
}

/** Turns an identifier such as "link_lost" into "Link lost". */
export function formatHeading(identifier) {
  return formatLabel(identifier).replace(/^./, (letter) => letter.toUpperCase());
}

export function formatNumber(number) {
  return number.toLocaleString("en");
}

export function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** Lists at most LISTED_NAME_COUNT names, and counts the others. */
export function formatNames(names) {
  const omittedCount = names.length - LISTED_NAME_COUNT;
  return names.slice(0, LISTED_NAME_COUNT).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

/** Orders "host2" before "host10". */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** Converts the API's RFC 3339 form to microseconds since the Unix epoch. */
export function parseTime(text) {
  return Date.parse(`${text.slice(0, 19)}Z`) * 1000 + Number(text.slice(20, 26));
}

/** The inverse of parseTime. */
export function formatRfc3339(timeUs) {
  const wholeUs = Math.round(timeUs);
  return `${new Date(Math.floor(wholeUs / 1000)).toISOString().slice(0, 19)}.${String(wholeUs % 1e6).padStart(6, "0")}Z`;
}

export function formatTime(text, fractionDigitCount = 0) {
  if (!text) return UNKNOWN;
  return `${text.slice(0, fractionDigitCount > 0 ? 20 + fractionDigitCount : 19).replace("T", " ")} UTC`;
}

/** The site that has the group's journal, and serves it after a failover. */
export function getJournalSite(status) {
  return status?.production_site === "recovery" ? "source" : "recovery";
}

export function formatDirection(status) {
  return `${status.production_site} → ${getJournalSite(status)}`;
}
