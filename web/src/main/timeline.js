/** @import { MatrixEvent } from "./api.js" */
import { callApi, encodePath } from "./api.js";

const ARRIVAL_INDEX = "org.dunmore.weft.arrival_index";
const PAGE_SIZE = 50;
/** Above this, such as in a catch-up, the timeline reloads its newest page instead of growing. */
const MAX_LIVE_EVENTS = 250;

/**
 * The loaded events of the open room: history in the order that all servers share, then live events in their order of
 * arrival, so that a late message appears where the user is looking.
 */
export class Timeline {
  /** @type {MatrixEvent[]} */
  #history = [];
  /** @type {Map<string, MatrixEvent>} */
  #liveEvents = new Map();
  /** @type {Set<string>} */
  #redactedIds = new Set();
  /** @type {string | undefined} empty before the first page, undefined after the last */
  #olderToken = "";
  #isLoading = false;

  /** @param {string} roomId */
  constructor(roomId) {
    this.roomId = roomId;
  }

  hasFirstPage() {
    return this.#olderToken !== "";
  }

  hasOlderEvents() {
    return Boolean(this.#olderToken);
  }

  async loadOlderEvents() {
    if (this.#isLoading || this.#olderToken === undefined) return;
    this.#isLoading = true;
    try {
      const path = encodePath`/rooms/${this.roomId}/messages?dir=b&limit=${PAGE_SIZE}`;
      const page = await callApi("GET", this.#olderToken ? path + encodePath`&from=${this.#olderToken}` : path);
      this.#history.unshift(...page.chunk.reverse());
      this.#olderToken = this.#history[0]?.type === "m.room.create" ? undefined : page.end;
    } finally {
      this.#isLoading = false;
    }
  }

  /** @param {number} eventCount */
  hasCapacityFor(eventCount) {
    return this.#liveEvents.size + eventCount <= MAX_LIVE_EVENTS;
  }

  /** @param {MatrixEvent[]} events */
  addLiveEvents(events) {
    for (const event of events) {
      this.#liveEvents.set(event.event_id, event);
      if (event.redacts) this.#redactedIds.add(event.redacts);
    }
  }

  /** @param {string} eventId */
  hasLiveEvent(eventId) {
    return this.#liveEvents.has(eventId);
  }

  /** @param {MatrixEvent} event */
  isRedacted(event) {
    return this.#redactedIds.has(event.event_id) || event.unsigned?.redacted_because !== undefined;
  }

  /** Returns the loaded event that this server received last. A receipt for it covers all the others. */
  findLastArrival() {
    return this.listEvents()
      .filter((event) => event.unsigned?.[ARRIVAL_INDEX] !== undefined)
      .sort((a, b) => a.unsigned?.[ARRIVAL_INDEX] - b.unsigned?.[ARRIVAL_INDEX])
      .at(-1);
  }

  listEvents() {
    return [
      ...new Map([...this.#history, ...this.#liveEvents.values()].map((event) => [event.event_id, event])).values(),
    ];
  }
}
