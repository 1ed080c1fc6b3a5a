/** @template Key, Value @param {Map<Key, Value[]>} lists @param {Key} key @param {Value} value */
export function appendToList(lists, key, value) {
  if (!lists.get(key)?.push(value)) lists.set(key, [value]);
}

/** Calls `compute` once for each key. @template K, V @param {(key: K) => V} compute @returns {(key: K) => V} */
export function memoize(compute) {
  /** @type {Map<K, V>} */
  const values = new Map();
  return (key) => {
    if (!values.has(key)) values.set(key, compute(key));
    return /** @type {V} */ (values.get(key));
  };
}
