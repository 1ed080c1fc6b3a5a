// A ban, kick, demotion or seal holds after a heal, and servers repair only what docs/spec/resolution.md allows.
import { isDeepStrictEqual } from "node:util";
import { appendToList } from "./collections.js";
import { PROPERTIES_AFTER_REDACTION } from "./erasure.js";
import { MEMBER, POWER_LEVELS, SEAL } from "./event-types.js";
import { formatId, getServerName } from "./identifiers.js";
import { Lineages } from "./lineages.js";
import { findIgnoredEvent } from "./moderation.js";
import { hasBit } from "./persistent-array.js";
import { findRepairedId } from "./repair-marker.js";
import { listPromotionChain } from "./revocations.js";
import { hasEmptyKey } from "./state.js";
import { includesEvent } from "./state-graph.js";

/** @typedef {import("./room.js").Room} Room */
/** @typedef {import("./state.js").StateEvent} StateEvent */
/** @typedef {import("./revocations.js").Revocations} Revocations */
/** @typedef {(type: string, stateKey: string) => StateEvent | undefined} Lookup */
/**
 * What a revocation takes from one target.
 * @typedef {object} Restriction
 * @property {StateEvent} revocation
 * @property {(event: StateEvent | undefined) => number} getValue Greater if a state with that event permits more.
 * @property {(event: StateEvent) => boolean} setsValue Whether a user chose the value in that event.
 * @property {string} [demotedUser]
 */

/** Further repairs of one revocation wait, so a record can end before the next. */
const MAX_UNDELAYED_REPAIRS = 8;

/** @param {StateEvent | undefined} event */
const isJoinOrInvite = (event) => ["join", "invite"].includes(event?.content.membership);

/** The ranked replay keeps a ban or a kick unless it cancels it. @param {Room} room @param {StateEvent} event */
const isKeptByReplay = (room, event) => room.stateGraph.rules?.isRanked === true && event.type === MEMBER;

/** @param {Room} room @param {StateEvent} revocation @returns {Restriction[]} */
function listRestrictions(room, revocation) {
  const { type, sender, content, replaced } = revocation;
  /** @param {Restriction["getValue"]} getValue @returns {Restriction} */
  const createRestriction = (getValue) => ({
    revocation,
    getValue,
    setsValue: (event) => getValue(event) !== getValue(event.replaced),
  });
  if (!revocation.isPowerEvent || findRepairedId(room, revocation) !== undefined) return [];
  if (type === MEMBER && content.membership === "ban") {
    return [createRestriction((event) => Number(event?.content.membership !== "ban"))];
  }
  if (type === MEMBER && isJoinOrInvite(replaced)) {
    const kick = createRestriction((event) => Number(isJoinOrInvite(event)));
    return [{ ...kick, setsValue: (event) => event.content.membership === "invite" || kick.setsValue(event) }];
  }
  if (type === SEAL && content.sealed === true && content.automatic !== true) {
    const seal = createRestriction((event) =>
      event?.content.sealed === true ? Number(findIgnoredEvent(room, event) !== undefined) : 2,
    );
    return [{ ...seal, setsValue: (event) => event.content.automatic !== true }];
  }
  if (!hasEmptyKey(revocation, POWER_LEVELS)) return [];
  return Object.keys({ ...replaced?.content.users, ...content.users }).flatMap((userId) => {
    if (userId === sender || content.users?.[userId] === replaced?.content.users?.[userId]) return [];
    const { getValue, setsValue } = createRestriction(
      (event) => room.stateGraph.rules?.getUserLevel(event?.content, userId) ?? 0,
    );
    if (getValue(revocation) >= getValue(replaced)) return [];
    return [
      { revocation, getValue, setsValue: (event) => event.sender !== userId && setsValue(event), demotedUser: userId },
    ];
  });
}

/** The events of `events` in which a user who knew of the revocation chose a value. @param {Room} room @param {Restriction} restriction @param {StateEvent[]} events */
function listLifts(room, { revocation, setsValue }, events) {
  return events.filter(
    (event) => event.hasAncestor(revocation) && setsValue(event) && findRepairedId(room, event) === undefined,
  );
}

