// Compares the content that clients send and see with stored content, by "The form of an event" in docs/spec/history.md.
import { isDeepStrictEqual } from "node:util";
import { isObject, parseValidContent } from "./content.js";
import { PROPERTIES_AFTER_REDACTION } from "./erasure.js";
import { CREATE, MEMBER, POWER_LEVELS } from "./event-types.js";
import { computeId } from "./identifiers.js";
import { findLevel, listEntries, PROPERTY_DEFAULTS } from "./level-entries.js";
import { expandDelta } from "./served-levels.js";
import { hasEmptyKey } from "./state.js";

/** @typedef {import("./content.js").Content} Content */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */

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

/** @param {RoomEvent} event */
function isDelta(event) {
  return hasEmptyKey(event, POWER_LEVELS) && event.room.stateGraph.registers !== undefined;
}

/** Returns what a client gets for the stored `content` of `event`. @param {RoomEvent} event @param {Content} content */
export function getServedContent(event, content) {
  return addCreators(
    event,
    isDelta(event) ? expandDelta(event.room.stateGraph, event.frontierAfter, content, event.id) : content,
  );
}

/** Servers store compact JSON, so the hash identifies content that no export has. @param {RoomEvent} event @param {Content} served */
function hasErasedHash(event, served) {
  const stored = structuredClone(served);
  if (hasEmptyKey(event, POWER_LEVELS)) {
    for (const creator of event.room.stateGraph.rules?.creators ?? []) delete stored.users?.[creator];
  }
  // The remnant keeps the marker of a repair.
  const opening = /^\{[ \t]*/.exec(event.content ?? "")?.[0] ?? "{";
  return computeId(Buffer.from(opening + JSON.stringify(stored).slice(1))) === event.erasedHash;
}

/** @param {RoomEvent} event @param {unknown} served */
export function isOriginalContent(event, served) {
  if (event.erasedHash !== null && !isDelta(event)) return isObject(served) && hasErasedHash(event, served);
  if (event.stateKey === null && isObject(served) && JSON.stringify(served) === event.content) return true;
  return isDeepStrictEqual(served, getServedContent(event, getContent(event)));
}

/** @param {RoomEvent} event @returns {Content} */
export function getRedactedContent(event) {
  const names = PROPERTIES_AFTER_REDACTION.get(event.type) ?? [];
  return getServedContent(
    event,
    Object.fromEntries(Object.entries(getContent(event)).filter(([name]) => names.includes(name))),
  );
}

/** Whether a redaction changes the served content. @param {RoomEvent} event */
export function hasRedactableContent(event) {
  return !isOriginalContent(event, getRedactedContent(event));
}

/**
 * Whether `sent` has a level that no event wrote. It cannot be stale, so the delta has dropped a change.
 * @param {RoomEvent} event @param {Content} sent
 */
function hasUnwrittenLevel({ room }, sent) {
  const { rules, registers } = room.stateGraph;
  return listEntries(sent).some(
    ({ section, name, level }) =>
      !(section ? section === "users" && rules?.creators.has(name) : level === PROPERTY_DEFAULTS[name]) &&
      !registers?.table.getRegister(section, name).writes.some(({ entry }) => entry?.level === level),
  );
}

/** @param {RoomEvent} event @param {Content} sent */
export function isSentContent(event, sent) {
  if (isDelta(event)) {
    if (hasUnwrittenLevel(event, sent)) return false;
    return listEntries(getContent(event)).every(
      ({ section, name, level }) => (findLevel(sent, section, name) ?? null) === level,
    );
  }
  if (event.type !== MEMBER) return isOriginalContent(event, addCreators(event, sent));
  // The server may add profile properties.
  const stored = getContent(event);
  if (event.erasedHash !== null) return sent.membership === stored.membership;
  return isDeepStrictEqual({ ...stored, ...sent }, stored);
}
