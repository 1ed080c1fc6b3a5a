// "Valid content" of docs/spec/permissions.md.

/** @typedef {Record<string, any>} Content */

const MAX_DEPTH = 64;
const MAX_NUMBER_LENGTH = 100;
/** In valid JSON: a string with its colon if it is a name, a number, or a bracket. */
const TOKEN_PATTERN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|-?\d[\d.eE+-]*|[{}[\]]/g;

/** @param {unknown} value @returns {value is Content} */
export function isObject(value) {
  return typeof value === "object" && value !== null && !Array.isArray(value);
}

/**
 * Returns null for invalid content. Each number with a fraction or exponent becomes 0.5, so that
 * `Number.isSafeInteger` implements the definition of an integer.
 * @param {string | null} text Null stands for bytes that are not UTF-8.
 * @returns {Content | null}
 */
export function parseValidContent(text) {
  try {
    if (text === null || !isObject(JSON.parse(text))) return null;
  } catch {
    return null;
  }
  /** @type {Set<string>[]} */
  const nameSets = [];
  let isValid = true;
  const normalized = text.replace(TOKEN_PATTERN, (token, quoted, colon) => {
    if (quoted !== undefined) {
      const value = JSON.parse(quoted);
      const names = nameSets[nameSets.length - 1];
      if (!value.isWellFormed() || (colon && names.has(value))) isValid = false;
      if (colon) names.add(value);
    } else if (token === "{" || token === "[") {
      if (nameSets.push(new Set()) > MAX_DEPTH) isValid = false;
    } else if (token === "}" || token === "]") {
      nameSets.pop();
    } else {
      if (token.length > MAX_NUMBER_LENGTH || !Number.isFinite(Number(token))) isValid = false;
      if (/[.eE]/.test(token)) return "0.5";
    }
    return token;
  });
  return isValid ? JSON.parse(normalized) : null;
}
