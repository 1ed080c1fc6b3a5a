// The ranked replay of docs/spec/resolution.md, written from that text alone.
import { getEntry } from "./level-entries.js";
import { appendToList, memoize } from "./collections.js";
import { JOIN_RULES, MEMBER, POWER_LEVELS, SEAL } from "./event-types.js";
import { compareEvents } from "./identifiers.js";
import { addBits, hasBit, removeBits, uniteBits, visitDifferences } from "./persistent-array.js";
import { findDisputedKeys, findRegion } from "./replay-region.js";
import {
  getMembership,
  getStrength,
  hasTarget,
  isIncrease,
  isOwnMemberEvent,
  isRemoval,
  isRestricting,
} from "./restrictions.js";
import { hasEmptyKey } from "./state.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */

const LAST_SEPARATE_ROUND = 7;
const MAX_HEADS = 16;

/** Also orders infinite values. @param {number} first @param {number} second */
const compareNumbers = (first, second) => Number(first > second) - Number(first < second);

/** @param {StateEvent} event @param {StateEvent} other */
const isConcurrent = (event, other) => event !== other && !event.hasAncestor(other) && !other.hasAncestor(event);

/** @param {StateEvent} event @param {StateEvent} other */
function ignoresEvent(event, other) {
  return isConcurrent(event, other) || hasBit(event.stateAfter.canceled, other.ordinal);
}

/** The distinct events that are no ancestor of another. @param {StateEvent[]} events */
function listHeads(events) {
  const ancestors = events.map((event) => event.ancestors).reduce(uniteBits, undefined);
  return [...new Set(events)].filter((event) => !hasBit(ancestors, event.ordinal));
}

/** The events that have none of the others as an ancestor. @param {StateEvent[]} events */
function listRoots(events) {
  /** @type {StateEvent[]} */
  const roots = [];
  for (const event of events.toSorted((first, second) => first.ordinal - second.ordinal)) {
    if (!roots.some((root) => event.hasAncestor(root))) roots.push(event);
  }
  return roots;
}

/**
 * The first event of `lineage` that does not have `event` as an ancestor.
 * @param {StateEvent[]} lineage Each is an ancestor of the one before it. @param {StateEvent} event
 */
function findNewestVisible(lineage, event) {
  let [low, high] = [0, lineage.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    if (lineage[middle].hasAncestor(event)) low = middle + 1;
    else high = middle;
  }
  return lineage.at(low);
}

/** @param {StateEvent[]} events @param {(event: StateEvent) => number} getPriority */
function selectGreatest(events, getPriority) {
  return events
    .toSorted(
      (first, second) => compareNumbers(getPriority(first), getPriority(second)) || compareEvents(first, second),
    )
    .at(-1);
}

export class RankedReplay {
  /** The canceled events of the region. @type {Set<StateEvent>} */
  #canceled = new Set();
  /** The ranks that were lowered. @type {Map<StateEvent, number>} */
  #ranks = new Map();
  /** @type {Set<StateEvent>} */
  #effective = new Set();
  /** By key index. @type {Map<number, StateEvent[]>} */
  #regionByKey = new Map();
  /** The power levels of the region that an event ignores and that can restrict it. @type {(event: StateEvent) => StateEvent[]} */
  #listIgnoredLevels;

