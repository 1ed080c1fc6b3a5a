// Revocations and their order relative to redactions, as docs/spec/history.md defines them.
import { appendToList } from "./collections.js";
import { MEMBER, POWER_LEVELS } from "./event-types.js";
import { addBits, hasBit, uniteBits } from "./persistent-array.js";
import { findRepairedId } from "./repair-marker.js";
import { hasEmptyKey } from "./state.js";
import { includesEvent } from "./state-graph.js";

/** @typedef {import("./room.js").Room} Room */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** @typedef {import("./state.js").StateEvent} StateEvent */
/** @typedef {import("./persistent-array.js").PersistentArray} PersistentArray */

/** @typedef {import("./content.js").Content | undefined} Levels */

/** @param {Room} room @param {Levels} levels @param {string} userId */
function getUserLevel(room, levels, userId) {
  return room.stateGraph.rules?.getUserLevel(levels, userId) ?? 0;
}

/** @param {Room} room @param {Levels} levels @param {string} userId */
export function hasRedactLevel(room, levels, userId) {
  return getUserLevel(room, levels, userId) >= (levels?.redact ?? 50);
}

/** @param {Room} room @param {Levels} levels @param {string} userId */
export function hasRedactionEventLevel(room, levels, userId) {
  return getUserLevel(room, levels, userId) >= (levels?.events?.["m.room.redaction"] ?? levels?.events_default ?? 0);
}

/**
 * The promotion chain of an event by `userId` that needs `level` and follows `levelsEvent`, newest first.
 * @param {Room} room @param {StateEvent | undefined} levelsEvent @param {string} userId @param {number} level
 */
export function listPromotionChain(room, levelsEvent, userId, level) {
  /** @type {StateEvent[]} */
  const promotions = [];
  for (let event = levelsEvent; event; event = event.replaced) {
    const promotedUser = promotions.at(-1)?.sender ?? userId;
    if (
      getUserLevel(room, event.content, promotedUser) >= level &&
      getUserLevel(room, event.replaced?.content, promotedUser) < level
    ) {
      promotions.push(event);
    }
  }
  return promotions;
}

/** @param {StateEvent} event */
function isRemoval({ type, content, replaced }) {
  const endsMembership = content.membership === "leave" && ["join", "invite"].includes(replaced?.content.membership);
  return type === MEMBER && (content.membership === "ban" || endsMembership);
}

export class Revocations {
  /** @type {Map<string, StateEvent[]>} */
  #removalsByUser = new Map();
  /** For each state event's ID, the ordinals of the redactions in its past. @type {Map<string, PersistentArray>} */
  #pasts = new Map();
  #levelsEvents;
  #ordinals;

  /** @param {Room} room @param {RoomEvent[]} redactions */
  constructor(room, redactions) {
    this.room = room;
    const stateEvents = room.stateGraph.table.events.slice(1);
    this.#levelsEvents = stateEvents.filter((event) => hasEmptyKey(event, POWER_LEVELS));
    for (const event of stateEvents.filter(isRemoval)) appendToList(this.#removalsByUser, event.stateKey, event);
    this.#ordinals = new Map(redactions.map((redaction, ordinal) => [redaction, ordinal]));
    /** @type {PersistentArray[]} */
    const pasts = [];
    for (const event of redactions.length > 0 ? room.events : []) {
      /** @type {PersistentArray} */
      let past;
      for (const index of room.getCitations(event.index)) past = uniteBits(past, pasts[index]);
      const ordinal = this.#ordinals.get(event);
      pasts.push(ordinal === undefined ? past : addBits(past, [ordinal]));
      if (event.stateKey !== null) this.#pasts.set(event.id, past);
    }
  }

  /** @param {RoomEvent} redaction @param {StateEvent} stateEvent */
  isInPast(redaction, stateEvent) {
    return hasBit(this.#pasts.get(stateEvent.id), /** @type {number} */ (this.#ordinals.get(redaction)));
  }

  /** The revocations of its sender that are concurrent with `redaction`. @param {RoomEvent} redaction */
  listForRedaction(redaction) {
    const superseded = this.listSupersededRepairs(redaction);
    return this.#listRedactionRevocations(redaction).filter(
      (event) => this.#isConcurrent(redaction, event) && !superseded.includes(event),
    );
  }

  /** The superseded repairs that are concurrent with `redaction`. @param {RoomEvent} redaction */
  listSupersededRepairs(redaction) {
    const revocations = this.#listRedactionRevocations(redaction);
    return revocations.filter(
      (event) =>
        this.#isConcurrent(redaction, event) && this.#isSuperseded(event, revocations, redaction.frontierAfter),
    );
  }

  /** @param {RoomEvent} redaction @param {StateEvent} event */
  #isConcurrent(redaction, event) {
    return !includesEvent(redaction.frontierAfter, event) && !this.isInPast(redaction, event);
  }

  /**
   * Whether `repair` repeats one of `revocations` that is in a lineage of the state at `frontier`.
   * @param {StateEvent} repair @param {StateEvent[]} revocations @param {RoomEvent["frontierAfter"]} frontier
   */
  #isSuperseded(repair, revocations, frontier) {
    const repairedId = findRepairedId(this.room, repair);
    const revocation = revocations.find(({ id, sender }) => id === repairedId && sender === repair.sender);
    return (
      revocation !== undefined &&
      this.room.stateGraph.getStateEvent(frontier, repair.type, repair.stateKey)?.hasInLineage(revocation) === true
    );
  }

  /** @param {RoomEvent} redaction */
  #listRedactionRevocations({ room, sender }) {
    return this.#listRevocations(sender, (levels) =>
      [hasRedactLevel, hasRedactionEventLevel].some(
        (hasLevel) => hasLevel(room, levels.before, sender) && !hasLevel(room, levels.after, sender),
      ),
    );
  }

  /** The revocations of its sender that are concurrent with `stateEvent`. @param {StateEvent} stateEvent */
  listForStateEvent(stateEvent) {
    const { sender } = stateEvent;
    const { frontierAfter } = /** @type {RoomEvent} */ (this.room.eventsById.get(stateEvent.id));
    const revocations = this.#listRevocations(
      sender,
      (levels) => getUserLevel(this.room, levels.after, sender) < getUserLevel(this.room, levels.before, sender),
    );
    return revocations.filter(
      (event) =>
        event !== stateEvent &&
        !hasBit(event.ancestors, stateEvent.ordinal) &&
        !hasBit(stateEvent.ancestors, event.ordinal) &&
        !this.#isSuperseded(event, revocations, frontierAfter),
    );
  }

  /** @param {string} userId @param {(levels: {before: Levels, after: Levels}) => boolean} isDemotion */
  #listRevocations(userId, isDemotion) {
    return [
      ...(this.#removalsByUser.get(userId) ?? []),
      ...this.#levelsEvents.filter((event) => isDemotion(this.room.stateGraph.getLevelsAround(event))),
    ];
  }
}
