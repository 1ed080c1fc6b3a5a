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
  /** @type {Map<string, number>} by the ID of a message's current version */
  #countsByEventId = new Map();
  #task = new Task(INTERVAL_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /** @param {MatrixEvent} event */
  getCount(event) {
    return this.#countsByEventId.get(getCurrentVersion(event).event_id);
  }

  startRequest() {
    const { timeline, id, joinedCount } = this.#room;
    const events = timeline.events
      .filter((event) => isMessage(event) && timeline.visibleIds.includes(event.event_id))
      .slice(-MAX_EVENT_COUNT);
    // The arrival indexes of a stale window may predate a restore of the server.
    if (events.length === 0 || joinedCount < 2 || !timeline.isCurrent()) return;
    this.#task.startIfDue(async () => {
      const results = await fetchReaders(id, events, 1);
      for (const [index, { count }] of results.entries())
        this.#countsByEventId.set(getCurrentVersion(events[index]).event_id, count);
      const usedIds = new Set(timeline.events.map((event) => getCurrentVersion(event).event_id));
      for (const eventId of this.#countsByEventId.keys())
        if (!usedIds.has(eventId)) this.#countsByEventId.delete(eventId);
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
