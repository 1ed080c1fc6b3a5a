// Inside the checker, an ID or key is a string of 32 Latin-1 characters, so `<` compares unsigned bytes.
import { hash } from "node:crypto";

export const ZERO_ID = "\0".repeat(32);
const SERVER_NAME = "[a-z0-9][a-z0-9.-]*(:[0-9]{1,5})?";
const SERVER_NAME_PATTERN = new RegExp(`^${SERVER_NAME}$`);
const USER_ID_PATTERN = new RegExp(`^@[!-9;-~]+:${SERVER_NAME}$`);

/** @param {Buffer} bytes */
export function computeId(bytes) {
  return hash("sha256", bytes, "binary");
}

/** @param {string} id */
export function formatId(id, sigil = "$") {
  return sigil + Buffer.from(id, "latin1").toString("base64url");
}

/** Returns "" unless `text` is the canonical text form of an event ID. @param {unknown} text */
export function parseEventId(text) {
  if (typeof text !== "string" || !/^\$[\w-]{42}[AEIMQUYcgkosw048]$/.test(text)) return "";
  return Buffer.from(text.slice(1), "base64url").toString("latin1");
}

/** The hexadecimal SHA-256 of the sorted, concatenated IDs. @param {{id: string}[]} events */
export function computeDigest(events) {
  const ids = events.map((event) => event.id).sort();
  return hash("sha256", Buffer.from(ids.join(""), "latin1"));
}

/** Orders by timestamp, then ID. @param {{timestamp: number, id: string}} first @param {{timestamp: number, id: string}} second */
export function compareEvents(first, second) {
  return first.timestamp - second.timestamp || (first.id < second.id ? -1 : first.id > second.id ? 1 : 0);
}

/** @param {string} name */
export function isServerName(name) {
  return name.length <= 255 && SERVER_NAME_PATTERN.test(name);
}

/** @param {unknown} value @returns {boolean} */
export function isUserId(value) {
  return typeof value === "string" && value.length <= 255 && USER_ID_PATTERN.test(value);
}

/** @param {string} userId */
export function getServerName(userId) {
  return userId.slice(userId.indexOf(":") + 1);
}
