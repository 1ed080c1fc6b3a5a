/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath, requireApiError } from "./api.js";
import { notifyChange } from "./changes.js";
import { getArrivalIndex, isMessage, isRedacted, MESSAGE_TYPES } from "./events.js";
import { isEdit } from "./relations.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const FILTER = JSON.stringify({ types: MESSAGE_TYPES, not_senders: [ownUserId] });
const MAX_TRACKED_MESSAGES = 20;
const REQUEST_INTERVAL_MILLIS = 1000;

/**
 * A room's unread messages. A receipt covers every earlier arrival, wherever it is in the history. So a public one is
 * sent for what was readable on the screen, after a private one for what the user skips, which the server then excludes.
 * An edit needs a receipt too, although the server does not count it.
 */
export class UnreadTracker {
  /** The server's count, which omits edits. */
  serverCount = 0;
  #countsEdits = false;
  /** The event that this server received last. */
  lastArrival = { eventId: "", index: -1 };
  /** The message above which the timeline shows its "new messages" line. */
  dividerId = "";
  /** Whether the first unread message is on the screen, but cannot be decrypted or lacks its preview. */
  isBlocked = false;
  /** @type {MatrixEvent[]} the first unread messages, in history order */
  #messages = [];
  #hasAllMessages = false;
  /** The number of messages that a load of #messages requests. */
  #listLimit = MAX_TRACKED_MESSAGES;
  /** Whether nothing was unread at some time since the room was opened. A message seen on arrival then needs no line. */
  #hasCaughtUp = false;
  /** @type {Map<string, MatrixEvent>} the messages after #readIndex that were readable on the screen */
  #seenEventsById = new Map();
  #readIndex = -1;
  /** @type {{type: "m.read" | "m.read.private", eventId: string}[]} the unconfirmed receipts, oldest first */
  #pendingReceipts = [];
  #listTask = new Task(REQUEST_INTERVAL_MILLIS);
  #receiptTask = new Task(REQUEST_INTERVAL_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  get count() {
    return this.serverCount + (this.#countsEdits ? this.#messages.filter(isEdit).length : 0);
  }

  /** Call it for a replaced room, which is listed only while it has unread messages. Nothing else would show a late edit. */
  trackEdits() {
    this.#countsEdits = true;
    this.#listTask.startIfStale(() => this.#loadMessages());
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
    const previousCount = this.serverCount;
    this.serverCount = count ?? this.serverCount;
    for (const event of events) {
      const index = getArrivalIndex(event);
      if (index <= this.lastArrival.index) continue;
      this.lastArrival = { eventId: event.event_id, index };
      if (isMessage(event) && event.sender !== ownUserId) this.#addMessage(event);
    }
    if (this.serverCount > previousCount && this.#readIndex >= this.lastArrival.index) {
      // Arrival indexes have decreased, so the server's disk was restored.
      this.#readIndex = -1;
      this.markStale();
    } else if (
      this.#hasAllMessages ? this.serverCount < countOriginals(this.#messages) : this.serverCount < previousCount
    ) {
      this.markStale();
    }
  }

  /** Returns the first unread message that has not been on the screen. */
  findFirstUnseen() {
    return this.count > 0 ? this.#messages.find((event) => !this.#isSeen(event)) : undefined;
  }

