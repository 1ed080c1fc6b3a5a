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

/** @param {PersistentArray} set @param {number[]} indexes @param {(word: number, mask: number) => number} updateWord */
function updateBits(set, indexes, updateWord) {
  const changes = new Map();
  for (const index of indexes) {
    changes.set(index >> 4, updateWord(changes.get(index >> 4) ?? getValue(set, index >> 4), 1 << (index & 15)));
  }
  return setValues(set, changes);
}

/** @param {PersistentArray} set @param {number[]} indexes */
export function addBits(set, indexes) {
  return updateBits(set, indexes, (word, mask) => word | mask);
}

/** @param {PersistentArray} set @param {number[]} indexes */
export function removeBits(set, indexes) {
  const members = indexes.filter((index) => hasBit(set, index));
  return updateBits(set, members, (word, mask) => word & ~mask);
}

/** Returns the indexes of `set` that `excluded` lacks, in ascending order. @param {PersistentArray} set @param {PersistentArray} [excluded] */
export function listBits(set, excluded) {
  /** @type {number[]} */
  const indexes = [];
  visitDifferences(set, excluded, (wordIndex, word, excludedWord) => {
    for (let bit = 0; bit < 16; bit++) if (word & ~excludedWord & (1 << bit)) indexes.push((wordIndex << 4) + bit);
  });
  return indexes;
}

/**
 * Combines two sets word by word, reusing each subtree that already equals the result.
 * @param {any} first @param {any} second @param {boolean} isUnion @returns {any}
 */
function combineBits(first, second, isUnion) {
  if (first === second) return first;
  if (first === undefined || second === undefined) return isUnion ? (first ?? second) : undefined;
  if (typeof first === "number") return isUnion ? first | second : first & second;
  const result = [];
  let equalsFirst = true;
  let equalsSecond = true;
  for (let slot = 0; slot < first.length || slot < second.length; slot++) {
    result.push(combineBits(first[slot], second[slot], isUnion));
    equalsFirst &&= result[slot] === first[slot];
    equalsSecond &&= result[slot] === second[slot];
  }
  return equalsFirst ? first : equalsSecond ? second : result;
}

/** @param {PersistentArray} first @param {PersistentArray} second @returns {PersistentArray} */
export function uniteBits(first, second) {
  return combineBits(first, second, true);
}

/** @param {PersistentArray} first @param {PersistentArray} second @returns {PersistentArray} */
export function intersectBits(first, second) {
  return combineBits(first, second, false);
}
