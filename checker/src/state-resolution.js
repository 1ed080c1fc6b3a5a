// State resolution as docs/spec/resolution.md defines it.
import { CausalReplay } from "./causal-replay.js";
import { POWER_LEVELS } from "./event-types.js";
import { compareEvents } from "./identifiers.js";
import { sortByMainline } from "./mainline.js";
import { getValue, visitDifferences } from "./persistent-array.js";
import { sortTopologically } from "./topological-sort.js";

/** @typedef {import("./state.js").State} State */
/** @typedef {import("./state.js").StateEvent} StateEvent */
/** @typedef {import("./state.js").StateEventTable} StateEventTable */
/** @typedef {import("./authorization.js").AuthorizationRules} AuthorizationRules */

/** A set of state events. Indexing by ordinal is several times faster than hashing. */
class EventSet {
  /** @type {StateEvent[]} */
  events = [];

  /** @param {StateEventTable} table @param {StateEvent[]} events */
  constructor(table, events = []) {
    this.flags = new Uint8Array(table.events.length);
    for (const event of events) this.addEvent(event);
  }

  /** @param {StateEvent} event */
  hasEvent(event) {
    return this.flags[event.ordinal] === 1;
  }

  /** @param {StateEvent} event */
  addEvent(event) {
    if (!this.hasEvent(event)) this.events.push(event);
    this.flags[event.ordinal] = 1;
  }
}

/** A key or an auth chain differs among the states exactly if it differs between two consecutive ones. */
function findDifferences(/** @type {StateEventTable} */ table, /** @type {State[]} */ states) {
  /** @type {Set<number>} */
  const conflictedKeys = new Set();
  const conflictedEvents = new EventSet(table);
  const authDifference = new EventSet(table);
  for (let index = 1; index < states.length; index++) {
    visitDifferences(states[index - 1].entries, states[index].entries, (keyIndex, first, second) => {
      conflictedKeys.add(keyIndex);
      if (first !== 0) conflictedEvents.addEvent(table.events[first]);
      if (second !== 0) conflictedEvents.addEvent(table.events[second]);
    });
    visitDifferences(states[index - 1].referenceCounts, states[index].referenceCounts, (ordinal, first, second) => {
      if (first === 0 || second === 0) authDifference.addEvent(table.events[ordinal]);
    });
  }
  return { conflictedKeys, conflictedEvents, authDifference };
}

/**
 * Returns `sources` and the events on the paths of auth events from a source to a target. The search runs
 * forward from the targets first, because an event's auth chain is usually far larger than its descendants.
 * @param {StateEventTable} table @param {StateEvent[]} sources @param {StateEvent[]} targets
 * @param {(event: StateEvent) => boolean} isInAnyAuthChain
 */
function findAuthPaths(table, sources, targets, isInAnyAuthChain) {
  const maxOrdinal = sources.reduce((maximum, source) => Math.max(maximum, source.ordinal), 0);
  const descendants = new EventSet(table, targets);
  for (const event of descendants.events) {
    for (const child of event.authChildren) {
      if (child.ordinal >= maxOrdinal) break;
      if (!descendants.hasEvent(child) && isInAnyAuthChain(child)) descendants.addEvent(child);
    }
  }
  const pathEvents = new EventSet(table, sources);
  for (const event of pathEvents.events) {
    for (const authEvent of event.authEvents) if (descendants.hasEvent(authEvent)) pathEvents.addEvent(authEvent);
  }
  return pathEvents;
}

/** @param {StateEvent[]} events @param {AuthorizationRules} rules */
function sortByPower(events, rules) {
  const indexes = new Map(events.map((event, index) => [event, index]));
  const items = events.map((event) => ({
    event,
    level: rules.getUserLevel(event.levelsEvent?.content, event.sender),
    dependencies: event.authEvents.map((authEvent) => indexes.get(authEvent) ?? -1).filter((index) => index >= 0),
  }));
  return sortTopologically(
    items,
    (index) => items[index].dependencies,
    (first, second) =>
      first.level === second.level ? compareEvents(first.event, second.event) : second.level - first.level,
  ).map((item) => item.event);
}

/**
 * @param {StateEventTable} table @param {AuthorizationRules} rules @param {StateEvent[]} events
 * @param {(event: StateEvent) => boolean} isInAnyAuthChain
 */
function replayLegacyEvents(table, rules, events, isInAnyAuthChain) {
  /** @type {Map<number, StateEvent>} */
  const partialState = new Map();
  /** @param {StateEvent} event */
  function replayEvent(event) {
    const isAuthorized = rules.authorizeEvent(event, (type, stateKey) => {
      const keyIndex = table.getKeyIndex(type, stateKey);
      return (partialState.get(keyIndex) ?? event.authEvents.find((other) => other.keyIndex === keyIndex))?.content;
    });
    if (isAuthorized) partialState.set(event.keyIndex, event);
  }

  const powerClosure = findAuthPaths(
    table,
    events.filter((event) => event.isPowerEvent),
    events.filter((event) => !event.isPowerEvent),
    isInAnyAuthChain,
  );
  const powerEvents = events.filter((event) => powerClosure.hasEvent(event));
  const otherEvents = events.filter((event) => !powerClosure.hasEvent(event));
  sortByPower(powerEvents, rules).forEach(replayEvent);
  sortByMainline(otherEvents, partialState.get(table.getKeyIndex(POWER_LEVELS, ""))).forEach(replayEvent);

  return partialState;
}

/**
 * @param {StateEventTable} table @param {AuthorizationRules} rules @param {State[]} states At least one. @param {boolean} isLegacy
 * @param {() => StateEvent[]} listHistory Returns the accepted state events of the past, without the root.
 */
export function resolveStates(table, rules, states, isLegacy, listHistory) {
  const base = states[states.length - 1];
  const { conflictedKeys, conflictedEvents, authDifference } = findDifferences(table, states);
  /** @param {StateEvent} event */
  const isInAnyAuthChain = (event) =>
    getValue(base.referenceCounts, event.ordinal) > 0 || authDifference.hasEvent(event);
  const fullSet = findAuthPaths(table, conflictedEvents.events, conflictedEvents.events, isInAnyAuthChain);
  for (const event of authDifference.events) fullSet.addEvent(event);

  /** @param {number} keyIndex */
  const getUnconflicted = (keyIndex) => (conflictedKeys.has(keyIndex) ? undefined : table.getEvent(base, keyIndex));
  const replayCausally = () => {
    const replay = new CausalReplay(table, rules, fullSet.events, getUnconflicted);
    const result = replay.replayEvents();
    return replay.rejectedLegacyEvent
      ? new CausalReplay(table, rules, listHistory(), getUnconflicted).replayEvents()
      : result;
  };
  const partialState = isLegacy ? replayLegacyEvents(table, rules, fullSet.events, isInAnyAuthChain) : replayCausally();

  /** @type {Map<number, number>} */
  const changes = new Map();
  for (const keyIndex of [...conflictedKeys, ...partialState.keys()]) {
    const baseOrdinal = getValue(base.entries, keyIndex);
    const ordinal = partialState.get(keyIndex)?.ordinal ?? 0;
    if (!getUnconflicted(keyIndex) && ordinal !== baseOrdinal) changes.set(keyIndex, ordinal);
  }
  return table.updateState(base, changes);
}
