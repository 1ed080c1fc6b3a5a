/** @import { MatrixEvent } from "./api.js" */
/** @import { Room } from "./room.js" */
/** @import { Timeline } from "./timeline.js" */
import { ApiError, callApi, encodePath } from "./api.js";
import { getElement, showText, updateList } from "./dom.js";
import { isMessage, renderMessage } from "./message-view.js";

const PAGE_SIZE = 20;
/** Covers the live events that a timeline holds. */
const MAX_LABELS = 300;

/** The messages that reached this server late: labels for the timeline, and the list of them. */
export class LateView {
  /** @type {Map<string, number>} when each of the latest late messages arrived */
  receivedTimestamps = new Map();
  /** @type {{event: MatrixEvent, receivedTimestamp: number}[]} */
  #entries = [];
  /** @type {string | undefined} empty before the first page, undefined after the last */
  #nextToken = "";

  /** @param {string} roomId */
  constructor(roomId) {
    this.roomId = roomId;
  }

  async loadLabels() {
    const page = await this.#fetchPage(MAX_LABELS, "");
    this.receivedTimestamps = new Map(page.chunk.map((entry) => [entry.event_id, entry.received_ts]));
  }

  loadFirstPage() {
    this.#entries = [];
    this.#nextToken = "";
    return this.loadNextPage();
  }

  async loadNextPage() {
    const token = this.#nextToken;
    const page = await this.#fetchPage(PAGE_SIZE, token ?? "");
    const entries = await Promise.all(page.chunk.map((entry) => this.#fetchEntry(entry.event_id, entry.received_ts)));
    if (token === this.#nextToken) {
      this.#entries.push(...entries.flat());
      this.#nextToken = page.end;
    }
  }

  /**
   * @param {Room} room
   * @param {Timeline} timeline
   */
  renderList(room, timeline) {
    const isEmpty = this.#entries.length === 0 && this.#nextToken === undefined;
    showText("late-hint", isEmpty ? "Nothing has arrived late since you joined." : "Latest arrival first.");
    getElement("load-more-late").hidden = !this.#nextToken;
    updateList(
      "late-list",
      this.#entries.map(({ event, receivedTimestamp }) =>
        renderMessage(room, event, { isRedacted: timeline.isRedacted(event), receivedTimestamp }),
      ),
    );
  }

  /**
   * @param {number} limit
   * @param {string} token
   * @returns {Promise<{chunk: {event_id: string, received_ts: number}[], end?: string}>}
   */
  #fetchPage(limit, token) {
    const path = encodePath`/_weft/client/v1/rooms/${this.roomId}/late?limit=${limit}`;
    return callApi("GET", token ? path + encodePath`&from=${token}` : path);
  }

  /**
   * Returns no entry for an event that is not a message, or that the user may not read.
   * @param {string} eventId
   * @param {number} receivedTimestamp
   */
  async #fetchEntry(eventId, receivedTimestamp) {
    try {
      /** @type {MatrixEvent} */
      const event = await callApi("GET", encodePath`/rooms/${this.roomId}/event/${eventId}`);
      return isMessage(event) ? [{ event, receivedTimestamp }] : [];
    } catch (error) {
      if (error instanceof ApiError && error.status === 404) return [];
      throw error;
    }
  }
}
