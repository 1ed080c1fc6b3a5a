/** @import { Room } from "./room.js" */
import { callApi, encodePath, fetchOptional } from "./api.js";

export const PINS_TYPE = "m.room.pinned_events";
const MAX_SHOWN_PIN_COUNT = 10;

/**
 * @param {Room} room
 * @param {string} type
 * @param {object} content
 */
export function putState(room, type, content) {
  return callApi("PUT", encodePath`/rooms/${room.id}/state/${type}`, content);
}

/** @param {Record<string, any> | undefined} content */
function parsePins(content) {
  return Array.isArray(content?.pinned) ? [...new Set(content.pinned.filter((id) => typeof id === "string"))] : [];
}

/**
 * Returns the IDs of the last pinned messages.
 * @param {Room} room
 */
export function listPinnedIds(room) {
  return parsePins(room.state.getContent(PINS_TYPE)).slice(-MAX_SHOWN_PIN_COUNT);
}

/**
 * @param {Room} room
 * @param {string} eventId
 * @param {boolean} isPinned
 */
export async function setPinned(room, eventId, isPinned) {
  // The page's copy may lack a pin that was added a moment ago.
  const pinned = parsePins(await fetchOptional(encodePath`/rooms/${room.id}/state/${PINS_TYPE}`)).filter(
    (id) => id !== eventId,
  );
  await putState(room, PINS_TYPE, { pinned: isPinned ? [...pinned, eventId] : pinned });
}

/**
 * A rule of the kind "room" leaves mentions, and one of the kind "override", which other clients write, does not.
 * @param {Room} room
 * @returns {Promise<string[]>} the paths of the rules that mute the room
 */
export async function fetchMuteRules(room) {
  const paths = ["room", "override"].map((kind) => encodePath`/pushrules/global/${kind}/${room.id}`);
  const rules = await Promise.all(paths.map(fetchOptional));
  return paths.filter((_, index) => rules[index]?.enabled && !rules[index].actions.includes("notify"));
}

/**
 * @param {Room} room
 * @param {boolean} isMuted
 */
export async function setMuted(room, isMuted) {
  if (isMuted) await callApi("PUT", encodePath`/pushrules/global/room/${room.id}`, { actions: [] });
  else for (const path of await fetchMuteRules(room)) await callApi("DELETE", path);
}
