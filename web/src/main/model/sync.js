import { callApi, encodePath, requireApiError, sleepMillis } from "./api.js";
import { notifyChange } from "./changes.js";
import { session } from "./storage.js";
import { RETRY_MILLIS } from "./task.js";

/** A silent loss of the connection is noticed after at most the poll timeout plus RESPONSE_TIMEOUT_MILLIS. */
const VISIBLE_POLL_TIMEOUT_MILLIS = 8000;
const HIDDEN_POLL_TIMEOUT_MILLIS = 30_000;
const RESPONSE_TIMEOUT_MILLIS = 7000;

/** During a catch-up the loop pauses, so that it falls far enough behind for the server to skip to the newest events. */
const CATCH_UP_PAUSE_MILLIS = 1000;
const MIN_CATCH_UP_EVENT_COUNT = 100;

/** The open room loads its own history, so a window of the sync needs only state. */
const FILTER = JSON.stringify({
  room: { timeline: { limit: 1 }, state: { lazy_load_members: true }, ephemeral: { types: [] }, include_leave: true },
});

/** The long poll of /sync, whose outcome is also the state of the connection. */
export class SyncLoop {
  /** @type {import("./api.js").ApiError | undefined} why the last request failed */
  failure;
  /** Whether the last response was part of a catch-up. */
  isCatchingUp = false;
  #controller = new AbortController();

  /**
   * Returns when the session has ended.
   * @param {(response: Record<string, any>) => void} applyResponse
   * @param {() => void} handleRollback called if the server has lost data; an initial sync follows
   */
  async runLoop(applyResponse, handleRollback) {
    for (const type of ["offline", "online"]) addEventListener(type, () => this.#controller.abort());
    for (let since = ""; session; ) {
      let pauseMillis = 0;
      try {
        const response = await this.#fetchResponse(since);
        if (response["org.dunmore.weft.rolled_back"]) {
          handleRollback();
          since = "";
          continue;
        }
        applyResponse(response);
        this.isCatchingUp = since !== "" && isCatchingUp(response);
        if (this.isCatchingUp) pauseMillis = CATCH_UP_PAUSE_MILLIS;
        since = response.next_batch;
        this.failure = undefined;
      } catch (error) {
        this.failure = requireApiError(error);
        // The server does not know the token. A restart of the page keeps drafts, the outbox and the scroll position.
        if (since && this.failure.status === 400) location.reload();
        pauseMillis = this.failure.body.retry_after_ms ?? RETRY_MILLIS;
      }
      notifyChange();
      if (pauseMillis > 0) await sleepMillis(pauseMillis);
    }
  }

  /** @param {string} since */
  #fetchResponse(since) {
    const controller = new AbortController();
    this.#controller = controller;
    const path = encodePath`/sync?use_state_after=true&filter=${FILTER}` + (since && encodePath`&since=${since}`);
    if (!since || this.failure) return callApi("GET", path, undefined, { controller });
    const timeoutMillis = document.hidden ? HIDDEN_POLL_TIMEOUT_MILLIS : VISIBLE_POLL_TIMEOUT_MILLIS;
    const idleTimeoutMillis = timeoutMillis + RESPONSE_TIMEOUT_MILLIS;
    return callApi("GET", `${path}&timeout=${timeoutMillis}`, undefined, { controller, idleTimeoutMillis });
  }
}

/** @param {Record<string, any>} response */
function isCatchingUp(response) {
  return Object.values(response.rooms?.join ?? {}).some(
    ({ timeline }) => timeline?.limited || timeline?.events?.length >= MIN_CATCH_UP_EVENT_COUNT,
  );
}
