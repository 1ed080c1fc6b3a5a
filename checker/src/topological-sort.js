/** @template T */
class MinHeap {
  /** @type {T[]} */
  items = [];

  /** @param {(first: T, second: T) => number} compare */
  constructor(compare) {
    this.compare = compare;
  }

  /** @param {T} item */
  addItem(item) {
    let index = this.items.length;
    for (; index > 0 && this.compare(item, this.items[(index - 1) >> 1]) < 0; index = (index - 1) >> 1) {
      this.items[index] = this.items[(index - 1) >> 1];
    }
    this.items[index] = item;
  }

  removeMinimum() {
    const { items, compare } = this;
    const minimum = items[0];
    const last = /** @type {T} */ (items.pop());
    let index = 0;
    for (let child = 1; child < items.length; child = 2 * index + 1) {
      if (child + 1 < items.length && compare(items[child + 1], items[child]) < 0) child++;
      if (compare(last, items[child]) <= 0) break;
      items[index] = items[child];
      index = child;
    }
    if (items.length > 0) items[index] = last;
    return minimum;
  }
}

/**
 * Returns the topological order that always takes the least ready item.
 * @template T
 * @param {T[]} items
 * @param {(index: number) => Iterable<number>} getDependencies Indexes into `items`.
 * @param {(first: T, second: T) => number} compare
 */
export function sortTopologically(items, getDependencies, compare) {
  const pendingCounts = new Int32Array(items.length);
  // The dependents of item i are dependents[starts[i]] to dependents[starts[i + 1] - 1].
  const starts = new Uint32Array(items.length + 1);
  for (let index = 0; index < items.length; index++) {
    for (const dependency of getDependencies(index)) {
      pendingCounts[index]++;
      starts[dependency]++;
    }
  }
  for (let index = 0; index < items.length; index++) starts[index + 1] += starts[index];
  const dependents = new Int32Array(starts[items.length]);
  /** @type {MinHeap<number>} */
  const ready = new MinHeap((first, second) => compare(items[first], items[second]));
  for (let index = 0; index < items.length; index++) {
    for (const dependency of getDependencies(index)) dependents[--starts[dependency]] = index;
    if (pendingCounts[index] === 0) ready.addItem(index);
  }
  const order = [];
  while (ready.items.length > 0) {
    const index = ready.removeMinimum();
    order.push(items[index]);
    for (let offset = starts[index]; offset < starts[index + 1]; offset++) {
      if (--pendingCounts[dependents[offset]] === 0) ready.addItem(dependents[offset]);
    }
  }
  return order;
}
