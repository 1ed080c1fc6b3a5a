/** @import { TextKey } from "../text/translate.js" */
import { notifyChange } from "./changes.js";

/** @typedef {{user_id: string, device_id: string, access_token: string, createsKeys?: boolean}} Session */
/** @typedef {"outbox" | "upload" | "draft" | "accepted" | "cache" | "cachedEvents" | "encrypted" | "device" | "inbox" | "revision" | "boot"} Category */

const SESSION_KEY = "weft.session";
/**
 * The values that can be loaded again, in the order of their eviction.
 * @type {Category[]}
 */
const CACHE_CATEGORIES = ["cachedEvents", "cache"];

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
    deleteValues(...CACHE_CATEGORIES);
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
  /** @type {string[] | undefined} */
  let evictableKeys;
  for (;;) {
    try {
      return localStorage.setItem(key, text);
    } catch (error) {
      evictableKeys ??= listEvictableKeys(key, text.length);
      const evictedKey = evictableKeys.shift();
      if (!evictedKey) throw error;
      localStorage.removeItem(evictedKey);
      if (evictedKey === key) return;
    }
  }
}

/**
 * Returns the keys of the cache by category, and there with the longest value first.
 * @param {string} writtenKey it counts with `writtenLength`, if it belongs to the cache
 * @param {number} writtenLength
 */
function listEvictableKeys(writtenKey, writtenLength) {
  const keys = [...new Set([...Object.keys(localStorage), writtenKey])];
  return CACHE_CATEGORIES.flatMap((category) =>
    keys
      .filter((key) => key.startsWith(getPrefix(category)))
      .map((key) => ({ key, length: key === writtenKey ? writtenLength : (localStorage.getItem(key)?.length ?? 0) }))
      .sort((first, second) => second.length - first.length)
      .map(({ key }) => key),
  );
}

/** @param {Category[]} categories */
export function deleteValues(...categories) {
  for (const key of categories.flatMap(listKeys)) localStorage.removeItem(key);
}
