/** @import { MatrixEvent } from "./events.js" */
/** @import { Outbox } from "./outbox.js" */
/** @import { Room } from "./room.js" */

import { callApi, encodePath, fetchOptional } from "./api.js";
import { notifyChange } from "./changes.js";
import { POWER_TYPE, REACTION_TYPE, SEAL_TYPE, URGENT_PROPERTY } from "./events.js";
import { applyChanges } from "./relations.js";
import { listValues, ownUserId, readValue, writeValue } from "./storage.js";
import { Task } from "./task.js";

const ACKNOWLEDGEMENT_KEY = "✅";
const MAX_SHOWN_COUNT = 5;
const LIST_INTERVAL_MILLIS = 1000;
const DEFAULT_NOTIFICATION_LEVEL = 50;

/**
 * @typedef {object} UrgentEntry
 * @property {string} roomId
 * @property {string} eventId
 * @property {MatrixEvent} [event]
 * @property {boolean} [isCurrent] whether `event` has all edits
 *
 * @typedef {{acknowledged: string[], pending: string[], pending_servers: string[]}} Acknowledgements
 */

/** The urgent messages that the user has not acknowledged. The server lists them, because a sync can skip any message. */
export class UrgentMessages {
  /** @type {UrgentEntry[]} */
  #entries = [];
  #listTask = new Task(LIST_INTERVAL_MILLIS);
  #eventTask = new Task();
  #outbox;

  /** @param {Outbox} outbox */
  constructor(outbox) {
    this.#outbox = outbox;
  }

  /** Omits the messages that any tab has hidden. */
  listEntries() {
    return this.#entries.filter(({ eventId }) => !readValue("acknowledged", eventId));
  }

  listShownEntries() {
    return this.listEntries().slice(-MAX_SHOWN_COUNT);
  }

  /** @param {UrgentEntry} entry */
  acknowledgeEntry(entry) {
    this.#outbox.addMessage(entry.roomId, ACKNOWLEDGEMENT_KEY, { reactionTargetId: entry.eventId });
    this.hideEntry(entry);
  }

  /**
   * Hides the message in this browser, until the server no longer lists it.
   * @param {UrgentEntry} entry
   */
  hideEntry({ eventId }) {
    writeValue("acknowledged", eventId, eventId);
    notifyChange();
  }

  /**
   * @param {string} roomId
   * @param {Record<string, any>} update the room's part of a sync response
   */
  applySync(roomId, update) {
    /** @type {MatrixEvent[]} */
    const events = update.timeline?.events ?? [];
    const entries = this.#entries.filter((entry) => entry.roomId === roomId);
    const mayMissChanges = update.timeline?.limited === true || events.some((event) => event.redacts);
    for (const entry of entries) {
      if (entry.event) [entry.event] = applyChanges([entry.event], events);
      entry.isCurrent &&= !mayMissChanges;
    }
    this.#listTask.isStale ||=
      update.timeline?.limited === true ||
      (mayMissChanges && entries.length > 0) ||
      [...events, ...(update.state_after?.events ?? [])].some(canChangeList);
  }

  markStale() {
    this.#listTask.isStale = true;
  }

  startRequests() {
    this.#listTask.startIfStale(() => this.#loadEntries());
    const entry = this.listShownEntries().findLast(({ isCurrent }) => !isCurrent);
    if (!entry) return;
    this.#eventTask.startIfDue(async () => {
      entry.event = await fetchOptional(encodePath`/rooms/${entry.roomId}/event/${entry.eventId}`);
      entry.isCurrent = true;
    });
  }

  async #loadEntries() {
    /** @type {{chunk: {room_id: string, event_id: string}[]}} */
    const { chunk } = await callApi("GET", "/_weft/client/v1/urgent");
    const knownEntries = new Map(this.#entries.map((entry) => [entry.eventId, entry]));
    this.#entries = chunk.map(
      ({ room_id: roomId, event_id: eventId }) => knownEntries.get(eventId) ?? { roomId, eventId },
    );
    const listedIds = new Set(chunk.map((entry) => entry.event_id));
    for (const eventId of listValues("acknowledged"))
      if (!listedIds.has(eventId)) writeValue("acknowledged", eventId, null);
  }
}

/** @param {MatrixEvent} event */
function canChangeList({ type, sender, content, state_key: stateKey }) {
  return (
    content[URGENT_PROPERTY] === true ||
    (type === REACTION_TYPE && sender === ownUserId) ||
    stateKey === ownUserId ||
    type === POWER_TYPE ||
    type === SEAL_TYPE
  );
}

/**
 * @param {Room} room
 * @param {string} userId
 */
export function mayNotifyRoom({ state }, userId) {
  return (
    state.getPowerLevel(userId) >= (state.getContent(POWER_TYPE).notifications?.room ?? DEFAULT_NOTIFICATION_LEVEL)
  );
}

/**
 * @param {Room} room
 * @param {MatrixEvent} storedEvent in its encrypted form, if it has one
 */
export function isUrgentEvent(room, storedEvent) {
  return storedEvent.content[URGENT_PROPERTY] === true && mayNotifyRoom(room, storedEvent.sender);
}

/**
 * Returns whether a member with the default level may send an acknowledgement.
 * @param {Room} room
 */
export function permitsAcknowledgements({ state }) {
  const levels = state.getContent(POWER_TYPE);
  return (levels.users_default ?? 0) >= (levels.events?.[REACTION_TYPE] ?? levels.events_default ?? 0);
}

/**
 * @param {string} roomId
 * @returns {Promise<{min_event_count: number, servers: string[]}>}
 */
export function fetchBacklog(roomId) {
  return callApi("GET", encodePath`/_weft/client/v1/rooms/${roomId}/backlog`, undefined, { idleTimeoutMillis: 5000 });
}

/**
 * @param {string} roomId
 * @param {string} eventId
 * @returns {Promise<Acknowledgements>}
 */
export function fetchAcknowledgements(roomId, eventId) {
  return callApi("GET", encodePath`/_weft/client/v1/rooms/${roomId}/acknowledgements/${eventId}`);
}
