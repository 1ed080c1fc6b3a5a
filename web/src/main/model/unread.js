/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { notifyChange } from "./changes.js";
import { getArrivalIndex, isMessage, isRedacted, MESSAGE_TYPES } from "./events.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const FILTER = JSON.stringify({ types: MESSAGE_TYPES, not_senders: [ownUserId] });
const MAX_TRACKED_MESSAGES = 20;
const REQUEST_INTERVAL_MILLIS = 1000;

/**
 * A room's unread messages. A receipt covers every earlier arrival, wherever it is in the history. So one is sent only
 * after all unread messages were on the screen, or, if there are at least MAX_TRACKED_MESSAGES, the first and the newest.
 */
export class UnreadTracker {
  /** The server's count. */
  count = 0;
  /** The event that this server received last. */
  lastArrival = { eventId: "", index: -1 };
  /** The message above which the timeline shows its "new messages" line. */
  dividerId = "";
  /** @type {MatrixEvent[]} the first unread messages, in history order */
  #messages = [];
  #hasAllMessages = false;
  /** Whether nothing was unread at some time since the room was opened. A message seen on arrival then needs no line. */
  #hasCaughtUp = false;
  /** @type {Set<string>} */
  #seenIds = new Set();
  #readIndex = -1;
  /** @type {Map<"m.read" | "m.read.private", string>} the event ID of each unconfirmed receipt, by its type */
  #pendingReceipts = new Map();
  #listTask = new Task(REQUEST_INTERVAL_MILLIS);
  #receiptTask = new Task(REQUEST_INTERVAL_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  resetDivider() {
    this.dividerId = "";
    this.#hasCaughtUp = false;
  }

  markStale() {
    this.#listTask.isStale = true;
  }

  /**
   * @param {MatrixEvent[]} events in order of arrival
   * @param {number | undefined} count
   */
  applySync(events, count) {
    const previousCount = this.count;
    this.count = count ?? this.count;
    for (const event of events) {
      const index = getArrivalIndex(event);
      if (index <= this.lastArrival.index) continue;
      this.lastArrival = { eventId: event.event_id, index };
      if (isMessage(event) && event.sender !== ownUserId) this.#addMessage(event);
    }
    if (this.count === 0) {
      this.#dropMessages(Math.max(this.#readIndex, ...events.slice(-MAX_TRACKED_MESSAGES).map(getArrivalIndex)));
      this.#messages = [];
      this.#hasAllMessages = true;
    } else if (this.count > previousCount && this.#readIndex >= this.lastArrival.index) {
      // Arrival indexes have decreased, so the server's disk was restored.
      this.#readIndex = -1;
      this.markStale();
    } else if (this.count < previousCount || (this.#hasAllMessages && this.count < this.#messages.length)) {
      this.markStale();
    }
  }

  /** Returns the first unread message that has not been on the screen. */
  findFirstUnseen() {
    return this.count > 0 ? this.#messages.find((event) => !this.#seenIds.has(event.event_id)) : undefined;
  }

  countUnseen() {
    if (this.count === 0 || this.#readIndex >= this.lastArrival.index) return 0;
    return Math.max(
      0,
      Math.min(this.count, (this.#hasAllMessages ? this.#messages.length : this.count) - this.#seenIds.size),
    );
  }

  /** Returns whether a message that has not been on the screen may precede, in the history, one that arrived before it. */
  mayHaveLateMessages() {
    const { timeline, late } = this.#room;
    if (!this.#listTask.isCurrent()) return true;
    const first = this.findFirstUnseen();
    if (!first) return false;
    const followers = timeline.isAboveViewport(first)
      ? timeline.events.slice(timeline.findIndex(first.event_id) + 1)
      : [];
    const minUnreadIndex = Math.min(...this.#messages.map(getArrivalIndex));
    return (
      followers.some((event) => getArrivalIndex(event) < getArrivalIndex(first)) ||
      (late.page?.events ?? []).some(
        (event) => getArrivalIndex(event) >= minUnreadIndex && !this.#seenIds.has(event.event_id),
      )
    );
  }

  /** @param {boolean} hasSeenMessages whether the unread messages were on the screen; only then do other users learn of it */
  markAllRead(hasSeenMessages = false) {
    this.#pendingReceipts.set(hasSeenMessages ? "m.read" : "m.read.private", this.lastArrival.eventId);
    this.#hasAllMessages = true;
    this.#dropMessages(this.lastArrival.index);
    notifyChange();
  }

  /** Call it while the user can see the timeline. */
  recordViewport() {
    const { timeline } = this.#room;
    const seenCount = this.#seenIds.size;
    for (const { event_id: eventId } of this.#messages) {
      if (timeline.visibleIds.includes(eventId)) this.#seenIds.add(eventId);
    }
    if (this.#seenIds.size > seenCount) notifyChange();
    this.#hasCaughtUp ||= this.count === 0;
    if (this.count === 0) return;
    this.#listTask.startIfStale(() => this.#loadMessages());
    if (!this.#listTask.isCurrent() || !timeline.isCurrent() || this.#readIndex >= this.lastArrival.index) return;
    const firstUnseen = this.findFirstUnseen();
    const [first] = this.#messages;
    if (first && first.event_id !== this.dividerId && (first === firstUnseen || !this.#hasCaughtUp)) {
      this.dividerId = first.event_id;
      notifyChange();
    }
    const hasSeenBothEnds = !timeline.anchor && !timeline.edges.f && (!first || first !== firstUnseen);
    if (this.#hasAllMessages ? !firstUnseen : hasSeenBothEnds) this.markAllRead(true);
  }

  sendPendingReceipt() {
    const [receipt] = this.#pendingReceipts;
    if (!receipt) return;
    const [type, eventId] = receipt;
    this.#receiptTask.startIfDue(async () => {
      const path = encodePath`/rooms/${this.#room.id}/receipt/${type}/${eventId}`;
      // The receipt may be delayed. It must not cover later arrivals that precede its event in the history.
      await callApi("POST", path, { "org.dunmore.weft.arrival_order": true });
      if (this.#pendingReceipts.get(type) === eventId) this.#pendingReceipts.delete(type);
    });
  }

  /** @param {MatrixEvent} event */
  #addMessage(event) {
    const isInOrder = event.origin_server_ts > (this.#messages.at(-1)?.origin_server_ts ?? 0);
    if (!isInOrder || this.#listTask.isRunning) this.markStale();
    this.#hasAllMessages &&= this.#messages.length < MAX_TRACKED_MESSAGES;
    if (this.#hasAllMessages) this.#messages.push(event);
  }

  /** @param {number} readIndex the arrival index up to which messages are read */
  #dropMessages(readIndex) {
    this.#readIndex = readIndex;
    this.#messages = this.#messages.filter((event) => getArrivalIndex(event) > readIndex);
    this.#seenIds = new Set(this.#messages.map((event) => event.event_id).filter((id) => this.#seenIds.has(id)));
  }

  async #loadMessages() {
    const roomId = this.#room.id;
    const { lastArrival } = this;
    const range = await callApi("GET", encodePath`/_weft/client/v1/rooms/${roomId}/unread`);
    const { messages, isComplete } = await fetchFirstMessages(roomId, range.from);
    const isLatest = lastArrival === this.lastArrival || range.last_arrival_index > this.lastArrival.index;
    if (range.last_event_id && isLatest) {
      this.lastArrival = { eventId: range.last_event_id, index: range.last_arrival_index };
    }
    this.#messages = messages;
    this.#hasAllMessages = isComplete && messages.length >= this.count;
    this.#dropMessages(this.#readIndex);
  }
}

/**
 * Returns up to MAX_TRACKED_MESSAGES messages of other users from `token` on, and whether there are no more. It skips
 * redacted ones, which are not unread.
 * @param {string} roomId
 * @param {string} token
 */
async function fetchFirstMessages(roomId, token) {
  const path = encodePath`/rooms/${roomId}/messages?dir=f&limit=${MAX_TRACKED_MESSAGES}&filter=${FILTER}`;
  /** @type {MatrixEvent[]} */
  const messages = [];
  for (let from = token; from && messages.length < MAX_TRACKED_MESSAGES; ) {
    /** @type {{chunk: MatrixEvent[], end?: string}} */
    const page = await callApi("GET", path + encodePath`&from=${from}`);
    messages.push(...page.chunk.filter((event) => !isRedacted(event)));
    from = page.end ?? "";
  }
  return { messages: messages.slice(0, MAX_TRACKED_MESSAGES), isComplete: messages.length < MAX_TRACKED_MESSAGES };
}
