/** @import { ApiError } from "./api.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath, requireApiError, sleepMillis } from "./api.js";
import { notifyChange } from "./changes.js";
import { RETRY_MILLIS } from "./task.js";

/** A join waits until the server has the room's history. The request is repeated after this long without a response. */
const JOIN_TIMEOUT_MILLIS = 300_000;
/** The sync never delivers a room from which the user was removed at once. */
const SYNC_TIMEOUT_MILLIS = 30_000;
const PROGRESS_INTERVAL_MILLIS = 2000;

/**
 * @typedef {object} JoinProgress
 * @property {string} address
 * @property {number} [event_count]
 * @property {number} [pending_event_count]
 * @property {number} [remaining_ms]
 */

/**
 * @typedef {object} PendingJoin
 * @property {string} address a room ID or an alias
 * @property {string} name
 * @property {number} startMillis
 * @property {{roomId: string, deadlineMillis: number}} [confirmation]
 * @property {JoinProgress} [progress]
 * @property {ApiError} [failure]
 */

/** @param {PendingJoin} entry */
async function pollProgress(entry) {
  while (true) {
    await sleepMillis(PROGRESS_INTERVAL_MILLIS);
    if (entry.confirmation || entry.failure) return;
    // The join's own request reports failures.
    /** @type {{joins: JoinProgress[]}} */
    const { joins } = await callApi("GET", "/_weft/client/v1/joins").catch(() => ({ joins: [] }));
    entry.progress = joins.find(({ address }) => address === entry.address) ?? { address: entry.address };
    notifyChange();
  }
}

/** The joins that are running or have failed. */
export class Joins {
  /** @type {Map<string, PendingJoin>} */
  entriesByAddress = new Map();
  #rooms;

  /** @param {Map<string, Room>} rooms */
  constructor(rooms) {
    this.#rooms = rooms;
  }

  /** A confirmed join stays listed until the sync has its room, so that its invite does not reappear meanwhile. */
  removeFinishedEntries() {
    for (const { address, confirmation } of this.entriesByAddress.values()) {
      if (!confirmation) continue;
      const isSynced = this.#rooms.get(confirmation.roomId)?.section === "join";
      if (isSynced || Date.now() > confirmation.deadlineMillis) this.removeEntry(address);
    }
  }

  /** @param {string} address */
  isJoining(address) {
    const entry = this.entriesByAddress.get(address);
    return entry !== undefined && !entry.failure;
  }

  /** @param {string} address */
  removeEntry(address) {
    this.entriesByAddress.delete(address);
    notifyChange();
  }

  /**
   * Returns the room's ID, or undefined if the join failed or is already running.
   * @param {string} address
   * @param {string} name
   * @param {string} serverName a server to ask first; may be empty
   * @returns {Promise<string | undefined>}
   */
  async joinRoom(address, name, serverName) {
    if (this.isJoining(address)) return undefined;
    /** @type {PendingJoin} */
    const entry = { address, name, startMillis: Date.now() };
    this.entriesByAddress.set(address, entry);
    notifyChange();
    void pollProgress(entry);
    while (!entry.failure) {
      try {
        const path = encodePath`/join/${address}?via=${serverName}`;
        const response = await callApi("POST", path, {}, { idleTimeoutMillis: JOIN_TIMEOUT_MILLIS });
        entry.confirmation = { roomId: response.room_id, deadlineMillis: Date.now() + SYNC_TIMEOUT_MILLIS };
        return response.room_id;
      } catch (error) {
        const failure = requireApiError(error);
        // Status 502 means that no server of the room is reachable, which can last for hours.
        if (failure.isTemporary() && ![401, 500, 502, 507].includes(failure.status)) {
          await sleepMillis(failure.body.retry_after_ms ?? RETRY_MILLIS);
        } else {
          entry.failure = failure;
        }
      }
    }
    notifyChange();
    return undefined;
  }
}
