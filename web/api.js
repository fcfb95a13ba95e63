// The admin API, as described in docs/api.md.

const READ_TIMEOUT_MS = 15000;

export class UnreachableError extends Error {}

async function sendRequest(path, options) {
  let response;
  try {
    response = await fetch(path, options);
  } catch {
    const consequence = options.method === "GET" ? "" : " The outcome is unknown; check the status before you retry.";
    throw new UnreachableError(
      `This appliance does not answer. \`tidemark dashboard\` links to one that does.${consequence}`,
    );
  }
  if (response.status === 401) location.reload();
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

export function getResource(path, parameters = {}) {
  const query = Object.entries(parameters).map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  const target = query.length > 0 ? `${path}?${query.join("&")}` : path;
  // @ts-expect-error: TypeScript 4.8 does not declare AbortSignal.timeout.
  return sendRequest(target, { method: "GET", signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
}

export function postResource(path, body) {
  const headers = { "Content-Type": "application/json" };
  return sendRequest(path, { method: "POST", headers, body: JSON.stringify(body) });
}

export function deleteResource(path) {
  return sendRequest(path, { method: "DELETE" });
}

export function getGroupPath(group, suffix = "") {
  return `/v1/groups/${encodeURIComponent(group)}${suffix}`;
}

/** Returns a view's queries `source` and `recovery`. */
export function createSiteQueries(path, parameters) {
  return {
    source: () => getResource(path, { ...parameters, site: "source" }),
    recovery: () => getResource(path, { ...parameters, site: "recovery" }),
  };
}
