// "Operations" of docs/spec/registers.md.
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, SEAL } from "./event-types.js";
import { isUserLevel, listChangedEntries } from "./level-entries.js";
import { getValue } from "./persistent-array.js";
import { hasEmptyKey } from "./state.js";

/** @typedef {import("./state.js").State} State */
/** @typedef {import("./state.js").StateEvent} StateEvent */
/**
 * @typedef {object} Register
 * @property {number} index
 * @property {string} group A section of the levels (empty for their properties), one of a user's registers, or "key".
 * @property {string} name
 * @property {boolean} isEntry Whether it is an entry of the levels.
 * @property {Operation[]} writes In topological order.
 */
/**
 * @typedef {object} Operation
 * @property {number} index From 1, in topological order.
 * @property {StateEvent} event
 * @property {string} kind A row of the tables of operations, in lower case.
 * @property {Map<Register, number>} values
 * @property {import("./level-entries.js").Entry | undefined} entry
 * @property {State} stateBefore
 * @property {Operation | undefined} senderJoin
 * @property {number} initialLevel
 * @property {boolean} isLate
 */

/** @type {Record<string, Record<string, number>>} */
const MEMBER_WRITES = {
  ban: { presence: 0, invitation: 0, ban: 0 },
  kick: { presence: 0, invitation: 0 },
  unban: { invitation: 3, ban: 1 },
  leave: { presence: 0, invitation: 3 },
  invite: { invitation: 1 },
  knock: { invitation: 2 },
  join: { presence: 1, ban: 2 },
  profile: { profile: 0 },
};
const JOIN_RULE_VALUES = new Map(
  Object.entries({ public: 3, knock: 2, knock_restricted: 2, invite: 1, restricted: 1 }),
);
const ENTRY_GROUPS = ["", "users", "events", "notifications"];

/** @param {Operation | undefined} operation */
export function isRemoval(operation) {
  return operation?.kind === "kick" || operation?.kind === "ban";
}

/** @param {Operation} first @param {Operation} second */
export function compareOrder({ event: first, index: firstIndex }, { event: second, index: secondIndex }) {
  return first === second ? firstIndex - secondIndex : first.depth - second.depth || (first.id < second.id ? -1 : 1);
}

/** @param {StateEvent} event @returns {string} */
function getMemberKind({ sender, stateKey, content, replaced }) {
  const previousMembership = replaced?.content.membership;
  if (content.membership === "join") return previousMembership === "join" ? "profile" : "join";
  if (content.membership !== "leave" || sender === stateKey) return content.membership;
  return previousMembership === "ban" ? "unban" : "kick";
}

/** The operations of all accepted state events of one room, and their registers. */
export class OperationTable {
  /** By index; index 0 is unused. @type {Operation[]} */
  operations = new Array(1);
  /** By the ordinal of their event. @type {Operation[][]} */
  operationsByOrdinal = [];
  /** @type {Map<string, Map<string, Register>>} */
  #registersByGroup = new Map();
  #registerCount = 0;

  /** @param {boolean} hasCorrections */
  constructor(hasCorrections) {
    this.hasCorrections = hasCorrections;
  }

  /** @param {string} group @param {string} name */
  getRegister(group, name) {
    const registers = this.#registersByGroup.get(group) ?? new Map();
    if (!registers.has(name)) {
      const register = { index: this.#registerCount++, group, name, isEntry: ENTRY_GROUPS.includes(group), writes: [] };
      this.#registersByGroup.set(group, registers.set(name, register));
    }
    return /** @type {Register} */ (registers.get(name));
  }

  /** @param {string} type @param {string} stateKey */
  getKeyRegister(type, stateKey) {
    return this.getRegister("key", JSON.stringify([type, stateKey]));
  }

  /** @param {string[]} groups */
  listRegisters(groups = ENTRY_GROUPS) {
    return groups.flatMap((group) => [...(this.#registersByGroup.get(group)?.values() ?? [])]);
  }

  /** @param {State} state @param {Register} register @returns {Operation | undefined} */
  findWinner(state, register) {
    return this.operations[getValue(register.isEntry ? state.entryWinners : state.winners, register.index)];
  }

  /**
   * @param {StateEvent} event @param {State} stateBefore
   * @param {import("./content.js").Content} levels Of `stateBefore`. @param {number} initialLevel
   */
  addOperations(event, stateBefore, levels, initialLevel) {
    const kind = event.type === MEMBER ? getMemberKind(event) : event.type === SEAL ? "seal" : "setting";
    const findCited = (/** @type {string} */ group, name = event.sender) =>
      this.findWinner(stateBefore, this.getRegister(group, name));
    const hasNoJoin = event.type === CREATE || ["join", "knock", "leave"].includes(kind);
    const senderJoin = hasNoJoin ? undefined : findCited("presence");
    const levelSource =
      typeof findCited("users")?.entry?.level === "number" ? findCited("users") : findCited("", "users_default");
    const isLate =
      (kind === "join" && isRemoval(findCited("presence")) && findCited("invitation")?.kind !== "invite") ||
      (senderJoin?.isLate === true && senderJoin.initialLevel >= initialLevel) ||
      (initialLevel < Infinity && levelSource?.isLate === true);
    /** @param {string} operationKind @param {[Register, number][]} values @param {Operation["entry"]} [entry] */
    const addOperation = (operationKind, values, entry) => {
      const fields = { event, stateBefore, senderJoin, initialLevel, isLate, entry };
      const operation = { ...fields, index: this.operations.length, kind: operationKind, values: new Map(values) };
      this.operations.push(operation);
      (this.operationsByOrdinal[event.ordinal] ??= []).push(operation);
      for (const [register] of values) register.writes.push(operation);
    };
    addOperation(kind, this.#listValues(event, kind));
    for (const entry of hasEmptyKey(event, POWER_LEVELS)
      ? listChangedEntries(event.content, levels, this.hasCorrections)
      : []) {
      const value = isUserLevel(entry) ? entry.effectiveLevel : -entry.effectiveLevel;
      addOperation(
        isUserLevel(entry) ? "level" : "threshold",
        [[this.getRegister(entry.section, entry.name), value]],
        entry,
      );
    }
    return this.operationsByOrdinal[event.ordinal];
  }

  /** @param {StateEvent} event @param {string} kind @returns {[Register, number][]} */
  #listValues(event, kind) {
    const { type, stateKey, content } = event;
    if (type === MEMBER) {
      return Object.entries(MEMBER_WRITES[kind]).map(([group, value]) => [this.getRegister(group, stateKey), value]);
    }
    const joinRuleValue = typeof content.join_rule === "string" ? (JOIN_RULE_VALUES.get(content.join_rule) ?? 0) : 1;
    const value = hasEmptyKey(event, JOIN_RULES) ? joinRuleValue : Number(kind === "seal" && content.sealed !== true);
    return [[this.getKeyRegister(type, stateKey), value]];
  }
}
