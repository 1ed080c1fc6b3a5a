// The causal replay of docs/spec/resolution.md.
import { JOIN_RULES, MEMBER, POWER_LEVELS } from "./event-types.js";
import { compareEvents } from "./identifiers.js";
import { sortByMainline } from "./mainline.js";
import { hasBit, uniteBits } from "./persistent-array.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */
/** @typedef {{event: StateEvent, group: number, rank: number, deferralCount: number}} QueueEntry */

const MAX_DEFERRALS = 4;

/** @param {QueueEntry} first @param {QueueEntry} second */
function compareEntries(first, second) {
  if (first.group !== second.group) return first.group - second.group;
  return first.rank === second.rank ? compareEvents(first.event, second.event) : second.rank - first.rank;
}

export class CausalReplay {
  /** @type {Set<StateEvent>} */
  #visited = new Set();
  /** @type {Set<StateEvent>} */
  #decided = new Set();
  /** @type {Set<StateEvent>} */
  #rejected = new Set();
  /** By key index. @type {Map<number, StateEvent>} */
  #partialState = new Map();
  /** By key index, the ancestors of the events written to it. @type {Map<number, StateEvent["ancestors"]>} */
  #writtenPasts = new Map();
  /** Whether a legacy event was rejected, even provisionally. */
  rejectedLegacyEvent = false;

  /**
   * @param {import("./state.js").StateEventTable} table @param {import("./authorization.js").AuthorizationRules} rules
   * @param {StateEvent[]} events The full conflicted set.
   * @param {(keyIndex: number) => StateEvent | undefined} getUnconflicted
   */
  constructor(table, rules, events, getUnconflicted) {
    this.table = table;
    this.rules = rules;
    this.events = new Set(events);
    this.getUnconflicted = getUnconflicted;
    this.commonLevels = events
      .filter((event) => event.keyIndex === table.getKeyIndex(POWER_LEVELS, ""))
      .flatMap(({ replaced }) => (replaced && !this.events.has(replaced) ? replaced : []))
      .sort((first, second) => first.lineageLength - second.lineageLength || compareEvents(first, second))
      .at(-1);
  }

  /** Returns the partial state. */
  replayEvents() {
    this.#replayPowerEvents();
    this.#visited.clear();
    this.#rejected = new Set([...this.#rejected].filter((event) => event.isPowerEvent));
    const otherEvents = [...this.events].filter((event) => !event.isPowerEvent);
    const levelsEvent = this.#getCurrentEvent(this.table.getKeyIndex(POWER_LEVELS, ""));
    for (const event of sortByMainline(otherEvents, levelsEvent)) this.#visitEvent(event, false);
    return this.#partialState;
  }

  #replayPowerEvents() {
    const { table, rules } = this;
    const powerEvents = [...this.events].filter((event) => event.isPowerEvent);
    const readKeys = new Set(powerEvents.map((event) => table.getKeyIndex(MEMBER, event.sender)));
    readKeys.add(table.getKeyIndex(POWER_LEVELS, "")).add(table.getKeyIndex(JOIN_RULES, ""));
    // Descending, so that the next entry is the last.
    const queue = powerEvents
      .map((event) => ({
        event,
        group: readKeys.has(event.keyIndex) ? 0 : 1,
        rank: rules.getUserLevel(event.levelsEvent?.content, event.sender),
        deferralCount: 0,
      }))
      .sort((first, second) => compareEntries(second, first));
    for (let entry = queue.pop(); entry; entry = queue.pop()) {
      const { event, rank, deferralCount } = entry;
      if (this.#visited.has(event)) continue;
      const level = rules.getUserLevel(this.#readKey(event, POWER_LEVELS, "")?.content, event.sender);
      if (level < rank && deferralCount < MAX_DEFERRALS) {
        const deferred = { ...entry, rank: level, deferralCount: deferralCount + 1 };
        queue.splice(queue.findLastIndex((other) => compareEntries(other, deferred) > 0) + 1, 0, deferred);
      } else {
        this.#visitEvent(event, true);
      }
    }
  }

  /** @param {StateEvent} start @param {boolean} isPowerPhase */
  #visitEvent(start, isPowerPhase) {
    const stack = [{ event: start, isEntered: false }];
    for (let frame = stack.pop(); frame; frame = stack.pop()) {
      const { event, isEntered } = frame;
      if (isEntered) {
        if (!this.#decided.has(event)) this.#replayEvent(event, !isPowerPhase || event.isPowerEvent);
        if (!this.#rejected.has(event) || !event.replaced) continue;
        this.events.add(event.replaced);
        stack.push({ event: event.replaced, isEntered: false });
      } else if (this.events.has(event) && !this.#visited.has(event)) {
        this.#visited.add(event);
        stack.push({ event, isEntered: true });
        for (const authEvent of event.authEvents.toReversed()) stack.push({ event: authEvent, isEntered: false });
      }
    }
  }

  /** @param {StateEvent} event @param {boolean} isFinal */
  #replayEvent(event, isFinal) {
    const isAccepted =
      this.getUnconflicted(event.keyIndex) === event ||
      (this.#authorizeEvent(event, event.content) && !this.#discardsProtectedLevels(event));
    this.rejectedLegacyEvent ||= !isAccepted && event.isLegacy;
    if (!isAccepted) this.#rejected.add(event);
    if (isFinal) this.#decided.add(event);
    const writtenPast = this.#writtenPasts.get(event.keyIndex);
    if (isFinal && isAccepted && !hasBit(writtenPast, event.ordinal)) {
      this.#partialState.set(event.keyIndex, event);
      this.#writtenPasts.set(event.keyIndex, uniteBits(writtenPast, event.ancestors));
    }
  }

  /** @param {StateEvent} event @param {StateEvent["content"]} content */
  #authorizeEvent(event, content) {
    return this.rules.authorizeEvent(
      { ...event, content },
      (type, stateKey) => this.#readKey(event, type, stateKey)?.content,
    );
  }

  /** Whether the sender may not restore the last power levels that `event` shares with those it reads. @param {StateEvent} event */
  #discardsProtectedLevels(event) {
    if (event.keyIndex !== this.table.getKeyIndex(POWER_LEVELS, "")) return false;
    const shared = this.#readKey(event, POWER_LEVELS, "")?.skipLineage((other) => !event.hasInLineage(other));
    // The rules cache a verdict by the identity of the content, so another sender needs a copy.
    return shared !== undefined && !this.#authorizeEvent(event, { ...shared.content });
  }

  /** @param {StateEvent} event @param {string} type @param {string} stateKey */
  #readKey(event, type, stateKey) {
    const keyIndex = this.table.getKeyIndex(type, stateKey);
    const own = this.#skipRejected(event.authEvents.find((other) => other.keyIndex === keyIndex));
    const candidate = this.#skipRejected(
      this.#getCurrentEvent(keyIndex)?.skipLineage((other) => other === event || other.hasAncestor(event)),
    );
    return !candidate || own?.hasAncestor(candidate) ? own : candidate;
  }

  /** @param {number} keyIndex */
  #getCurrentEvent(keyIndex) {
    const common = this.commonLevels?.keyIndex === keyIndex ? this.commonLevels : undefined;
    return this.getUnconflicted(keyIndex) ?? this.#partialState.get(keyIndex) ?? common;
  }

  /** @param {StateEvent | undefined} event */
  #skipRejected(event) {
    while (event && this.#rejected.has(event)) event = event.replaced;
    return event;
  }
}
