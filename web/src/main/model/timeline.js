/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath, fetchOptional, requireApiError } from "./api.js";
import { notifyChange } from "./changes.js";
import { CONVERSATION_TYPES, MEMBER_TYPE, SEAL_TYPE } from "./events.js";
import { applyChanges, losesEdit } from "./relations.js";
import { Task } from "./task.js";

const ROW_TYPES = [...CONVERSATION_TYPES, MEMBER_TYPE, SEAL_TYPE];
const FILTER = JSON.stringify({ types: ROW_TYPES, lazy_load_members: true });
const PAGE_SIZE = 50;
const MAX_WINDOW_SIZE = 200;
/** The next page is loaded when fewer events than this lie between the viewport and an end of the window. */
const PREFETCH_DISTANCE = 15;
/** Limits the traffic of a catch-up, in which every sync response outdates the window. */
const RELOAD_INTERVAL_MILLIS = 1000;

/**
 * @typedef {object} Anchor the scroll position
 * @property {string} eventId
 * @property {number} offsetPixels the distance of that event's row from the top of the viewport
 *
 * @typedef {object} Edge an end of the window, beyond which there may be more events
 * @property {string} [token] absent after the window was trimmed at this end
 *
 * @typedef {object} LiveBatch the events of one sync response
 * @property {MatrixEvent[]} newEvents
 * @property {number} priorMaxTimestamp the highest timestamp of the earlier batches
 */

/**
 * A window of at most MAX_WINDOW_SIZE consecutive events, in the history order that all servers share. Only the server
 * orders events: a new event is appended if it is certain to be the last, and otherwise the window is loaded again.
 */
export class Timeline {
  /** @type {MatrixEvent[]} */
  events = [];
  /** @type {Anchor | null} null while the viewport follows the newest event */
  anchor = null;
  /** @type {{b: Edge | null, f: Edge | null}} by direction of pagination; null at an end of the history */
  edges = { b: {}, f: null };
  /** @type {string[]} */
  visibleIds = [];
  /** @type {Map<string, import("./seen.js").ContentBounds>} of the rows on the screen, by event ID */
  contentBounds = new Map();
  /** @type {string | undefined} the event to show next; empty for the newest */
  jumpTarget;
  /** Whether the sync has skipped events since the window was loaded. Their redactions may remove any of its texts. */
  mayMissRedactions = false;
  /** Whether the window was discarded, and is to be loaded again for use without a connection. */
  isDiscarded = false;
  loadTask = new Task();
  #isStale = true;
  /** Whether the sync has skipped events during the running request. */
  #hasConcurrentGap = false;
  #nextReloadMillis = 0;
  /** Of all live events. One that has no row, or has left the window, still orders its descendants. */
  #maxLiveTimestamp = 0;
  /** Of all events that the server had when it last sent a page, also those from before the sync's start. */
  #maxStoredTimestamp = 0;
  /** @type {LiveBatch[]} what the sync has delivered during the running request, whose response may lack it */
  #concurrentBatches = [];
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  markStale() {
    this.#isStale = true;
  }

  /** Call it when the sync has skipped events. */
  markGap() {
    this.mayMissRedactions = this.#hasConcurrentGap = true;
  }

  isCurrent() {
    return !this.#isStale && !this.loadTask.isRunning;
  }

  /** @param {string} eventId */
  findIndex(eventId) {
    return this.events.findIndex((event) => event.event_id === eventId);
  }

  /**
   * For an event outside the window, the result is an estimate from its timestamp.
   * @param {MatrixEvent} event
   */
  isAboveViewport(event) {
    const index = this.findIndex(event.event_id);
    const firstVisibleIndex = this.findIndex(this.visibleIds[0]);
    if (index >= 0) return index < firstVisibleIndex;
    if (this.isCurrent() && !this.edges.f) return true;
    return event.origin_server_ts < this.events[firstVisibleIndex]?.origin_server_ts;
  }

