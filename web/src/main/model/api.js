import { endSession, session } from "./storage.js";

/** A request fails after this long without a byte of its response. A slow response that progresses never fails. */
const DEFAULT_IDLE_TIMEOUT_MILLIS = 20_000;

let handleRevocation = () => {};

/** @param {() => void} handler called before the session ends because the user has changed the password elsewhere */
export function setRevocationHandler(handler) {
  handleRevocation = handler;
}

export class ApiError extends Error {
  /**
   * @param {number} status 0 if no response arrived
   * @param {Record<string, any>} body
   */
  constructor(status, body) {
    super(String(body.error ?? `HTTP status ${status}`));
    this.status = status;
    this.body = body;
  }

  /** Returns whether the same request may succeed later; for status 401, after the next login. */
  isTemporary() {
    return [0, 401, 408, 429].includes(this.status) || this.status >= 500;
  }
}

/**
 * Returns `error` if a request caused it, and throws it again otherwise.
 * @param {unknown} error
 */
export function requireApiError(error) {
  if (error instanceof ApiError) return error;
  throw error;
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
 * @param {string} path relative to the Matrix client API, unless it starts with /_
 * @param {object} [body]
 * @param {{idleTimeoutMillis?: number, controller?: AbortController, returnsBlob?: boolean, accessToken?: string, cache?: RequestCache, headers?: Record<string, string>}} [options]
 * @returns {Promise<any>}
 */
export async function callApi(method, path, body, options = {}) {
  const { idleTimeoutMillis = DEFAULT_IDLE_TIMEOUT_MILLIS, controller = new AbortController() } = options;
  const accessToken = options.accessToken ?? session?.access_token;
  let timer = 0;
  const restartTimer = () => {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(), idleTimeoutMillis);
  };
  let response;
  let result;
  try {
    restartTimer();
    response = await fetch(path.startsWith("/_") ? path : `/_matrix/client/v3${path}`, {
      method,
      headers: { ...options.headers, ...(accessToken && { authorization: `Bearer ${accessToken}` }) },
      body: body ? JSON.stringify(body) : null,
      cache: options.cache ?? "no-store",
      signal: controller.signal,
    });
    const monitored = monitorResponse(response, restartTimer);
    result = await (options.returnsBlob && response.ok ? monitored.blob() : monitored.json());
  } catch {
    throw new ApiError(0, {});
  } finally {
    clearTimeout(timer);
  }
  if (session && accessToken && result.errcode === "M_UNKNOWN_TOKEN") {
    const isRevoked = result["org.dunmore.weft.password_changed"] === true;
    if (isRevoked) handleRevocation();
    endSession(isRevoked ? "sessionRevoked" : "sessionExpired");
  }
  if (!response.ok) throw new ApiError(response.status, result);
  return result;
}

/**
 * Sends a GET request, and returns undefined for status 404.
 * @param {string} path
 */
export async function fetchOptional(path) {
  try {
    return await callApi("GET", path);
  } catch (error) {
    if (requireApiError(error).status === 404) return undefined;
    throw error;
  }
}

/**
 * @param {Response} response
 * @param {() => void} handleProgress
 */
function monitorResponse(response, handleProgress) {
  const monitor = new TransformStream({
    start: handleProgress,
    transform(chunk, output) {
      handleProgress();
      output.enqueue(chunk);
    },
  });
  return new Response(response.body?.pipeThrough(monitor), { headers: response.headers });
}

let lastTransactionMillis = 0;

/** Returns an ID that sorts by the time of its creation. */
export function createTransactionId() {
  lastTransactionMillis = Math.max(Date.now(), lastTransactionMillis + 1);
  return `${lastTransactionMillis}-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
}

/** @param {number} millis */
export function sleepMillis(millis) {
  return new Promise((resolve) => setTimeout(resolve, millis));
}
