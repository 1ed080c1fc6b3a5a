/** @import { MatrixEvent } from "./events.js" */
import { callApi, encodePath, fetchOptional } from "./api.js";
import { notifyChange } from "./changes.js";
import { ownUserId, readValue, writeValue } from "./storage.js";

const IGNORE_LIST_TYPE = "m.ignored_user_list";

/** @typedef {{id: number, user_id?: string, event_id?: string, sender?: string, reason: string, received_ts: number}} Report */

/** @type {string[]} It is stored, because the cached timelines are shown before the first sync. */
let ignoredIds = readValue("ignored", "") ?? [];

export function listIgnoredIds() {
  return ignoredIds;
}

/** @param {string} userId */
export function isIgnored(userId) {
  return userId !== ownUserId && ignoredIds.includes(userId);
}

/** @param {MatrixEvent[]} accountEvents of a sync */
export function updateIgnoredIds(accountEvents) {
  const event = accountEvents.findLast(({ type }) => type === IGNORE_LIST_TYPE);
  if (!event) return;
  ignoredIds = Object.keys(event.content.ignored_users ?? {});
  try {
    writeValue("ignored", "", ignoredIds);
  } catch {
    // The storage quota is exceeded. After a reload, the first sync has the list again.
  }
  notifyChange();
}

/**
 * @param {string} userId
 * @param {boolean} ignoresUser
 */
export async function setIgnored(userId, ignoresUser) {
  const path = encodePath`/user/${ownUserId}/account_data/${IGNORE_LIST_TYPE}`;
  // The page's copy may lack another device's change.
  const content = await fetchOptional(path);
  await callApi("PUT", path, { ignored_users: { ...content?.ignored_users, [userId]: ignoresUser ? {} : undefined } });
}

/**
 * @param {string} roomId
 * @param {string} eventId empty to report the whole room
 * @param {string} reason
 */
export function sendReport(roomId, eventId, reason) {
  return callApi("POST", encodePath`/rooms/${roomId}/report` + (eventId && encodePath`/${eventId}`), { reason });
}

/**
 * @param {string} roomId
 * @returns {Promise<Report[]>}
 */
export async function fetchReports(roomId) {
  return (await callApi("GET", encodePath`/_weft/client/v1/rooms/${roomId}/reports`)).chunk;
}

/**
 * @param {string} roomId
 * @param {Report} report
 */
export function closeReport(roomId, report) {
  return callApi("POST", encodePath`/_weft/client/v1/rooms/${roomId}/reports/${report.id}/close`, {});
}
