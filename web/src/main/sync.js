/** @import { MatrixEvent } from "./api.js" */
import { ApiError, callApi, encodePath, sleepMillis } from "./api.js";
import { Room } from "./room.js";

const POLL_TIMEOUT_MILLIS = 30_000;
const RETRY_MILLIS = 2000;
/** The open room loads its own history, so the first sync needs only state. */
const FILTER = JSON.stringify({ room: { timeline: { limit: 1 }, ephemeral: { types: [] } } });

/**
 * @typedef {object} SyncListener
 * @property {(roomId: string, events: MatrixEvent[], hasGap: boolean) => void} handleEvents
 * @property {(isConnected: boolean) => void} handleCompletion runs after each request
 */

/**
 * Keeps `rooms` up to date, and never returns.
 * @param {string} userId
 * @param {Map<string, Room>} rooms
 * @param {SyncListener} listener
 */
export async function runSyncLoop(userId, rooms, listener) {
  let since = "";
  let isConnected = false;
  for (;;) {
    const path = encodePath`/sync?filter=${FILTER}&timeout=${isConnected ? POLL_TIMEOUT_MILLIS : 0}`;
    try {
      const response = await callApi("GET", since ? path + encodePath`&since=${since}` : path);
      applyResponse(userId, rooms, response.rooms ?? {}, listener);
      since = response.next_batch;
      isConnected = true;
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      isConnected = false;
    }
    listener.handleCompletion(isConnected);
    if (!isConnected) await sleepMillis(RETRY_MILLIS);
  }
}

/**
 * @param {string} userId
 * @param {Map<string, Room>} rooms
 * @param {Record<string, Record<string, any> | undefined>} updates
 * @param {SyncListener} listener
 */
function applyResponse(userId, rooms, updates, listener) {
  for (const roomId of Object.keys(updates.leave ?? {})) rooms.delete(roomId);
  for (const [roomId, update] of Object.entries(updates.invite ?? {})) {
    const room = new Room(roomId, userId, true);
    room.applyState(update.invite_state.events);
    rooms.set(roomId, room);
  }
  for (const [roomId, update] of Object.entries(updates.join ?? {})) {
    const knownRoom = rooms.get(roomId);
    const room = knownRoom && !knownRoom.isInvite ? knownRoom : new Room(roomId, userId, false);
    rooms.set(roomId, room);
    const events = update.timeline?.events ?? [];
    room.applyState(update.state?.events ?? []);
    room.applyState(events);
    room.unreadCount = update.unread_notifications?.notification_count ?? room.unreadCount;
    listener.handleEvents(roomId, events, update.timeline?.limited === true);
  }
}
