/** @import { DraftRelation } from "./draft-relation.js" */
/** @import { MatrixEvent } from "./events.js" */
/** @import { Room } from "./room.js" */
import { ApiError, callApi, createTransactionId, encodePath, fetchOptional, requireApiError } from "./api.js";
import { notifyChange } from "./changes.js";
import { createTextContent } from "./draft-relation.js";
import { getArrivalIndex, REACTION_TYPE, TRANSACTION_ID_PROPERTY } from "./events.js";
import { listValues, ownUserId, readValue, session, writeValue } from "./storage.js";
import { Task } from "./task.js";

const OWN_MESSAGES_FILTER = JSON.stringify({ types: ["m.room.message"], senders: [ownUserId] });
const CHECK_INTERVAL_MILLIS = 1000;
/** The error code with which the page itself refuses to send plaintext to an encrypted room. */
export const ENCRYPTED_ROOM_CODE = "ORG.DUNMORE.WEFT_ENCRYPTED_ROOM";

/**
 * @typedef {object} Attempt
 * @property {string} [deviceId]
 * @property {number} arrivalIndex the last arrival that the sync had delivered before the attempt
 *
 * @typedef {object} OutgoingMessage
 * @property {string} transactionId
 * @property {string} roomId
 * @property {string} text
 * @property {MatrixEvent["content"]} [attachment] the whole content of a message with a file or a location
 * @property {DraftRelation | null} [relation]
 * @property {string} [reactionTargetId] set for a reaction, whose key is `text`
 * @property {Attempt} [firstAttempt]
 * @property {{status: number, body: Record<string, any>}} [failure] the response to the last attempt
 * @property {boolean} [isRefused] whether the server refused it permanently
 * @property {string} [eventId] set once the server has saved it
 * @property {boolean} [isHidden] whether the server has saved it, but a seal hides it
 */

/** The user's messages until the timeline has them. They are stored, shared by all tabs, and sent in order for each room. */
export class Outbox {
  /** @type {OutgoingMessage[]} */
  messages = listValues("outbox");
  /** @type {Map<string, Task>} */
  #sendTasksByRoomId = new Map();
  /** @type {Map<string, {revision: number, arrivalIndex: number}>} */
  #checksByTransactionId = new Map();
  #checkTask = new Task(CHECK_INTERVAL_MILLIS);
  #rooms;

