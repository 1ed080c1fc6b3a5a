// "Resolution" and "The state" of docs/spec/registers.md.
import { MEMBER } from "./event-types.js";
import { addBits, getValue, intersectBits, listBits, setValues } from "./persistent-array.js";
import { checkOperation, createReader, outranksInheritedLevel } from "./register-check.js";
import { compareOrder, OperationTable } from "./register-operations.js";

/** @typedef {import("./persistent-array.js").PersistentArray} PersistentArray */
/** @typedef {import("./register-operations.js").Operation} Operation */
/** @typedef {import("./register-operations.js").Register} Register */
/** @typedef {import("./register-check.js").Status} Status */
/** @typedef {import("./state.js").State} State */
/** @typedef {{operation: Operation, level: number, phase: number, isConfirmation: boolean, claimant?: Operation}} QueueItem */
/** @typedef {{status: Status, item: QueueItem}} Decision */
/**
 * @typedef {object} Resolution
 * @property {PersistentArray} history The ordinals of its events.
 * @property {number} eventCount
 * @property {PersistentArray} decisionIndexes By the index of the operation.
 */

const MAX_CACHED_LEVELS = 256;
/** @type {Resolution} */
const EMPTY_RESOLUTION = { history: undefined, eventCount: 0, decisionIndexes: undefined };

/** @param {Operation} operation @param {number} level @param {boolean} hasCorrections @returns {QueueItem} */
function createItem(operation, level, hasCorrections) {
  const { kind, entry, event } = operation;
  let phase = kind === "join" ? 1 : 3;
  if (kind === "level" && (hasCorrections ? entry?.effectiveLevel : entry?.level) === level) phase = 0;
  if (kind === "level" && entry?.name === event.sender) phase = 2;
  return { operation, level, phase: operation.isLate ? 4 : phase, isConfirmation: false };
}

/** @param {QueueItem} first @param {QueueItem} second */
function compareItems(first, second) {
  if (first.level !== second.level) return second.level - first.level;
  return (
    first.phase - second.phase ||
    compareOrder(first.operation, second.operation) ||
    Number(second.isConfirmation) - Number(first.isConfirmation) ||
    (first.claimant?.index ?? 0) - (second.claimant?.index ?? 0)
  );
}

/** @param {QueueItem[]} queue Sorted, with the first item last. @param {QueueItem} item */
function insertItem(queue, item) {
  queue.splice(queue.findLastIndex((other) => compareItems(other, item) > 0) + 1, 0, item);
}

export class RegisterResolver {
  /** Index 0 stands for no decision. @type {Decision[]} */
  #decisions = new Array(1);
  /** By `entryWinners`. @type {Map<PersistentArray, import("./content.js").Content>} */
  #cachedLevels = new Map();
  /** @type {Map<import("./state-graph.js").Frontier, Resolution | undefined>} */
  #finalResolutions = new Map();
  #rules;

  /** @param {import("./authorization.js").AuthorizationRules} rules */
  constructor(rules) {
    this.#rules = rules;
    this.table = new OperationTable(rules.hasCorrections);
  }

  /** @param {State} state */
  listEntryWinners(state) {
    return this.table.listRegisters().flatMap((register) => this.table.findWinner(state, register) ?? []);
  }