  countUnseen() {
    if (this.count === 0 || this.#readIndex >= this.lastArrival.index) return 0;
    const seenCount = this.#messages.filter((event) => this.#isSeen(event)).length;
    return Math.max(0, Math.min(this.count, (this.#hasAllMessages ? this.#messages.length : this.count) - seenCount));
  }

  /** Clears the count. Other users learn only of the messages that were on the screen. */
  markAllRead() {
    this.#confirmSeenPrefix();
    const lastUnseen = this.#findLastUnseen();
    if (lastUnseen) this.#queueReceipt("m.read.private", toArrival(lastUnseen));
    const { timeline } = this.#room;
    const knowsRest =
      this.#listTask.isCurrent() && (this.#hasAllMessages || (timeline.isCurrent() && !timeline.edges.f));
    const hasSeenRest = knowsRest && (!lastUnseen || this.#seenEventsById.size > 0);
    this.#queueReceipt(hasSeenRest ? "m.read" : "m.read.private", this.lastArrival);
    this.#hasAllMessages = true;
  }

  /**
   * Call it while the user can see the timeline or the list of late messages.
   * @param {MatrixEvent[]} visibleEvents in their decrypted form
   * @param {MatrixEvent[]} seenEvents those that the user has seen whole
   * @param {boolean} isTimeline
   */
  recordViewport(visibleEvents, seenEvents, isTimeline) {
    const { timeline, seen } = this.#room;
    this.#recordSeenEvents(seenEvents);
    if (isTimeline) this.#hasCaughtUp ||= this.count === 0;
    this.#listTask.startIfStale(() => this.#loadMessages());
    const firstUnseen = this.#messages.find((event) => !this.#isSeen(event));
    this.isBlocked = visibleEvents.some(
      (event) => event.event_id === firstUnseen?.event_id && seen.isUnavailable(event),
    );
    if (this.count + this.#messages.length === 0 || this.#readIndex >= this.lastArrival.index) return;
    if (!this.#listTask.isCurrent() || (isTimeline && !timeline.isCurrent())) return;
    const [first] = this.#messages;
    const needsDivider = isTimeline && this.count > 0 && (first === firstUnseen || !this.#hasCaughtUp);
    if (first && first.event_id !== this.dividerId && needsDivider) {
      this.dividerId = first.event_id;
      notifyChange();
    }
    const isAtEnd = isTimeline && !timeline.anchor && !timeline.edges.f && visibleEvents.every(isReadable);
    const isLong = !this.#hasAllMessages || this.#messages.length > MAX_TRACKED_MESSAGES;
    const hasSeenBothEnds = isLong && isAtEnd && (!first || first !== firstUnseen);
    if (!firstUnseen && this.#hasAllMessages) {
      seen.cancelReports(this.#messages);
      this.#queueReceipt("m.read", this.lastArrival);
    } else if (!firstUnseen && this.#seenEventsById.size >= this.#listLimit && this.#hasSeenCount()) {
      // Push rules can lower the count, so only a longer list shows whether all messages were on the screen.
      this.#listLimit = 2 * this.#seenEventsById.size;
      this.markStale();
      notifyChange();
    } else if (hasSeenBothEnds) {
      this.markAllRead();
    } else if (this.isBlocked) {
      this.#confirmSeenPrefix();
    }
  }

  sendPendingReceipt() {
    const [receipt] = this.#pendingReceipts;
    if (!receipt) return;
    const { type, eventId } = receipt;
    this.#receiptTask.startIfDue(async () => {
      const path = encodePath`/rooms/${this.#room.id}/receipt/${type}/${eventId}`;
      // The receipt may be delayed. It must not cover later arrivals that precede its event in the history.
      await callApi("POST", path, { "org.dunmore.weft.arrival_order": true }).catch((error) => {
        if (requireApiError(error).isTemporary()) throw error;
        if (type === "m.read.private") this.#cancelReceipts();
      });
      this.#pendingReceipts = this.#pendingReceipts.filter((other) => other !== receipt);
    });
  }

  /** Without a refused private receipt, a public one would cover skipped messages. So those become unread again. */
  #cancelReceipts() {
    this.#pendingReceipts = [];
    this.#readIndex = -1;
    this.#hasAllMessages = false;
    this.markStale();
  }

  /** @param {MatrixEvent} event */
  #isSeen(event) {
    return this.#seenEventsById.has(event.event_id);
  }

  /** @param {MatrixEvent[]} events */
  #recordSeenEvents(events) {
    for (const event of events) {
      if (event.sender === ownUserId || getArrivalIndex(event) <= this.#readIndex || this.#isSeen(event)) continue;
      this.#seenEventsById.set(event.event_id, event);
      notifyChange();
    }
  }

  /** Returns whether as many unread messages were on the screen as the server counts. */
  #hasSeenCount() {
    const minIndex = Math.min(...this.#messages.map(getArrivalIndex));
    const events = [...this.#seenEventsById.values()].filter(
      (event) => isMessage(event) && !isRedacted(event) && getArrivalIndex(event) >= minIndex,
    );
    return this.serverCount > 0 && countOriginals(events) >= this.serverCount;
  }

  /** Returns the unseen message that arrived last. One outside the timeline's window is late, or arrived before it. */
  #findLastUnseen() {
    const { timeline, late } = this.#room;
    const isListed = this.#hasAllMessages || this.#messages.length < MAX_TRACKED_MESSAGES;
    const events = [...this.#messages, ...(isListed ? [] : [...timeline.events, ...(late.page?.events ?? [])])];
    const unseenEvents = events.filter(
      (event) => isMessage(event) && event.sender !== ownUserId && !isRedacted(event) && !this.#isSeen(event),
    );
    return [...unseenEvents, ...(isListed ? [] : timeline.events.slice(0, 1))]
      .filter((event) => getArrivalIndex(event) > this.#readIndex)
      .sort(compareArrivals)
      .at(-1);
  }

  /** Sends a public receipt for the messages that arrived before the first unseen one. */
  #confirmSeenPrefix() {
    if (!this.#hasAllMessages || !this.#listTask.isCurrent()) return;
    const events = [...this.#messages].sort(compareArrivals);
    const last = events[events.findIndex((event) => !this.#isSeen(event)) - 1];
    if (last) this.#queueReceipt("m.read", toArrival(last));
  }

  /**
   * @param {"m.read" | "m.read.private"} type
   * @param {{eventId: string, index: number}} arrival
   */
  #queueReceipt(type, { eventId, index }) {
    if (this.#pendingReceipts.at(-1)?.type === type) this.#pendingReceipts.pop();
    this.#pendingReceipts.push({ type, eventId });
    this.#listLimit = MAX_TRACKED_MESSAGES;
    this.#dropMessages(index);
    notifyChange();
  }

  /** @param {MatrixEvent} event */
  #addMessage(event) {
    const isInOrder = event.origin_server_ts > (this.#messages.at(-1)?.origin_server_ts ?? 0);
    if (!isInOrder || this.#listTask.isRunning) this.markStale();
    this.#hasAllMessages &&= this.#messages.length < this.#listLimit;
    if (this.#hasAllMessages) this.#messages.push(event);
    else if (this.#countsEdits && isEdit(event)) this.markStale();
  }

  /** @param {number} readIndex the arrival index up to which messages are read */
  #dropMessages(readIndex) {
    this.#readIndex = readIndex;
    this.#messages = this.#messages.filter((event) => getArrivalIndex(event) > readIndex);
    for (const [eventId, event] of this.#seenEventsById)
      if (getArrivalIndex(event) <= readIndex) this.#seenEventsById.delete(eventId);
  }

  async #loadMessages() {
    const roomId = this.#room.id;
    const { lastArrival } = this;
    const range = await callApi("GET", encodePath`/_weft/client/v1/rooms/${roomId}/unread`);
    const { messages, isComplete } = await fetchFirstMessages(roomId, range.from, this.#listLimit);
    const isLatest = lastArrival === this.lastArrival || range.last_arrival_index > this.lastArrival.index;
    if (range.last_event_id && isLatest) {
      this.lastArrival = { eventId: range.last_event_id, index: range.last_arrival_index };
    }
    this.#messages = messages;
    this.#hasAllMessages = isComplete && messages.length >= this.serverCount;
    this.#dropMessages(this.#readIndex);
  }
}

/** @param {MatrixEvent} event */
function toArrival(event) {
  return { eventId: event.event_id, index: getArrivalIndex(event) };
}

/**
 * @param {MatrixEvent} a
 * @param {MatrixEvent} b
 */
function compareArrivals(a, b) {
  return getArrivalIndex(a) - getArrivalIndex(b);
}

/** @param {MatrixEvent} event */
function isReadable({ decryptionState = "decrypted" }) {
  return decryptionState === "decrypted";
}

/** @param {MatrixEvent[]} events */
function countOriginals(events) {
  return events.filter((event) => !isEdit(event)).length;
}

/**
 * Returns up to `limit` messages of other users from `token` on, and whether there are no more. It skips
 * redacted ones, which are not unread.
 * @param {string} roomId
 * @param {string} token
 * @param {number} limit
 */
async function fetchFirstMessages(roomId, token, limit) {
  const path = encodePath`/rooms/${roomId}/messages?dir=f&limit=${limit}&filter=${FILTER}`;
  /** @type {MatrixEvent[]} */
  const messages = [];
  for (let from = token; from && messages.length < limit; ) {
    /** @type {{chunk: MatrixEvent[], end?: string}} */
    const page = await callApi("GET", path + encodePath`&from=${from}`);
    messages.push(...page.chunk.filter((event) => !isRedacted(event)));
    from = page.end ?? "";
  }
  return { messages: messages.slice(0, limit), isComplete: messages.length < limit };
}
