// State frontiers and verdicts, as docs/spec/permissions.md defines them.
import { AuthorizationRules, authorizeRoot } from "./authorization.js";
import { CausalReplay } from "./causal-replay.js";
import { parseValidContent } from "./content.js";
import { POWER_LEVELS } from "./event-types.js";
import { addBits, hasBit, uniteBits } from "./persistent-array.js";
import { RankedReplay } from "./ranked-replay.js";
import { RegisterResolver } from "./register-resolution.js";
import { findDisputedKeys } from "./replay-region.js";
import { Restrictions } from "./restrictions.js";
import { EMPTY_STATE, StateEventTable } from "./state.js";
import { resolveStates } from "./state-resolution.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */
/**
 * @typedef {object} Frontier
 * @property {number} serial Unique in the room.
 * @property {StateEvent[]} events By ascending ordinal.
 * @property {import("./persistent-array.js").PersistentArray} ancestors The ordinals of the events' proper ancestors.
 * @property {boolean} isLegacy Whether it precedes or follows a legacy event.
 * @property {import("./state.js").State | undefined} state Resolved on first use.
 */
/** @typedef {{id: string, format?: number, timestamp: number, sender: string, type: string, stateKey: string | null, content: string | null}} EventFields */

/** @type {Frontier} */
export const EMPTY_FRONTIER = { serial: 0, events: [], ancestors: undefined, isLegacy: true, state: EMPTY_STATE };

/** Whether `event` is in the frontier or is an ancestor of it. @param {Frontier} frontier @param {StateEvent} event */
export function includesEvent(frontier, event) {
  return hasBit(frontier.ancestors, event.ordinal) || frontier.events.includes(event);
}

/** @param {Frontier} frontier */
function requiresFullReplay(frontier) {
  return !frontier.isLegacy && frontier.events.some((event) => event.isLegacy);
}

export class StateGraph {
  table = new StateEventTable();
  /** Undefined until a root is accepted. @type {AuthorizationRules | undefined} */
  rules;
  /** Defined in a room of the register version. @type {RegisterResolver | undefined} */
  registers;
  resolutionCount = 0;
  #frontierCount = 0;
  /** @type {Restrictions | undefined} */
  #restrictions;
  /** @type {Map<string, Frontier>} */
  #frontiersByOrdinals = new Map();
  /** @type {Map<string, Frontier>} */
  #frontiersByInputs = new Map();

