// The mainline order of docs/spec/resolution.md.
import { compareEvents } from "./identifiers.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */

/** @param {StateEvent[]} events @param {StateEvent | undefined} mainlineHead */
export function sortByMainline(events, mainlineHead) {
  /** @type {Map<StateEvent, number>} */
  const depths = new Map();
  /** @param {StateEvent | undefined} levelsEvent */
  function getDepth(levelsEvent) {
    const visited = [];
    let depth;
    for (let event = levelsEvent; event && depth === undefined; event = event.levelsEvent) {
      visited.push(event);
      depth = depths.get(event) ?? (mainlineHead?.hasInLineage(event) ? event.lineageLength : undefined);
    }
    for (const event of visited) depths.set(event, depth ?? 0);
    return depth ?? 0;
  }
  return events
    .map((event) => ({ event, depth: getDepth(event.levelsEvent) }))
    .sort((first, second) => first.depth - second.depth || compareEvents(first.event, second.event))
    .map((item) => item.event);
}
