// P6: a merge undoes a change only because of a concurrent change. Independent of the resolution algorithm.
import { appendToList } from "./collections.js";
import { formatId } from "./identifiers.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */

/**
 * Returns the uncontested events (docs/spec/resolution.md) that depend on no reset, and whose key the state of `frontier`
 * maps neither to them nor to a descendant.
 * @param {import("./state-graph.js").StateGraph} graph @param {import("./state-graph.js").Frontier} frontier
 */
export function findUndoneChanges(graph, frontier) {
  const { table, rules } = graph;
  const history = graph.listHistory(frontier);
  const state = graph.getState(frontier);
  /** @type {Map<number, StateEvent[]>} */
  const eventsByKey = new Map();
  for (const event of history) appendToList(eventsByKey, event.keyIndex, event);
  /** @type {Set<StateEvent | undefined>} */
  const contested = new Set();
  /** @type {Set<StateEvent>} */
  const resetDependent = new Set();

  /** @param {StateEvent} event @param {number} keyIndex */
  function listCandidates(event, keyIndex) {
    let oldest = event.authEvents.find((other) => other.keyIndex === keyIndex);
    while (oldest && (contested.has(oldest) || resetDependent.has(oldest))) oldest = oldest.replaced;
    const candidates = (eventsByKey.get(keyIndex) ?? []).filter(
      (other) => event.hasAncestor(other) && !oldest?.hasAncestor(other),
    );
    return oldest ? candidates : [undefined, ...candidates];
  }

  /** @param {StateEvent} event @param {number[]} keyIndexes @param {(StateEvent | undefined)[]} chosen @returns {boolean} */
  function isAlwaysAuthorized(event, [keyIndex, ...otherIndexes], chosen) {
    if (keyIndex !== undefined) {
      return listCandidates(event, keyIndex).every((other) =>
        isAlwaysAuthorized(event, otherIndexes, [...chosen, other]),
      );
    }
    return (
      event === history[0] ||
      Boolean(
        rules?.authorizeEvent(
          event,
          (type, stateKey) => chosen.find((other) => other?.keyIndex === table.getKeyIndex(type, stateKey))?.content,
        ),
      )
    );
  }

  const hasLegacyEvent = history.some((event) => event.isLegacy);
  for (const event of history) {
    const readLists = table.listAuthKeys(event).map((keyIndex) => eventsByKey.get(keyIndex) ?? []);
    /** @param {StateEvent} other */
    const isConcurrent = (other) => other !== event && !event.hasAncestor(other) && !other.hasAncestor(event);
    if (
      readLists.some((list) => contested.has(list.findLast((other) => other.ordinal < event.ordinal))) ||
      [...readLists, eventsByKey.get(event.keyIndex) ?? []].some((list) => list.findLast(isConcurrent))
    ) {
      contested.add(event);
    } else if (hasLegacyEvent && !isAlwaysAuthorized(event, table.listAuthKeys(event), [])) {
      resetDependent.add(event);
    }
  }
  return history.filter((event) => {
    const resolved = table.getEvent(state, event.keyIndex);
    return !contested.has(event) && !resetDependent.has(event) && resolved !== event && !resolved?.hasAncestor(event);
  });
}

/** @param {import("./replica.js").Replica[]} replicas Of one room. @param {import("./report.js").Report} report */
export function checkCausality(replicas, report) {
  for (const [frontier, { room, server }] of new Map(replicas.map((replica) => [replica.frontier, replica]))) {
    for (const event of findUndoneChanges(room.stateGraph, frontier)) {
      const message = `a merge undid the uncontested change of (${event.type}, "${event.stateKey}")`;
      report.addViolation("final_state", { room: room.index, server, event_id: formatId(event.id) }, message);
    }
  }
}