  /** @param {MatrixEvent[]} newEvents in order of arrival */
  addLiveEvents(newEvents) {
    const batch = { newEvents, priorMaxTimestamp: this.#maxLiveTimestamp };
    if (this.loadTask.isRunning) this.#concurrentBatches.push(batch);
    this.#applyLiveEvents(batch);
    this.#maxLiveTimestamp = Math.max(this.#maxLiveTimestamp, ...newEvents.map((event) => event.origin_server_ts));
  }

  /**
   * Moves the viewport to an event, or to the newest if `eventId` is empty.
   * @param {string} eventId
   */
  jumpToEvent(eventId) {
    const isLoaded = eventId ? this.findIndex(eventId) >= 0 : !this.edges.f;
    this.jumpTarget = isLoaded ? undefined : eventId;
    // The end of the window has the unsent messages, which must be visible even if the newest events cannot be loaded.
    if (isLoaded || !eventId) this.anchor = createAnchor(eventId);
    notifyChange();
  }

  /** Starts the request that the viewport needs next, if any. */
  startRequests() {
    const target = this.jumpTarget;
    if (target !== undefined) {
      this.#startLoad(() => this.#loadJumpTarget(target));
    } else if (this.#isStale && (this.isDiscarded || performance.now() >= this.#nextReloadMillis)) {
      this.startReload();
    } else if (this.edges.f && this.#isNearViewport(this.events.slice(-PREFETCH_DISTANCE))) {
      this.#startLoad(() => this.#loadPage("f"));
    } else if (this.edges.b && this.#isNearViewport(this.events.slice(0, PREFETCH_DISTANCE))) {
      this.#startLoad(() => this.#loadPage("b"));
    }
  }

  /** Deletes the events, and keeps the scroll position. */
  discardWindow() {
    Object.assign(this, this.#createDiscardedWindow(), { mayMissRedactions: false });
    this.#isStale = true;
  }

  needsReload() {
    return this.isDiscarded || (this.mayMissRedactions && this.events.length > 0);
  }

  startReload() {
    this.#startLoad(() => this.#reloadWindow());
  }

  /** Returns the page around the viewport, for the cache. */
  createSnapshot() {
    if (this.mayMissRedactions || this.isDiscarded) return this.#createDiscardedWindow();
    const anchorIndex = this.anchor ? this.findIndex(this.anchor.eventId) : this.events.length;
    const endIndex = Math.min(this.events.length, Math.max(PAGE_SIZE, anchorIndex + PAGE_SIZE / 2));
    return {
      events: this.events.slice(0, endIndex).slice(-PAGE_SIZE),
      anchor: this.anchor,
      edges: { b: {}, f: this.edges.f || endIndex < this.events.length ? {} : null },
    };
  }

  #createDiscardedWindow() {
    return {
      events: /** @type {MatrixEvent[]} */ ([]),
      anchor: this.anchor,
      edges: { b: {}, f: this.anchor ? {} : null },
      isDiscarded: this.needsReload(),
    };
  }

  /** @param {MatrixEvent[]} events */
  #isNearViewport(events) {
    return events.length === 0 || events.some((event) => this.visibleIds.includes(event.event_id));
  }

  /** @param {LiveBatch} batch */
  #applyLiveEvents({ newEvents, priorMaxTimestamp }) {
    const knownIds = new Set(this.events.map((event) => event.event_id));
    let maxTimestamp = Math.max(
      priorMaxTimestamp,
      this.#maxStoredTimestamp,
      ...this.events.map((event) => event.origin_server_ts),
    );
    const appended = [];
    for (const event of newEvents) {
      const isLatest = event.origin_server_ts > maxTimestamp;
      maxTimestamp = Math.max(maxTimestamp, event.origin_server_ts);
      if (!ROW_TYPES.includes(event.type) || knownIds.has(event.event_id)) continue;
      // A message of this device depends on every earlier arrival. Any other event can precede a later timestamp.
      this.#isStale ||= !isLatest && !event.unsigned?.transaction_id;
      if (!this.#isStale && !this.edges.f) appended.push(event);
    }
    this.#isStale ||= this.events.some((event) => losesEdit(event, newEvents));
    this.events = applyChanges([...this.events, ...appended], newEvents);
    this.#trimWindow();
  }

