// Seals, redactions and ban labels, as docs/spec/history.md defines them.
import { getContent } from "./client-content.js";
import { appendToList } from "./collections.js";
import { computeErasureNoticeId } from "./decode-renderings.js";
import { MEMBER, POWER_LEVELS, REDACTION, SEAL } from "./event-types.js";
import { getServerName, parseEventId } from "./identifiers.js";
import { Lineages } from "./lineages.js";
import { checkRedaction } from "./register-check.js";
import { findRepairedId } from "./repair-marker.js";
import { hasRedactionEventLevel, hasRedactLevel, listPromotionChain, Revocations } from "./revocations.js";
import { includesEvent } from "./state-graph.js";

/** @typedef {import("./room.js").Room} Room */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** @typedef {import("./state.js").StateEvent} StateEvent */

/** The state keys of the seals that name `sender`. @param {string} sender */
function listSealKeys(sender) {
  return [`user:${sender}`, `server:${getServerName(sender)}`];
}

/** The accepted state event among a seal's ancestors that its `ignored_event` names. @param {Room} room @param {StateEvent} seal */
export function findIgnoredEvent(room, seal) {
  const ignored = room.eventsById.get(parseEventId(seal.content.ignored_event));
  if (ignored?.room !== room || !ignored.isAccepted || ignored.stateKey === null) return undefined;
  const [stateEvent] = ignored.frontierAfter.events;
  const { frontierAfter } = /** @type {RoomEvent} */ (room.eventsById.get(seal.id));
  return includesEvent(frontierAfter, stateEvent) ? stateEvent : undefined;
}

/** @param {RoomEvent} first @param {RoomEvent} second */
function haveSameServer(first, second) {
  return first.origin.name === second.origin.name;
}

/** What moderation can have done at some time on some server. It bounds what /sync may deliver and omit. */
export class PossibleModeration {
  /** The redactions that take effect in some current state, and their targets. @type {Map<RoomEvent, RoomEvent>} */
  redactions = new Map();
  /** For each event, the redactions and seals that can remove it. @type {Map<RoomEvent, {id: string, sender: string, timestamp: number}[]>} */
  removals = new Map();
  /** The events of each sender, and of each seal's target. @type {Map<string, RoomEvent[]>} */
  eventsBySealKey = new Map();
  /** For each seal with `sealed: true`, the events that it voids. @type {Map<StateEvent, RoomEvent[]>} */
  sealedEvents;
  /** @type {Set<RoomEvent>} */
  voidableEvents;
  /** @type {Set<string>} */
  bannedUsers = new Set();

  /** @param {Room} room @param {Map<RoomEvent, RoomEvent[]>} erasures For each event, the erasure events that erase it. */
  constructor(room, erasures) {
    this.erasures = erasures;
    for (const target of erasures.keys()) this.#addRemoval(target, target);
    const stateEvents = room.stateGraph.table.events.slice(1);
    const seals = stateEvents.filter((event) => event.type === SEAL && event.content.sealed === true);
    for (const { type, stateKey, content } of stateEvents) {
      if (type === MEMBER && content.membership === "ban") this.bannedUsers.add(stateKey);
    }
    for (const seal of seals) this.eventsBySealKey.set(seal.stateKey, []);
    for (const userId of this.bannedUsers) this.eventsBySealKey.set(`user:${userId}`, []);
    for (const event of room.events.filter(({ isAccepted, sender }) => isAccepted && sender !== "")) {
      for (const key of listSealKeys(event.sender)) this.eventsBySealKey.get(key)?.push(event);
      if (event.type === REDACTION && event.stateKey === null) this.#addRedaction(event);
    }
    this.revocations = new Revocations(room, [...this.redactions.keys()]);
    this.sealedEvents = room.findOutsidePasts(seals, (seal) => {
      const ignored = findIgnoredEvent(room, seal);
      const events = this.eventsBySealKey.get(seal.stateKey) ?? [];
      return ignored ? events.filter((event) => room.stateGraph.ignoresEvent(event.frontierAfter, ignored)) : events;
    });
    this.voidableEvents = new Set([...this.sealedEvents.values()].flat());
    for (const [seal, events] of this.sealedEvents) for (const event of events) this.#addRemoval(event, seal);
  }

