/** @import { TextKey } from "../text/translate.js" */
import { notifyChange } from "./changes.js";

/** @typedef {{user_id: string, device_id: string, access_token: string, createsKeys?: boolean}} Session */
/** @typedef {"outbox" | "upload" | "draft" | "accepted" | "acknowledged" | "ignored" | "cache" | "cachedEvents" | "encrypted" | "device" | "inbox" | "revision" | "boot" | "logoutToken"} Category */

const SESSION_KEY = "weft.session";
/**
 * The values that can be loaded again, in the order of their eviction.
 * @type {Category[]}
 */
const CACHE_CATEGORIES = ["cachedEvents", "cache"];

/**
 * The lengths of the cached values by category and key, from a write at the quota until the next microtask. It can name
 * deleted values.
 * @type {Map<Category, Map<string, number>> | undefined}
 */
let cacheLengths;

const storedSession = localStorage.getItem(SESSION_KEY);

/**
 * It becomes null at a logout in any tab. A login restarts the page, so no state outlives its user.
 * @type {Session | null}
 */
export let session = JSON.parse(storedSession ?? "null");
export const ownUserId = session?.user_id ?? "";
/** @type {TextKey | undefined} why the session ended */
export let logoutNoticeKey;

addEventListener("storage", () => {
  const newSession = localStorage.getItem(SESSION_KEY);
  if (newSession === null && session) endSession();
  else if (newSession !== null && newSession !== storedSession) location.reload();
});

/**
 * A new login creates its encryption keys at once, so that others can start an encrypted chat with it in a later split.
 * @param {Session} newSession
 */
export function startSession(newSession) {
  localStorage.setItem(SESSION_KEY, JSON.stringify({ ...newSession, createsKeys: true }));
  location.reload();
}

/**
 * Deletes the login and the cached history. Drafts, unsent messages and room keys stay for the user's next login.
 * @param {TextKey} [noticeKey] a text for the login form
 */
export function endSession(noticeKey) {
  if (isSessionCurrent()) {
    localStorage.removeItem(SESSION_KEY);
    deleteValues(...CACHE_CATEGORIES, "logoutToken");
  }
  session = null;
  logoutNoticeKey = noticeKey;
  notifyChange();
}

export function isSessionCurrent() {
  return localStorage.getItem(SESSION_KEY) === storedSession;
}

/** @param {Category} category */
function getPrefix(category) {
  return `weft.${category}.${ownUserId} `;
}

/** @param {Category} category */
function listKeys(category) {
  return Object.keys(localStorage).filter((key) => key.startsWith(getPrefix(category)));
}

/**
 * @param {Category} category
 * @param {string} name
 */
export function readValue(category, name) {
  return JSON.parse(localStorage.getItem(getPrefix(category) + name) ?? "null");
}

/**
 * Returns the user's values in the order of their names.
 * @param {Category} category
 */
export function listValues(category) {
  return listKeys(category)
    .sort()
    .map((key) => JSON.parse(localStorage[key]));
}

/**
 * Stores a value of the user, or deletes it if it is null. At the quota, cached values are evicted until it fits.
 * @param {Category} category
 * @param {string} name
 * @param {unknown} value
 */
export function writeValue(category, name, value) {
  if (!isSessionCurrent()) return;
  const key = getPrefix(category) + name;
  if (value === null) return localStorage.removeItem(key);
  const text = JSON.stringify(value);
  for (;;) {
    try {
      localStorage.setItem(key, text);
      cacheLengths?.get(category)?.set(key, text.length);
      return;
    } catch (error) {
      loadCacheLengths().get(category)?.set(key, text.length);
      const evictedKey = evictLongestValue();
      if (!evictedKey) throw error;
      if (evictedKey === key) return;
    }
  }
}

/** Reads the cache once for all writes of the running script, which may save thousands of rooms. */
function loadCacheLengths() {
  if (!cacheLengths) {
    cacheLengths = new Map(
      CACHE_CATEGORIES.map((category) => [
        category,
        new Map(listKeys(category).map((key) => [key, localStorage.getItem(key)?.length ?? 0])),
      ]),
    );
    queueMicrotask(() => {
      cacheLengths = undefined;
    });
  }
  return cacheLengths;
}

/** Deletes the longest value of the first cache category that has any, and returns its key. */
function evictLongestValue() {
  const lengthsByKey = [...loadCacheLengths().values()].find((lengths) => lengths.size > 0);
  if (!lengthsByKey) return undefined;
  let longestKey = "";
  let maxLength = -1;
  lengthsByKey.forEach((length, key) => {
    if (length > maxLength) [longestKey, maxLength] = [key, length];
  });
  lengthsByKey.delete(longestKey);
  localStorage.removeItem(longestKey);
  return longestKey;
}

/** @param {Category[]} categories */
export function deleteValues(...categories) {
  for (const key of categories.flatMap(listKeys)) localStorage.removeItem(key);
}
