// The restrictions of the ranked replay in docs/spec/resolution.md: what an event needs, and what power levels change.
import { isDeepStrictEqual } from "node:util";
import { getEntry } from "./level-entries.js";
import { appendToList, memoize } from "./collections.js";
import { JOIN_RULES, MEMBER, POWER_LEVELS, SEAL, THIRD_PARTY_INVITE } from "./event-types.js";
import { getServerName } from "./identifiers.js";
import { hasEmptyKey } from "./state.js";

/** @typedef {import("./state.js").StateEvent} StateEvent */
/** @typedef {import("./content.js").Content} Content */
/** @typedef {{oldLevel: number, newLevel: number}} Change */

const DEFAULT_THRESHOLDS = { ban: 50, kick: 50, invite: 0, state_default: 50 };

/** @param {Content | undefined} levels @param {keyof DEFAULT_THRESHOLDS} name @returns {number} */
const getThreshold = (levels, name) => levels?.[name] ?? DEFAULT_THRESHOLDS[name];

/** @param {Content | undefined} levels @param {string} type */
const getRequiredLevel = (levels, type) => getEntry(levels?.events, type) ?? getThreshold(levels, "state_default");

/** @param {StateEvent | undefined} event @returns {string | undefined} */
export const getMembership = (event) => (event?.type === MEMBER ? event.content.membership : undefined);

/** @param {StateEvent} event */
export const isOwnMemberEvent = (event) => event.type === MEMBER && event.sender === event.stateKey;

/** @param {StateEvent} event */
export function isRemoval(event) {
  const isKick =
    getMembership(event) === "leave" && !isOwnMemberEvent(event) && getMembership(event.replaced) !== "ban";
  return isKick || getMembership(event) === "ban";
}

/** @param {StateEvent} event */
export const isRestricting = (event) =>
  isRemoval(event) || hasEmptyKey(event, POWER_LEVELS) || hasEmptyKey(event, JOIN_RULES);

/** @param {StateEvent} event */
export function getStrength(event) {
  if (isRemoval(event)) return getMembership(event) === "ban" ? 3 : 2;
  return Number(isOwnMemberEvent(event) && getMembership(event) !== "knock");
}

/** The user whom a ban, another user's leave or a seal concerns. @param {StateEvent} event */
function findTargetUser(event) {
  if (event.type === SEAL) return event.stateKey.startsWith("user:") ? event.stateKey.slice("user:".length) : undefined;
  return event.isPowerEvent && event.type === MEMBER ? event.stateKey : undefined;
}

/** @param {StateEvent} event */
export const hasTarget = (event) => event.type === SEAL || findTargetUser(event) !== undefined;

/** The thresholds of an event that is no own member event, without its entry in `events`. @param {StateEvent} event @returns {(keyof DEFAULT_THRESHOLDS)[]} */
function listThresholds(event) {
  const membership = getMembership(event);
  if (membership === "invite" || event.type === THIRD_PARTY_INVITE) return ["invite"];
  if (membership === "ban" || event.type === SEAL) return ["ban"];
  if (membership === "leave") return getMembership(event.replaced) === "ban" ? ["kick", "ban"] : ["kick"];
  return getEntry(event.levelsEvent?.content.events, event.type) === undefined ? ["state_default"] : [];
}

/** @param {StateEvent} event */
const hasRequiredLevel = (event) => ![MEMBER, SEAL, THIRD_PARTY_INVITE].includes(event.type);

