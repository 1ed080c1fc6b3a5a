import { callApi, encodePath } from "./api.js";

const MIN_INTERVAL_MILLIS = 1000;
const MAX_INTERVAL_MILLIS = 10_000;

/**
 * Counts the servers that hold the user's messages. It asks about the newest only: a server that holds a message also
 * holds the sender's earlier ones.
 */
export class DeliveryTracker {
  /** @type {Map<string, number>} */
  #holderCounts = new Map();
  #newestEventId = "";
  #intervalMillis = 0;
  #nextPollMillis = 0;

  /** @param {string} roomId */
  constructor(roomId) {
    this.roomId = roomId;
  }

  /**
   * Returns a lower bound of the number of holders of each message.
   * @param {string[]} eventIds the user's messages, oldest first
   */
  estimateHolders(eventIds) {
    let holderCount = 1;
    return new Map(
      [...eventIds].reverse().map((eventId) => {
        holderCount = Math.max(holderCount, this.#holderCounts.get(eventId) ?? 0);
        return [eventId, holderCount];
      }),
    );
  }

  /**
   * Asks the server, at growing intervals, until all servers hold the message.
   * @param {string} eventId the user's newest message
   * @param {number} serverCount
   */
  async pollHolders(eventId, serverCount) {
    if (eventId !== this.#newestEventId) {
      this.#newestEventId = eventId;
      this.resetInterval();
    }
    const knownCount = this.#holderCounts.get(eventId) ?? 1;
    if (knownCount >= serverCount || performance.now() < this.#nextPollMillis) return;
    this.#nextPollMillis = performance.now() + this.#intervalMillis;
    this.#intervalMillis = Math.min(2 * this.#intervalMillis, MAX_INTERVAL_MILLIS);
    const response = await callApi("GET", encodePath`/_weft/client/v1/rooms/${this.roomId}/holders/${eventId}`);
    // A holder that has become unreachable is not counted again, but still holds the message.
    this.#holderCounts.set(eventId, Math.max(knownCount, response.holder_count));
  }

  resetInterval() {
    this.#intervalMillis = MIN_INTERVAL_MILLIS;
    this.#nextPollMillis = 0;
  }
}