/** The level that the sender of `grant` needed to give `userId` its value. @param {Room} room @param {StateEvent} grant @param {StateEvent | undefined} levelsEvent @param {string} [userId] */
function getRequiredLevel(room, { type, content }, levelsEvent, userId = "") {
  const levels = levelsEvent?.content;
  if (type !== POWER_LEVELS) return content.membership === "invite" ? (levels?.invite ?? 0) : (levels?.ban ?? 50);
  const grantedLevel = room.stateGraph.rules?.getUserLevel(content, userId) ?? 0;
  return Math.max(grantedLevel, levels?.events?.[POWER_LEVELS] ?? levels?.state_default ?? 50);
}

/**
 * Whether the sender of `grant`, or of an event of its promotion chain, has a concurrent revocation that is in the past of
 * `repair` and outside that of `grant`. An own member event needs no level, and so has no chain.
 * @param {Room} room @param {Revocations} revocations @param {StateEvent} repair @param {StateEvent} grant @param {string} [userId]
 */
function hasRevokedSource(room, revocations, repair, grant, userId) {
  const { type, replaced, sender, stateKey, id } = grant;
  const { frontierAfter } = /** @type {import("./room.js").RoomEvent} */ (room.eventsById.get(id));
  const levelsEvent = type === POWER_LEVELS ? replaced : room.stateGraph.getStateEvent(frontierAfter, POWER_LEVELS, "");
  const level = getRequiredLevel(room, grant, levelsEvent, userId);
  const chain = type === MEMBER && sender === stateKey ? [] : listPromotionChain(room, levelsEvent, sender, level);
  return [grant, ...chain].some((source) =>
    revocations.listForStateEvent(source).some((other) => repair.hasAncestor(other) && !grant.hasAncestor(other)),
  );
}

/**
 * Whether an uncontested revocation of its sender has removed `lift` from the lineage of `current`, or a repair has kept it there.
 * @param {Room} room @param {Revocations} revocations @param {StateEvent[]} keyEvents @param {StateEvent} lift @param {StateEvent | undefined} current
 */
function isCanceledLift(room, revocations, keyEvents, lift, current) {
  if (lift.type === MEMBER && lift.sender === lift.stateKey) return false;
  /** @param {StateEvent} repair */
  const copiesLift = (repair) => {
    if (!repair.hasAncestor(lift) || !current?.hasInLineage(repair)) return false;
    const repairedId = findRepairedId(room, repair);
    return keyEvents.some((event) => event.id === repairedId && !event.hasAncestor(lift));
  };
  return revocations
    .listForStateEvent(lift)
    .filter((other) => revocations.listForStateEvent(other).length === 0)
    .some(
      (other) =>
        !current?.hasInLineage(lift) || keyEvents.some((event) => !event.hasAncestor(other) && copiesLift(event)),
    );
}

/**
 * Whether `repair` changes more than its revocation, a restored grant or a withdrawn one explains.
 * @param {Room} room @param {Revocations} revocations @param {StateEvent[]} pastEvents @param {Restriction[]} restrictions @param {StateEvent} repair
 */
function hasUnexplainedContent(room, revocations, pastEvents, restrictions, repair) {
  const { type, content, replaced } = repair;
  if (type === MEMBER) return ![restrictions[0].revocation.content.membership, "leave"].includes(content.membership);
  if (type !== POWER_LEVELS) return false;
  // A repair of redacted levels copies only these properties.
  const thresholds = PROPERTIES_AFTER_REDACTION.get(POWER_LEVELS)?.filter((name) => name !== "users");
  if (thresholds?.some((name) => !isDeepStrictEqual(content[name], replaced?.content[name]))) return true;
  const userEvents = pastEvents.filter((event) => findRepairedId(room, event) === undefined);
  return Object.keys({ ...replaced?.content.users, ...content.users }).some((userId) => {
    /** @param {StateEvent | undefined} event */
    const getLevel = (event) => room.stateGraph.rules?.getUserLevel(event?.content, userId) ?? 0;
    const level = getLevel(repair);
    if (level === getLevel(replaced)) return false;
    const changes = userEvents.filter((event) => getLevel(event) !== getLevel(event.replaced));
    const isTarget = restrictions.some(({ demotedUser }) => demotedUser === userId);
    /** A repair gives a user without an entry the current default level. @param {StateEvent | undefined} event */
    const hasLevel = (event) => (event?.content.users?.[userId] ?? content.users_default ?? 0) === level;
    const hasSteppedDown = (/** @type {StateEvent} */ grant) =>
      changes.some((event) => event.sender === userId && event.hasAncestor(grant) && getLevel(event) < level);
    const isRepeated =
      level > getLevel(replaced)
        ? changes.some((event) => hasLevel(event) && !hasSteppedDown(event))
        : isTarget && changes.some((event) => hasLevel(event) || getLevel(event) === level);
    const isWithdrawn =
      level < getLevel(replaced) &&
      changes.some((event) => hasLevel(event.replaced) && hasRevokedSource(room, revocations, repair, event, userId));
    return !isRepeated && !isWithdrawn;
  });
}

