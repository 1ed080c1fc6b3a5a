// Remnants, proofs and erasure events, as docs/spec/erasure.md defines them.
import { verify } from "node:crypto";
import { appendToList } from "./collections.js";
import { parseValidContent } from "./content.js";
import { JOIN_RULES, MEMBER, POWER_LEVELS, REDACTION, SEAL } from "./event-types.js";
import { importPublicKey } from "./public-key.js";
import { ExportError } from "./report.js";

/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** @typedef {import("./certificates.js").CertificateStore} CertificateStore */
/** Both are in base64. @typedef {{signature: string | null, certificate: string | null}} ErasureProof */

/** The properties that clients see of a redacted event. */
export const PROPERTIES_AFTER_REDACTION = new Map([
  [MEMBER, ["membership", "join_authorised_via_users_server"]],
  [JOIN_RULES, ["join_rule", "allow"]],
  [POWER_LEVELS, "ban events events_default invite kick redact state_default users users_default".split(" ")],
  ["m.room.history_visibility", ["history_visibility"]],
  [REDACTION, ["redacts"]],
  [SEAL, ["sealed"]],
]);
const FURTHER_REMNANT_PROPERTIES = new Map([
  [POWER_LEVELS, ["notifications"]],
  [SEAL, ["automatic", "ignored_event"]],
]);

/** @param {{type: string, stateKey: string | null}} event */
export function hasRemnant({ type, stateKey }) {
  return stateKey !== null || PROPERTIES_AFTER_REDACTION.has(type);
}

/** The text of each member of a valid JSON object, with its whitespace. @param {string} text */
function splitMembers(text) {
  const members = [];
  let [depth, start] = [0, text.indexOf("{") + 1];
  for (const { 0: token, index } of text.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[{}[\],]/g)) {
    if (depth === 1 && (token === "," || token === "}")) {
      members.push(text.slice(start, index));
      start = index + 1;
    }
    depth += Number("{[".includes(token)) - Number("}]".includes(token));
  }
  return members;
}

/** @param {string} type Of an event that has a remnant. @param {string | null} content */
export function computeRemnant(type, content) {
  if (content === null || parseValidContent(content) === null) return "";
  const names = [PROPERTIES_AFTER_REDACTION, FURTHER_REMNANT_PROPERTIES].flatMap((table) => table.get(type) ?? []);
  const members = splitMembers(content).flatMap((member) => {
    const [name] = Object.keys(JSON.parse(`{${member}}`));
    if (type === MEMBER && name === "third_party_invite") return ['"third_party_invite":0'];
    return names.includes(name) ? [member] : [];
  });
  return `{${members.join(",")}}`;
}

/** @param {RoomEvent} target @param {ErasureProof} proof @param {CertificateStore} certificates */
export function isValidProof(target, { signature, certificate }, certificates) {
  if (signature === null || target.index === 0 || target.sender === "") return false;
  if (target.format === 1 && hasRemnant(target)) return false;
  const { origin } = target;
  let signer;
  try {
    signer = certificate ? certificates.addServerCertificate(certificate) : origin;
  } catch (error) {
    if (error instanceof ExportError) return false;
    throw error;
  }
  if (signer !== origin && (signer.name !== origin.name || signer.generation <= origin.generation)) return false;
  const publicKey = importPublicKey(Buffer.from(signer.key, "latin1"));
  const message = Buffer.from(`weft erasure v1\0${target.id}`, "latin1");
  return !!publicKey && verify(null, message, publicKey, Buffer.from(signature, "base64"));
}

/** For each event, the erasure events that erase it. @param {import("./room.js").Room} room @param {CertificateStore} certificates */
export function findErasures(room, certificates) {
  /** @type {Map<RoomEvent, RoomEvent[]>} */
  const targetsByErasure = new Map();
  for (const event of room.events) {
    for (const proof of event.proofs ?? []) {
      const target = room.eventsById.get(proof.targetId);
      if (target?.room === room && isValidProof(target, proof, certificates))
        appendToList(targetsByErasure, event, target);
    }
  }
  /** @type {Map<RoomEvent, RoomEvent[]>} */
  const erasuresByTarget = new Map();
  const outside = room.findOutsidePasts([...targetsByErasure.keys()], (event) => targetsByErasure.get(event) ?? []);
  for (const [event, targets] of targetsByErasure) {
    for (const target of targets)
      if (!outside.get(event)?.includes(target)) appendToList(erasuresByTarget, target, event);
  }
  return erasuresByTarget;
}
