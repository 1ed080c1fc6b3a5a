import { callApi, encodePath } from "./api.js";
import { Task } from "./task.js";

const INTERVAL_MILLIS = 5000;
/** The server's limit for one request. */
const MAX_ROOM_COUNT = 50;
/** The server counts no further. */
export const MAX_LATE_COUNT = 100;

/**
 * @typedef {object} Badge
 * @property {number} server_count
 * @property {number} unreachable_count
 * @property {number} late_count the late messages that arrived after the user's last receipt
 */

/** Polls for splits and late messages. A user may be in thousands of rooms, so it asks only about those on the screen. */
export class RoomBadges {
  /** @type {Set<string>} the rooms whose entry in the room list is on the screen */
  visibleIds = new Set();
  /** @type {Record<string, Badge | undefined>} has no entry for a room without a split or a late message */
  badgesByRoomId = {};
  /** @type {string[]} */
  #requestedIds = [];
  #task = new Task(INTERVAL_MILLIS);

  /** @param {string | undefined} openRoomId */
  startRequest(openRoomId) {
    const roomIds = [...new Set([openRoomId ?? [], ...this.visibleIds].flat())].slice(0, MAX_ROOM_COUNT);
    if (roomIds.length === 0) return;
    if (roomIds.some((roomId) => !this.#requestedIds.includes(roomId))) this.#task.cancelDelay();
    this.#task.startIfDue(async () => {
      this.#requestedIds = roomIds;
      this.badgesByRoomId = (await callApi("GET", encodePath`/_weft/client/v1/badges?rooms=${roomIds.join()}`)).rooms;
    });
  }
}