/** Returns why `repair` is not allowed, or undefined. @param {Room} room @param {Revocations} revocations @param {StateEvent[]} keyEvents @param {StateEvent} repair */
function findRepairViolation(room, revocations, keyEvents, repair) {
  const revocationId = findRepairedId(room, repair);
  const revocation = keyEvents.find((event) => event.id === revocationId);
  const restrictions = revocation ? listRestrictions(room, revocation) : [];
  if (revocation?.sender !== repair.sender || !repair.hasAncestor(revocation) || restrictions.length === 0) {
    return "names no earlier revocation of its sender";
  }
  const { frontierAfter } = /** @type {import("./room.js").RoomEvent} */ (room.eventsById.get(repair.id));
  const lineages = new Lineages(room, frontierAfter, revocations);
  const pastEvents = keyEvents.filter((event) => repair.hasAncestor(event));
  for (const restriction of restrictions) {
    const { getValue, demotedUser } = restriction;
    if (getValue(repair) >= getValue(repair.replaced)) continue;
    if (lineages.isContested(revocation)) return "acts for a sender with a concurrent revocation";
    const lapses = listLapses(room, revocations, createLookupBefore(room, repair), restriction);
    if (lapses.some((results) => results.length > 0 && !results.includes(false))) return "repeats a lapsed revocation";
    const lifts = listLifts(room, restriction, pastEvents).filter((lift) => getValue(lift) > getValue(repair));
    if (lifts.some((lift) => !hasRevokedSource(room, revocations, repair, lift, demotedUser))) {
      return "undoes an unban, a rejoin or a promotion that follows the revocation";
    }
  }
  return hasUnexplainedContent(room, revocations, pastEvents, restrictions, repair)
    ? "makes a change that no user has made"
    : undefined;
}

/** Whether a state authorizes the sender to repeat the revocation. @param {Room} room @param {Lookup} lookup @param {Restriction} restriction */
function isRepeatable({ stateGraph }, lookup, { revocation, getValue, demotedUser }) {
  const levels = lookup(POWER_LEVELS, "")?.content;
  const content =
    demotedUser === undefined
      ? revocation.content
      : { ...levels, users: { ...levels?.users, [demotedUser]: getValue(revocation) } };
  return stateGraph.rules?.authorizeEvent({ ...revocation, content }, (type, key) => lookup(type, key)?.content);
}

/** @param {Room} room @param {StateEvent} event @returns {Lookup} */
function createLookupBefore({ stateGraph: { table } }, event) {
  return (type, stateKey) => {
    const keyIndex = table.getKeyIndex(type, stateKey);
    return keyIndex === event.keyIndex ? event.replaced : table.getEvent(event.stateAfter, keyIndex);
  };
}

/**
 * Whether the sender of `promotion` is joined and meets the threshold of power levels, under the events of the current
 * lineages that lack it in their past.
 * @param {Room} room @param {Lookup} currentLookup @param {StateEvent} promotion
 */
function keepsPromotionRight(room, currentLookup, promotion) {
  /** @type {Lookup} */
  const lookup = (type, stateKey) =>
    currentLookup(type, stateKey)?.skipLineage((event) => event === promotion || event.hasAncestor(promotion));
  const levels = lookup(POWER_LEVELS, "")?.content;
  const senderLevel = room.stateGraph.rules?.getUserLevel(promotion.replaced?.content, promotion.sender) ?? 0;
  return (
    lookup(MEMBER, promotion.sender)?.content.membership === "join" &&
    senderLevel >= (levels?.events?.[POWER_LEVELS] ?? levels?.state_default ?? 50)
  );
}

/**
 * Whether the state before `levelsEvent` denies a revocation only for lack of a promotion that nothing canceled.
 * @param {Room} room @param {Revocations} revocations @param {Lookup} currentLookup @param {Restriction} restriction @param {StateEvent} levelsEvent
 */