  /** The frontier of an event, from the frontiers after the events that it cites. @param {Frontier[]} inputs */
  mergeFrontiers(inputs) {
    if (inputs.every((input) => input === inputs[0])) return inputs[0] ?? EMPTY_FRONTIER;
    const distinct = [...new Set(inputs)].sort((first, second) => second.serial - first.serial);
    const key = distinct.map((input) => input.serial).join();
    let frontier = this.#frontiersByInputs.get(key);
    if (frontier === undefined) {
      const ancestors = distinct.reduce((union, input) => uniteBits(union, input.ancestors), EMPTY_FRONTIER.ancestors);
      const events = [...new Set(distinct.flatMap((input) => input.events))]
        .filter((event) => !hasBit(ancestors, event.ordinal))
        .sort((first, second) => first.ordinal - second.ordinal);
      frontier = this.#internFrontier(
        events,
        ancestors,
        distinct.every((input) => input.isLegacy),
      );
      this.#frontiersByInputs.set(key, frontier);
    }
    return frontier;
  }

  /** The frontier before an event of `format` whose cited events' frontiers merge to `merged`. @param {Frontier} merged */
  getFrontierBefore(merged, format = 2) {
    return format === 1 || !merged.isLegacy || merged === EMPTY_FRONTIER
      ? merged
      : this.#internFrontier(merged.events, merged.ancestors, false);
  }

  /** The events of `frontier` and their ancestors, in topological order. @param {Frontier} frontier */
  listHistory(frontier) {
    return this.table.events.filter((event) => includesEvent(frontier, event));
  }

  /** Whether `event` is outside the past of `frontier`, or legacy resolution has dropped it. @param {Frontier} frontier @param {StateEvent} event */
  ignoresEvent(frontier, event) {
    return (
      !includesEvent(frontier, event) ||
      (frontier.isLegacy && !this.getStateEvent(frontier, event.type, event.stateKey)?.hasInLineage(event))
    );
  }

  /** @param {StateEvent[]} events @param {Frontier["ancestors"]} ancestors @param {boolean} isLegacy */
  #internFrontier(events, ancestors, isLegacy) {
    const key = [isLegacy, ...events.map((event) => event.ordinal)].join();
    let frontier = this.#frontiersByOrdinals.get(key);
    if (frontier === undefined) {
      const state = events.length === 1 && events[0].isLegacy === isLegacy ? events[0].stateAfter : undefined;
      frontier = { serial: ++this.#frontierCount, events, ancestors, isLegacy, state };
      this.#frontiersByOrdinals.set(key, frontier);
    }
    return frontier;
  }

  /** @param {Frontier} frontier */
  getState(frontier) {
    const rules = /** @type {AuthorizationRules} */ (this.rules);
    if (frontier.state === undefined && this.registers) {
      frontier.state = this.registers.resolveFrontier(frontier);
      this.resolutionCount++;
    } else if (frontier.state === undefined && rules.isRanked) {
      this.#restrictions ??= new Restrictions(rules);
      frontier.state = new RankedReplay(this.table, this.#restrictions, frontier.events).resolveState();
      this.resolutionCount++;
    } else if (frontier.state === undefined && requiresFullReplay(frontier)) {
      const [root, ...history] = this.listHistory(frontier);
      const resolved = new CausalReplay(this.table, rules, history, () => undefined).replayEvents();
      const changes = new Map([...resolved].map(([keyIndex, event]) => [keyIndex, event.ordinal]));
      frontier.state = this.table.updateState(root.stateAfter, changes);
    } else if (frontier.state === undefined) {
      const states = frontier.events.map((event) => event.stateAfter);
      frontier.state = resolveStates(this.table, rules, states, frontier.isLegacy, () =>
        this.listHistory(frontier).slice(1),
      );
      this.resolutionCount++;
    }
    return frontier.state;
  }

  /** Resolves the frontier only if the key is conflicted or, in the ranked replay, not fixed. @param {Frontier} frontier @param {string} type @param {string} stateKey */
  getStateEvent(frontier, type, stateKey) {
    const keyIndex = this.table.getKeyIndex(type, stateKey);
    if (keyIndex === 0) return undefined;
    if (frontier.state === undefined && !this.registers && !requiresFullReplay(frontier)) {
      const inputs = frontier.events.map((event) => event.stateAfter);
      const first = this.table.getEvent(inputs[0], keyIndex);
      if (
        first &&
        inputs.every((state) => this.table.getEvent(state, keyIndex) === first) &&
        !findDisputedKeys(this.table, inputs).has(keyIndex)
      ) {
        return first;
      }
    }
    return this.table.getEvent(this.getState(frontier), keyIndex);
  }

  /** The power levels of the state at `frontier`. @param {Frontier} frontier */
  getLevels(frontier) {
    return (
      this.registers?.getLevels(this.getState(frontier)) ?? this.getStateEvent(frontier, POWER_LEVELS, "")?.content
    );
  }

  /** The power levels of the states before and after a power levels event. @param {StateEvent} event */
  getLevelsAround(event) {
    return {
      before: this.registers?.getLevels(event.stateBefore) ?? event.replaced?.content,
      after: this.registers?.getLevels(event.stateAfter) ?? event.content,
    };
  }

  /** @param {Frontier} frontier @returns {import("./authorization.js").StateLookup} */
  #createLookup(frontier) {
    return (type, stateKey) =>
      type === POWER_LEVELS ? this.getLevels(frontier) : this.getStateEvent(frontier, type, stateKey)?.content;
  }

  /**
   * Authorizes an event that has a sender. The first event must be the root.
   * @param {EventFields} event @param {Frontier} frontier
   * @returns {Frontier | null} The frontier after the event, or null if it is rejected.
   */
  applyEvent({ id, format, timestamp, sender, type, stateKey, content: contentText }, frontier) {
    const content = stateKey === null ? {} : parseValidContent(contentText);
    if (content === null) return null;
    const followsRootOnly = frontier.events.length === 1 && frontier.events[0].ordinal === 1;
    const candidate = { id, timestamp, sender, type, stateKey, content, followsRootOnly };
    if (this.rules === undefined) {
      if (!authorizeRoot(content)) return null;
      this.rules = new AuthorizationRules(sender, content);
      if (this.rules.hasRegisters) this.registers = new RegisterResolver(this.rules);
    } else if (!this.rules.authorizeEvent(candidate, this.#createLookup(frontier))) {
      return null;
    }
    if (stateKey === null) return frontier;
    const event = this.table.addEvent({ ...candidate, stateKey }, this.getState(frontier));
    const ordinals = frontier.events.map((ancestor) => ancestor.ordinal);
    event.ancestors = addBits(frontier.ancestors, ordinals);
    event.parents = frontier.events;
    event.isLegacy = format === 1 && frontier.isLegacy && !this.rules.isRanked && !this.registers;
    event.depth = 1 + Math.max(0, ...frontier.events.map((parent) => parent.depth));
    event.stateAfter =
      this.registers?.applyEvent(event, event.stateBefore) ??
      this.table.updateState(event.stateBefore, new Map([[event.keyIndex, event.ordinal]]));
    return this.#internFrontier([event], event.ancestors, event.isLegacy);
  }
}
