/** @import { MatrixEvent } from "./events.js" */
import { callApi, encodePath, fetchOptional } from "./api.js";
import { notifyChange } from "./changes.js";
import { isMessage } from "./events.js";
import { applyChanges, findLatestEdit, isEdit, isValidEdit } from "./relations.js";

const PAGE_LENGTH = 20;
const CONTEXT_EVENT_COUNT = 6;

/**
 * @typedef {object} SearchResult
 * @property {string} roomId
 * @property {string} eventId
 * @property {MatrixEvent[]} events the match, and the messages around it if `hasContext`
 * @property {boolean} [hasContext]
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

  /** @param {string} term */
  constructor(term) {
    this.term = term;
  }

  async loadPeople() {
    const response = await callApi("POST", "/user_directory/search", { search_term: this.term });
    this.people = response.results;
    this.hasMorePeople = response.limited;
  }

  async loadPage() {
    const criteria = { search_term: this.term, keys: ["content.body"], filter: { limit: PAGE_LENGTH } };
    const response = await callApi("POST", encodePath`/search?next_batch=${this.nextToken}`, {
      search_categories: { room_events: criteria },
    });
    const page = response.search_categories.room_events;
    const currentResults = [];
    for (const { result } of page.results)
      if (!(await isObsoleteEdit(result.room_id, result))) currentResults.push(result);
    for (const result of currentResults) {
      this.results.push({ roomId: result.room_id, eventId: result.event_id, events: [result] });
    }
    this.nextToken = page.next_batch ?? "";
    notifyChange();
  }

  /** @param {SearchResult} result */
  async loadContext(result) {
    const path = encodePath`/rooms/${result.roomId}/context/${result.eventId}?limit=${CONTEXT_EVENT_COUNT}`;
    const context = await callApi("GET", path + encodePath`&filter=${JSON.stringify({ lazy_load_members: true })}`);
    result.events = [...context.events_before.reverse(), context.event, ...context.events_after].filter(isMessage);
    result.hasContext = true;
    notifyChange();
  }

  /**
   * @param {string} roomId
   * @param {MatrixEvent[]} newEvents
   */
  applyTimeline(roomId, newEvents) {
    for (const result of this.results) {
      if (result.roomId === roomId) result.events = applyChanges(result.events, newEvents);
    }
  }
}

/**
 * Returns whether `event` is an edit that a later one has replaced, or whose message was removed.
 * @param {string} roomId
 * @param {MatrixEvent} event
 */
async function isObsoleteEdit(roomId, event) {
  const originalId = event.content["m.relates_to"]?.event_id;
  if (!isEdit(event) || typeof originalId !== "string" || !/^\$[\w-]{43}$/.test(originalId)) return false;
  const original = await fetchOptional(encodePath`/rooms/${roomId}/event/${originalId}`);
  return (
    original !== undefined && isValidEdit(event, original) && findLatestEdit(original)?.event_id !== event.event_id
  );
}
