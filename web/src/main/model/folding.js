// The page filters lists without a connection, so it repeats the folding of the server's class TextFolding.
// test/folding.test.js and the server's tests read the same cases.

/** Invisible characters, the tatweel, accents, variation selectors, and the marks of Hebrew, Arabic and Ethiopic. */
const IGNORED_CHARACTERS = /\p{Cf}|\u0640|(?=\p{Mn})(?:[\u0300-\u036f]|[\u0590-\u06ff\u1200-\u137f]|[\ufe00-\ufe0f])/gu;
/** @type {Record<string, string | undefined>} */
const LETTER_VARIANTS = { ٱ: "ا", ى: "ي", ی: "ي", ک: "ك", ة: "ه", "’": "'" };
const ETHIOPIC_HA = 0x1200;
const ETHIOPIC_GLOTTAL_A = 0x12a0;
const ETHIOPIC_ROW_VARIANTS = new Map([
  [0x1210, ETHIOPIC_HA],
  [0x1280, ETHIOPIC_HA],
  [0x1220, 0x1230],
  [0x12d0, ETHIOPIC_GLOTTAL_A],
  [0x1340, 0x1338],
]);

/**
 * Returns a predicate that holds for a name that contains each word of `query`, in any spelling that docs/reference/search.md treats as equal.
 * @param {string} query
 * @returns {(name: string) => boolean}
 */
export function createNameFilter(query) {
  const words = splitQuery(query);
  return (name) => words.every((word) => foldText(name).includes(word));
}

/**
 * Like `createNameFilter`, but one word of `query` suffices.
 * @param {string} query
 * @returns {(text: string) => boolean}
 */
export function createWordFilter(query) {
  const words = splitQuery(query);
  return (text) => words.some((word) => foldText(text).includes(word));
}

/** @param {string} query */
function splitQuery(query) {
  return foldText(query)
    .split(/(?:\s|(?![@:._'-])\p{P}|[.:'](?!\S))+/u)
    .filter(Boolean);
}

/** @param {string} text */
export function foldText(text) {
  const letters = text.normalize("NFKD").replace(IGNORED_CHARACTERS, "").toLowerCase().toUpperCase();
  return letters.replace(/\P{ASCII}/gu, foldLetter).toLowerCase();
}

/** @param {string} letter */
function foldLetter(letter) {
  const codePoint = letter.codePointAt(0) ?? 0;
  if (isDigit(codePoint)) {
    // Unicode encodes the digits of each script in one ascending run of ten.
    let value = 0;
    while (isDigit(codePoint - value - 1)) value++;
    return String(value % 10);
  }
  if (codePoint < ETHIOPIC_HA || codePoint > 0x137f) return LETTER_VARIANTS[letter] ?? letter.toLowerCase();
  const vowelIndex = codePoint % 8;
  const row = ETHIOPIC_ROW_VARIANTS.get(codePoint - vowelIndex) ?? codePoint - vowelIndex;
  const hasFirstVowel = vowelIndex === 3 && [ETHIOPIC_HA, ETHIOPIC_GLOTTAL_A].includes(row);
  return String.fromCodePoint(hasFirstVowel ? row : row + vowelIndex);
}

/** @param {number} codePoint */
function isDigit(codePoint) {
  return /\p{Nd}/u.test(String.fromCodePoint(codePoint));
}