  /** @param {Map<string, Room>} rooms */
  constructor(rooms) {
    this.#rooms = rooms;
    addEventListener("storage", () => this.#readMessages());
  }

  /**
   * @param {string} roomId
   * @param {string} text
   * @param {Pick<OutgoingMessage, "attachment" | "relation" | "reactionTargetId">} details
   */
  addMessage(roomId, text, details, transactionId = createTransactionId()) {
    // One key for each message, so that two tabs cannot overwrite each other's messages.
    writeValue("outbox", transactionId, { transactionId, roomId, text, ...details });
    this.#readMessages();
  }

  /** @param {OutgoingMessage} message */
  removeMessage(message) {
    writeValue("outbox", message.transactionId, null);
    this.#readMessages();
  }

  /**
   * Returns the messages to show below the timeline of `room`.
   * @param {Room} room
   */
  listMessages(room) {
    return this.messages.filter((message) => message.roomId === room.id && !this.#isInTimeline(message));
  }

  /**
   * Queues each message that an upgraded room has refused for its replacement, unless it changes an old message.
   * @param {(room: Room) => Room | undefined} findSuccessor
   */
  redirectRefusedMessages(findSuccessor) {
    for (const message of this.messages.filter(({ failure }) => failure?.status === 403)) {
      const room = this.#rooms.get(message.roomId);
      const roomId = room && findSuccessor(room)?.id;
      if (roomId && !message.reactionTargetId && !message.relation?.edit)
        this.#updateMessage(message, { roomId, failure: undefined, isRefused: false, firstAttempt: undefined });
    }
  }

  /** @param {(message: OutgoingMessage) => boolean} isDelayed whether a message must not be sent yet */
  startRequests(isDelayed) {
    for (const message of this.messages) {
      if (this.#isInTimeline(message)) {
        this.removeMessage(message);
      } else if (message.eventId) {
        this.#trackSavedMessage(message, message.eventId);
      } else if (!message.isRefused && !isDelayed(message)) {
        const task = this.#sendTasksByRoomId.get(message.roomId) ?? new Task();
        this.#sendTasksByRoomId.set(message.roomId, task);
        task.startIfDue(() => this.#sendMessage(message));
      }
    }
  }

  /** @param {OutgoingMessage} message */
  #isInTimeline({ roomId, eventId, transactionId }) {
    return this.#rooms
      .get(roomId)
      ?.timeline.events.some((event) => event.event_id === eventId || event.unsigned?.transaction_id === transactionId);
  }

  /** @param {OutgoingMessage} message */
  async #sendMessage(message) {
    const { roomId, transactionId, reactionTargetId, firstAttempt } = message;
    if (!firstAttempt) {
      const arrivalIndex = this.#rooms.get(roomId)?.unread.lastArrival.index ?? Number.MAX_SAFE_INTEGER;
      this.#updateMessage(message, { firstAttempt: { deviceId: session?.device_id, arrivalIndex } });
    }
    try {
      if (this.#rooms.get(roomId)?.state.isEncrypted()) throw new ApiError(400, { errcode: ENCRYPTED_ROOM_CODE });
      const path = encodePath`/rooms/${roomId}/send/${reactionTargetId ? REACTION_TYPE : "m.room.message"}/${transactionId}`;
      const content = {
        ...createContent(message),
        [TRANSACTION_ID_PROPERTY]: transactionId,
        // A queued message can reach the server after others that the user has not seen.
        "org.dunmore.weft.keeps_unread": true,
      };
      const eventId = (await this.#findEarlierCopy(message)) ?? (await callApi("PUT", path, content)).event_id;
      this.#updateMessage(message, { eventId, failure: undefined });
    } catch (error) {
      const failure = requireApiError(error);
      // Another device or an earlier login has already sent this reaction.
      if (failure.body.errcode === "M_DUPLICATE_ANNOTATION") return this.removeMessage(message);
      const isRefused = !failure.isTemporary();
      this.#updateMessage(message, { failure: { status: failure.status, body: failure.body }, isRefused });
      if (!isRefused) throw error;
    }
  }

  /**
   * A transaction ID is valid for one device. After a new login, the history tells whether an earlier attempt succeeded.
   * @param {OutgoingMessage} message
   */
  async #findEarlierCopy({ roomId, transactionId, firstAttempt }) {
    if (!firstAttempt || firstAttempt.deviceId === session?.device_id) return undefined;
    for (let token = ""; ; ) {
      /** @type {{chunk: MatrixEvent[], end?: string}} */
      const page = await callApi(
        "GET",
        encodePath`/rooms/${roomId}/messages?dir=b&limit=20&filter=${OWN_MESSAGES_FILTER}&from=${token}`,
      );
      const copy = page.chunk.find((event) => event.content[TRANSACTION_ID_PROPERTY] === transactionId);
      const hasEarlierArrival = page.chunk.some((event) => getArrivalIndex(event) <= firstAttempt.arrivalIndex);
      if (copy || hasEarlierArrival || !page.end) return copy?.event_id;
      token = page.end;
    }
  }

  /**
   * A saved message that the timeline lacks is in transit, outside the window, or hidden. The server is asked whether it
   * is hidden, once for each change of the room's moderation.
   * @param {OutgoingMessage} message
   * @param {string} eventId
   */
  #trackSavedMessage(message, eventId) {
    const room = this.#rooms.get(message.roomId);
    if (!room) return;
    const revision = room.historyRevision;
    const check = this.#checksByTransactionId.get(message.transactionId);
    if (check?.revision !== revision) {
      this.#checkTask.startIfDue(async () => {
        const event = await fetchOptional(encodePath`/rooms/${room.id}/event/${eventId}`);
        this.#checksByTransactionId.set(message.transactionId, {
          revision,
          arrivalIndex: event ? getArrivalIndex(event) : Infinity,
        });
        this.#updateMessage(message, { isHidden: !event });
      });
    } else if (check.arrivalIndex <= room.unread.lastArrival.index && room.timeline.isCurrent()) {
      this.removeMessage(message);
    }
  }

  /**
   * Does nothing if the message was removed meanwhile, in any tab.
   * @param {OutgoingMessage} message
   * @param {Partial<OutgoingMessage>} changes
   */
  #updateMessage({ transactionId }, changes) {
    const stored = readValue("outbox", transactionId);
    if (stored) writeValue("outbox", transactionId, { ...stored, ...changes });
    this.#readMessages();
  }

  #readMessages() {
    this.messages = listValues("outbox");
    if (this.messages.length === 0) this.#checksByTransactionId.clear();
    notifyChange();
  }
}

/** @param {OutgoingMessage} message */
function createContent({ text, attachment, relation, reactionTargetId }) {
  if (reactionTargetId) return { "m.relates_to": { rel_type: "m.annotation", event_id: reactionTargetId, key: text } };
  return attachment ?? createTextContent(text, relation);
}
