// The URL fragment of a group's page: #/groups/GROUP, optionally followed by ?at=WHEN.

export function getGroupFragment(group, point = undefined) {
  return `#/groups/${encodeURIComponent(group)}${point ? `?at=${point}` : ""}`;
}

/**
 * Returns the `group` and `at` of the current URL; each may be undefined. Group names need no percent-decoding, and the
 * server refuses any other text. A "+" in `at` is that of a time zone, not a space.
 */
export function parseGroupFragment() {
  const [, group, query = ""] = location.hash.match(/^#\/groups\/([^?]+)(?:\?(.*))?$/) ?? [];
  return { group, at: new URLSearchParams(query.replaceAll("+", "%2B")).get("at") || undefined };
}
