// The union of a room's exports: a verified event graph with the checker's own verdicts.
import { CREATE, ERASURE, MEMBER, REDACTION } from "./event-types.js";
import { formatId, getServerName, isUserId, ZERO_ID } from "./identifiers.js";
import { ExportError } from "./report.js";
import { hasEmptyKey } from "./state.js";
import { StateGraph } from "./state-graph.js";

/** @typedef {import("./certificates.js").Origin} Origin */
/** @typedef {import("./state-graph.js").Frontier} Frontier */
/**
 * @typedef {object} RoomEvent
 * @property {Room} room
 * @property {number} index In the room's topological order.
 * @property {string} id
 * @property {number} format
 * @property {Origin} origin
 * @property {number} sequence
 * @property {RoomEvent | undefined} previous
 * @property {string} sender Empty in a merge event.
 * @property {string} type
 * @property {string | null} stateKey
 * @property {number} timestamp
 * @property {string | null} content Null if the bytes are not UTF-8.
 * @property {string | null} erasedHash The content hash if every export has only the remnant, which is then `content`.
 * @property {ReturnType<typeof import("./event-encoding.js").decodeProofs> | null} proofs Of an erasure event.
 * @property {boolean} isAccepted
 * @property {Frontier} frontierAfter
 */

/** @param {unknown} condition @param {string} message @returns {asserts condition} */
function requireWellFormed(condition, message) {
  if (!condition) throw new ExportError("event_structure", message);
}

/** Whether a client may ever see the event. @param {RoomEvent} event */
export function isShowable(event) {
  return event.isAccepted && event.sender !== "" && (event.type !== REDACTION || event.stateKey === null);
}

export class Room {
  /** @type {RoomEvent[]} */
  events = [];
  stateGraph = new StateGraph();
  /** Event i cites the indexes from citations[citationStarts[i]] to before citations[citationStarts[i + 1]]. */
  citationStarts = [0];
  citations = new Int32Array(64);
  /** @type {Map<string, string>} */
  #internedStrings = new Map();

  /**
   * @param {number} index
   * @param {string} roomId In text form.
   * @param {Map<string, RoomEvent>} eventsById Shared by all rooms of the run.
   */
  constructor(index, roomId, eventsById) {
    this.eventsById = eventsById;
    this.index = index;
    this.roomId = roomId;
  }

  /** @param {number} eventIndex */
  getCitations(eventIndex) {
    return this.citations.subarray(this.citationStarts[eventIndex], this.citationStarts[eventIndex + 1]);
  }

  /**
   * Sets `marks` to 1 for the event and its causal past. The traversal does not continue past a marked event.
   * @param {number} eventIndex @param {Uint8Array} marks
   */
  markCausalPast(eventIndex, marks) {
    const { citations, citationStarts } = this;
    const stack = [eventIndex];
    marks[eventIndex] = 1;
    for (let index = stack.pop(); index !== undefined; index = stack.pop()) {
      for (let offset = citationStarts[index]; offset < citationStarts[index + 1]; offset++) {
        if (marks[citations[offset]] === 0) {
          marks[citations[offset]] = 1;
          stack.push(citations[offset]);
        }
      }
    }
    return marks;
  }

  /**
   * For each anchor, returns those of its candidates that are not in its past. One pass serves 32 anchors.
   * @template {{id: string}} T
   * @param {T[]} anchors @param {(anchor: T) => RoomEvent[]} getCandidates
   */
  findOutsidePasts(anchors, getCandidates) {
    const { citations, citationStarts } = this;
    /** @type {Map<T, RoomEvent[]>} */
    const results = new Map();
    for (let start = 0; start < anchors.length; start += 32) {
      const batch = anchors.slice(start, start + 32);
      const masks = new Int32Array(this.events.length);
      batch.forEach(({ id }, bit) => (masks[/** @type {RoomEvent} */ (this.eventsById.get(id)).index] |= 1 << bit));
      for (let index = masks.length - 1; index > 0; index--) {
        if (masks[index] === 0) continue;
        for (let offset = citationStarts[index]; offset < citationStarts[index + 1]; offset++) {
          masks[citations[offset]] |= masks[index];
        }
      }
      batch.forEach((anchor, bit) => {
        results.set(
          anchor,
          getCandidates(anchor).filter(({ index }) => (masks[index] & (1 << bit)) === 0),
        );
      });
    }
    return results;
  }