function lostOnlyItsKey(room, revocations, currentLookup, restriction, levelsEvent) {
  const { revocation } = restriction;
  /** @param {StateEvent | undefined} event */
  const getLevel = (event) => room.stateGraph.rules?.getUserLevel(event?.content, revocation.sender) ?? 0;
  const level = getLevel(revocation.levelsEvent);
  const levels = levelsEvent.replaced?.content;
  const content = { ...levels, users: { ...levels?.users, [revocation.sender]: level } };
  const lookupBeforeRevocation = createLookupBefore(room, revocation);
  /** @type {Lookup} */
  const lookup = (type, key) =>
    type === POWER_LEVELS ? Object.assign(Object.create(levelsEvent), { content }) : lookupBeforeRevocation(type, key);
  return (
    getLevel(levelsEvent.replaced) < level &&
    isRepeatable(room, lookup, restriction) &&
    listPromotionChain(room, revocation.levelsEvent, revocation.sender, level).every(
      (promotion) =>
        keepsPromotionRight(room, currentLookup, promotion) &&
        revocations.listForStateEvent(promotion).every((other) => revocation.hasAncestor(other)),
    )
  );
}

/**
 * For the sender's level and membership in a state, tells for each event that gave back the right to repeat a
 * revocation whether it lets the revocation lapse.
 * @param {Room} room @param {Revocations} revocations @param {Lookup} lookup @param {Restriction} restriction @returns {boolean[][]}
 */
function listLapses(room, revocations, lookup, restriction) {
  const { revocation, getValue } = restriction;
  const memberEvent = lookup(MEMBER, revocation.sender);
  return [lookup(POWER_LEVELS, ""), memberEvent].map((current) => {
    /** @param {StateEvent} event */
    const hadRight = (event) => {
      if (event.type === MEMBER) return event.replaced?.content.membership === "join";
      const before = createLookupBefore(room, event);
      /** @type {Lookup} */
      const asMember = (type, key) => (type === MEMBER && key === revocation.sender ? memberEvent : before(type, key));
      return isRepeatable(room, asMember, restriction);
    };
    const laterEvents = [];
    for (let event = current; event?.hasAncestor(revocation); event = event.replaced) laterEvents.push(event);
    const hadRights = laterEvents.map(hadRight);
    const oldestEvent = laterEvents.at(-1);
    if (!oldestEvent || hadRights.at(-1)) return [];
    if (oldestEvent.type === POWER_LEVELS && lostOnlyItsKey(room, revocations, lookup, restriction, oldestEvent))
      return [];
    return laterEvents
      .filter((_, index) => !hadRights[index] && (index === 0 || hadRights[index - 1]))
      .map((grant) => {
        const repairedId = findRepairedId(room, grant);
        const source =
          repairedId === undefined
            ? grant
            : room.stateGraph.table.events
                .slice(1)
                .find((event) => event.id === repairedId && grant.hasAncestor(event));
        /** @param {StateEvent} event */
        const isLostBefore = (event) =>
          getValue(createLookupBefore(room, event)(revocation.type, revocation.stateKey)) > getValue(revocation);
        return source?.hasAncestor(revocation) === true && [grant, source].every(isLostBefore);
      });
  });
}

/**
 * Whether a repair of `revocation` would copy an unconfirmed promotion to its sender's level or above.
 * @param {import("./replica.js").Replica} replica @param {StateEvent} revocation @param {StateEvent | undefined} current
 */
function awaitsConfirmation({ room: { stateGraph }, frontier }, revocation, current) {
  /** @param {StateEvent | undefined} event @param {string} userId */
  const getLevel = (event, userId) => stateGraph.rules?.getUserLevel(event?.content, userId) ?? 0;
  /** @param {StateEvent} promotion */
  const isConfirmed = (promotion) => {
    const confirmingEvents = stateGraph.table.events.slice(1).filter((event) => event.hasAncestor(promotion));
    const servers = new Set([revocation, promotion, ...confirmingEvents].map(({ sender }) => getServerName(sender)));
    return [...(stateGraph.rules?.creators ?? []), ...Object.keys(promotion.replaced?.content.users ?? {})]
      .filter((userId) => getLevel(promotion.replaced, userId) > getLevel(promotion.replaced, promotion.sender))
      .filter((userId) => stateGraph.getStateEvent(frontier, MEMBER, userId)?.content.membership === "join")
      .every((userId) => servers.has(getServerName(userId)));
  };
  const senderLevel = getLevel(current, revocation.sender);
  return Object.keys(current?.content.users ?? {}).some((userId) => {
    /** @param {StateEvent | undefined} event */
    const reachesSender = (event) => getLevel(event, userId) >= senderLevel;
    if (userId === revocation.sender || reachesSender(revocation) || !reachesSender(current)) return false;
    let promotion = current;
    while (promotion && reachesSender(promotion.replaced)) promotion = promotion.replaced;
    return promotion !== undefined && !isConfirmed(promotion);
  });
}

