// The promise of docs/reference/upgrades.md, for one room and its replacement.
import { JOIN_RULES, MEMBER, POWER_LEVELS, SEAL } from "./event-types.js";
import { formatId } from "./identifiers.js";

/** @typedef {import("./state.js").State} State */
/** @typedef {import("./state.js").StateEvent} StateEvent */
/**
 * @typedef {object} ResolvedRoom
 * @property {import("./state-graph.js").StateGraph} graph
 * @property {State} state The resolution of all its events.
 */
/** @typedef {{event: StateEvent, subject: string, holdsIn: (room: ResolvedRoom, state: State) => boolean}} Restriction */

const MARK = "org.dunmore.weft.copy_of";
const TOMBSTONE = "m.room.tombstone";
const COPIED_SETTINGS = [JOIN_RULES, "m.room.name", "m.room.topic"];

/** @param {ResolvedRoom} room @returns {StateEvent[]} */
function listAllEvents({ graph }) {
  return graph.table.events.filter(Boolean);
}

/** @param {ResolvedRoom} room @param {State} state @param {string} type @param {string} stateKey */
function findEvent({ graph }, state, type, stateKey) {
  return graph.table.getEvent(state, graph.table.getKeyIndex(type, stateKey));
}

/** @param {ResolvedRoom} room @param {State} state @returns {any} */
function getLevels(room, state) {
  return room.graph.registers?.getLevels(state) ?? findEvent(room, state, POWER_LEVELS, "")?.content ?? {};
}

/** @param {ResolvedRoom} room @param {State} state @param {string} userId @returns {number} */
function getUserLevel(room, state, userId) {
  const levels = getLevels(room, state);
  return levels.users?.[userId] ?? levels.users_default ?? 0;
}

/** Returns the bans, kicks, seals and demotions that `event` makes. @param {ResolvedRoom} room @param {StateEvent} event @returns {Restriction[]} */
function listRestrictions(room, event) {
  const { type, stateKey, content } = event;
  /** @param {(content: any) => boolean} condition @returns {Restriction[]} */
  const requireContent = (condition) => [
    {
      event,
      subject: stateKey,
      holdsIn: (other, state) => condition(findEvent(other, state, type, stateKey)?.content ?? {}),
    },
  ];
  if (type === SEAL && content.sealed === true) return requireContent(({ sealed }) => sealed === true);
  if (type === MEMBER && content.membership === "ban") return requireContent(({ membership }) => membership === "ban");
  if (type === MEMBER && event.isPowerEvent && event.replaced?.content.membership !== "ban") {
    return requireContent(({ membership }) => membership === "leave" || membership === "ban");
  }
  if (type !== POWER_LEVELS) return [];
  return Object.keys({ ...getLevels(room, event.stateBefore).users, ...getLevels(room, event.stateAfter).users })
    .map((userId) => ({ userId, level: getUserLevel(room, event.stateAfter, userId) }))
    .filter(({ userId, level }) => level < getUserLevel(room, event.stateBefore, userId))
    .map(({ userId, level }) => ({
      event,
      subject: userId,
      holdsIn: (other, state) => getUserLevel(other, state, userId) <= level,
    }));
}

/**
 * Returns a description of each violation. The old room has one tombstone, which is in force.
 * @param {ResolvedRoom} oldRoom
 * @param {ResolvedRoom} newRoom
 * @param {(event: StateEvent) => boolean} isReported Whether a notice to a moderator of `newRoom` names an event of `oldRoom`.
 * @returns {string[]}
 */
export function checkUpgrade(oldRoom, newRoom, isReported) {
  const tombstone = findEvent(oldRoom, oldRoom.state, TOMBSTONE, "");
  if (!tombstone) return ["the old room has no tombstone"];
  const oldEvents = listAllEvents(oldRoom);
  const concurrentEvents = oldEvents.filter(
    (event) => event !== tombstone && !tombstone.hasAncestor(event) && !event.hasAncestor(tombstone),
  );
  return [
    ...oldEvents.filter(({ content }) => content[MARK]).map((event) => `the old room has a copy of ${event.type}`),
    ...checkSnapshot(oldRoom, newRoom, tombstone),
    ...checkCopies(oldRoom, newRoom, tombstone, concurrentEvents),
    ...checkRestrictions(oldRoom, newRoom, concurrentEvents, isReported),
  ];
}

