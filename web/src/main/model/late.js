/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { notifyChange } from "./changes.js";
import { getArrivalIndex, isMessage } from "./events.js";
import { applyChanges, losesEdit } from "./relations.js";
import { Task } from "./task.js";

const PAGE_SIZE = 100;
/** A message that the page receives at a lower age than this cannot be late: the server's threshold is 10 s. */
const MAX_FRESH_AGE_MILLIS = 5000;
const LIST_INTERVAL_MILLIS = 1000;
/** Limits the traffic for a list that is not on the screen, which a sender's slow clock outdates with each message. */
const PREFETCH_MILLIS_PER_ENTRY = 1000;

/** The messages that reached this server late: labels for the timeline, and one page of their list. */
export class LateMessages {
  /** @type {Map<string, number>} the arrival time of each checked message of the timeline; 0 if it is not late */
  arrivalTimesById = new Map();
  /** @type {{events: MatrixEvent[], arrivalTimes: number[], nextToken?: string} | undefined} latest arrival first */
  page;
  /** @type {string[]} the tokens that led to the present page */
  pageTokens = [];
  /** @type {string[]} the entries of `page` that are on the screen */
  visibleIds = [];
  /** @type {Map<string, import("./seen.js").ContentBounds>} of the rows on the screen, by event ID */
  contentBounds = new Map();
  /** Whether `page` was discarded, and is to be loaded again for use without a connection. */
  isDiscarded = false;
  /** Whether the sync has skipped events since `page` was requested. */
  mayMissRedactions = false;
  listTask = new Task(LIST_INTERVAL_MILLIS);
  #gapCount = 0;
  #nextPrefetchMillis = 0;
  #labelTask = new Task();
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  markStale() {
    this.listTask.isStale = true;
  }

  /** Call it when the sync has skipped events. Their redactions may remove any text of the list. */
  markGap() {
    this.#gapCount++;
    this.mayMissRedactions = true;
  }

  needsReload() {
    return this.isDiscarded || (this.mayMissRedactions && Boolean(this.page?.events.length));
  }

  /** Returns the first page, for the cache. */
  createSnapshot() {
    return {
      latePage: this.pageTokens.length === 0 && !this.mayMissRedactions ? this.page : undefined,
      isLatePageDiscarded: this.needsReload(),
    };
  }

  discardPage() {
    this.isDiscarded = this.needsReload();
    this.page = undefined;
    this.mayMissRedactions = false;
    this.#nextPrefetchMillis = 0;
    this.markStale();
  }

  /** @param {MatrixEvent[]} events */
  addLiveEvents(events) {
    if (this.page?.events.some((event) => losesEdit(event, events))) this.markStale();
    if (this.page) this.page.events = applyChanges(this.page.events, events);
    const minFreshTimestamp = this.#room.network.estimateServerTime() - MAX_FRESH_AGE_MILLIS;
    for (const event of events.filter(isMessage)) {
      if (event.origin_server_ts > minFreshTimestamp) this.arrivalTimesById.set(event.event_id, 0);
      else this.markStale();
    }
    this.#dropUnusedLabels();
  }

  /** @param {string[]} pageTokens */
  selectPage(pageTokens) {
    this.pageTokens = pageTokens;
    this.page = undefined;
    this.markStale();
    this.listTask.cancelDelay();
    notifyChange();
  }

  /** @param {boolean} isVisible whether the user is looking at the list */
  startListRequest(isVisible) {
    if (!isVisible && performance.now() < this.#nextPrefetchMillis) return;
    this.listTask.startIfStale(async () => {
      const { pageTokens } = this;
      const gapCount = this.#gapCount;
      const path = encodePath`/_weft/client/v1/rooms/${this.#room.id}/late?include_events=true&limit=${PAGE_SIZE}`;
      /** @type {{event: MatrixEvent, received_ts: number}[]} */
      let entries;
      let token = pageTokens.at(-1);
      // A response is empty if the server's scan ends among events that are hidden or not late.
      do {
        /** @type {{chunk: typeof entries, end?: string}} */
        const response = await callApi("GET", token ? path + encodePath`&from=${token}` : path);
        entries = response.chunk.filter((entry) => isMessage(entry.event));
        token = response.end;
      } while (entries.length === 0 && token);
      if (pageTokens !== this.pageTokens) return;
      this.#nextPrefetchMillis = performance.now() + entries.length * PREFETCH_MILLIS_PER_ENTRY;
      this.isDiscarded = false;
      this.mayMissRedactions = gapCount !== this.#gapCount;
      this.#room.isDirty = true;
      this.page = {
        events: entries.map((entry) => entry.event),
        arrivalTimes: entries.map((entry) => entry.received_ts),
        nextToken: token,
      };
    });
  }

  startLabelRequest() {
    const unchecked = this.#room.timeline.events.filter(
      (event) => isMessage(event) && !this.arrivalTimesById.has(event.event_id),
    );
    if (unchecked.length === 0) return;
    this.#labelTask.startIfDue(async () => {
      const path = encodePath`/_weft/client/v1/rooms/${this.#room.id}/late_times`;
      const times = await callApi("GET", `${path}?indexes=${unchecked.map(getArrivalIndex).join()}`);
      for (const event of unchecked) this.arrivalTimesById.set(event.event_id, times[getArrivalIndex(event)] ?? 0);
      this.#dropUnusedLabels();
    });
  }

  #dropUnusedLabels() {
    const usedIds = new Set(this.#room.timeline.events.map((event) => event.event_id));
    this.arrivalTimesById = new Map([...this.arrivalTimesById].filter(([eventId]) => usedIds.has(eventId)));
  }
}
