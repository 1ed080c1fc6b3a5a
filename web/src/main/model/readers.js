/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { getArrivalIndex, isMessage } from "./events.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const INTERVAL_MILLIS = 3000;
/** The server's limit for one request. */
const MAX_EVENT_COUNT = 50;

/** Polls how many other users have read the messages on the screen. */
export class Readers {
  /** @type {Map<string, number>} */
  countsByEventId = new Map();
  #task = new Task(INTERVAL_MILLIS);
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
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
      for (const [index, { count }] of results.entries()) this.countsByEventId.set(events[index].event_id, count);
      for (const eventId of this.countsByEventId.keys())
        if (timeline.findIndex(eventId) < 0) this.countsByEventId.delete(eventId);
    });
  }
}

/**
 * Returns the readers of each event, without its sender and the user, whom the server lists first.
 * @param {string} roomId
 * @param {MatrixEvent[]} events
 * @param {number} maxNameCount
 */
export async function fetchReaders(roomId, events, maxNameCount) {
  const path = encodePath`/_weft/client/v1/rooms/${roomId}/readers?limit=${maxNameCount}`;
  /** @type {Record<number, {count: number, user_ids: string[]} | undefined>} */
  const response = await callApi("GET", `${path}&indexes=${events.map(getArrivalIndex).join()}`);
  return events.map((event) => {
    const { count = 0, user_ids: userIds = [] } = response[getArrivalIndex(event)] ?? {};
    return {
      count: count - Number(userIds.includes(ownUserId)),
      userIds: userIds.filter((userId) => userId !== ownUserId),
    };
  });
}
