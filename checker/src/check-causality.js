// P6: a merge undoes a change only because of a concurrent change. Independent of the resolution algorithm.
import { appendToList } from "./collections.js";
import { formatId } from "./identifiers.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */

/**
 * Returns the uncontested events (docs/resolution.md) whose key `state` maps neither to them nor to a descendant.
 * @param {import("./state.js").StateEventTable} table
 * @param {StateEvent[]} history In topological order.
 * @param {import("./state.js").State} state
 */
export function findUndoneChanges(table, history, state) {
  /** @type {Map<number, StateEvent[]>} */
  const eventsByKey = new Map();
  for (const event of history) appendToList(eventsByKey, event.keyIndex, event);
  /** @type {Set<StateEvent | undefined>} */
  const contested = new Set();
  for (const event of history) {
    const readLists = table.listAuthKeys(event).map((keyIndex) => eventsByKey.get(keyIndex) ?? []);
    /** @param {StateEvent} other */
    const isConcurrent = (other) => other !== event && !event.hasAncestor(other) && !other.hasAncestor(event);
    if (
      readLists.some((list) => contested.has(list.findLast((other) => other.ordinal < event.ordinal))) ||
      [...readLists, eventsByKey.get(event.keyIndex) ?? []].some((list) => list.findLast(isConcurrent))
    ) {
      contested.add(event);
    }
  }
  return history.filter((event) => {
    const resolved = table.getEvent(state, event.keyIndex);
    return !contested.has(event) && resolved !== event && !resolved?.hasAncestor(event);
  });
}

/** @param {import("./replica.js").Replica[]} replicas Of one room. @param {import("./report.js").Report} report */
export function checkCausality(replicas, report) {
  for (const [frontier, { room, server }] of new Map(replicas.map((replica) => [replica.frontier, replica]))) {
    const graph = room.stateGraph;
    for (const event of findUndoneChanges(graph.table, graph.listHistory(frontier), graph.getState(frontier))) {
      const message = `a merge undid the uncontested change of (${event.type}, "${event.stateKey}")`;
      report.addViolation("final_state", { room: room.index, server, event_id: formatId(event.id) }, message);
    }
  }
}
