import { notifyChange } from "../model/changes.js";
import { ARABIC } from "./ar.js";
import { ENGLISH } from "./en.js";
import { FRENCH } from "./fr.js";

/**
 * @typedef {keyof typeof ENGLISH} TextKey
 * @typedef {Partial<Record<Intl.LDMLPluralRule, string>> & {other: string}} PluralForms selected by the parameter `count`
 * @typedef {Record<TextKey, string | PluralForms>} TextTable
 */

const LANGUAGE_KEY = "weft.language";
const DIRECTION_CONTROLS = /[\u202a-\u202e\u2066-\u2069]/g;
/** No right-to-left script has a code point below U+0590. */
const POSSIBLY_RIGHT_TO_LEFT = /[\u0590-\uffff]/;

/** @type {[string, number][]} */
const UNIT_MILLIS = [
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
];

/** @type {{code: string, name: string, direction: string, texts: TextTable}[]} */
export const LANGUAGES = [
  { code: "en", name: "English", direction: "ltr", texts: ENGLISH },
  { code: "fr", name: "Français", direction: "ltr", texts: FRENCH },
  { code: "ar", name: "العربية", direction: "rtl", texts: ARABIC },
];

export let language = findLanguage();

/** Returns the language that the user chose, or else the first one that the browser prefers. */
function findLanguage() {
  const tags = [localStorage.getItem(LANGUAGE_KEY) ?? "", ...navigator.languages, "en"];
  return tags.flatMap((tag) => LANGUAGES.filter(({ code }) => code === tag.split("-")[0]))[0];
}

/** @param {string} code */
export function selectLanguage(code) {
  localStorage.setItem(LANGUAGE_KEY, code);
  language = findLanguage();
  notifyChange();
}

/**
 * Returns the text of `key` with each `{name}` replaced by that parameter.
 * @param {TextKey} key
 * @param {Record<string, string | number>} [parameters]
 */
export function getText(key, parameters = {}) {
  const entry = language.texts[key];
  const template =
    typeof entry === "string"
      ? entry
      : (entry[new Intl.PluralRules(language.code).select(Number(parameters.count))] ?? entry.other);
  return template.replace(/\{(\w+)\}/g, (_, name) => formatParameter(parameters[name]));
}

/**
 * Isolates a text whose direction may differ from the sentence's, so that it cannot reorder the words around it.
 * @param {string | number} value
 */
function formatParameter(value) {
  if (typeof value === "number") return formatNumber(value);
  const text = value.replace(DIRECTION_CONTROLS, "");
  return language.direction === "rtl" || POSSIBLY_RIGHT_TO_LEFT.test(text) ? `\u2068${text}\u2069` : text;
}

/** @param {number} value */
export function formatNumber(value) {
  return value.toLocaleString(language.code);
}

/** @param {number} millis */
export function formatDuration(millis) {
  const [unit, unitMillis] = UNIT_MILLIS.find(([, length]) => millis >= 2 * length) ?? ["second", 1000];
  const count = Math.max(0, Math.floor(millis / unitMillis));
  return count.toLocaleString(language.code, { style: "unit", unit, unitDisplay: "long" });
}

/**
 * Returns the time of day, with the date unless it is today.
 * @param {number} timestamp
 */
export function formatTime(timestamp) {
  const date = new Date(timestamp);
  const isToday = date.toDateString() === new Date().toDateString();
  return date.toLocaleString(language.code, { timeStyle: "short", dateStyle: isToday ? undefined : "medium" });
}

/** @param {number} byteCount */
export function formatByteCount(byteCount) {
  const [unit, count] = byteCount < 1e6 ? ["kilobyte", Math.ceil(byteCount / 1e3)] : ["megabyte", byteCount / 1e6];
  return count.toLocaleString(language.code, { style: "unit", unit, maximumFractionDigits: 1 });
}
