// Accepted state events, and immutable states that maintain their own auth chain.
import { JOIN_RULES, MEMBER, POWER_LEVELS, SEAL } from "./event-types.js";
import { getValue, hasBit, setValues, visitDifferences } from "./persistent-array.js";

/** @typedef {import("./persistent-array.js").PersistentArray} PersistentArray */
/** @typedef {import("./authorization.js").Candidate & {id: string, timestamp: number, stateKey: string}} StateFields */
/**
 * @typedef {object} State
 * @property {PersistentArray} entries For each key index, the ordinal of its event, or 0.
 * @property {PersistentArray} referenceCounts For each ordinal: 1 if the state holds the event, plus the number of
 *   events of the state's auth chain that have it as an auth event. Non-zero exactly for the auth chain.
 * @property {PersistentArray} [canceled] The ordinals of the events that the ranked replay has canceled.
 * @property {PersistentArray} [entryWinners] In the register version: the winner of each entry of the levels.
 * @property {PersistentArray} [winners] The winner of each other register.
 * @property {import("./register-resolution.js").Resolution} [resolution] That of the last merge, which all later events follow.
 */

/** @type {State} */
export const EMPTY_STATE = { entries: undefined, referenceCounts: undefined };

/** @param {{type: string, stateKey: string | null}} event @param {string} type */
export function hasEmptyKey(event, type) {
  return event.type === type && event.stateKey === "";
}

export class StateEvent {
  /** The events that have this one as an auth event and can be auth events themselves, by ascending ordinal. @type {StateEvent[]} */
  authChildren = [];
  stateAfter = EMPTY_STATE;
  /** The ordinals of the proper ancestors. @type {PersistentArray} */
  ancestors;
  /** The frontier before this event. @type {StateEvent[]} */
  parents = [];
  /** The number of state events on the longest path from the root to this one. */
  depth = 1;
  stateBefore = EMPTY_STATE;
  /** Whether this event and all its ancestors have format 1. */
  isLegacy = false;

  /**
   * @param {StateFields} fields
   * @param {number} ordinal From 1, in topological order.
   * @param {number} keyIndex
   * @param {StateEvent[]} authEvents
   * @param {StateEvent | undefined} replaced The event with the same key in the state before.
   */
  constructor(fields, ordinal, keyIndex, authEvents, replaced) {
    this.id = fields.id;
    this.timestamp = fields.timestamp;
    this.sender = fields.sender;
    this.type = fields.type;
    this.stateKey = fields.stateKey;
    this.content = fields.content;
    this.followsRootOnly = fields.followsRootOnly;
    this.ordinal = ordinal;
    this.keyIndex = keyIndex;
    this.authEvents = authEvents;
    this.isPowerEvent =
      hasEmptyKey(this, POWER_LEVELS) ||
      hasEmptyKey(this, JOIN_RULES) ||
      this.type === SEAL ||
      (this.type === MEMBER && this.sender !== this.stateKey && ["leave", "ban"].includes(this.content.membership));
    /** The power levels event among the auth events. @type {StateEvent | undefined} */
    this.levelsEvent = authEvents.find((event) => event.type === POWER_LEVELS);
    /** @type {StateEvent | undefined} */
    this.replaced = replaced;
    /** @type {number} */
    this.lineageLength = (replaced?.lineageLength ?? 0) + 1;
    const jump = replaced?.lineageJump;
    const hasEqualJumps =
      replaced && jump && 2 * jump.lineageLength === replaced.lineageLength + (jump.lineageJump?.lineageLength ?? 0);
    /** A skew-binary jump pointer along the lineage, for logarithmic look-ups. @type {StateEvent | undefined} */
    this.lineageJump = hasEqualJumps ? jump.lineageJump : replaced;
  }

  /** @param {StateEvent} other */
  hasAncestor(other) {
    return hasBit(this.ancestors, other.ordinal);
  }

