/**
 * @typedef {{user_id: string, access_token: string}} Session
 * @typedef {object} MatrixEvent
 * @property {string} event_id
 * @property {string} type
 * @property {string} sender
 * @property {number} origin_server_ts
 * @property {Record<string, any>} content
 * @property {string} [state_key]
 * @property {string} [redacts]
 * @property {Record<string, any>} [unsigned]
 */

const SESSION_KEY = "weft.session";
/** Exceeds the timeout of a sync and of a remote join, so only a lost connection reaches it. */
const REQUEST_TIMEOUT_MILLIS = 90_000;

/** @type {Session | null} */
export const session = JSON.parse(localStorage.getItem(SESSION_KEY) ?? "null");

export class ApiError extends Error {
  /**
   * @param {number} status 0 if no response arrived
   * @param {Record<string, any>} body
   */
  constructor(status, body) {
    super(body.error ?? `The server answered with status ${status}.`);
    this.status = status;
    this.body = body;
  }

  isTemporary() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

/**
 * Stores or deletes the session, and restarts the page with it.
 * @param {Session | null} newSession
 */
export function replaceSession(newSession) {
  localStorage.setItem(SESSION_KEY, JSON.stringify(newSession));
  location.reload();
}

/**
 * A template tag that percent-encodes each value.
 * @param {TemplateStringsArray} literals
 * @param {(string | number)[]} values
 */
export function encodePath(literals, ...values) {
  return String.raw({ raw: literals }, ...values.map(encodeURIComponent));
}

/**
 * Sends a request and returns the parsed response. It throws only ApiError.
 * @param {string} method
 * @param {string} path relative to the Matrix client API, unless it starts with /_weft
 * @param {object} [body]
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body) {
  let response;
  let result;
  try {
    response = await fetch(path.startsWith("/_weft") ? path : `/_matrix/client/v3${path}`, {
      method,
      headers: session ? { authorization: `Bearer ${session.access_token}` } : {},
      body: body ? JSON.stringify(body) : null,
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    result = await response.json();
  } catch {
    throw new ApiError(0, { error: "No connection to your server." });
  }
  if (result.errcode === "M_UNKNOWN_TOKEN") replaceSession(null);
  if (!response.ok) throw new ApiError(response.status, result);
  return result;
}

/** Returns an ID that sorts by the time of its creation. */
export function createTransactionId() {
  return `${Date.now()}-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
}

/** @param {number} millis */
export function sleepMillis(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