  /** Drops the events that are farthest from the viewport. */
  #trimWindow() {
    const excessCount = this.events.length - MAX_WINDOW_SIZE;
    if (excessCount <= 0) return;
    const anchorIndex = this.anchor ? this.findIndex(this.anchor.eventId) : this.events.length;
    const startIndex = Math.max(0, Math.min(excessCount, anchorIndex - MAX_WINDOW_SIZE / 2));
    if (startIndex > 0) this.edges.b = {};
    if (startIndex < excessCount) this.edges.f = {};
    this.events = this.events.slice(startIndex, startIndex + MAX_WINDOW_SIZE);
  }

  /** @param {() => Promise<void>} load */
  #startLoad(load) {
    this.loadTask.startIfDue(async () => {
      const wasStale = this.#isStale;
      this.#concurrentBatches = [];
      this.#hasConcurrentGap = false;
      try {
        await load();
      } catch (error) {
        // After a restore of the server's disk, a token can be invalid. Reloading replaces it.
        this.#isStale = true;
        throw error;
      }
      if (wasStale) this.#nextReloadMillis = performance.now() + RELOAD_INTERVAL_MILLIS;
      for (const batch of this.#concurrentBatches.splice(0)) this.#applyLiveEvents(batch);
    });
  }

  /** @param {string} eventId */
  async #loadJumpTarget(eventId) {
    const wasStale = this.#isStale;
    this.#isStale = false;
    const window = await this.#fetchWindow(eventId);
    const isRequested = this.jumpTarget === eventId;
    if (isRequested) this.jumpTarget = undefined;
    if (isRequested && window) this.#replaceWindow(window, createAnchor(eventId));
    else this.#isStale ||= wasStale;
  }

  /** Replaces the window with the one around the viewport. The old events stay on the screen until then. */
  async #reloadWindow() {
    this.#isStale = false;
    const startAnchorId = this.anchor?.eventId;
    const anchorIndex = this.anchor ? this.findIndex(this.anchor.eventId) : -1;
    // A seal may have hidden the anchor's event. Earlier events are then tried, at doubling distances.
    let window;
    let centerId = "";
    for (let distance = 0; !window; distance = 2 * distance + 1) {
      centerId = (distance === 0 ? startAnchorId : this.events[anchorIndex - distance]?.event_id) ?? "";
      window = await this.#fetchWindow(centerId);
    }
    const anchorId = this.anchor?.eventId;
    const coversViewport = anchorId ? window.events.some((event) => event.event_id === anchorId) : !window.edges.f;
    if (coversViewport) this.#replaceWindow(window, this.anchor);
    else if (anchorId === startAnchorId) this.#replaceWindow(window, createAnchor(centerId));
    else this.#isStale = true;
  }

  /**
   * @param {Pick<Timeline, "events" | "edges">} window
   * @param {Anchor | null} anchor
   */
  #replaceWindow(window, anchor) {
    Object.assign(this, window, { anchor, isDiscarded: false, mayMissRedactions: this.#hasConcurrentGap });
    this.#room.isDirty = true;
  }

  /**
   * Returns the events around `eventId`, the newest if it is empty, or undefined if the server does not show that event.
   * @param {string} eventId
   * @returns {Promise<Pick<Timeline, "events" | "edges"> | undefined>}
   */
  async #fetchWindow(eventId) {
    if (!eventId) {
      const { events, edge } = await this.#fetchPage("b", "");
      return { events, edges: { b: edge, f: null } };
    }
    const context = await fetchOptional(this.#getContextPath(eventId, PAGE_SIZE + 2 * PREFETCH_DISTANCE));
    if (!context) return undefined;
    /** @type {MatrixEvent[]} */
    const events = [...context.events_before.reverse(), context.event, ...context.events_after];
    // The state of this response is that of an earlier time, so it serves only for display names.
    this.#room.historicState.applyEvents(context.state);
    return { events, edges: { b: { token: context.start }, f: { token: context.end } } };
  }

  /** @param {"b" | "f"} direction */
  async #loadPage(direction) {
    const isBackward = direction === "b";
    const getEdgeId = () => this.events.at(isBackward ? 0 : -1)?.event_id ?? "";
    const edgeId = getEdgeId();
    const token =
      this.edges[direction]?.token ??
      (await callApi("GET", this.#getContextPath(edgeId, 0)))[isBackward ? "start" : "end"];
    const { events, edge } = await this.#fetchPage(direction, token);
    // If live events have trimmed this end meanwhile, the page is no longer adjacent.
    if (getEdgeId() !== edgeId) return;
    const newEvents = events.filter((event) => this.findIndex(event.event_id) < 0);
    this.events = isBackward ? [...newEvents, ...this.events] : [...this.events, ...newEvents];
    this.edges[direction] = edge;
    this.#trimWindow();
  }

  /**
   * @param {"b" | "f"} direction
   * @param {string} token
   * @returns {Promise<{events: MatrixEvent[], edge: Edge | null}>}
   */
  async #fetchPage(direction, token) {
    const page = await callApi(
      "GET",
      encodePath`/rooms/${this.#room.id}/messages?dir=${direction}&limit=${PAGE_SIZE}&filter=${FILTER}&from=${token}`,
    ).catch((error) => {
      // A user who was banned while invited, or whose join was canceled, may read nothing.
      if (this.#room.section === "leave" && requireApiError(error).status === 403) return { chunk: [] };
      throw error;
    });
    this.#room.historicState.applyEvents(page.state ?? []);
    this.#maxStoredTimestamp = page["org.dunmore.weft.max_timestamp"] ?? 0;
    return {
      events: direction === "b" ? page.chunk.reverse() : page.chunk,
      edge: page.end ? { token: page.end } : null,
    };
  }

  /**
   * @param {string} eventId
   * @param {number} limit
   */
  #getContextPath(eventId, limit) {
    return encodePath`/rooms/${this.#room.id}/context/${eventId}?limit=${limit}&filter=${FILTER}`;
  }
}

/**
 * Returns the scroll position of a jump to `eventId`, or to the newest event if it is empty.
 * @param {string} eventId
 */
function createAnchor(eventId) {
  return eventId ? { eventId, offsetPixels: 96 } : null;
}