  /** @param {State} state */
  getLevels(state) {
    let levels = this.#cachedLevels.get(state.entryWinners);
    if (levels) return levels;
    levels = {};
    for (const { entry } of this.listEntryWinners(state)) {
      if (!entry || entry.level === null) continue;
      const section = entry.section ? (levels[entry.section] ??= {}) : levels;
      Object.defineProperty(section, entry.name, { value: entry.level, enumerable: true });
    }
    if (this.#cachedLevels.size >= MAX_CACHED_LEVELS) this.#cachedLevels.clear();
    this.#cachedLevels.set(state.entryWinners, levels);
    return levels;
  }

  /** Adds the operations of an accepted event, and returns the state after it. @param {import("./state.js").StateEvent} event @param {State} stateBefore */
  applyEvent(event, stateBefore) {
    const levels = this.getLevels(stateBefore);
    const operations = this.table.addOperations(
      event,
      stateBefore,
      levels,
      this.#rules.getUserLevel(levels, event.sender),
    );
    /** @type {Map<Register, Operation>} */
    const winners = new Map();
    for (const operation of operations)
      for (const register of operation.values.keys()) winners.set(register, operation);
    return this.#updateState(stateBefore, winners, stateBefore.resolution);
  }

  /**
   * Resolves a frontier. An operation reads nothing that follows it, so one that precedes all new and changed operations
   * keeps the decision of an earlier resolution, and the queue holds only the others.
   * @param {import("./state-graph.js").Frontier} frontier @param {boolean} reusesDecisions False gives the literal rules.
   */
  resolveFrontier(frontier, reusesDecisions = true) {
    const countEvents = (/** @type {State} */ state) => state.resolution?.eventCount ?? 0;
    const [baseState] = frontier.events
      .map((event) => event.stateAfter)
      .sort((first, second) => countEvents(second) - countEvents(first));
    const base = (reusesDecisions && baseState.resolution) || EMPTY_RESOLUTION;
    const history = addBits(
      frontier.ancestors,
      frontier.events.map((event) => event.ordinal),
    );
    const listOperations = (/** @type {PersistentArray} */ excluded) =>
      listBits(history, excluded).flatMap((ordinal) => this.table.operationsByOrdinal[ordinal]);
    let fixedOrdinals = base.history;
    /** @type {Map<Operation, Decision>} */
    let decisions = new Map();
    let changed = listOperations(fixedOrdinals);
    for (let replayedCount = 0; ;) {
      for (const { event } of [...changed, ...this.#listClaimedJoins(decisions, base)])
        fixedOrdinals = intersectBits(fixedOrdinals, event.ancestors);
      const operations = listOperations(fixedOrdinals);
      if (operations.length === replayedCount) break;
      replayedCount = operations.length;
      decisions = this.#runQueue(operations, base);
      changed = this.#listChanged(decisions, base);
    }
    const decisionIndexes = new Map(
      changed.map((operation) => [
        operation.index,
        this.#decisions.push(/** @type {Decision} */ (decisions.get(operation))) - 1,
      ]),
    );
    const resolution = {
      history,
      eventCount: base.eventCount + listBits(history, base.history).length,
      decisionIndexes: setValues(base.decisionIndexes, decisionIndexes),
    };
    const registers = new Set(changed.flatMap((operation) => [...operation.values.keys()]));
    return this.#updateState(
      baseState,
      new Map([...registers].map((register) => [register, this.#selectWinner(register, resolution)])),
      resolution,
    );
  }

  /** @param {import("./state-graph.js").Frontier} frontier @returns {import("./register-check.js").Snapshot} */
  getFinalSnapshot(frontier) {
    const resolution = this.#finalResolutions.get(frontier) ?? this.resolveFrontier(frontier).resolution;
    this.#finalResolutions.set(frontier, resolution);
    return this.#createSnapshot((operation) => this.#findDecision(resolution, operation)?.status ?? "undecided");
  }

  /** @param {(operation: Operation) => Status} getStatus */
  #createSnapshot(getStatus) {
    return { table: this.table, creators: this.#rules.creators, getStatus, standingResults: new Map() };
  }

  /** @param {Resolution | undefined} resolution @param {Operation} operation @returns {Decision | undefined} */
  #findDecision(resolution, operation) {
    return this.#decisions[getValue(resolution?.decisionIndexes, operation.index)];
  }

  /** The operations whose decisions differ from `base`, and the joins that they confirmed there. @param {Map<Operation, Decision>} decisions @param {Resolution} base */
  #listChanged(decisions, base) {
    return [...decisions].flatMap(([operation, { status, item }]) => {
      const former = this.#findDecision(base, operation);
      if (former?.status === status && compareItems(former.item, item) === 0) return [];
      const confirmation = former && this.#findConfirmation(former);
      return confirmation ? [operation, confirmation.operation] : operation;
    });
  }

  /** The joins that a claim of a replayed operation decided in `base`. @param {Map<Operation, Decision>} decisions @param {Resolution} base */
  #listClaimedJoins(decisions, base) {
    return [...decisions.keys()].flatMap((operation) =>
      operation.senderJoin && this.#findDecision(base, operation.senderJoin)?.item.claimant === operation
        ? operation.senderJoin
        : [],
    );
  }

  /** @param {Operation} claimant @returns {QueueItem[]} */
  #listClaims(claimant) {
    const { senderJoin: join, event, stateBefore, initialLevel: level, isLate } = claimant;
    if (!join || level === Infinity) return [];
    const hasNewLevel = [
      this.table.getRegister("users", event.sender),
      this.table.getRegister("", "users_default"),
    ].some(
      (register) => this.table.findWinner(stateBefore, register) !== this.table.findWinner(join.stateBefore, register),
    );
    return hasNewLevel ? [{ operation: join, level, phase: isLate ? 4 : 1, isConfirmation: false, claimant }] : [];
  }

  /** @param {Operation[]} operations @param {Resolution} base Has the decisions of all other operations. */
  #runQueue(operations, base) {
    const { hasCorrections } = this.table;
    const replayed = new Set(operations);
    /** @type {Map<Operation, Decision>} */
    const decisions = new Map();
    for (const operation of operations.filter(({ kind }) => kind === "leave")) {
      decisions.set(operation, {
        status: "valid",
        item: { operation, level: Infinity, phase: -1, isConfirmation: false },
      });
    }
    const queue = operations
      .flatMap((operation) => [
        createItem(operation, operation.initialLevel, hasCorrections),
        ...this.#listClaims(operation),
      ])
      .sort(compareItems)
      .reverse();
    while (queue.length > 0) {
      const item = /** @type {QueueItem} */ (queue.pop());
      const snapshot = this.#createSnapshot((operation) => {
        if (replayed.has(operation) || decisions.has(operation)) return decisions.get(operation)?.status ?? "undecided";
        const decision = this.#findDecision(base, operation);
        return decision && compareItems(decision.item, item) <= 0 ? decision.status : "undecided";
      });
      const { operation, level, isConfirmation, claimant } = item;
      if (snapshot.getStatus(operation) !== "undecided") continue;
      const minLevel = isConfirmation
        ? level
        : Math.min(level, createReader(snapshot, claimant ?? operation).getSenderLevel(true));
      let status = checkOperation(snapshot, claimant ?? operation, minLevel);
      if (status !== "canceled" && minLevel < level) {
        insertItem(queue, claimant ? { ...item, level: minLevel } : createItem(operation, minLevel, hasCorrections));
        continue;
      }
      if (claimant) {
        if (status !== "canceled") decisions.set(operation, { status: "valid", item });
        continue;
      }
      if (hasCorrections && status !== "canceled") status = checkOperation(snapshot, operation, level, "final");
      else if (status === "valid" && !outranksInheritedLevel(snapshot, operation, level)) status = "canceled";
      decisions.set(operation, { status, item });
      const confirmation = this.#findConfirmation({ status, item });
      if (confirmation) insertItem(queue, confirmation);
    }
    return decisions;
  }

  /** @param {Decision} decision @returns {QueueItem | undefined} */
  #findConfirmation({ status, item }) {
    const { entry, stateBefore } = item.operation;
    if (status !== "valid" || entry?.section !== "users" || entry.level === null) return undefined;
    const join = this.table.findWinner(stateBefore, this.table.getRegister("presence", entry.name));
    if (join?.kind !== "join" || (entry.level >= item.level && item.phase !== 0)) return undefined;
    return { operation: join, level: entry.level, phase: 1, isConfirmation: true };
  }

  /** @param {Register} register @param {Resolution} resolution @returns {Operation | undefined} */
  #selectWinner(register, resolution) {
    /** @type {Operation[]} */
    const heads = [];
    for (const write of register.writes.toReversed()) {
      if (heads.some((head) => head.event.hasAncestor(write.event))) continue;
      if (this.#findDecision(resolution, write)?.status === "valid") heads.push(write);
    }
    const minValue = Math.min(...heads.map((head) => head.values.get(register) ?? 0));
    return heads
      .filter((head) => head.values.get(register) === minValue)
      .sort(compareOrder)
      .at(-1);
  }

  /** @param {State} previous @param {Map<Register, Operation | undefined>} winners @param {Resolution | undefined} resolution */
  #updateState(previous, winners, resolution) {
    const selectChanges = (/** @type {boolean} */ isEntry) =>
      new Map(
        [...winners]
          .filter(([register]) => register.isEntry === isEntry)
          .map(([register, winner]) => [register.index, winner?.index ?? 0]),
      );
    /** @type {State} */
    const state = {
      ...previous,
      resolution,
      winners: setValues(previous.winners, selectChanges(false)),
      entryWinners: setValues(previous.entryWinners, selectChanges(true)),
    };
    const ordinalsByKey = new Map();
    for (const [register, winner] of [...winners].filter(([{ isEntry }]) => !isEntry)) {
      const { type, stateKey, keyIndex } = register.writes[0].event;
      ordinalsByKey.set(keyIndex, (type === MEMBER ? this.#selectMember(state, stateKey) : winner)?.event.ordinal ?? 0);
    }
    return { ...state, entries: setValues(previous.entries, ordinalsByKey) };
  }

  /** @param {State} state @param {string} userId */
  #selectMember(state, userId) {
    const [presence, invitation, ban, profile] = ["presence", "invitation", "ban", "profile"].map((group) =>
      this.table.findWinner(state, this.table.getRegister(group, userId)),
    );
    if (ban?.kind === "ban") return ban;
    if (presence?.kind === "join") return profile && compareOrder(profile, presence) > 0 ? profile : presence;
    if (invitation?.kind === "invite" || invitation?.kind === "knock") return invitation;
    return [presence, invitation, ban]
      .flatMap((winner) => (winner && ["leave", "kick", "unban"].includes(winner.kind) ? winner : []))
      .sort(compareOrder)
      .at(-1);
  }
}
