/** @import { Addressees } from "./addressees.js" */
/** @import { DraftRelation } from "./draft-relation.js" */
/** @import { MatrixEvent } from "./events.js" */
/** @import { KeyExchange } from "./key-exchange.js" */
import { findAddressees } from "./addressees.js";
import { ApiError, callApi, createTransactionId, encodePath, fetchOptional, requireApiError } from "./api.js";
import { notifyChange } from "./changes.js";
import { convertForSuccessor, createTextContent } from "./draft-relation.js";
import {
  ENCRYPTED_TYPE,
  getArrivalIndex,
  isRedacted,
  MESSAGE_TYPES,
  REACTION_TYPE,
  TRANSACTION_ID_PROPERTY,
  URGENT_PROPERTY,
} from "./events.js";
import { NO_RECIPIENT_CODE } from "./key-exchange.js";
import { Room } from "./room.js";
import { listValues, ownUserId, readValue, session, writeValue } from "./storage.js";
import { Task } from "./task.js";
import { fetchSuccessorId } from "./upgrades.js";

const OWN_MESSAGES_FILTER = JSON.stringify({ types: MESSAGE_TYPES, senders: [ownUserId] });
const CHECK_INTERVAL_MILLIS = 1000;
/** For this long after a message was written, the server's members replace those of the page, whose sync may lag. */
const MEMBER_LIST_TIMEOUT_MILLIS = 2000;
/** With this query, the server refuses an event with ENCRYPTED_ROOM_CODE if the room is encrypted. */
const UNENCRYPTED_ROOM_QUERY = "?org.dunmore.weft.unless_encrypted=true";
const ENCRYPTED_ROOM_CODE = "ORG.DUNMORE.WEFT_ENCRYPTED_ROOM";
/** The error code with which the page refuses a file that it uploaded before its room was encrypted. */
export const UNENCRYPTED_FILE_CODE = "ORG.DUNMORE.WEFT_UNENCRYPTED_FILE";
/** The error code with which the page refuses an edit of a removed message. */
export const REDACTED_ORIGINAL_CODE = "ORG.DUNMORE.WEFT_REDACTED_ORIGINAL";

/**
 * @typedef {object} Attempt
 * @property {string} [deviceId]
 * @property {boolean} [isEncrypted]
 * @property {number} arrivalIndex the last arrival that the sync had delivered before the attempt
 *
 * @typedef {object} OutgoingMessage
 * @property {string} transactionId
 * @property {string} roomId
 * @property {string} text
 * @property {MatrixEvent["content"]} [attachment] the whole content of a message with a file or a location
 * @property {DraftRelation | null} [relation]
 * @property {string} [reactionTargetId] set for a reaction, whose key is `text`
 * @property {boolean} [isUrgent]
 * @property {Addressees} [addressees] if the room was not encrypted when it was written, set at its first encryption
 * @property {Attempt} [firstAttempt]
 * @property {{status: number, body: Record<string, any>}} [failure] the response to the last attempt
 * @property {boolean} [isRefused] whether the server refused it permanently
 * @property {boolean} [precedesUpgrade] whether its room had no replacement when it refused the message
 * @property {string} [eventId] set once the server has saved it
 * @property {boolean} [isHidden] whether the server has saved it, but a seal hides it
 */

/** The user's messages until the timeline has them. They are stored, shared by all tabs, and sent in order for each room. */
export class Outbox {
  /** @type {OutgoingMessage[]} */
  messages = listValues("outbox");
  /** @type {Map<string, Task>} */
  #sendTasksByQueueId = new Map();
  /** @type {Map<string, {revision: number, arrivalIndex: number}>} */
  #checksByTransactionId = new Map();
  #checkTask = new Task(CHECK_INTERVAL_MILLIS);
  #rooms;
  #keyExchange;

