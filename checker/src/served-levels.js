// The power levels event that clients get in a room of the register version (docs/reference/power-levels.md).
import { isDeepStrictEqual } from "node:util";
import { SYNTHETIC } from "./decode-renderings.js";
import { POWER_LEVELS } from "./event-types.js";
import { computeId, formatId } from "./identifiers.js";
import { PROPERTY_DEFAULTS, SECTIONS } from "./level-entries.js";

/** @typedef {import("./content.js").Content} Content */
/** @typedef {import("./state-graph.js").StateGraph} StateGraph */
/** @typedef {import("./state-graph.js").Frontier} Frontier */

export const REVISION = "org.dunmore.weft.revision";

/** Returns the properties of `delta` that are no levels, and the levels at `frontier`. @param {StateGraph} graph @param {Frontier} frontier @param {Content} delta @param {string} id */
export function expandDelta(graph, frontier, delta, id) {
  const others = Object.entries(delta).filter(
    ([name]) => !SECTIONS.includes(name) && !Object.hasOwn(PROPERTY_DEFAULTS, name),
  );
  return { ...Object.fromEntries(others), events: {}, ...graph.getLevels(frontier), [REVISION]: formatId(id) };
}

/** The synthetic event that replaces the power levels event of the state at `frontier`, if any. @param {StateGraph} graph @param {Frontier} frontier */
export function findMergedLevels(graph, frontier) {
  const { registers } = graph;
  const replaced = registers && graph.getStateEvent(frontier, POWER_LEVELS, "");
  if (!replaced) return undefined;
  const winners = registers.listEntryWinners(graph.getState(frontier));
  if (
    isDeepStrictEqual(
      winners.map(({ index }) => index),
      registers.listEntryWinners(replaced.stateAfter).map(({ index }) => index),
    )
  )
    return undefined;
  const ids = [...new Set([replaced.id, ...winners.map(({ event }) => event.id)])].sort();
  return { replaced, id: computeId(Buffer.from(SYNTHETIC + ids.map((id) => formatId(id)).join(""))) };
}
