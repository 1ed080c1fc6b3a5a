/** @import { OlmMachine } from "@matrix-org/matrix-sdk-crypto-wasm" */
/** @import { CryptoLibrary } from "./crypto-library.js" */
/** @import { DecryptionState, MatrixEvent } from "./events.js" */
import { ENCRYPTED_TYPE, isRedacted, toText } from "./events.js";
import { getKeyRevision, runWithKeys } from "./key-store.js";
import { findLatestEdit, isEdit, isValidEdit } from "./relations.js";
import { Task } from "./task.js";

/** Exceeds the events of a timeline's window and a page of late messages, with their targets and edits. */
const MAX_RESULT_COUNT = 2000;

/**
 * @typedef {object} Result
 * @property {DecryptionState} state
 * @property {{type: string, content: MatrixEvent["content"]}} [payload]
 * @property {unknown} [keyRevision] of a failed attempt, which is repeated when it changes
 */

/** @type {Result} */
const PENDING_RESULT = { state: "pending" };
/** @type {Result} */
const KEYLESS_RESULT = { state: "missingKey" };

/** Decrypts the events that are rendered. The timeline and the cache keep their ciphertext; plaintext is only in memory. */
export class Decryption {
  /** @type {Map<string, Result>} */
  #resultsByEventId = new Map();
  /** @type {Map<string, {roomId: string, event: MatrixEvent}>} */
  #requestsByEventId = new Map();
  /** @type {WeakMap<MatrixEvent, {plainEvent: MatrixEvent, results: (Result | undefined)[]}>} */
  #viewsByEvent = new WeakMap();
  #keyRevision = getKeyRevision();
  #task = new Task();
  #needsKeys;

  /** @param {() => boolean} needsKeys false if the device has no use for the library, which no event then loads */
  constructor(needsKeys) {
    this.#needsKeys = needsKeys;
  }

  /**
   * Returns `event` with its decrypted type, content and latest edit, and requests what is not decrypted yet. The
   * result is the same object until one of those changes.
   * @template {MatrixEvent | null | undefined} Event
   * @param {string} roomId
   * @param {Event} event
   * @returns {Event | MatrixEvent}
   */
  getPlainEvent(roomId, event) {
    if (event?.type !== ENCRYPTED_TYPE || isRedacted(event)) return event;
    const latestEdit = findLatestEdit(event);
    const edit = latestEdit && isValidEdit(latestEdit, event) ? latestEdit : undefined;
    const result = this.#getResult(roomId, event);
    const editResult = edit && this.#getResult(roomId, edit);
    const view = this.#viewsByEvent.get(event);
    if (view && view.results[0] === result && view.results[1] === editResult) return view.plainEvent;
    const plainEvent = createPlainEvent(event, result);
    if (result.payload && edit && editResult && editResult !== PENDING_RESULT) {
      const plainEdit = createPlainEvent(edit, editResult);
      plainEvent.hasUnreadableEdit = !editResult.payload;
      if (editResult.payload && isEdit(plainEdit) && plainEdit.type === plainEvent.type)
        plainEvent.unsigned = { ...event.unsigned, "m.relations": { "m.replace": plainEdit } };
    }
    this.#viewsByEvent.set(event, { plainEvent, results: [result, editResult] });
    return plainEvent;
  }

  /** Call it after each render. */
  startRequests() {
    this.#keyRevision = getKeyRevision();
    const requests = [...this.#requestsByEventId.values()];
    this.#requestsByEventId.clear();
    if (requests.length === 0) return;
    this.#task.startIfDue(() =>
      runWithKeys(async (machine, library) => {
        for (const { roomId, event } of requests)
          this.#setResult(event, await decryptEvent(machine, library, roomId, event));
      }),
    );
  }

  /**
   * @param {string} roomId
   * @param {MatrixEvent} event
   */
  #getResult(roomId, event) {
    const result = this.#resultsByEventId.get(event.event_id);
    if (!result && !this.#needsKeys()) return KEYLESS_RESULT;
    if (!result || (!result.payload && result.keyRevision !== this.#keyRevision))
      this.#requestsByEventId.set(event.event_id, { roomId, event });
    return result ?? PENDING_RESULT;
  }

  /**
   * @param {MatrixEvent} event
   * @param {Result} result
   */
  #setResult(event, result) {
    this.#resultsByEventId.set(event.event_id, result);
    const [oldestId] = this.#resultsByEventId.keys();
    if (this.#resultsByEventId.size > MAX_RESULT_COUNT) this.#resultsByEventId.delete(oldestId);
  }
}

/**
 * Only the relation is taken from the unencrypted content, and only from there, because servers aggregate by it.
 * @param {MatrixEvent} event
 * @param {Result} result
 * @returns {MatrixEvent}
 */
function createPlainEvent(event, { state, payload }) {
  return {
    ...event,
    type: payload?.type ?? event.type,
    content: { ...payload?.content, "m.relates_to": event.content["m.relates_to"] },
    unsigned: { ...event.unsigned, "m.relations": undefined },
    decryptionState: state,
  };
}

/**
 * @param {OlmMachine} machine
 * @param {CryptoLibrary} library
 * @param {string} roomId
 * @param {MatrixEvent} event
 * @returns {Promise<Result>}
 */
async function decryptEvent(machine, library, roomId, event) {
  const { DecryptionErrorCode, DecryptionSettings, RoomId, TrustRequirement } = library;
  const keyRevision = getKeyRevision();
  const eventJson = JSON.stringify({ ...event, unsigned: undefined });
  const settings = new DecryptionSettings(TrustRequirement.Untrusted);
  try {
    const decrypted = await machine.decryptRoomEvent(eventJson, new RoomId(roomId), settings);
    // A room key that another user has shared does not authenticate this event's sender.
    if (decrypted.shieldState(false).code === library.ShieldStateCode.MismatchedSender)
      return { state: "invalid", keyRevision };
    const { type, content } = JSON.parse(decrypted.event);
    return { state: "decrypted", payload: { type: toText(type), content } };
  } catch (error) {
    const failure = error instanceof library.MegolmDecryptionError ? error : undefined;
    const lacksKey =
      failure && [DecryptionErrorCode.MissingRoomKey, DecryptionErrorCode.UnknownMessageIndex].includes(failure.code);
    return { state: lacksKey ? "missingKey" : "invalid", keyRevision };
  }
}
