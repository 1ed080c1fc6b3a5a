/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { callApi, encodePath } from "./api.js";
import { getArrivalIndex, isMessage } from "./events.js";
import { ownUserId } from "./storage.js";
import { Task } from "./task.js";

const STATUS_INTERVAL_MILLIS = 2000;
const MIN_HOLDERS_INTERVAL_MILLIS = 500;
const MAX_HOLDERS_INTERVAL_MILLIS = 10_000;

/**
 * @typedef {object} RoomStatus
 * @property {number} server_ts
 * @property {number} server_count
 * @property {string} server_set_id changes when a server joins or leaves
 * @property {number} event_count
 * @property {number} pending_event_count
 * @property {boolean} recovering
 * @property {{server: string, since_ts: number, invited?: boolean}[]} unreachable
 * @property {{user_id: string, sender: string | null, state: string}[]} [undelivered_invites]
 * @property {{state: string, first_index: number, last_index: number}[]} [delivery] of this server's events through homes
 */

/** @typedef {{serverSetId: string, countsByEventId: Record<string, number | undefined>}} HolderSnapshot */

/** A room's replication: unreachable servers, the progress of a catch-up, and who holds the user's messages. */
export class RoomNetwork {
  /** @type {RoomStatus | undefined} */
  status;
  /** The events that have arrived in the running catch-up since the page first saw it. */
  receivedCount = 0;
  /** @type {HolderSnapshot | undefined} what was known before a reload; unreachable holders cannot be counted again */
  cachedHolders;
  #statusRequestMillis = 0;
  #statusTask = new Task(STATUS_INTERVAL_MILLIS);
  /** @type {{index: number, count: number}[]} the holders of the user's messages, by arrival index */
  #holderCounts = [];
  /** The set of servers among which #holderCounts were counted. */
  #serverSetId = "";
  #polledIndex = -1;
  #holdersTask = new Task();
  #room;

  /** @param {Room} room */
  constructor(room) {
    this.#room = room;
  }

  /** Returns an upper bound of the server's clock, which is infinite before the first status. */
  estimateServerTime() {
    return this.status ? this.status.server_ts + Date.now() - this.#statusRequestMillis : Infinity;
  }

  /** Returns whether a new event may be concurrent with a backlog: in a split, a catch-up or a recovery, or if unknown. */
  mayLackEvents() {
    if (!this.status) return true;
    const { unreachable, pending_event_count: pendingCount, recovering } = this.status;
    return unreachable.some(({ invited }) => !invited) || pendingCount > 0 || recovering;
  }

  /**
   * A server that holds a message also holds the sender's earlier ones, so only the newest is polled, and its count is a
   * lower bound for the others.
   * @param {MatrixEvent} event a message of the user
   */
  getHolders(event) {
    const index = getArrivalIndex(event);
    const counts = this.#holderCounts.filter((entry) => entry.index >= index).map(({ count }) => count);
    return {
      holderCount: Math.max(this.cachedHolders?.countsByEventId[event.event_id] ?? 1, ...counts),
      isLowerBound: index !== this.#polledIndex,
    };
  }

  /**
   * Returns `waiting`, `at_home` or `delivered` if a message of the user travels through homes.
   * @param {MatrixEvent} event
   */
  findDeliveryState(event) {
    const index = getArrivalIndex(event);
    // The arrival indexes of a stale window may predate a restore of the server.
    const ranges = this.#room.timeline.isCurrent() ? this.status?.delivery : undefined;
    return ranges?.find((range) => range.first_index <= index && index <= range.last_index)?.state;
  }

  /** @returns {HolderSnapshot} by event ID, because a restore of the server reuses arrival indexes */
  createSnapshot() {
    const events = this.#room.timeline.events.filter(isOwnMessage);
    return {
      serverSetId: this.#serverSetId || (this.cachedHolders?.serverSetId ?? ""),
      countsByEventId: Object.fromEntries(events.map((event) => [event.event_id, this.getHolders(event).holderCount])),
    };
  }

  startRequests() {
    this.#statusTask.startIfDue(() => this.#loadStatus());
    const event = this.#room.timeline.events.findLast(isOwnMessage);
    if (!event || !this.status || this.getHolders(event).holderCount >= this.status.server_count) return;
    if (this.findDeliveryState(event) === "delivered") return;
    if (getArrivalIndex(event) !== this.#polledIndex) {
      this.#polledIndex = getArrivalIndex(event);
      this.#resetHoldersInterval();
    }
    this.#holdersTask.startIfDue(() => this.#loadHolders(event));
  }

  async #loadStatus() {
    const requestMillis = Date.now();
    /** @type {RoomStatus} */
    const status = await callApi("GET", encodePath`/_weft/client/v1/rooms/${this.#room.id}/status`);
    const previous = this.status ?? status;
    this.receivedCount =
      status.pending_event_count > 0 ? this.receivedCount + status.event_count - previous.event_count : 0;
    if (status.unreachable.length < previous.unreachable.length) this.#resetHoldersInterval();
    if (status.server_set_id !== this.#serverSetId) {
      this.#serverSetId = status.server_set_id;
      this.#holderCounts = [];
      this.#resetHoldersInterval();
    }
    if (status.server_set_id !== this.cachedHolders?.serverSetId) this.cachedHolders = undefined;
    this.status = status;
    this.#statusRequestMillis = requestMillis;
  }

  /** @param {MatrixEvent} event */
  async #loadHolders(event) {
    const task = this.#holdersTask;
    task.intervalMillis = Math.min(2 * task.intervalMillis, MAX_HOLDERS_INTERVAL_MILLIS);
    const response = await callApi(
      "GET",
      encodePath`/_weft/client/v1/rooms/${this.#room.id}/holders/${event.event_id}`,
    );
    if (response.server_set_id !== this.#serverSetId) return;
    const index = getArrivalIndex(event);
    // A holder that has become unreachable is not counted again, but still holds the message.
    const count = Math.max(this.getHolders(event).holderCount, response.holder_count);
    const otherCounts = this.#holderCounts.filter((entry) => entry.index > index || entry.count > count);
    this.#holderCounts = [...otherCounts, { index, count }];
  }

  #resetHoldersInterval() {
    this.#holdersTask.intervalMillis = MIN_HOLDERS_INTERVAL_MILLIS;
    this.#holdersTask.cancelDelay();
  }
}

/** @param {MatrixEvent} event */
function isOwnMessage(event) {
  return isMessage(event) && event.sender === ownUserId;
}
