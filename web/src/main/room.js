/** @import { MatrixEvent } from "./api.js" */
import { toText } from "./format.js";

/** @typedef {"none" | "automatic" | "manual"} SealKind */

export const MEMBER_TYPE = "m.room.member";
export const SEAL_TYPE = "org.dunmore.weft.seal";

/** The current state of a room that the user has joined or is invited to. */
export class Room {
  /** @type {Map<string, Map<string, MatrixEvent>>} */
  #eventsByType = new Map();
  unreadCount = 0;
  draftText = "";

  /**
   * @param {string} id
   * @param {string} ownUserId
   * @param {boolean} isInvite
   */
  constructor(id, ownUserId, isInvite) {
    this.id = id;
    this.ownUserId = ownUserId;
    this.isInvite = isInvite;
  }

  /** @param {MatrixEvent[]} events events without a state key are ignored */
  applyState(events) {
    for (const event of events) {
      if (event.state_key === undefined) continue;
      const eventsByKey = this.#eventsByType.get(event.type) ?? new Map();
      this.#eventsByType.set(event.type, eventsByKey.set(event.state_key, event));
    }
  }

  /** @param {string} type */
  getEvent(type, stateKey = "") {
    return this.#eventsByType.get(type)?.get(stateKey);
  }

  /** @param {string} type */
  getContent(type, stateKey = "") {
    return this.getEvent(type, stateKey)?.content ?? {};
  }

  /** Returns the users who are joined, invited or banned. */
  listMembers() {
    return [...(this.#eventsByType.get(MEMBER_TYPE) ?? [])]
      .map(([userId, event]) => ({ userId, membership: toText(event.content.membership) }))
      .filter(({ membership }) => ["join", "invite", "ban"].includes(membership));
  }

  /** Returns the state keys of the seals in force. */
  listSeals() {
    return [...(this.#eventsByType.get(SEAL_TYPE)?.keys() ?? [])].filter((key) => this.getSealKind(key) !== "none");
  }

  /** @param {string} stateKey */
  getSealKind(stateKey) {
    return getSealKind(this.getContent(SEAL_TYPE, stateKey));
  }

  getAlias() {
    return toText(this.getContent("m.room.canonical_alias").alias);
  }

  getName() {
    return (
      toText(this.getContent("m.room.name").name) ||
      this.getAlias() ||
      this.listMembers()
        .filter(({ userId }) => userId !== this.ownUserId)
        .slice(0, 3)
        .map(({ userId }) => this.getDisplayName(userId) || userId)
        .join(", ") ||
      "Unnamed room"
    );
  }

  /** @param {string} userId */
  getDisplayName(userId) {
    return toText(this.getContent(MEMBER_TYPE, userId).displayname).slice(0, 64);
  }

  /**
   * @param {string} userId
   * @returns {number}
   */
  getPowerLevel(userId) {
    const create = this.getEvent("m.room.create");
    if (create?.sender === userId || create?.content.additional_creators?.includes(userId)) return Infinity;
    const levels = this.getContent("m.room.power_levels");
    return levels.users?.[userId] ?? levels.users_default ?? 0;
  }

  /**
   * @param {string} userId
   * @param {"ban" | "redact"} action
   */
  hasPower(userId, action) {
    return this.getPowerLevel(userId) >= (this.getContent("m.room.power_levels")[action] ?? 50);
  }
}

/**
 * An automatic seal hides only the messages that ignore one event, such as their sender's ban.
 * @param {MatrixEvent["content"]} content
 * @returns {SealKind}
 */
export function getSealKind(content) {
  if (content.sealed !== true) return "none";
  return content.ignored_event ? "automatic" : "manual";
}

/** @param {string} userId */
export function getServerName(userId) {
  return userId.slice(userId.indexOf(":") + 1);
}
