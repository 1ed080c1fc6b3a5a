/** @template Row @typedef {{[Field in keyof Row]: Row[Field][]}} Columns */

/** @template {object} Row @param {Row[]} rows With the same fields. @returns {Columns<Row> & {rowCount: number}} */
export function convertToColumns(rows) {
  const fields = /** @type {(keyof Row)[]} */ (Object.keys(rows[0] ?? {}));
  const columns = Object.fromEntries(fields.map((field) => [field, rows.map((row) => row[field])]));
  return /** @type {any} */ ({ ...columns, rowCount: rows.length });
}
