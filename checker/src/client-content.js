// Compares the content that clients send and see with stored content, by "The form of an event" in docs/history.md.
import { isDeepStrictEqual } from "node:util";
import { isObject, parseValidContent } from "./content.js";
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, REDACTION, SEAL } from "./event-types.js";
import { hasEmptyKey } from "./state.js";

/** @typedef {import("./content.js").Content} Content */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */

const PROPERTIES_AFTER_REDACTION = new Map([
  [MEMBER, ["membership", "join_authorised_via_users_server"]],
  [JOIN_RULES, ["join_rule", "allow"]],
  [POWER_LEVELS, "ban events events_default invite kick redact state_default users users_default".split(" ")],
  ["m.room.history_visibility", ["history_visibility"]],
  [REDACTION, ["redacts"]],
  [SEAL, ["sealed"]],
]);

/** Invalid content reads as `{}`. @param {RoomEvent} event @returns {Content} */
export function getContent(event) {
  return parseValidContent(event.content) === null ? {} : JSON.parse(/** @type {string} */ (event.content));
}

/** @param {RoomEvent} event @param {Content} content */
function addCreators(event, content) {
  if (hasEmptyKey(event, CREATE)) return { ...content, creator: event.sender };
  if (!hasEmptyKey(event, POWER_LEVELS)) return content;
  const creators = [...(event.room.stateGraph.rules?.creators ?? [])].map((userId) => [userId, 100]);
  return { ...content, users: { ...content.users, ...Object.fromEntries(creators) } };
}

/** @param {RoomEvent} event @param {unknown} served */
export function isOriginalContent(event, served) {
  if (event.stateKey === null && isObject(served) && JSON.stringify(served) === event.content) return true;
  return isDeepStrictEqual(served, addCreators(event, getContent(event)));
}

/** @param {RoomEvent} event @returns {Content} */
export function getRedactedContent(event) {
  const names = PROPERTIES_AFTER_REDACTION.get(event.type) ?? [];
  return addCreators(
    event,
    Object.fromEntries(Object.entries(getContent(event)).filter(([name]) => names.includes(name))),
  );
}

/** Whether a redaction changes the served content. @param {RoomEvent} event */
export function hasRedactableContent(event) {
  return !isOriginalContent(event, getRedactedContent(event));
}

/** @param {RoomEvent} event @param {Content} sent */
export function isSentContent(event, sent) {
  if (event.type !== MEMBER) return isOriginalContent(event, addCreators(event, sent));
  // The server may add profile properties.
  const stored = getContent(event);
  return isDeepStrictEqual({ ...stored, ...sent }, stored);
}
