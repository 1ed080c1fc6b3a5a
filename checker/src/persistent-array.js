// An immutable sparse array of 2^24 integers whose versions share structure: a trie of fan-out 16.
// `undefined` is the array of zeros.

/** @typedef {any[] | undefined} PersistentArray */

const LEVEL_BITS = 4;
const SLOT_MASK = (1 << LEVEL_BITS) - 1;
const ROOT_SHIFT = 5 * LEVEL_BITS;

/** @param {PersistentArray} array @param {number} index @returns {number} */
export function getValue(array, index) {
  /** @type {any} */
  let node = array;
  for (let shift = ROOT_SHIFT; shift >= 0 && node !== undefined; shift -= LEVEL_BITS) {
    node = node[(index >> shift) & SLOT_MASK];
  }
  return node ?? 0;
}

/** @param {PersistentArray} array @param {Map<number, number>} changes @returns {PersistentArray} */
export function setValues(array, changes) {
  const indexes = Int32Array.from(changes.keys()).sort();
  let cursor = 0;
  /** @param {PersistentArray} node @param {number} shift */
  function copyNode(node, shift) {
    const copy = node?.slice() ?? [];
    const prefix = indexes[cursor] >> (shift + LEVEL_BITS);
    while (cursor < indexes.length && indexes[cursor] >> (shift + LEVEL_BITS) === prefix) {
      const slot = (indexes[cursor] >> shift) & SLOT_MASK;
      copy[slot] = shift === 0 ? changes.get(indexes[cursor++]) : copyNode(copy[slot], shift - LEVEL_BITS);
    }
    return copy;
  }
  return changes.size === 0 ? array : copyNode(array, ROOT_SHIFT);
}

/**
 * Visits each index at which two arrays differ, in ascending order. Shared subtrees cost nothing.
 * @param {any} first @param {any} second
 * @param {(index: number, firstValue: number, secondValue: number) => void} visit
 */
export function visitDifferences(first, second, visit, shift = ROOT_SHIFT, base = 0) {
  const length = Math.max(first?.length ?? 0, second?.length ?? 0);
  for (let slot = 0; slot < length; slot++) {
    const firstChild = first?.[slot];
    const secondChild = second?.[slot];
    if (firstChild === secondChild) continue;
    if (shift > 0) visitDifferences(firstChild, secondChild, visit, shift - LEVEL_BITS, base + (slot << shift));
    else if ((firstChild ?? 0) !== (secondChild ?? 0)) visit(base + slot, firstChild ?? 0, secondChild ?? 0);
  }
}

// A set of indexes is an array of 16-bit words.

/** @param {PersistentArray} set @param {number} index */
export function hasBit(set, index) {
  return ((getValue(set, index >> 4) >> (index & 15)) & 1) === 1;
}

/** @param {PersistentArray} set @param {number[]} indexes */
export function addBits(set, indexes) {
  const changes = new Map();
  for (const index of indexes) {
    changes.set(index >> 4, (changes.get(index >> 4) ?? getValue(set, index >> 4)) | (1 << (index & 15)));
  }
  return setValues(set, changes);
}

/**
 * Returns the union of two sets, reusing each subtree that already equals the union.
 * @param {any} first @param {any} second @returns {any}
 */
export function uniteBits(first, second) {
  if (first === second || second === undefined) return first;
  if (first === undefined) return second;
  if (typeof first === "number") return first | second;
  const union = [];
  let equalsFirst = true;
  let equalsSecond = true;
  for (let slot = 0; slot < first.length || slot < second.length; slot++) {
    union.push(uniteBits(first[slot], second[slot]));
    equalsFirst &&= union[slot] === first[slot];
    equalsSecond &&= union[slot] === second[slot];
  }
  return equalsFirst ? first : equalsSecond ? second : union;
}
