// Compares the content that clients send and see with stored content.
import { isDeepStrictEqual } from "node:util";
import { isObject, parseValidContent } from "./content.js";
import { CREATE, POWER_LEVELS } from "./event-types.js";
import { hasEmptyKey } from "./state.js";

/** @typedef {import("./content.js").Content} Content */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */

/** Invalid content is shown as `{}`. @param {RoomEvent} event @returns {Content} */
export function getContent(event) {
  return parseValidContent(event.content) === null ? {} : JSON.parse(/** @type {string} */ (event.content));
}

/** Removes what servers add for older clients. @param {RoomEvent} event @param {Content} content @returns {Content} */
function normalizeContent(event, content) {
  if (hasEmptyKey(event, CREATE)) return { ...content, creator: undefined, room_version: content.room_version ?? "12" };
  if (!hasEmptyKey(event, POWER_LEVELS)) return content;
  const creators = event.room.stateGraph.rules?.creators;
  const users = Object.entries(content.users ?? {}).filter(([userId]) => !creators?.has(userId));
  return { ...content, users: Object.fromEntries(users) };
}

/** @param {RoomEvent} event @param {unknown} clientContent */
export function hasContent(event, clientContent, expected = /** @type {Content | undefined} */ (undefined)) {
  if (!isObject(clientContent)) return false;
  if (expected === undefined && JSON.stringify(clientContent) === event.content) return true;
  return isDeepStrictEqual(
    normalizeContent(event, clientContent),
    normalizeContent(event, expected ?? getContent(event)),
  );
}