  /**
   * @param {Map<string, Room>} rooms
   * @param {KeyExchange} keyExchange
   */
  constructor(rooms, keyExchange) {
    this.#keyExchange = keyExchange;
    this.#rooms = rooms;
    addEventListener("storage", () => this.#readMessages());
  }

  /**
   * @param {string} roomId
   * @param {string} text
   * @param {Pick<OutgoingMessage, "attachment" | "relation" | "reactionTargetId" | "isUrgent" | "addressees">} details
   */
  addMessage(roomId, text, details, transactionId = createTransactionId()) {
    const addressees = findAddressees(this.#rooms.get(roomId));
    // One key for each message, so that two tabs cannot overwrite each other's messages.
    writeValue("outbox", transactionId, { transactionId, roomId, text, addressees, ...details });
    this.#readMessages();
  }

  /** @param {OutgoingMessage} message */
  removeMessage(message) {
    writeValue("outbox", message.transactionId, null);
    this.#readMessages();
  }

  /** @param {MatrixEvent[]} newEvents of a sync */
  removeRedactedMessages(newEvents) {
    for (const message of this.messages)
      if (message.eventId && newEvents.some(({ redacts }) => redacts === message.eventId)) this.removeMessage(message);
  }

  /**
   * Returns the messages to show below the timeline of `room`.
   * @param {Room} room
   */
  listMessages(room) {
    return this.messages.filter((message) => message.roomId === room.id && !this.#isInTimeline(message));
  }

  /**
   * Queues each message that an upgraded room has refused for its replacement, unless it is a reaction
   * or would lose its encryption.
   * @param {(room: Room) => Room | undefined} findSuccessor
   */
  redirectRefusedMessages(findSuccessor) {
    for (const message of this.messages.filter(({ failure }) => failure?.status === 403)) {
      const room = this.#rooms.get(message.roomId);
      const successor = room && findSuccessor(room);
      const roomId = room?.isEncrypted() && !successor?.isEncrypted() ? undefined : successor?.id;
      const relation = convertForSuccessor(message.relation);
      if (roomId && !message.reactionTargetId && !message.precedesUpgrade)
        this.#updateMessage(message, {
          roomId,
          relation,
          addressees: message.addressees && { ...message.addressees, endIndex: 0 },
          failure: undefined,
          isRefused: false,
          firstAttempt: undefined,
        });
    }
  }

  /** Call it when another user's devices have changed. */
  retryKeylessMessages() {
    for (const task of this.#sendTasksByQueueId.values())
      if (task.error?.body.errcode === NO_RECIPIENT_CODE) task.cancelDelay();
  }

  /** @param {(message: OutgoingMessage) => boolean} isDelayed whether a message must not be sent yet */
  startRequests(isDelayed) {
    for (const message of this.messages) {
      if (this.#isInTimeline(message)) {
        this.removeMessage(message);
      } else if (message.eventId) {
        this.#trackSavedMessage(message, message.eventId);
      } else if (!message.isRefused && !isDelayed(message)) {
        const queueId = this.#getQueueId(message);
        const task = this.#sendTasksByQueueId.get(queueId) ?? new Task();
        this.#sendTasksByQueueId.set(queueId, task);
        task.startIfDue(() => this.#sendMessage(message));
      }
    }
  }

  /**
   * A room has one queue, except that a message which waits for keys delays none that has further addressees.
   * @param {OutgoingMessage} message
   */
  #getQueueId({ roomId, addressees }) {
    const waitingIds = this.messages.find(
      (other) => other.roomId === roomId && other.failure?.body.errcode === NO_RECIPIENT_CODE,
    )?.addressees?.userIds;
    const hasFurtherUser = waitingIds && addressees?.userIds.some((userId) => !waitingIds.includes(userId));
    return hasFurtherUser ? `${roomId} further addressees` : roomId;
  }

  /** @param {OutgoingMessage} message */
  #isInTimeline({ roomId, eventId, transactionId }) {
    return this.#rooms
      .get(roomId)
      ?.timeline.events.some((event) => event.event_id === eventId || event.unsigned?.transaction_id === transactionId);
  }

  /** @param {OutgoingMessage} message */
  async #sendMessage(message) {
    // Another tab may have queued the message for a room that this tab's sync has not delivered yet.
    const room = this.#rooms.get(message.roomId) ?? new Room(message.roomId, "join");
    // Matrix does not encrypt a reaction, because servers aggregate its key.
    const isEncrypted = room.isEncrypted() && !message.reactionTargetId;
    if (!message.firstAttempt) {
      const arrivalIndex = this.#rooms.has(room.id) ? room.unread.lastArrival.index : Number.MAX_SAFE_INTEGER;
      this.#updateMessage(message, { firstAttempt: { deviceId: session?.device_id, isEncrypted, arrivalIndex } });
    }
    try {
      const eventId =
        (await this.#findEarlierCopy(message, isEncrypted)) ?? (await this.#putEvent(room, message, isEncrypted));
      this.#updateMessage(message, { eventId, failure: undefined });
    } catch (error) {
      const failure = requireApiError(error);
      // Another device or an earlier login has already sent this reaction.
      if (failure.body.errcode === "M_DUPLICATE_ANNOTATION") return this.removeMessage(message);
      if (failure.body.errcode === ENCRYPTED_ROOM_CODE) return room.markEncrypted();
      const isRefused = !failure.isTemporary();
      const precedesUpgrade = failure.status === 403 && !(await fetchSuccessorId(room.id));
      this.#updateMessage(message, {
        failure: { status: failure.status, body: failure.body },
        isRefused,
        precedesUpgrade,
      });
      if (!isRefused) throw error;
    }
  }

  /**
   * Returns the event's ID, or undefined if the user has canceled the message during its preparation.
   * @param {Room} room
   * @param {OutgoingMessage} message
   * @param {boolean} isEncrypted
   * @returns {Promise<string | undefined>}
   */
  async #putEvent(room, message, isEncrypted) {
    const { transactionId, reactionTargetId, attachment, relation } = message;
    const original = relation?.edit && (await fetchOptional(encodePath`/rooms/${room.id}/event/${relation.eventId}`));
    if (original && isRedacted(original)) throw new ApiError(400, { errcode: REDACTED_ORIGINAL_CODE });
    // A queued message can reach the server after others that the user has not seen.
    const metadata = {
      [TRANSACTION_ID_PROPERTY]: transactionId,
      "org.dunmore.weft.keeps_unread": true,
      ...(message.isUrgent && { [URGENT_PROPERTY]: true }),
    };
    let type = reactionTargetId ? REACTION_TYPE : "m.room.message";
    /** @type {MatrixEvent["content"]} */
    let content = { ...createContent(message), ...metadata };
    if (isEncrypted) {
      if (attachment?.url || attachment?.info?.thumbnail_url)
        throw new ApiError(400, { errcode: UNENCRYPTED_FILE_CODE });
      // Servers keep a file, and let the members fetch it, only if an event cites it.
      const files = [attachment?.file, attachment?.info?.thumbnail_file].filter(Boolean).map(({ url }) => ({ url }));
      // A transaction ID starts with the time of its creation.
      const isNew = Math.abs(Date.now() - Number.parseInt(transactionId, 10)) < MEMBER_LIST_TIMEOUT_MILLIS;
      const ciphertext = await this.#keyExchange.encryptContent(room, type, content, (userIds) => {
        if (!isNew && message.addressees) return message.addressees;
        const addressees = { userIds, endIndex: 0 };
        this.#updateMessage(message, { addressees });
        return addressees;
      });
      content = { ...ciphertext, ...metadata };
      if (files.length > 0) content["org.dunmore.weft.files"] = files;
      type = ENCRYPTED_TYPE;
    }
    if (!readValue("outbox", transactionId)) return undefined;
    const query = type === "m.room.message" ? UNENCRYPTED_ROOM_QUERY : "";
    return (await callApi("PUT", encodePath`/rooms/${room.id}/send/${type}/${transactionId}` + query, content))
      .event_id;
  }

  /**
   * A transaction ID is valid for one device and one event type. After a change of either, the history tells whether an
   * earlier attempt succeeded.
   * @param {OutgoingMessage} message
   * @param {boolean} isEncrypted
   */
  async #findEarlierCopy({ roomId, transactionId, firstAttempt }, isEncrypted) {
    if (!firstAttempt) return undefined;
    if (firstAttempt.deviceId === session?.device_id && isEncrypted === Boolean(firstAttempt.isEncrypted))
      return undefined;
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
   * A saved message that the timeline lacks is in transit, outside the window, hidden or removed. The server is asked
   * which, once for each change of the room's moderation.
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
        if (event && isRedacted(event)) return this.removeMessage(message);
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
function createContent({ text, attachment, relation, reactionTargetId, isUrgent }) {
  if (reactionTargetId) return { "m.relates_to": { rel_type: "m.annotation", event_id: reactionTargetId, key: text } };
  const content = attachment ?? createTextContent(text, relation);
  // The mention makes other clients and push gateways alert too.
  return isUrgent ? { ...content, "m.mentions": { ...content["m.mentions"], room: true } } : content;
}
