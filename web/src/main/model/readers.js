/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { getArrivalIndex, isMessage } from "./events.js";
import { findLatestEdit } from "./relations.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const INTERVAL_MILLIS = 3000;
/** The server's limit for one request. */
const MAX_EVENT_COUNT = 50;

/** Polls how many other users have read the messages on the screen. */
export class Readers {
  /** @type {Map<string, {count: number, userIds: string[]}>} by the ID of a message's current version */
  #readersByEventId = new Map();
  #task = new Task(INTERVAL_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /** @param {MatrixEvent} event */
  getCount(event) {
    return this.#readersByEventId.get(getCurrentVersion(event).event_id)?.count;
  }

  /**
   * Returns whether the user is known not to have read `event`.
   * @param {MatrixEvent} event
   * @param {string} userId
   */
  isUnreadBy(event, userId) {
    const readers = this.#readersByEventId.get(getCurrentVersion(event).event_id);
    return readers !== undefined && readers.count === readers.userIds.length && !readers.userIds.includes(userId);
  }

  /** @param {number} maxNameCount for each message */
  startRequest(maxNameCount) {
    const { timeline, id, joinedCount } = this.#room;
    const events = timeline.events
      .filter((event) => isMessage(event) && timeline.visibleIds.includes(event.event_id))
      .slice(-MAX_EVENT_COUNT);
    // The arrival indexes of a stale window may predate a restore of the server.
    if (events.length === 0 || joinedCount < 2 || !timeline.isCurrent()) return;
    this.#task.startIfDue(async () => {
      const results = await fetchReaders(id, events, maxNameCount);
      for (const [index, readers] of results.entries())
        this.#readersByEventId.set(getCurrentVersion(events[index]).event_id, readers);
      const usedIds = new Set(timeline.events.map((event) => getCurrentVersion(event).event_id));
      for (const eventId of this.#readersByEventId.keys())
        if (!usedIds.has(eventId)) this.#readersByEventId.delete(eventId);
    });
  }
}

/** @param {MatrixEvent} event */
function getCurrentVersion(event) {
  return findLatestEdit(event) ?? event;
}

/**
 * Returns the readers of each event's current text, without its sender and the user, whom the server lists first.
 * @param {string} roomId
 * @param {MatrixEvent[]} events
 * @param {number} maxNameCount
 */
export async function fetchReaders(roomId, events, maxNameCount) {
  const path = encodePath`/_weft/client/v1/rooms/${roomId}/readers?limit=${maxNameCount}`;
  const indexes = events.map(getCurrentVersion).map(getArrivalIndex);
  /** @type {Record<number, {count: number, user_ids: string[]} | undefined>} */
  const response = await callApi("GET", `${path}&indexes=${indexes.join()}`);
  return indexes.map((index) => {
    const { count = 0, user_ids: userIds = [] } = response[index] ?? {};
    return {
      count: count - Number(userIds.includes(ownUserId)),
      userIds: userIds.filter((userId) => userId !== ownUserId),
    };
  });
}
