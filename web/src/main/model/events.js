/**
 * @typedef {object} MatrixEvent
 * @property {string} event_id
 * @property {string} type
 * @property {string} sender
 * @property {number} origin_server_ts
 * @property {Record<string, any>} content
 * @property {string} [room_id] absent in a sync response
 * @property {string} [state_key]
 * @property {string} [redacts]
 * @property {Record<string, any>} [unsigned]
 * @property {DecryptionState} [decryptionState] only in the page's plain form of an encrypted event
 * @property {boolean} [hasUnreadableEdit] likewise; whether its latest edit cannot be decrypted
 *
 * @typedef {"pending" | "decrypted" | "missingKey" | "invalid"} DecryptionState
 */

export const MEMBER_TYPE = "m.room.member";
export const POWER_TYPE = "m.room.power_levels";
export const SEAL_TYPE = "org.dunmore.weft.seal";
export const JOIN_RULES_TYPE = "m.room.join_rules";
export const SPACE_TYPE = "m.space";
export const SPACE_CHILD_TYPE = "m.space.child";
export const REACTION_TYPE = "m.reaction";
export const ENCRYPTED_TYPE = "m.room.encrypted";
export const ENCRYPTION_TYPE = "m.room.encryption";
/** The property of the content of this page's messages that holds their transaction ID. */
export const TRANSACTION_ID_PROPERTY = "org.dunmore.weft.transaction_id";
/** The property of a create event that marks an encrypted chat, because a sync can deliver that event before the others. */
export const ENCRYPTED_CHAT_PROPERTY = "org.dunmore.weft.encrypted";
/** The property of an encrypted message's plaintext that lists the members for whom its sender had no device. */
export const KEYLESS_USERS_PROPERTY = "org.dunmore.weft.keyless_users";
/** The property of an encrypted message's plaintext that lists, by user ID, the other members' devices that got its key. */
export const KEY_DEVICES_PROPERTY = "org.dunmore.weft.key_devices";
/** The property of the cleartext content that marks an urgent message. */
export const URGENT_PROPERTY = "org.dunmore.weft.urgent";
/** The types that count as unread. */
export const MESSAGE_TYPES = ["m.room.message", ENCRYPTED_TYPE];
/** The types that other clients show as part of the conversation. Each has a row, at least with a placeholder. */
export const CONVERSATION_TYPES = [
  ...MESSAGE_TYPES,
  "m.sticker",
  "m.call.invite",
  "m.poll.start",
  "m.poll.end",
  "org.matrix.msc3381.poll.start",
  "org.matrix.msc3381.poll.end",
  "m.beacon_info",
  "org.matrix.msc3672.beacon_info",
];

/** @param {MatrixEvent} event */
export function isMessage(event) {
  return MESSAGE_TYPES.includes(event.type);
}

/** @param {MatrixEvent} event */
export function isRedacted(event) {
  return event.unsigned?.redacted_because !== undefined;
}

/**
 * Returns the index of `event` in this server's order of arrival, or -1 for a synthetic event.
 * @param {MatrixEvent} event
 * @returns {number}
 */
export function getArrivalIndex(event) {
  return event.unsigned?.["org.dunmore.weft.arrival_index"] ?? -1;
}

/**
 * Returns `events` without the content that the redactions among `newEvents` remove: of their targets and of their edits.
 * @param {MatrixEvent[]} events
 * @param {MatrixEvent[]} newEvents
 * @returns {MatrixEvent[]}
 */
export function applyRedactions(events, newEvents) {
  const redactedIds = new Set(newEvents.map((event) => event.redacts));
  /** @param {MatrixEvent} event */
  const hasRedactedOriginal = ({ content: { "m.relates_to": relation }, state_key: stateKey }) =>
    stateKey === undefined && relation?.rel_type === "m.replace" && redactedIds.has(toText(relation.event_id));
  return events.map((event) =>
    redactedIds.has(event.event_id) || hasRedactedOriginal(event)
      ? {
          ...event,
          content: { membership: event.content.membership, sealed: event.content.sealed },
          unsigned: { ...event.unsigned, redacted_because: {}, "m.relations": undefined },
        }
      : event,
  );
}

/**
 * An automatic seal hides only the messages that ignore one event, such as their sender's ban.
 * @param {MatrixEvent["content"]} content
 */
export function getSealKind(content) {
  if (content.sealed !== true) return "none";
  return content.ignored_event ? "automatic" : "manual";
}

/** @param {string} userId */
export function getServerName(userId) {
  return userId.slice(userId.indexOf(":") + 1);
}

/**
 * Event content comes from other users, so any property may have any type.
 * @param {unknown} value
 */
export function toText(value) {
  return typeof value === "string" ? value : "";
}
