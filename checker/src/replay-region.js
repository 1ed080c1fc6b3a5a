// The region of the ranked replay in docs/spec/resolution.md.
import { addBits, hasBit, intersectBits, listBits, uniteBits } from "./persistent-array.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */
/** @typedef {import("./persistent-array.js").PersistentArray} PersistentArray */

/**
 * Returns the indexes of the keys of the events that are canceled in some inputs but not all.
 * @param {import("./state.js").StateEventTable} table @param {import("./state.js").State[]} inputs
 */
export function findDisputedKeys(table, inputs) {
  const sets = inputs.map((state) => state.canceled);
  const ordinals = listBits(sets.reduce(uniteBits), sets.reduce(intersectBits));
  return new Set(ordinals.map((ordinal) => table.events[ordinal].keyIndex));
}

/**
 * Returns the events of the region, ancestors first.
 * @param {import("./state.js").StateEventTable} table @param {StateEvent[]} frontierEvents
 * @param {PersistentArray} canceled The ordinals of the events that are canceled in some input.
 */
export function findRegion(table, frontierEvents, canceled) {
  const ancestorSets = frontierEvents.map((event) => event.ancestors);
  const past = addBits(
    ancestorSets.reduce(uniteBits),
    frontierEvents.map((event) => event.ordinal),
  );
  const commonAncestors = ancestorSets.reduce(intersectBits);
  /** @param {number} ordinal */
  const isOpen = (ordinal) => !hasBit(commonAncestors, ordinal) || hasBit(canceled, ordinal);

  /** @type {Set<number>} */
  const region = new Set();
  let ancestorsOfOpen = commonAncestors;
  let ancestorsOfAll = commonAncestors;
  let added = listBits(past, commonAncestors);
  while (added.length > 0) {
    for (const ordinal of added) {
      region.add(ordinal);
      const { parents, ancestors } = table.events[ordinal];
      // The ancestors of an open parent in the region are fewer, and both sets have been cut to them.
      if (parents.some((parent) => region.has(parent.ordinal) && isOpen(parent.ordinal))) continue;
      ancestorsOfAll = intersectBits(ancestorsOfAll, ancestors);
      if (isOpen(ordinal)) ancestorsOfOpen = intersectBits(ancestorsOfOpen, ancestors);
    }
    added = [...listBits(commonAncestors, ancestorsOfOpen), ...listBits(canceled, ancestorsOfAll)].filter(
      (ordinal) => !region.has(ordinal),
    );
  }
  return [...region].sort((first, second) => first - second).map((ordinal) => table.events[ordinal]);
}