  /** Returns the first event of the lineage after the prefix for which `isSkipped` holds. @param {(event: StateEvent) => boolean} isSkipped */
  skipLineage(isSkipped) {
    /** @type {StateEvent | undefined} */
    let event = this;
    while (event && isSkipped(event)) {
      event = event.lineageJump && isSkipped(event.lineageJump) ? event.lineageJump : event.replaced;
    }
    return event;
  }

  /** @param {StateEvent} other */
  hasInLineage(other) {
    return this.skipLineage((event) => event.lineageLength > other.lineageLength) === other;
  }
}

/** The accepted state events of one room, and its interned state keys. */
export class StateEventTable {
  /** By ordinal; index 0 is unused. @type {StateEvent[]} */
  events = new Array(1);
  /** @type {Map<string, Map<string, number>>} */
  #keyIndexes = new Map();
  #keyCount = 0;

  /** Returns 0, which no state maps, for a key without events. @param {string} type @param {string} stateKey */
  getKeyIndex(type, stateKey) {
    return this.#keyIndexes.get(type)?.get(stateKey) ?? 0;
  }

  /** @param {State} state @param {number} keyIndex @returns {StateEvent | undefined} */
  getEvent(state, keyIndex) {
    return this.events[getValue(state.entries, keyIndex)];
  }

  /** @param {State} state */
  listEvents(state) {
    /** @type {StateEvent[]} */
    const events = [];
    visitDifferences(state.entries, undefined, (_, ordinal) => events.push(this.events[ordinal]));
    return events;
  }

  /** The indexes of the keys that the rules read for an event. @param {StateFields} fields */
  listAuthKeys({ type, stateKey, sender, content }) {
    const authKeys = new Set([this.getKeyIndex(POWER_LEVELS, ""), this.getKeyIndex(MEMBER, sender)]);
    if (type === MEMBER || type === SEAL) authKeys.add(this.getKeyIndex(type, stateKey));
    if (type === MEMBER && ["join", "invite", "knock"].includes(content.membership)) {
      authKeys.add(this.getKeyIndex(JOIN_RULES, ""));
    }
    return [...authKeys];
  }

  /** @param {StateFields} fields @param {State} stateBefore */
  addEvent(fields, stateBefore) {
    const { type, stateKey } = fields;
    if (this.getKeyIndex(type, stateKey) === 0) {
      this.#keyIndexes.set(type, (this.#keyIndexes.get(type) ?? new Map()).set(stateKey, ++this.#keyCount));
    }
    const keyIndex = this.getKeyIndex(type, stateKey);
    const authEvents = this.listAuthKeys(fields).flatMap((authKey) => this.getEvent(stateBefore, authKey) ?? []);
    const event = new StateEvent(
      fields,
      this.events.length,
      keyIndex,
      authEvents,
      this.getEvent(stateBefore, keyIndex),
    );
    this.events.push(event);
    if ([MEMBER, POWER_LEVELS, JOIN_RULES, SEAL].includes(type)) {
      for (const authEvent of authEvents) authEvent.authChildren.push(event);
    }
    event.stateBefore = stateBefore;
    return event;
  }

  /** @param {State} state @param {Map<number, number>} changes Ordinals by key index; 0 removes a key. @returns {State} */
  updateState(state, changes) {
    /** @type {Map<number, number>} */
    const counts = new Map();
    /** @param {number[]} ordinals @param {1 | -1} increment */
    const adjustCounts = (ordinals, increment) => {
      for (let ordinal = ordinals.pop(); ordinal !== undefined; ordinal = ordinals.pop()) {
        if (ordinal === 0) continue;
        const count = counts.get(ordinal) ?? getValue(state.referenceCounts, ordinal);
        counts.set(ordinal, count + increment);
        if (count === 0 || count + increment === 0) {
          for (const authEvent of this.events[ordinal].authEvents) ordinals.push(authEvent.ordinal);
        }
      }
    };
    const replacedOrdinals = [...changes.keys()].map((keyIndex) => getValue(state.entries, keyIndex));
    adjustCounts([...changes.values()], 1);
    adjustCounts(replacedOrdinals, -1);
    return {
      ...state,
      entries: setValues(state.entries, changes),
      referenceCounts: setValues(state.referenceCounts, counts),
    };
  }
}
