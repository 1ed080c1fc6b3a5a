/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath, requireApiError } from "./api.js";
import { CONVERSATION_TYPES } from "./events.js";
import { findLatestEdit } from "./relations.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

/** A receipt that covers a message within this time makes its report needless. */
const REPORT_DELAY_MILLIS = 2000;
/** The server's limit for one request. */
const MAX_REPORT_COUNT = 100;
/** Exceeds the rows of a timeline's window. */
const MAX_TRACKED_COUNT = 2000;

/**
 * @typedef {"above" | "inside" | "below"} Side a position relative to the viewport
 * @typedef {{start: Side, end: Side, lacksPreview: boolean}} ContentBounds of a row, without its sender and its buttons
 */

/**
 * A message is seen once the start and the end of its content have been readable on the screen. This reports it to the
 * server, so that the user is its reader although older messages are unread, or a receipt has skipped it.
 */
export class SeenMessages {
  /** @type {Map<string, ContentBounds>} of the rows that were last on the screen */
  #boundsByEventId = new Map();
  /** @type {Map<string, {hasStart: boolean, hasEnd: boolean}>} by the ID of a message's current version */
  #progressByEventId = new Map();
  /** @type {Map<string, number>} when each unreported event was seen, by `performance.now()`, oldest first */
  #seenMillisByEventId = new Map();
  #hasBeenOpened = false;
  /** Whether the server is to move the receipt over the first unread messages, as far as they were seen. */
  #advancesReceipt = false;
  #task = new Task(REPORT_DELAY_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /**
   * Returns those `visibleEvents` that the user has seen.
   * @param {MatrixEvent[]} visibleEvents in their decrypted form
   * @param {Map<string, ContentBounds>} boundsByEventId
   */
  recordViewport(visibleEvents, boundsByEventId) {
    if (!this.#hasBeenOpened) this.saveProgress();
    this.#hasBeenOpened = true;
    this.#boundsByEventId = boundsByEventId;
    return visibleEvents.filter((event) => this.#recordEvent(event));
  }

  /**
   * Returns whether the row of `event` is on the screen, but cannot show its content.
   * @param {MatrixEvent} event in its decrypted form
   */
  isUnavailable({ event_id: eventId, decryptionState = "decrypted" }) {
    return decryptionState === "decrypted"
      ? this.#boundsByEventId.get(eventId)?.lacksPreview === true
      : decryptionState !== "pending";
  }

  /**
   * Returns whether the row of `event` is on the screen, and a part that the user has not seen is above it.
   * @param {MatrixEvent} event
   */
  hasUnseenPartAbove({ event_id: eventId }) {
    const bounds = this.#boundsByEventId.get(eventId);
    return (this.#progressByEventId.get(eventId)?.hasStart ? bounds?.end : bounds?.start) === "above";
  }

  /**
   * Lowers the unread count by the progress through a backlog. That moves the "new messages" line, so it happens only
   * when the room is closed, or first opened after a reload.
   */
  saveProgress() {
    this.#advancesReceipt = this.#room.section === "join" && this.#room.unread.count > 0;
  }

  /** @param {MatrixEvent[]} events which a public receipt covers */
  cancelReports(events) {
    for (const event of events) this.#seenMillisByEventId.delete(event.event_id);
  }

  sendPendingReports() {
    const [oldestMillis = Infinity] = this.#seenMillisByEventId.values();
    if (performance.now() - oldestMillis < REPORT_DELAY_MILLIS && !this.#advancesReceipt) return;
    this.#task.startIfDue(async () => {
      const eventIds = [...this.#seenMillisByEventId.keys()].slice(0, MAX_REPORT_COUNT);
      const path = encodePath`/_weft/client/v1/rooms/${this.#room.id}/seen`;
      const advancesReceipt = this.#advancesReceipt && eventIds.length === this.#seenMillisByEventId.size;
      await callApi("POST", path, { event_ids: eventIds, advances_receipt: advancesReceipt }).catch((error) => {
        if (requireApiError(error).isTemporary()) throw error;
      });
      this.#advancesReceipt &&= !advancesReceipt;
      for (const eventId of eventIds) this.#seenMillisByEventId.delete(eventId);
    });
  }

  /** @param {MatrixEvent} event */
  #recordEvent(event) {
    const bounds = this.#boundsByEventId.get(event.event_id);
    if (!bounds || event.decryptionState === "pending" || this.isUnavailable(event)) return false;
    const versionId = (findLatestEdit(event) ?? event).event_id;
    const progress = this.#progressByEventId.get(versionId) ?? { hasStart: false, hasEnd: false };
    if (progress.hasStart && progress.hasEnd) return true;
    progress.hasStart ||= bounds.start === "inside";
    progress.hasEnd ||= bounds.end === "inside";
    this.#progressByEventId.set(versionId, progress);
    const [oldestId] = this.#progressByEventId.keys();
    if (this.#progressByEventId.size > MAX_TRACKED_COUNT) this.#progressByEventId.delete(oldestId);
    if (!progress.hasStart || !progress.hasEnd) return false;
    if (event.sender !== ownUserId && CONVERSATION_TYPES.includes(event.type))
      for (const eventId of [event.event_id, versionId]) this.#seenMillisByEventId.set(eventId, performance.now());
    return true;
  }
}
