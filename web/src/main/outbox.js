import { ApiError, callApi, createTransactionId, encodePath, sleepMillis } from "./api.js";

const RETRY_MILLIS = 2000;

/**
 * @typedef {object} OutgoingMessage
 * @property {string} transactionId
 * @property {string} roomId
 * @property {string} text
 * @property {number} timestamp
 * @property {string} [error] why the last attempt failed
 * @property {boolean} [isRefused] whether the server refused it for good
 */

/** Messages that the server has not confirmed. They survive a reload, and are sent in order. */
export class Outbox {
  /** @type {OutgoingMessage[]} */
  messages;
  #keyPrefix;
  #changeListener;
  #isSending = false;

  /**
   * @param {string} userId
   * @param {(saved?: OutgoingMessage & {eventId: string}) => void} changeListener gets each confirmed message
   */
  constructor(userId, changeListener) {
    // One key a message, so that two tabs cannot overwrite each other's messages.
    this.#keyPrefix = `weft.outbox.${userId} `;
    this.#changeListener = changeListener;
    this.messages = Object.keys(localStorage)
      .filter((key) => key.startsWith(this.#keyPrefix))
      .sort()
      .map((key) => JSON.parse(localStorage[key]));
    this.#sendMessages();
  }

  /**
   * @param {string} roomId
   * @param {string} text
   */
  addMessage(roomId, text) {
    const message = { transactionId: createTransactionId(), roomId, text, timestamp: Date.now() };
    localStorage.setItem(this.#keyPrefix + message.transactionId, JSON.stringify(message));
    this.messages.push(message);
    this.#changeListener();
    this.#sendMessages();
  }

  /** @param {string} transactionId */
  removeMessage(transactionId) {
    localStorage.removeItem(this.#keyPrefix + transactionId);
    this.messages = this.messages.filter((message) => message.transactionId !== transactionId);
    this.#changeListener();
  }

  async #sendMessages() {
    if (this.#isSending) return;
    this.#isSending = true;
    for (;;) {
      const message = this.messages.find(({ isRefused }) => !isRefused);
      if (!message) break;
      await this.#sendMessage(message);
    }
    this.#isSending = false;
  }

  /** @param {OutgoingMessage} message */
  async #sendMessage(message) {
    const path = encodePath`/rooms/${message.roomId}/send/m.room.message/${message.transactionId}`;
    try {
      const response = await callApi("PUT", path, { msgtype: "m.text", body: message.text });
      this.removeMessage(message.transactionId);
      this.#changeListener({ ...message, eventId: response.event_id });
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      message.error = error.message;
      message.isRefused = !error.isTemporary();
      this.#changeListener();
      if (!message.isRefused) await sleepMillis(error.body.retry_after_ms ?? RETRY_MILLIS);
    }
  }
}
