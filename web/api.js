// The admin API, as described in docs/api.md.

const READ_TIMEOUT_MS = 15000;
const DRY_RUN_QUERY = "?dry_run=true";

const CONFLICT_MESSAGE =
  "Nothing was changed, because another operation has changed the group since this dialog was opened. " +
  "Close the dialog and check the group.";

const SESSION_KEY_ITEM = "session_key";

// A sign-in passes the session's key in the URL. Unlike the cookie, the storage is private to this port.
const newSessionKey = new URLSearchParams(location.search).get("key");
if (newSessionKey) {
  localStorage.setItem(SESSION_KEY_ITEM, newSessionKey);
  history.replaceState(null, "", `/${location.hash}`);
}

// A sign-in in another tab replaces this tab's session, and possibly its role.
addEventListener("storage", ({ key }) => key === SESSION_KEY_ITEM && location.reload());

export class UnreachableError extends Error {}

export function describeApiError({ code, message }) {
  return code === "conflict" ? CONFLICT_MESSAGE : message;
}

const responseSizes = new WeakMap();

/** Returns the length of the response from which `result` was parsed, or 0. */
export function getResponseSize(result) {
  return responseSizes.get(result) ?? 0;
}

class ApiError extends Error {
  constructor(status, { code, message }) {
    super(describeApiError({ code, message }));
    this.isConflict = code === "conflict";
    this.isOutcomeKnown = status < 500;
  }
}

async function sendRequest(path, options) {
  const headers = { ...options.headers, "Tidemark-Session-Key": localStorage.getItem(SESSION_KEY_ITEM) ?? "" };
  let response;
  try {
    response = await fetch(path, { ...options, headers });
  } catch (error) {
    // The appliance may be waiting for the other site, which says nothing about the other requests.
    if (error.name === "TimeoutError") throw new Error(`No answer within ${READ_TIMEOUT_MS / 1000} s.`);
    const isReadOnly = options.method === "GET" || path.endsWith(DRY_RUN_QUERY);
    const consequence = isReadOnly ? "" : " The outcome is unknown; check the status before you retry.";
    throw new UnreachableError(
      `This appliance does not answer. \`tidemark dashboard\` links to one that does.${consequence}`,
    );
  }
  if (response.status === 401) location.assign("/login");
  const text = await response.text();
  const body = JSON.parse(text);
  responseSizes.set(body, text.length);
  if (!response.ok) throw new ApiError(response.status, body.error);
  return body;
}

export function getResource(path, parameters = {}) {
  const query = Object.entries(parameters).map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  const target = query.length > 0 ? `${path}?${query.join("&")}` : path;
  // @ts-expect-error: TypeScript 4.8 does not declare AbortSignal.timeout.
  return sendRequest(target, { method: "GET", signal: AbortSignal.timeout(READ_TIMEOUT_MS) });
}

export function deleteResource(path) {
  return sendRequest(path, { method: "DELETE" });
}

/** Returns the server's plan of a change, which it does not make. */
export function fetchPlan(method, path, body = undefined) {
  const headers = { "Content-Type": "application/json" };
  return sendRequest(path + DRY_RUN_QUERY, { method, headers, body: JSON.stringify(body) });
}

/**
 * Sends the attempts of one change of `group`, with both safeguards of docs/api.md. The change does not follow
 * another one that was made after this object was created.
 */
export class Command {
  constructor(group) {
    this.group = group;
    this.restart();
  }

  restart() {
    this.operationIds = new Map();
    this.readRevision();
  }

  /** An edited `request` is another change. It keeps the revision, so it conflicts if the earlier one took effect. */
  getOperationId(request) {
    const key = JSON.stringify(request);
    if (!this.operationIds.has(key)) this.operationIds.set(key, String(crypto.getRandomValues(new BigUint64Array(1))[0]));
    return this.operationIds.get(key);
  }

  readRevision() {
    this.revision = getResource("/v1/revision", { group: this.group });
    this.revision.catch(() => {}); // sendAttempt reports it.
  }

  async sendAttempt(method, path, body = undefined) {
    const { revision } = await this.revision.catch((error) => {
      this.readRevision();
      throw error;
    });
    const headers = { "Content-Type": "application/json", "Tidemark-Base-Revision": String(revision) };
    try {
      return await sendRequest(path, { method, headers, body: JSON.stringify(body) });
    } catch (error) {
      // A refused change may have left a record, so its next attempt is a new change.
      if (error.isOutcomeKnown && !error.isConflict) this.restart();
      throw error;
    }
  }

  /** For an operation that takes an `operation_id`. */
  postOnce(path, body) {
    return this.sendAttempt("POST", path, { ...body, operation_id: this.getOperationId(body) });
  }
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
