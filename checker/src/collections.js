/** @template Key, Value @param {Map<Key, Value[]>} lists @param {Key} key @param {Value} value */
export function appendToList(lists, key, value) {
  if (!lists.get(key)?.push(value)) lists.set(key, [value]);
}