/** @param {ResolvedRoom} oldRoom @param {ResolvedRoom} newRoom @param {StateEvent} tombstone */
function* checkSnapshot(oldRoom, newRoom, tombstone) {
  const newEvents = listAllEvents(newRoom);
  for (const { type, stateKey, content } of oldRoom.graph.table.listEvents(tombstone.stateBefore)) {
    const first = newEvents.find((event) => event.type === type && event.stateKey === stateKey);
    let isCopied = true;
    if (type === MEMBER && content.membership !== "leave" && stateKey !== tombstone.sender) {
      isCopied = first?.content.membership === (content.membership === "ban" ? "ban" : "invite");
    } else if (type === SEAL || COPIED_SETTINGS.includes(type)) {
      isCopied = Object.entries(content).every(([name, value]) => first?.content[name] === value);
    } else if (type === POWER_LEVELS) {
      isCopied = Object.entries(getLevels(oldRoom, tombstone.stateBefore).users ?? {}).every(
        ([userId, level]) => userId === tombstone.sender || first?.content.users?.[userId] === level,
      );
    }
    if (!isCopied) yield `the new room did not start with the snapshot's ${type} ${stateKey}`;
  }
}

/** @param {ResolvedRoom} oldRoom @param {ResolvedRoom} newRoom @param {StateEvent} tombstone @param {StateEvent[]} concurrentEvents */
function* checkCopies(oldRoom, newRoom, tombstone, concurrentEvents) {
  const originalsById = new Map(listAllEvents(oldRoom).map((event) => [formatId(event.id), event]));
  const copiedKeys = new Set();
  for (const copy of listAllEvents(newRoom).filter(({ content }) => content[MARK])) {
    const mark = copy.content[MARK];
    const original = originalsById.get(mark.event_id);
    const isPermitted =
      original !== undefined &&
      (tombstone.hasAncestor(original)
        ? copy.sender === tombstone.sender && copy.replaced === undefined
        : concurrentEvents.includes(original) &&
          copy.sender === original.sender &&
          (original.content.membership === "invite" ||
            listRestrictions(oldRoom, original).some(({ subject }) => subject === mark.repeated)));
    const key = `${mark.event_id} ${mark.repeated}`;
    if (!isPermitted || copiedKeys.has(key))
      yield `the copy of ${copy.type} ${copy.stateKey} by ${copy.sender} is forbidden or a duplicate`;
    copiedKeys.add(key);
  }
}

/**
 * A restriction that has won its register in the old room must have held in the new one at some time, or be reported.
 * @param {ResolvedRoom} oldRoom @param {ResolvedRoom} newRoom @param {StateEvent[]} concurrentEvents
 * @param {(event: StateEvent) => boolean} isReported
 */
function* checkRestrictions(oldRoom, newRoom, concurrentEvents, isReported) {
  const laterStates = listAllEvents(newRoom)
    .filter((event) => findEvent(newRoom, event.stateAfter, JOIN_RULES, "") !== undefined)
    .map((event) => event.stateAfter);
  const entryWinners = oldRoom.graph.registers?.listEntryWinners(oldRoom.state) ?? [];
  for (const { event, subject, holdsIn } of concurrentEvents.flatMap((event) => listRestrictions(oldRoom, event))) {
    const isWinner =
      event.type === POWER_LEVELS && oldRoom.graph.registers
        ? entryWinners.some((winner) => winner.event === event && winner.entry?.name === subject)
        : findEvent(oldRoom, oldRoom.state, event.type, event.stateKey) === event;
    if (isWinner && ![...laterStates, newRoom.state].some((state) => holdsIn(newRoom, state)) && !isReported(event)) {
      yield `the ${event.type} of ${subject} by ${event.sender} is neither repeated nor reported`;
    }
  }
}