export class Restrictions {
  /** @type {Map<StateEvent, Map<string, Change>>} */
  #userChanges = new Map();
  /** Whether power levels change more than the entries of users. */
  #isGeneral = memoize(
    (/** @type {StateEvent} */ event) =>
      !isDeepStrictEqual({ ...event.replaced?.content, users: 0 }, { ...event.content, users: 0 }),
  );

  /** @param {import("./authorization.js").AuthorizationRules} rules */
  constructor(rules) {
    this.rules = rules;
  }

  /** @param {StateEvent} event */
  getStartingRank(event) {
    return this.rules.getUserLevel(event.levelsEvent?.content, event.sender);
  }

  /** @param {StateEvent} event */
  getNeed(event) {
    if (isOwnMemberEvent(event)) return -Infinity;
    const levels = event.levelsEvent?.content;
    const target = findTargetUser(event);
    if (hasEmptyKey(event, POWER_LEVELS) || (event.type === SEAL && target === undefined)) {
      return this.getStartingRank(event);
    }
    if (hasRequiredLevel(event)) return getRequiredLevel(levels, event.type);
    const targetLevel = target === undefined ? -Infinity : this.rules.getUserLevel(levels, target);
    return Math.max(targetLevel + 1, ...listThresholds(event).map((name) => getThreshold(levels, name)));
  }

  /** By user ID, or by "" for `users_default`. @param {StateEvent} levelsEvent */
  getUserChanges(levelsEvent) {
    let changes = this.#userChanges.get(levelsEvent);
    if (changes === undefined) {
      const [before, after] = [levelsEvent.replaced?.content, levelsEvent.content];
      const userIds = Object.keys({ ...before?.users, ...after.users }).filter(
        (userId) => getEntry(before?.users, userId) !== getEntry(after.users, userId),
      );
      changes = new Map(
        ["", ...userIds].map((userId) => [
          userId,
          { oldLevel: this.rules.getUserLevel(before, userId), newLevel: this.rules.getUserLevel(after, userId) },
        ]),
      );
      this.#userChanges.set(levelsEvent, changes);
    }
    return changes;
  }

  /** @param {StateEvent} event */
  hasDemotion(event) {
    return (
      hasEmptyKey(event, POWER_LEVELS) &&
      [...this.getUserChanges(event)].some(([userId, change]) => userId !== event.sender && isDecrease(change))
    );
  }

  /**
   * Returns a function that lists those of `levelsEvents` that can restrict an event.
   * @param {StateEvent[]} levelsEvents @returns {(event: StateEvent) => StateEvent[]}
   */
  indexLevels(levelsEvents) {
    /** By user ID, or by "" if more than the entries of users changes. @type {Map<string | undefined, StateEvent[]>} */
    const eventsByUser = new Map();
    for (const event of levelsEvents) {
      for (const userId of this.getUserChanges(event).keys()) {
        if (userId !== "" || this.#isGeneral(event)) appendToList(eventsByUser, userId, event);
      }
    }
    /** @param {string | undefined} userId */
    const listEvents = (userId) => eventsByUser.get(userId) ?? [];
    return (event) =>
      event.type === SEAL
        ? levelsEvents
        : listEvents("").concat(listEvents(event.sender), listEvents(findTargetUser(event)));
  }

  /** The least new level of the demotions in `levelsEvent` that cover the sender of `event`. @param {StateEvent} levelsEvent @param {StateEvent} event */
  findDemotedLevel(levelsEvent, event) {
    const demotions = this.#listCoveringChanges(levelsEvent, event, event.sender, event.sender !== levelsEvent.sender);
    return Math.min(...demotions.filter(isDecrease).map(({ newLevel }) => newLevel));
  }

  /** Step 3 of a sweep. @param {StateEvent} levelsEvent @param {StateEvent} event @param {number} rank */
  forbidsEvent(levelsEvent, event, rank) {
    return (
      this.findDemotedLevel(levelsEvent, event) < this.getNeed(event) ||
      listThresholdChanges(levelsEvent, event).some((change) => isIncrease(change) && change.newLevel > rank) ||
      this.#listTargetChanges(levelsEvent, event).some((change) => isIncrease(change) && change.newLevel >= rank)
    );
  }

  /** @param {StateEvent} event @param {number} level @param {StateEvent | undefined} levelsEvent */
  exceedsTarget(event, level, levelsEvent) {
    return event.type === SEAL
      ? this.rules.exceedsSealTarget(event.stateKey, level, levelsEvent?.content)
      : level > this.rules.getUserLevel(levelsEvent?.content, event.stateKey);
  }

  /** Whether the sender's level in `levelsEvent` is below the need or a threshold of `event`. @param {StateEvent} levelsEvent @param {StateEvent} event */
  withholdsLevel({ content: levels }, event) {
    if (isOwnMemberEvent(event)) return false;
    const thresholds = listThresholds(event).map((name) => getThreshold(levels, name));
    if (hasRequiredLevel(event)) thresholds.push(getRequiredLevel(levels, event.type));
    return this.rules.getUserLevel(levels, event.sender) < Math.max(this.getNeed(event), ...thresholds);
  }

  /** @param {StateEvent} levelsEvent @param {StateEvent} event */
  #listTargetChanges(levelsEvent, event) {
    const target = findTargetUser(event);
    if (target !== undefined) return this.#listCoveringChanges(levelsEvent, event, target, true);
    if (event.type !== SEAL) return [];
    return [...this.getUserChanges(levelsEvent)]
      .filter(([userId]) => userId === "" || `server:${getServerName(userId)}` === event.stateKey)
      .map(([, change]) => change);
  }

  /** @param {StateEvent} levelsEvent @param {StateEvent} event @param {string} userId @param {boolean} includesEntry */
  #listCoveringChanges(levelsEvent, event, userId, includesEntry) {
    const changes = this.getUserChanges(levelsEvent);
    const hasDefaultLevel =
      !this.rules.creators.has(userId) && getEntry(event.levelsEvent?.content.users, userId) === undefined;
    return [includesEntry ? changes.get(userId) : undefined, hasDefaultLevel ? changes.get("") : undefined].filter(
      (change) => change !== undefined,
    );
  }
}

/** @param {Change} change */
export const isIncrease = ({ oldLevel, newLevel }) => newLevel > oldLevel;

/** @param {Change} change */
const isDecrease = ({ oldLevel, newLevel }) => newLevel < oldLevel;

/** @param {StateEvent} levelsEvent @param {StateEvent} event @returns {Change[]} */
function listThresholdChanges({ replaced, content: after }, event) {
  const before = replaced?.content;
  const changes = listThresholds(event).map((name) => ({
    oldLevel: getThreshold(before, name),
    newLevel: getThreshold(after, name),
  }));
  if (hasRequiredLevel(event) && getEntry(before?.events, event.type) !== getEntry(after.events, event.type)) {
    changes.push({ oldLevel: getRequiredLevel(before, event.type), newLevel: getRequiredLevel(after, event.type) });
  }
  return changes;
}
