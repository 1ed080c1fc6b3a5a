/** @import { Room } from "./room.js" */
import { callApi, encodePath, requireApiError, sleepMillis } from "./api.js";
import { notifyChange } from "./changes.js";
import { explainJoinFailure } from "./join-errors.js";
import { listValues, writeValue } from "./storage.js";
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
 * @property {string} serverName
 * @property {number} startMillis
 * @property {{roomId: string, deadlineMillis: number}} [confirmation]
 * @property {JoinProgress} [progress]
 * @property {Error} [failure]
 * @property {string} [suggestedAlias] an existing alias that resembles `address`
 * @property {boolean} [isRemoved]
 * @property {boolean} [isUnreachable] whether the last attempt reached no server of the room
 */

/** @param {PendingJoin} entry */
async function pollProgress(entry) {
  while (true) {
    await sleepMillis(PROGRESS_INTERVAL_MILLIS);
    if (entry.confirmation || entry.failure || entry.isRemoved) return;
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
  /** @type {Set<string>} the rooms whose invites were accepted before the page started */
  #unresumedIds = new Set(listValues("accepted"));
  #rooms;

  /** @param {Map<string, Room>} rooms */
  constructor(rooms) {
    this.#rooms = rooms;
  }

  /** A confirmed join stays listed until the sync has its room, so that its invite does not reappear meanwhile. */
  removeFinishedEntries() {
    for (const { address, confirmation, isUnreachable } of this.entriesByAddress.values()) {
      if (isUnreachable && this.#rooms.get(address)?.section !== "invite") this.removeEntry(address);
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
    Object.assign(this.entriesByAddress.get(address) ?? {}, { isRemoved: true });
    this.entriesByAddress.delete(address);
    writeValue("accepted", address, null);
    notifyChange();
  }

  /**
   * Like `joinRoom`, but waits through a split and across restarts of the page, for as long as the invite stands.
   * @param {Room} room
   */
  acceptInvite(room) {
    writeValue("accepted", room.id, room.id);
    return this.joinRoom(room.id, room.getName(), "", true);
  }

  /**
   * An acceptance from before the page started must not apply to a later invite.
   * @param {string} roomId
   */
  discardAcceptance(roomId) {
    if (this.#unresumedIds.delete(roomId)) writeValue("accepted", roomId, null);
  }

  resumeAcceptedInvites() {
    for (const roomId of this.#unresumedIds) {
      const room = this.#rooms.get(roomId);
      if (!room || room.isFromCache) continue;
      this.discardAcceptance(roomId);
      if (room.section === "invite") void this.acceptInvite(room);
    }
  }

  /**
   * Returns the room's ID, or undefined if the join failed or is already running.
   * @param {string} address
   * @param {string} name
   * @param {string} serverName a server to ask first; may be empty
   * @returns {Promise<string | undefined>}
   */
  async joinRoom(address, name, serverName, waitsForHeal = false) {
    if (this.isJoining(address)) return undefined;
    /** @type {PendingJoin} */
    const entry = { address, name, serverName, startMillis: Date.now() };
    this.entriesByAddress.set(address, entry);
    notifyChange();
    void pollProgress(entry);
    while (!entry.failure && !entry.isRemoved) {
      try {
        const path = encodePath`/join/${address}?via=${serverName}`;
        const response = await callApi("POST", path, {}, { idleTimeoutMillis: JOIN_TIMEOUT_MILLIS });
        entry.confirmation = { roomId: response.room_id, deadlineMillis: Date.now() + SYNC_TIMEOUT_MILLIS };
        entry.isUnreachable = false;
        return response.room_id;
      } catch (error) {
        const failure = requireApiError(error);
        // Status 502 means that no server of the room is reachable, which can last for hours.
        entry.isUnreachable = waitsForHeal && failure.status === 502;
        if (entry.isUnreachable || (failure.isTemporary() && ![401, 500, 502, 507].includes(failure.status))) {
          await sleepMillis(failure.body.retry_after_ms ?? RETRY_MILLIS);
        } else {
          Object.assign(entry, await explainJoinFailure(address, failure));
          writeValue("accepted", address, null);
        }
      }
    }
    notifyChange();
    return undefined;
  }
}
