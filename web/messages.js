// Presents the server's messages, which are written for logs and terminals, as sentences.

import { describeElement } from "./dom.js";
import { formatDuration, formatLabel, formatSize, formatTime } from "./format.js";

// A command in backticks, or a user's text in quotes, which may itself contain quotes. Neither is rewritten.
const LITERAL_PATTERN = /(`[^`]+`|".*")/s;

function formatProse(text) {
  return text
    .replace(/(?<=^|[\s(])\w+_bytes=(\d+)/g, (_, bytes) => formatSize(Number(bytes)))
    .replace(/(?<=^|[\s(])timeout_ms=(\d+)/g, (_, milliseconds) => formatDuration(milliseconds / 1000))
    .replace(/(?<=within )timeout=/g, "")
    .replace(/(?<=^|[\s(])(\w+)_count=(\d+)(?= \1)/g, "$2")
    .replace(/(?<=^|[\s(])([a-z_]+)=(\S*)/g, (_, name, value) => `${formatLabel(name)} ${value.replace(/,\b/g, ", ")}`)
    .replace(/\b\d{4}-\d\d-\d\dT[\d:]{8}\.\d{6}Z/g, (time) => formatTime(time, 3))
    .replace(/(?<=(?:for|within|is) )(\d+(?:\.\d+)?)(ms|s)(?=$|[\s:;,])/g, "$1 $2");
}

/** Returns text and `code` elements. A first word with a digit or punctuation is a name, and keeps its case. */
export function renderMessage(message) {
  const parts = message.split(LITERAL_PATTERN).map((part, index) => {
    if (index === 0) return formatProse(part).replace(/^[a-z](?=[a-z']*:? )/, (letter) => letter.toUpperCase());
    if (index % 2 === 0) return formatProse(part);
    return part.startsWith("`") ? describeElement("code", null, part.slice(1, -1)) : part;
  });
  return message.endsWith(".") ? parts : [...parts, "."];
}