/** @param {import("./check-run.js").Context} context @param {Room} room @param {Map<number, StateEvent[]>} eventsByKey @param {StateEvent} revocation */
function checkRevocation({ run, report, finalReplicas, possibleModeration }, room, eventsByKey, revocation) {
  const server = run.servers.findIndex(({ name }) => name === getServerName(revocation.sender));
  const replica = finalReplicas[room.index].get(server);
  if (!replica || !run.servers[server].isHonest || !includesEvent(replica.frontier, revocation)) return;
  report.addCount("power_events");
  const current = room.stateGraph.getStateEvent(replica.frontier, revocation.type, revocation.stateKey);
  if (current?.hasInLineage(revocation)) return;
  const { revocations } = possibleModeration[room.index];
  for (const restriction of listRestrictions(room, revocation)) {
    const { getValue } = restriction;
    if (getValue(current) <= getValue(revocation)) continue;
    const isLive =
      isKeptByReplay(room, revocation) &&
      !hasBit(room.stateGraph.getState(replica.frontier).canceled, revocation.ordinal);
    /** @type {Lookup} */
    const lookup = (type, stateKey) => room.stateGraph.getStateEvent(replica.frontier, type, stateKey);
    const isDue =
      isRepeatable(room, lookup, restriction) &&
      !listLapses(room, revocations, lookup, restriction).flat().includes(true);
    if (!isLive && !isDue) continue;
    const { demotedUser } = restriction;
    const isRemoval = demotedUser !== undefined && revocation.content.users?.[demotedUser] === undefined;
    if (isRemoval && getValue(current) <= (current?.content.users_default ?? 0)) continue;
    const keyEvents = eventsByKey.get(revocation.keyIndex) ?? [];
    const lifts = listLifts(room, restriction, keyEvents).filter((lift) => getValue(lift) >= getValue(current));
    if (lifts.some((lift) => !isCanceledLift(room, revocations, keyEvents, lift, current))) continue;
    if (new Lineages(room, replica.frontier, revocations).isContested(revocation)) continue;
    if (
      keyEvents.filter((event) => findRepairedId(room, event) === revocation.id).length >= MAX_UNDELAYED_REPAIRS ||
      (restriction.demotedUser !== undefined && awaitsConfirmation(replica, revocation, current))
    ) {
      report.addCount("repairs_delayed");
      continue;
    }
    const message = `a merge undid ${revocation.type} of ${restriction.demotedUser ?? revocation.stateKey} by ${revocation.sender}`;
    report.addViolation("revocation_lost", { room: room.index, server, event_id: formatId(revocation.id) }, message);
  }
}

/** @param {import("./check-run.js").Context} context */
export function checkRepairs(context) {
  const { run, report, rooms, possibleModeration } = context;
  for (const room of rooms.filter(({ stateGraph }) => !stateGraph.registers)) {
    const events = room.stateGraph.table.events.slice(1);
    const judgedOrigins = run.findJudgedOrigins(room.index);
    /** @type {Map<number, StateEvent[]>} */
    const eventsByKey = new Map();
    for (const event of events) appendToList(eventsByKey, event.keyIndex, event);
    for (const event of events.filter(({ sender }) => judgedOrigins.has(getServerName(sender)))) {
      if (findRepairedId(room, event) === undefined) {
        if (event.isPowerEvent) checkRevocation(context, room, eventsByKey, event);
        continue;
      }
      report.addCount("repairs");
      const { revocations } = possibleModeration[room.index];
      const violation = findRepairViolation(room, revocations, eventsByKey.get(event.keyIndex) ?? [], event);
      const location = { room: room.index, event_id: formatId(event.id) };
      if (violation) report.addViolation("invalid_repair", location, `the repair by ${event.sender} ${violation}`);
    }
  }
}
