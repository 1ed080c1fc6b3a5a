/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */

import { callApi, encodePath, requireApiError } from "./api.js";
import { applyChanges, losesEdit } from "./relations.js";
import { listPinnedIds } from "./room-settings.js";
import { Task } from "./task.js";
import { getPredecessorId } from "./upgrades.js";

/** The events that replies, edits and pins refer to. Those outside the timeline's window are fetched. */
export class RelationTargets {
  /** @type {Map<string, MatrixEvent | null>} null if the server does not show the event */
  #eventsById = new Map();
  /** @type {MatrixEvent[]} what the sync has delivered during the running request, whose response may lack it */
  #concurrentEvents = [];
  #task = new Task();
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  markStale() {
    this.#eventsById = new Map();
  }

  /**
   * Returns null if the user cannot read the event, and undefined if it is not loaded or `targetId` is empty.
   * @param {string} targetId
   */
  findTarget(targetId) {
    const { timeline } = this.#room;
    return targetId ? (timeline.events[timeline.findIndex(targetId)] ?? this.#eventsById.get(targetId)) : undefined;
  }

  /** @param {MatrixEvent[]} newEvents */
  addLiveEvents(newEvents) {
    if (this.#task.isRunning) this.#concurrentEvents.push(...newEvents);
    for (const [eventId, event] of this.#eventsById) {
      if (event ? losesEdit(event, newEvents) : newEvents.some((newEvent) => newEvent.event_id === eventId))
        this.#eventsById.delete(eventId);
      else if (event) this.#eventsById.set(eventId, applyChanges([event], newEvents)[0]);
    }
  }

  /** @param {string[]} neededIds the events that are needed beside the pinned ones, the most urgent last; empty strings are ignored */
  startRequest(neededIds) {
    const targetIds = [...listPinnedIds(this.#room), ...neededIds];
    const usedIds = new Set(targetIds);
    const eventsById = this.#eventsById;
    for (const eventId of eventsById.keys()) if (!usedIds.has(eventId)) eventsById.delete(eventId);
    const targetId = targetIds.findLast((eventId) => eventId && this.findTarget(eventId) === undefined);
    if (!targetId) return;
    this.#task.startIfDue(async () => {
      this.#concurrentEvents = [];
      // A reply that was written before an upgrade is sent to the new room.
      const predecessorId = getPredecessorId(this.#room);
      const event = await fetchEvent(this.#room.id, targetId);
      eventsById.set(targetId, event ?? (predecessorId ? await fetchEvent(predecessorId, targetId) : null));
      this.addLiveEvents(this.#concurrentEvents.splice(0));
    });
  }
}

/**
 * Returns null if the server does not show the event.
 * @param {string} roomId
 * @param {string} eventId
 * @returns {Promise<MatrixEvent | null>}
 */
async function fetchEvent(roomId, eventId) {
  try {
    return await callApi("GET", encodePath`/rooms/${roomId}/event/${eventId}`);
  } catch (error) {
    if (requireApiError(error).isTemporary()) throw error;
    return null;
  }
}