  /** Conditions 1 and 4.1. @param {RoomEvent} redaction */
  #addRedaction(redaction) {
    const { room, sender, frontierAfter } = redaction;
    const target = room.eventsById.get(parseEventId(getContent(redaction).redacts));
    if (target?.room !== room || !target.isAccepted || target.sender === "") return;
    if (!haveSameServer(redaction, target) && !hasRedactLevel(room, room.stateGraph.getLevels(frontierAfter), sender))
      return;
    this.redactions.set(redaction, target);
    this.#addRemoval(target, redaction);
  }

  /** @param {RoomEvent} target @param {RoomEvent | StateEvent} cause */
  #addRemoval(target, cause) {
    appendToList(this.removals, target, cause);
  }

  /** Whether some current state hides the event, or a lost seal did. @param {RoomEvent} event @param {Set<string>} lostStateKeys */
  mayBeHidden(event, lostStateKeys) {
    if (event.type === REDACTION || this.voidableEvents.has(event)) return true;
    return listSealKeys(event.sender).some((key) => lostStateKeys.has(`${SEAL} ${key}`));
  }
}

/** Conditions 3 and 4 for the redactions of other users' events, in one replica's current state. */
class RedactionRule {
  /** @param {import("./replica.js").Replica} replica @param {PossibleModeration} possible */
  constructor(replica, possible) {
    this.replica = replica;
    this.possible = possible;
    this.lineages = new Lineages(replica.room, replica.frontier, possible.revocations);
  }

  /** @param {RoomEvent} redaction @param {RoomEvent} target */
  isSatisfied(redaction, target) {
    const { stateGraph } = redaction.room;
    if (stateGraph.registers) {
      const snapshot = stateGraph.registers.getFinalSnapshot(this.replica.frontier);
      /** @type {import("./register-check.js").Subject} */
      const subject = {
        sender: redaction.sender,
        stateBefore: stateGraph.getState(redaction.frontierAfter),
        follows: (event) => includesEvent(redaction.frontierAfter, event),
        precedesOrEquals: (event) => this.possible.revocations.isInPast(redaction, event),
      };
      return checkRedaction(
        snapshot,
        subject,
        hasRedactLevel(redaction.room, stateGraph.getLevels(redaction.frontierAfter), redaction.sender),
      );
    }
    return (
      !this.possible.revocations
        .listForRedaction(redaction)
        .some((event) => this.lineages.isEffective(event, redaction.sender)) &&
      !listSealKeys(redaction.sender).some((stateKey) => this.#wasVoid(redaction, stateKey)) &&
      (haveSameServer(redaction, target) || (this.#keptPower(redaction) && !this.#hasCanceledPromotion(redaction)))
    );
  }

  /** @param {RoomEvent} redaction @param {string} stateKey */
  #wasVoid(redaction, stateKey) {
    for (const seal of this.lineages.getLineage(SEAL, stateKey)) {
      if (this.possible.sealedEvents.get(seal)?.includes(redaction)) return true;
      if (includesEvent(redaction.frontierAfter, seal)) break;
    }
    return false;
  }

  /** @param {RoomEvent} redaction */
  #keptPower(redaction) {
    const { room, sender } = redaction;
    const lacksRedaction = (/** @type {StateEvent} */ event) => !this.possible.revocations.isInPast(redaction, event);
    const levels = this.lineages.getLineage(POWER_LEVELS, "").find(lacksRedaction)?.content;
    return (
      (this.lineages.getLineage(MEMBER, sender).find(lacksRedaction)?.content.membership === "join" ||
        this.#hasSupersededRepair(redaction, MEMBER)) &&
      ((hasRedactLevel(room, levels, sender) && hasRedactionEventLevel(room, levels, sender)) ||
        this.#hasSupersededRepair(redaction, POWER_LEVELS))
    );
  }

  /** Condition 4.4 fails. @param {RoomEvent} redaction */
  #hasCanceledPromotion({ room, sender, frontierAfter }) {
    const repairs = this.lineages
      .getLineage(POWER_LEVELS, "")
      .filter((event) => findRepairedId(room, event) !== undefined);
    if (repairs.length === 0) return false;
    const levelsEvent = room.stateGraph.getStateEvent(frontierAfter, POWER_LEVELS, "");
    return listPromotionChain(room, levelsEvent, sender, levelsEvent?.content.redact ?? 50).some((promotion) =>
      this.possible.revocations
        .listForStateEvent(promotion)
        .filter(
          (revocation) =>
            !includesEvent(frontierAfter, revocation) && this.lineages.isEffective(revocation, promotion.sender),
        )
        .some((revocation) =>
          repairs.some(
            (repair) => repair.hasAncestor(promotion) && repair !== revocation && !repair.hasAncestor(revocation),
          ),
        ),
    );
  }

  /** @param {RoomEvent} redaction @param {string} type */
  #hasSupersededRepair(redaction, type) {
    const { revocations } = this.possible;
    return revocations.listSupersededRepairs(redaction).some((repair) => {
      if (repair.type !== type || !this.lineages.getLineage(type, repair.stateKey).includes(repair)) return false;
      let lift = redaction.room.stateGraph.getStateEvent(redaction.frontierAfter, type, repair.stateKey);
      for (; lift && !repair.hasAncestor(lift); lift = lift.replaced) {
        const { sender } = lift;
        const isCanceled = revocations
          .listForStateEvent(lift)
          .some((event) => this.lineages.isEffective(event, sender));
        if (isCanceled && sender !== redaction.sender) return false;
      }
      return true;
    });
  }
}

/**
 * The valid seals that no valid event with the same key follows. Each is in force, also if it loses its key to a seal.
 * So is an automatic seal that only moderators' seals among those follow.
 * @param {import("./replica.js").Replica} replica @param {PossibleModeration} possible
 */
function listSealHeads({ room, frontier, stateEvents }, possible) {
  const sealedKeys = new Set(
    stateEvents.filter((event) => possible.sealedEvents.has(event)).map((seal) => seal.stateKey),
  );
  if (sealedKeys.size === 0) return [];
  const { registers, table } = room.stateGraph;
  const snapshot = registers?.getFinalSnapshot(frontier);
  const lineages = new Lineages(room, frontier, possible.revocations);
  const seals = table.events
    .slice(1)
    .filter((event) => event.type === SEAL && sealedKeys.has(event.stateKey))
    .filter((seal) =>
      snapshot
        ? snapshot.getStatus(snapshot.table.operationsByOrdinal[seal.ordinal][0]) === "valid"
        : lineages.isValidSeal(seal),
    );
  const getFrontier = (/** @type {StateEvent} */ seal) =>
    /** @type {RoomEvent} */ (room.eventsById.get(seal.id)).frontierAfter;
  const selectHeads = (/** @type {StateEvent[]} */ events) =>
    events.filter(
      (seal) =>
        !events.some(
          (later) => later !== seal && later.stateKey === seal.stateKey && includesEvent(getFrontier(later), seal),
        ),
    );
  const heads = selectHeads(seals);
  const manualHeads = heads.filter(({ content }) => content.sealed === true && content.automatic !== true);
  const replacedSeals = selectHeads(seals.filter((seal) => !manualHeads.includes(seal)));
  return [...heads, ...replacedSeals.filter(({ content }) => content.automatic === true)];
}

/** The effect of moderation in one replica's current state. */
export class CurrentModeration {
  /** For each redacted event, its `redacted_because`. @type {Map<RoomEvent, {id: string, sequence: number}>} */
  redactedBecause = new Map();

