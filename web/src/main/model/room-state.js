/** @import { MatrixEvent } from "./events.js" */
import {
  applyRedactions,
  ENCRYPTION_TYPE,
  getSealKind,
  getServerName,
  MEMBER_TYPE,
  POWER_TYPE,
  SEAL_TYPE,
  toText,
} from "./events.js";
import { ownUserId } from "./storage.js";

export const ADMINISTRATOR_LEVEL = 100;
const MAX_NAME_LENGTH = 64;
/** The types whose text the page shows, and a redaction removes. */
const TEXT_TYPES = [MEMBER_TYPE, "m.room.name", "m.room.topic", "m.room.canonical_alias"];
const DEFAULT_LEVELS = { ban: 50, kick: 50, redact: 50, invite: 0, state_default: 50 };

/** The current state of a room. Members are loaded lazily, so it may lack some. */
export class RoomState {
  /** @type {Map<string, Map<string, MatrixEvent>>} */
  #eventsByType = new Map();

  /** @param {MatrixEvent[]} events */
  applyEvents(events) {
    for (const event of events) {
      const eventsByKey = this.#eventsByType.get(event.type) ?? new Map();
      this.#eventsByType.set(event.type, eventsByKey.set(event.state_key, event));
    }
  }

  /** @param {MatrixEvent[]} newEvents */
  applyRedactions(newEvents) {
    if (!newEvents.some((event) => event.redacts)) return;
    this.applyEvents(
      applyRedactions(
        TEXT_TYPES.flatMap((type) => this.listEvents(type)),
        newEvents,
      ),
    );
  }

  /** @param {string} type */
  getEvent(type, stateKey = "") {
    return this.#eventsByType.get(type)?.get(stateKey);
  }

  /** @param {string} type */
  getContent(type, stateKey = "") {
    return this.getEvent(type, stateKey)?.content ?? {};
  }

  /** @param {string} type */
  listEvents(type) {
    return [...(this.#eventsByType.get(type)?.values() ?? [])];
  }

  /** @param {string} userId */
  getMembership(userId) {
    return toText(this.getContent(MEMBER_TYPE, userId).membership);
  }

  /** @param {string[]} memberships */
  listUserIds(...memberships) {
    return this.listEvents(MEMBER_TYPE)
      .filter((event) => memberships.includes(event.content.membership))
      .map((event) => toText(event.state_key));
  }

  /** Omits the users whose invite was declined or withdrawn. */
  listFormerMemberIds() {
    return this.listUserIds("leave").filter(
      (userId) => this.getEvent(MEMBER_TYPE, userId)?.unsigned?.prev_content?.membership !== "invite",
    );
  }

  /**
   * @param {"user" | "server"} scope
   * @param {string} target
   */
  getSealKind(scope, target) {
    return getSealKind(this.getContent(SEAL_TYPE, `${scope}:${target}`));
  }

  /** @param {"user" | "server"} scope */
  listSealTargets(scope) {
    return this.listEvents(SEAL_TYPE)
      .filter((event) => event.state_key?.startsWith(`${scope}:`) && getSealKind(event.content) !== "none")
      .map((event) => toText(event.state_key).slice(scope.length + 1));
  }

  /** Returns whether a seal hides the user's new messages. */
  isOwnUserSealed() {
    return [this.getSealKind("user", ownUserId), this.getSealKind("server", getServerName(ownUserId))].includes(
      "manual",
    );
  }

  /** Returns whether only invited users can read the room. */
  isPrivate() {
    return (
      this.getContent("m.room.join_rules").join_rule === "invite" &&
      this.getContent("m.room.history_visibility").history_visibility !== "world_readable"
    );
  }

  isEncrypted() {
    return this.getEvent(ENCRYPTION_TYPE) !== undefined;
  }

  getAlias() {
    return toText(this.getContent("m.room.canonical_alias").alias);
  }

  /** @param {string} userId */
  getDisplayName(userId) {
    return toText(this.getContent(MEMBER_TYPE, userId).displayname).slice(0, MAX_NAME_LENGTH);
  }

  /**
   * @param {string} userId
   * @returns {number}
   */
  getPowerLevel(userId) {
    const create = this.getEvent("m.room.create");
    if (create?.sender === userId || create?.content.additional_creators?.includes(userId)) return Infinity;
    const levels = this.getContent(POWER_TYPE);
    return levels.users?.[userId] ?? levels.users_default ?? 0;
  }

  /**
   * @param {keyof typeof DEFAULT_LEVELS} action
   * @returns {number}
   */
  getRequiredLevel(action) {
    return this.getContent(POWER_TYPE)[action] ?? DEFAULT_LEVELS[action];
  }

  /**
   * @param {string} userId
   * @param {keyof typeof DEFAULT_LEVELS} action
   */
  hasPower(userId, action) {
    return this.getPowerLevel(userId) >= this.getRequiredLevel(action);
  }

  /** @param {string} userId */
  getRole(userId) {
    const level = this.getPowerLevel(userId);
    if (level === Infinity) return "creator";
    if (!this.hasPower(userId, "ban")) return "member";
    return level >= ADMINISTRATOR_LEVEL ? "administrator" : "moderator";
  }

  /** @param {string} type */
  canSendState(type) {
    const requiredLevel = this.getContent(POWER_TYPE).events?.[type] ?? this.getRequiredLevel("state_default");
    return this.getPowerLevel(ownUserId) >= requiredLevel;
  }

  /** Returns the users whom the power levels make moderators, in the room or not, except its creators. */
  listPromotedUserIds() {
    return Object.keys(this.getContent(POWER_TYPE).users ?? {}).filter(
      (userId) => this.hasPower(userId, "ban") && this.getPowerLevel(userId) < Infinity,
    );
  }

  /**
   * Returns whether the user's level is above that of every possible user of a server.
   * @param {string} serverName
   */
  outranksServer(serverName) {
    const create = this.getEvent("m.room.create");
    const { users = {}, users_default: defaultLevel = 0 } = this.getContent(POWER_TYPE);
    const levels = [toText(create?.sender), ...(create?.content.additional_creators ?? []), ...Object.keys(users)]
      .filter((userId) => getServerName(userId) === serverName)
      .map((userId) => this.getPowerLevel(userId));
    return this.getPowerLevel(ownUserId) > Math.max(defaultLevel, ...levels);
  }

  /** Returns whether other members would have no moderator if the user left. It needs all members. */
  isLastModerator() {
    const others = this.listUserIds("join").filter((userId) => userId !== ownUserId);
    return (
      this.hasPower(ownUserId, "ban") && others.length > 0 && !others.some((userId) => this.hasPower(userId, "ban"))
    );
  }
}
