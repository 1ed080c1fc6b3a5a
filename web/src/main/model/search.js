/** @import { MatrixEvent } from "./events.js" */
import { callApi, encodePath, fetchOptional } from "./api.js";
import { notifyChange } from "./changes.js";
import { isMessage, isRedacted } from "./events.js";
import { applyChanges, findLatestEdit, isEdit, isValidEdit, losesEdit } from "./relations.js";
import { Task } from "./task.js";

const PAGE_LENGTH = 20;
const CONTEXT_EVENT_COUNT = 6;

/**
 * @typedef {object} SearchResult
 * @property {string} roomId
 * @property {string} eventId
 * @property {MatrixEvent[]} events the match, and the messages around it if `hasContext`
 * @property {boolean} [hasContext]
 * @property {boolean} [isStale] whether only the server knows its current texts; it is not shown until they are loaded
 */

/** One search of messages and people. Its results are never stored on the device. */
export class Search {
  /** @type {{user_id: string, display_name?: string}[]} */
  people = [];
  hasMorePeople = false;
  /** @type {SearchResult[]} */
  results = [];
  /** Empty before the first page and after the last. */
  nextToken = "";
  #reloadTask = new Task();
  /** @type {MatrixEvent[]} what the sync has delivered during the running reload, whose response may lack it */
  #concurrentEvents = [];
  /** @type {Set<string>} the rooms that have become stale during the running reload */
  #staleRoomIds = new Set();

  /** @param {string} term */
  constructor(term) {
    this.term = term;
  }

  async loadPeople() {
    const response = await callApi("POST", "/user_directory/search", { search_term: this.term });
    this.people = response.results;
    this.hasMorePeople = response.limited;
  }

  /** Loads the next results. It skips the pages that have only outdated versions of edited messages. */
  async loadPage() {
    const resultCount = this.results.length;
    do await this.#loadMatches();
    while (this.nextToken && this.results.length === resultCount);
  }

  async #loadMatches() {
    const criteria = { search_term: this.term, keys: ["content.body"], filter: { limit: PAGE_LENGTH } };
    const response = await callApi("POST", encodePath`/search?next_batch=${this.nextToken}`, {
      search_categories: { room_events: criteria },
    });
    const page = response.search_categories.room_events;
    const newResults = [];
    for (const { result } of page.results) {
      const event = await findShownMessage(result.room_id, result);
      if (event) newResults.push({ roomId: result.room_id, eventId: event.event_id, events: [event] });
    }
    this.results.push(...newResults);
    this.nextToken = page.next_batch ?? "";
    notifyChange();
  }

  /** @param {SearchResult} result */
  async loadContext(result) {
    const path = encodePath`/rooms/${result.roomId}/context/${result.eventId}?limit=${CONTEXT_EVENT_COUNT}`;
    const context = await callApi("GET", path + encodePath`&filter=${JSON.stringify({ lazy_load_members: true })}`);
    result.events = [...context.events_before.reverse(), context.event, ...context.events_after].filter(
      (event) => event === context.event || (isMessage(event) && !isEdit(event)),
    );
    result.hasContext = true;
    notifyChange();
  }

  /**
   * @param {string} roomId
   * @param {MatrixEvent[]} newEvents
   */
  applyTimeline(roomId, newEvents) {
    if (this.#reloadTask.isRunning) this.#concurrentEvents.push(...newEvents);
    for (const result of this.results.filter((result) => result.roomId === roomId)) {
      result.isStale ||= result.events.some((event) => losesEdit(event, newEvents));
      result.events = applyChanges(result.events, newEvents);
    }
  }

  /** @param {string} roomId of a room whose edits, redactions or seals the sync may have skipped */
  markRoomStale(roomId) {
    this.#staleRoomIds.add(roomId);
    for (const result of this.results) result.isStale ||= result.roomId === roomId;
  }

  /** Loads the match of a stale result again. */
  startRequest() {
    const result = this.results.find(({ isStale }) => isStale);
    if (!result) return;
    this.#reloadTask.startIfDue(async () => {
      this.#concurrentEvents = [];
      this.#staleRoomIds.clear();
      const event = await fetchOptional(encodePath`/rooms/${result.roomId}/event/${result.eventId}`);
      if (event)
        Object.assign(result, { events: [event], hasContext: false, isStale: this.#staleRoomIds.has(result.roomId) });
      else this.results = this.results.filter((other) => other !== result);
      this.applyTimeline(result.roomId, this.#concurrentEvents.splice(0));
    });
  }
}

/**
 * Returns the message whose current text is that of the match `event`, or undefined if no message shows that text.
 * @param {string} roomId
 * @param {MatrixEvent} event
 * @returns {Promise<MatrixEvent | undefined>}
 */
async function findShownMessage(roomId, event) {
  if (!isEdit(event)) return findLatestEdit(event) ? undefined : event;
  const originalId = event.content["m.relates_to"]?.event_id;
  if (typeof originalId !== "string" || !/^\$[\w-]{43}$/.test(originalId)) return undefined;
  const original = await fetchOptional(encodePath`/rooms/${roomId}/event/${originalId}`);
  if (original && isRedacted(original)) return undefined;
  if (!original || !isValidEdit(event, original)) return event;
  return findLatestEdit(original)?.event_id === event.event_id ? original : undefined;
}