  /** @param {import("./replica.js").Replica} replica @param {PossibleModeration} possible */
  constructor(replica, possible) {
    const { room, stateEvents } = replica;
    const seals = [...stateEvents, ...listSealHeads(replica, possible)];
    this.voidEvents = new Set(seals.flatMap((event) => possible.sealedEvents.get(event) ?? []));
    const bans = stateEvents.filter((event) => event.type === MEMBER && event.content.membership === "ban");
    const concurrent = room.findOutsidePasts(bans, (ban) => possible.eventsBySealKey.get(`user:${ban.stateKey}`) ?? []);
    this.labeledEvents = new Set([...concurrent.values()].flat());
    this.effectiveRedactions = this.#findEffectiveRedactions(replica, possible);
    for (const [redaction, target] of possible.redactions) {
      if (!this.effectiveRedactions.has(redaction)) continue;
      const least = this.redactedBecause.get(target);
      if (!least || (redaction.sequence - least.sequence || (redaction.id < least.id ? -1 : 1)) < 0) {
        this.redactedBecause.set(target, redaction);
      }
    }
    this.erasedEvents = [...possible.erasures]
      .filter(([, erasures]) => erasures.some(({ index }) => replica.held[index]))
      .map(([target]) => target);
    for (const target of this.erasedEvents.filter((event) => !this.redactedBecause.has(event))) {
      this.redactedBecause.set(target, { id: computeErasureNoticeId(target.id), sequence: target.sequence });
    }
  }

  /** @param {import("./replica.js").Replica} replica @param {PossibleModeration} possible */
  #findEffectiveRedactions(replica, possible) {
    /** @type {Set<RoomEvent>} */
    const effective = new Set();
    const rule = new RedactionRule(replica, possible);
    for (const [redaction, target] of possible.redactions) {
      if (!replica.held[redaction.index] || !replica.held[target.index] || this.voidEvents.has(redaction)) continue;
      if (redaction.sender === target.sender || rule.isSatisfied(redaction, target)) effective.add(redaction);
    }
    return effective;
  }

  /** Whether moderation hides an accepted event. @param {RoomEvent} event */
  isHidden(event) {
    return this.voidEvents.has(event) || (event.type === REDACTION && !this.effectiveRedactions.has(event));
  }
}