  /**
   * Adds a new event, or throws if it is not well-formed.
   * @param {import("./decode-export.js").ExportedEvent} exported @param {Origin} origin
   */
  addEvent(exported, origin) {
    const { id, roomId, sequence, citedIds, stateKey, timestamp, content } = exported;
    const cited = [];
    for (let offset = 0; offset < citedIds.length; offset += ZERO_ID.length) {
      const citedId = citedIds.slice(offset, offset + ZERO_ID.length);
      const event = this.eventsById.get(citedId);
      if (event?.room !== this) {
        throw new ExportError(
          "event_structure",
          `cites ${formatId(citedId)}, which is not an earlier event of the room`,
        );
      }
      cited.push(event);
    }
    if (cited.length === 0) {
      requireWellFormed(roomId === ZERO_ID && hasEmptyKey(exported, CREATE), "a root must be a create event");
      requireWellFormed(formatId(id, "!") === this.roomId, "the create event does not match the room ID");
    } else {
      requireWellFormed(roomId === this.events[0].id, "the room field names another room");
    }
    const previous = sequence > 1 ? cited[0] : undefined;
    requireWellFormed(
      !previous || (previous.origin === origin && previous.sequence === sequence - 1),
      "previous has another origin, or a sequence other than sequence - 1",
    );
    const merged = this.stateGraph.mergeFrontiers(cited.map((event) => event.frontierAfter));
    const frontier = this.stateGraph.getFrontierBefore(merged, exported.format);
    /** @type {RoomEvent} */
    const event = {
      room: this,
      index: this.events.length,
      id,
      format: exported.format,
      origin,
      sequence,
      previous,
      sender: this.#internString(exported.sender),
      type: this.#internString(exported.type),
      stateKey,
      timestamp,
      content,
      erasedHash: exported.erasedHash,
      proofs: exported.proofs,
      isAccepted: true,
      frontierAfter: frontier,
    };
    if (event.sender === "") this.#checkMergeEvent(event);
    else this.#authorizeEvent(event);
    this.#appendEvent(event, cited);
    return event;
  }

  /** @param {RoomEvent} event */
  #checkMergeEvent({ type, stateKey, content, sequence, origin, frontierAfter }) {
    const isPlain = type === "" && content === "";
    requireWellFormed(stateKey === null && (isPlain || type === ERASURE), "merge event has a type, key or content");
    if (sequence > 1) return;
    const hasJoinedUser = this.stateGraph.table
      .listEvents(this.stateGraph.getState(frontierAfter))
      .some(
        (event) =>
          event.type === MEMBER && event.content.membership === "join" && getServerName(event.stateKey) === origin.name,
      );
    requireWellFormed(hasJoinedUser, "a merge event starts the chain of a server without a joined user");
  }

  /** @param {RoomEvent} event */
  #authorizeEvent(event) {
    requireWellFormed(event.type !== "", "type is empty");
    if (!isUserId(event.sender) || getServerName(event.sender) !== event.origin.name) {
      throw new ExportError("event_structure", `sender ${event.sender} is not a user of ${event.origin.name}`);
    }
    const frontierAfter = this.stateGraph.applyEvent(event, event.frontierAfter);
    event.isAccepted = frontierAfter !== null;
    event.frontierAfter = frontierAfter ?? event.frontierAfter;
    requireWellFormed(event.isAccepted || event.sequence > 1, "an unauthorized event starts a chain");
  }

  /** @param {RoomEvent} event @param {RoomEvent[]} cited */
  #appendEvent(event, cited) {
    let end = this.citationStarts[event.index];
    if (end + cited.length > this.citations.length) {
      const enlarged = new Int32Array(2 * (end + cited.length));
      enlarged.set(this.citations);
      this.citations = enlarged;
    }
    for (const citedEvent of cited) this.citations[end++] = citedEvent.index;
    this.citationStarts.push(end);
    this.events.push(event);
    this.eventsById.set(event.id, event);
  }

  /** @param {string} value */
  #internString(value) {
    const interned = this.#internedStrings.get(value);
    if (interned === undefined) this.#internedStrings.set(value, value);
    return interned ?? value;
  }
}