  /**
   * @param {import("./state.js").StateEventTable} table @param {import("./restrictions.js").Restrictions} restrictions
   * @param {StateEvent[]} frontierEvents At least two.
   */
  constructor(table, restrictions, frontierEvents) {
    this.table = table;
    this.restrictions = restrictions;
    this.inputs = frontierEvents.map((event) => event.stateAfter);
    const canceled = this.inputs.map((state) => state.canceled).reduce(uniteBits);
    this.region = findRegion(table, frontierEvents, canceled);
    this.disputedKeys = findDisputedKeys(table, this.inputs);
    this.canceledOutside = removeBits(
      canceled,
      this.region.map((event) => event.ordinal),
    );
    for (const event of this.region) appendToList(this.#regionByKey, event.keyIndex, event);
    const listLevels = restrictions.indexLevels(this.region.filter((event) => hasEmptyKey(event, POWER_LEVELS)));
    this.#listIgnoredLevels = memoize((event) => listLevels(event).filter((other) => ignoresEvent(event, other)));
  }

  /** @returns {import("./state.js").State} */
  resolveState() {
    let pending = this.region.filter(isRestricting);
    for (let round = 1; pending.length > 0; round++) {
      this.#runRound(pending, round > LAST_SEPARATE_ROUND);
      pending = pending.filter((event) => !this.#canceled.has(event) && !this.#effective.has(event));
    }
    const keyIndexes = new Set([...this.#regionByKey.keys(), ...this.disputedKeys]);
    for (const { entries } of this.inputs) {
      visitDifferences(this.inputs[0].entries, entries, (keyIndex) => keyIndexes.add(keyIndex));
    }
    const changes = new Map([...keyIndexes].map((keyIndex) => [keyIndex, this.#findWinner(keyIndex)?.ordinal ?? 0]));
    const canceledOrdinals = [...this.#canceled].map((event) => event.ordinal);
    return {
      ...this.table.updateState(this.inputs[0], changes),
      canceled: addBits(this.canceledOutside, canceledOrdinals),
    };
  }

  /** @param {StateEvent[]} pending @param {boolean} takesAll */
  #runRound(pending, takesAll) {
    const roundRank = pending.reduce((rank, event) => Math.max(rank, this.#getRank(event)), -Infinity);
    /** @param {StateEvent} event */
    const isStanding = (event) => this.#isLive(event) && (takesAll || this.#getRank(event) === roundRank);
    const batch = pending.filter(isStanding);
    const listRemainder = () => batch.filter((event) => isStanding(event) && !this.#effective.has(event));
    /**
     * Those of `candidates` that stand after a trial sweep become effective. Returns how many do not.
     * @param {StateEvent[]} candidates @param {boolean} areActive Otherwise they are only admitted.
     */
    const settleEvents = (candidates, areActive) => {
      const [canceled, ranks] = [new Set(this.#canceled), new Map(this.#ranks)];
      this.#runSweep(roundRank, areActive ? candidates : [], candidates);
      const survivors = candidates.filter(isStanding);
      for (const event of survivors) this.#effective.add(event);
      if (areActive && survivors.length === candidates.length) return 0;
      [this.#canceled, this.#ranks] = [canceled, ranks];
      this.#runSweep(roundRank);
      return candidates.length - survivors.length;
    };
    const unsettledCount = settleEvents(batch, true);
    let remainder = listRemainder();
    if (remainder.length > 0 && remainder.length < unsettledCount) {
      settleEvents(remainder, true);
      remainder = listRemainder();
    }
    if (remainder.length === 0) return;
    settleEvents(remainder, false);
    const lastEvents = listRemainder();
    for (const event of lastEvents) this.#effective.add(event);
    if (lastEvents.length > 0) this.#runSweep(roundRank);
  }

  /** @param {number} roundRank @param {StateEvent[]} alsoActive @param {StateEvent[]} alsoAdmitted */
  #runSweep(roundRank, alsoActive = [], alsoAdmitted = []) {
    const { restrictions } = this;
    const active = new Set([...this.#effective, ...alsoActive]);
    const initialWinner =
      alsoActive.length > 0 ? this.#findWinner(this.table.getKeyIndex(POWER_LEVELS, "")) : undefined;
    /** @type {Map<string, StateEvent[]>} */
    const removalsByTarget = new Map();
    for (const event of active) if (isRemoval(event)) appendToList(removalsByTarget, event.stateKey, event);

    /** @param {StateEvent} event */
    const listIgnoredLevels = (event) =>
      this.#getRank(event) < roundRank ? this.#listIgnoredLevels(event).filter((other) => active.has(other)) : [];
    /** Step 3. @param {StateEvent} event */
    const isRestricted = (event) =>
      !isOwnMemberEvent(event) &&
      listIgnoredLevels(event).some((other) => restrictions.forbidsEvent(other, event, this.#getRank(event)));

    // Steps 1 to 3 read no result of another event, so one pass serves them all.
    for (const event of this.region.filter((other) => this.#isLive(other))) {
      if (
        listIgnoredLevels(event).some((other) => restrictions.findDemotedLevel(other, event) < this.#getRank(event))
      ) {
        this.#lowerRank(event, restrictions.getNeed(event));
      }
      const userIds = getMembership(event) === "invite" ? [event.sender, event.stateKey] : [event.sender];
      if (
        userIds.some((userId) => removalsByTarget.get(userId)?.some((other) => ignoresEvent(event, other))) ||
        isRestricted(event)
      ) {
        this.#cancelEvent(event);
      }
    }

    this.#applyWinningLevels(new Set([...active, ...alsoAdmitted]), roundRank, initialWinner);
    this.#authorizeEvents(active, roundRank);
    const canceledCount = this.#canceled.size;
    for (const event of this.region) if (this.#isLive(event) && isRestricted(event)) this.#cancelEvent(event);
    if (this.#canceled.size > canceledCount) this.#authorizeEvents(active, roundRank);
  }

  /** Step 5 of a sweep. @param {Set<StateEvent>} active @param {number} roundRank */
  #authorizeEvents(active, roundRank) {
    const joinRuleList = this.#listWinningLineage(JOIN_RULES);
    for (const event of this.region) {
      if (this.#isLive(event) && !this.#passesAuthorization(event, joinRuleList, active, roundRank)) {
        this.#cancelEvent(event);
      }
    }
  }

  /** The live events of the region in the lineage of a key's winner, newest first. @param {string} type */
  #listWinningLineage(type) {
    const keyIndex = this.table.getKeyIndex(type, "");
    const eventsInRegion = new Set(this.#regionByKey.get(keyIndex));
    return this.#listLiveLineage(this.#findWinner(keyIndex)).filter((event) => eventsInRegion.has(event));
  }

  /**
   * Step 4 of a sweep.
   * @param {Set<StateEvent>} admitted @param {number} roundRank
   * @param {StateEvent | undefined} initialWinner The power levels' winner before a sweep of a round's step 1.
   */
  #applyWinningLevels(admitted, roundRank, initialWinner) {
    const winner = this.#findWinner(this.table.getKeyIndex(POWER_LEVELS, ""));
    const levelList = this.#listWinningLineage(POWER_LEVELS);
    /** @param {StateEvent | undefined} event */
    const isWinning = (event) => event !== undefined && winner?.hasInLineage(event) === true;
    const witnesses = [...admitted].filter(
      (event) =>
        this.#getRank(event) >= roundRank &&
        (isWinning(event.levelsEvent) ||
          (event.levelsEvent !== undefined && initialWinner?.hasInLineage(event.levelsEvent) === true)),
    );
    const admittedList = levelList.filter((other) => admitted.has(other));
    // The loop changes only its current event, and visits ancestors first, so the result for one key is constant.
    const findSource = memoize((/** @type {StateEvent | undefined} */ levelsEvent) => {
      const lostEvents = this.#listLiveLineage(levelsEvent).filter((other) => !isWinning(other));
      return lostEvents.find((other) => this.#getRank(other) >= roundRank) ?? lostEvents.at(-1);
    });
    const listWitnesses = memoize((/** @type {StateEvent} */ source) =>
      listRoots(witnesses.filter((other) => other.hasAncestor(source))),
    );
    for (const event of this.region) {
      if (!this.#isLive(event) || this.#getRank(event) > roundRank) continue;
      const admittedEvent = findNewestVisible(admittedList, event);
      if (!admittedEvent || admittedEvent.sender === event.sender || event.levelsEvent?.hasInLineage(admittedEvent))
        continue;
      const source = findSource(event.levelsEvent);
      const isSpared = source !== undefined && listWitnesses(source).every((other) => other.hasAncestor(event));
      this.#applyLevels(event, admittedEvent, findNewestVisible(levelList, event) ?? admittedEvent, isSpared);
    }
  }

  /**
   * Steps 2 to 4 of the winning levels.
   * @param {StateEvent} event @param {StateEvent} admittedEvent @param {StateEvent} newestEvent
   * @param {boolean} isSpared Whether `event` has lost levels without a witness.
   */
  #applyLevels(event, admittedEvent, newestEvent, isSpared) {
    const { restrictions } = this;
    /** @param {StateEvent | undefined} levelsEvent */
    const getLevel = (levelsEvent) => restrictions.rules.getUserLevel(levelsEvent?.content, event.sender);
    const level = Math.max(getLevel(admittedEvent), getLevel(newestEvent));
    const sharedEvent = event.levelsEvent?.skipLineage((other) => !admittedEvent.hasInLineage(other));
    /** @param {StateEvent | undefined} levelsEvent */
    const hasEntry = (levelsEvent) => getEntry(levelsEvent?.content.users, event.sender) !== undefined;
    /** @param {StateEvent | undefined} levelsEvent */
    const exceedsTarget = (levelsEvent) => restrictions.exceedsTarget(event, this.#getRank(event), levelsEvent);
    const isRevoked =
      (level < getLevel(sharedEvent) &&
        (hasEntry(sharedEvent) || hasEntry(admittedEvent) || !hasEntry(event.levelsEvent))) ||
      (hasTarget(event) && exceedsTarget(sharedEvent) && !exceedsTarget(admittedEvent));
    if (isSpared && !isRevoked) return;
    this.#lowerRank(event, level);
    /** @param {StateEvent} levelsEvent */
    const forbidsEvent = (levelsEvent) =>
      restrictions.withholdsLevel(levelsEvent, event) ||
      (hasTarget(event) &&
        event.levelsEvent !== sharedEvent &&
        ![levelsEvent, sharedEvent].some((other) => restrictions.exceedsTarget(event, getLevel(levelsEvent), other)));
    if (forbidsEvent(admittedEvent) && forbidsEvent(newestEvent)) this.#cancelEvent(event);
  }

  /** Steps 5.1 to 5.4. @param {StateEvent} event @param {StateEvent[]} joinRuleList @param {Set<StateEvent>} active @param {number} roundRank */
  #passesAuthorization(event, joinRuleList, active, roundRank) {
    const { rules } = this.restrictions;
    let isSenderAmbiguous = false;
    const replacements = event.authEvents.map((other) => {
      const replacement = this.#canceled.has(other) ? this.#findReplacement(event, other) : other;
      isSenderAmbiguous ||= replacement === null && other.type === MEMBER && other.stateKey === event.sender;
      return replacement === null ? this.#findFirstLive(other) : replacement;
    });
    /** @param {string} type @param {string} stateKey */
    const readKey = (type, stateKey) =>
      replacements.find((other) => other?.type === type && other.stateKey === stateKey);
    /** @param {StateEvent | undefined} joinRules */
    const isAccepted = (joinRules) =>
      rules.authorizeEvent(event, (type, key) => (type === JOIN_RULES ? joinRules : readKey(type, key))?.content);

    const levelsEvent = readKey(POWER_LEVELS, "");
    if (levelsEvent !== event.levelsEvent)
      this.#lowerRank(event, rules.getUserLevel(levelsEvent?.content, event.sender));
    const memberEvent = readKey(MEMBER, event.sender);
    const isUnchanged = replacements.every((other, index) => other === event.authEvents[index]);
    if (isSenderAmbiguous || (!isUnchanged && !isAccepted(readKey(JOIN_RULES, ""))))
      return this.#getStanding(event, memberEvent) > roundRank;
    if (!["join", "knock"].includes(getMembership(event) ?? "") || getMembership(memberEvent) === "join") return true;

    const visibleRules = joinRuleList.filter((other) => !other.hasAncestor(event));
    const activeRule = visibleRules.find((other) => active.has(other));
    return (
      activeRule === undefined ||
      event.authEvents.some((other) => other.type === JOIN_RULES && other.hasInLineage(activeRule)) ||
      isAccepted(visibleRules[0]) ||
      isAccepted(activeRule) ||
      this.#getStanding(event, memberEvent) >= roundRank
    );
  }

  /** @param {StateEvent} event @param {StateEvent | undefined} memberEvent The sender's, as `event` reads it. */
  #getStanding(event, memberEvent) {
    if (getMembership(event) !== "join") return -Infinity;
    let standing = memberEvent?.isPowerEvent ? -Infinity : this.#getRank(event);
    for (const levelsEvent of this.#regionByKey.get(this.table.getKeyIndex(POWER_LEVELS, "")) ?? []) {
      const change =
        this.#effective.has(levelsEvent) && this.restrictions.getUserChanges(levelsEvent).get(event.sender);
      if (
        change &&
        isIncrease(change) &&
        this.table.getEvent(levelsEvent.stateAfter, event.keyIndex)?.hasInLineage(event)
      ) {
        standing = Math.max(standing, change.newLevel);
      }
    }
    return standing;
  }

  /** Returns undefined if the key is absent, and null if the replacement is ambiguous. @param {StateEvent} event @param {StateEvent} authEvent */
  #findReplacement(event, authEvent) {
    let oldestCanceled = authEvent;
    while (oldestCanceled.replaced && !this.#isLive(oldestCanceled.replaced)) oldestCanceled = oldestCanceled.replaced;
    const ancestors = (this.#regionByKey.get(authEvent.keyIndex) ?? []).filter(
      (other) => event.hasAncestor(other) && !oldestCanceled.hasAncestor(other) && this.#isLive(other),
    );
    const heads = listHeads([oldestCanceled.replaced ?? [], ancestors].flat());
    if (heads.length > MAX_HEADS) return null;
    if (heads.length > 0 && hasEmptyKey(authEvent, POWER_LEVELS)) return this.#selectByRank(heads);
    return selectGreatest(heads, authEvent.type === MEMBER ? getStrength : (other) => this.#getRank(other));
  }

  /** @param {number} keyIndex */
  #findWinner(keyIndex) {
    const fixedEvent = this.#findFixedEvent(keyIndex);
    if (fixedEvent) return fixedEvent;
    const candidates = [
      ...(this.#regionByKey.get(keyIndex) ?? []),
      ...this.inputs.map((state) => this.table.getEvent(state, keyIndex)),
    ].flatMap((event) => this.#findFirstLive(event) ?? []);
    const [first] = candidates;
    if (first === undefined) return undefined;
    const isRanked = hasEmptyKey(first, POWER_LEVELS) || hasEmptyKey(first, JOIN_RULES) || first.type === SEAL;
    return isRanked ? this.#selectByRank(candidates) : selectGreatest(listHeads(candidates), getStrength);
  }

  /** The winner of the power levels, the join rules or a seal. @param {StateEvent[]} candidates At least one. */
  #selectByRank(candidates) {
    const isLevels = hasEmptyKey(candidates[0], POWER_LEVELS);
    /** @param {StateEvent} event */
    const countDemotion = (event) => Number(this.restrictions.hasDemotion(event));
    return this.#listLiveLineage(...candidates)
      .sort(
        (left, right) =>
          compareNumbers(this.#getRank(right), this.#getRank(left)) ||
          (isLevels ? left.lineageLength - right.lineageLength : 0) ||
          countDemotion(right) - countDemotion(left) ||
          compareEvents(right, left),
      )
      .reduce((present, event) =>
        (isLevels ? event.hasInLineage(present) : event.hasAncestor(present)) ? event : present,
      );
  }

  /** @param {number} keyIndex */
  #findFixedEvent(keyIndex) {
    if (this.disputedKeys.has(keyIndex)) return undefined;
    const event = this.table.getEvent(this.inputs[0], keyIndex);
    return this.inputs.every((state) => this.table.getEvent(state, keyIndex) === event) ? event : undefined;
  }

  /** The distinct live events of the lineages of `starts`, for one start newest first. @param {(StateEvent | undefined)[]} starts */
  #listLiveLineage(...starts) {
    /** @type {Set<StateEvent>} */
    const events = new Set();
    for (const start of starts)
      for (let event = start; event && !events.has(event); event = event.replaced) events.add(event);
    return [...events].filter((event) => this.#isLive(event));
  }

  /** @param {StateEvent | undefined} start */
  #findFirstLive(start) {
    let event = start;
    while (event && !this.#isLive(event)) event = event.replaced;
    return event;
  }

  /** @param {StateEvent} event */
  #isLive(event) {
    return !this.#canceled.has(event) && !hasBit(this.canceledOutside, event.ordinal);
  }

  /** @param {StateEvent} event */
  #cancelEvent(event) {
    if (!this.#effective.has(event) && this.#findFixedEvent(event.keyIndex) !== event) this.#canceled.add(event);
  }

  /** @param {StateEvent} event */
  #getRank(event) {
    return this.#ranks.get(event) ?? this.restrictions.getStartingRank(event);
  }

  /** @param {StateEvent} event @param {number} rank */
  #lowerRank(event, rank) {
    this.#ranks.set(event, Math.min(rank, this.#getRank(event)));
  }
}
