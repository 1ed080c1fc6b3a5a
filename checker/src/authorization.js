// The authorization rules of docs/spec/permissions.md. Comments give the rule numbers.
import { isObject } from "./content.js";
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, SEAL, THIRD_PARTY_INVITE } from "./event-types.js";
import { getServerName, isServerName, isUserId } from "./identifiers.js";
import {
  findLevel,
  getEntry,
  isUserLevel,
  listChangedEntries,
  listEntries,
  mayChangeTarget,
  PROPERTY_DEFAULTS,
  SECTIONS,
} from "./level-entries.js";

export const RANKED_VERSION = "org.dunmore.weft.1";
export const REGISTER_VERSION = "org.dunmore.weft.2";
export const CORRECTED_VERSION = "org.dunmore.weft.3";

/** @typedef {import("./content.js").Content} Content */
/** @typedef {(type: string, stateKey: string) => Content | undefined} StateLookup */
/**
 * @typedef {object} Candidate
 * @property {string} sender
 * @property {string} type
 * @property {string | null} stateKey
 * @property {Content} content Valid content; ignored for a message.
 * @property {boolean} followsRootOnly Whether the original state before the event holds only the root.
 */

const LEVEL_PROPERTIES = Object.keys(PROPERTY_DEFAULTS);
const MAX_LEVELS_WEIGHT = 262_144;

/** @param {{name: string}} entry */
function getWeight({ name }) {
  return 16 + Buffer.byteLength(name);
}

/** @param {unknown} value */
function isLevelMap(value) {
  return value === undefined || (isObject(value) && Object.values(value).every(Number.isSafeInteger));
}

/** @param {Content | undefined} before @param {Content | undefined} after @param {Iterable<string>} [names] */
function listAlteredEntries(before, after, names = Object.keys({ ...before, ...after })) {
  const altered = [];
  for (const name of names) {
    const oldValue = getEntry(before, name);
    const newValue = getEntry(after, name);
    if (oldValue !== newValue) altered.push({ name, oldValue: oldValue ?? -Infinity, newValue: newValue ?? -Infinity });
  }
  return altered;
}

/** Rules 1.2 to 1.4. @param {Content} content */
export function authorizeRoot({ room_version: version = "12", additional_creators: creators = [] }) {
  return (
    ["12", RANKED_VERSION, REGISTER_VERSION, CORRECTED_VERSION].includes(version) &&
    Array.isArray(creators) &&
    creators.every(isUserId)
  );
}

/** The rules for the events after an accepted root. */
export class AuthorizationRules {
  /** Results of rule 10, by new content, then old content. Resolutions repeat them. @type {Map<Content, Map<Content | undefined, boolean>>} */
  #powerLevelsResults = new Map();

  /** @param {string} rootSender @param {Content} rootContent */
  constructor(rootSender, rootContent) {
    this.rootSender = rootSender;
    this.isRanked = rootContent.room_version === RANKED_VERSION;
    this.hasCorrections = rootContent.room_version === CORRECTED_VERSION;
    this.hasRegisters = this.hasCorrections || rootContent.room_version === REGISTER_VERSION;
    this.isFederated = rootContent["m.federate"] !== false;
    /** @type {Set<string>} */
    this.creators = new Set([rootSender, ...(rootContent.additional_creators ?? [])]);
  }

  /** @param {Content | undefined} levels @param {string} userId @returns {number} */
  getUserLevel(levels, userId) {
    return this.creators.has(userId) ? Infinity : (getEntry(levels?.users, userId) ?? levels?.users_default ?? 0);
  }

  /** @param {Candidate} event @param {StateLookup} lookup */
  authorizeEvent(event, lookup) {
    const { sender, type, stateKey } = event;
    if (type === CREATE) return false; // 1.1
    if (!this.isFederated && getServerName(sender) !== getServerName(this.rootSender)) return false; // 4
    if (type === MEMBER) return this.#authorizeMembership(event, lookup); // 5
    if (lookup(MEMBER, sender)?.membership !== "join") return false; // 6
    const levels = lookup(POWER_LEVELS, "");
    const senderLevel = this.getUserLevel(levels, sender);
    if (type === THIRD_PARTY_INVITE) return senderLevel >= (levels?.invite ?? 0); // 7
    if (type === SEAL && stateKey !== null) return this.#authorizeSeal(stateKey, senderLevel, levels);
    const defaultLevel = stateKey === null ? (levels?.events_default ?? 0) : (levels?.state_default ?? 50);
    if (senderLevel < (getEntry(levels?.events, type) ?? defaultLevel)) return false; // 8
    if (stateKey?.startsWith("@") && stateKey !== sender) return false; // 9
    if (type !== POWER_LEVELS || stateKey !== "") return true;
    if (this.hasRegisters) return this.#authorizeDelta(event, senderLevel, levels ?? {});
    const results = this.#powerLevelsResults.get(event.content) ?? new Map();
    if (!results.has(levels)) {
      results.set(levels, this.#authorizePowerLevels(event, senderLevel, levels)); // 10
      this.#powerLevelsResults.set(event.content, results);
    }
    return results.get(levels);
  }

  /** @param {Candidate} event @param {StateLookup} lookup */
  #authorizeMembership({ sender, stateKey: target, content, followsRootOnly }, lookup) {
    if (target === null || !isUserId(target) || content.join_authorised_via_users_server !== undefined) return false;
    const senderMembership = lookup(MEMBER, sender)?.membership;
    const targetMembership = lookup(MEMBER, target)?.membership;
    const levels = lookup(POWER_LEVELS, "");
    const senderLevel = this.getUserLevel(levels, sender);
    const outranksTarget = senderMembership === "join" && senderLevel > this.getUserLevel(levels, target);
    const hasBanLevel = senderLevel >= (levels?.ban ?? 50);
    switch (content.membership) {
      case "join": {
        if (sender !== target) return false;
        if (followsRootOnly && sender === this.rootSender) return true;
        if (senderMembership === "ban") return false;
        const { join_rule: joinRule } = lookup(JOIN_RULES, "") ?? {};
        if (joinRule === "public") return true;
        const admitsInvited =
          typeof joinRule !== "string" || ["invite", "knock", "restricted", "knock_restricted"].includes(joinRule);
        return admitsInvited && ["invite", "join"].includes(senderMembership);
      }
      case "invite":
        if (content.third_party_invite !== undefined || senderMembership !== "join") return false;
        return !["join", "ban"].includes(targetMembership) && senderLevel >= (levels?.invite ?? 0);
      case "leave":
        if (sender === target) return ["invite", "join", "knock"].includes(targetMembership);
        return outranksTarget && senderLevel >= (levels?.kick ?? 50) && (targetMembership !== "ban" || hasBanLevel);
      case "ban":
        return outranksTarget && hasBanLevel;
      case "knock":
        if (!["knock", "knock_restricted"].includes(lookup(JOIN_RULES, "")?.join_rule)) return false;
        return sender === target && !["ban", "invite", "join"].includes(senderMembership);
      default:
        return false;
    }
  }

  /** @param {string} stateKey @param {number} senderLevel @param {Content | undefined} levels */
  #authorizeSeal(stateKey, senderLevel, levels) {
    return senderLevel >= (levels?.ban ?? 50) && this.exceedsSealTarget(stateKey, senderLevel, levels);
  }

  /** Rules 2 to 4 for seals. @param {string} stateKey @param {number} senderLevel @param {Content | undefined} levels */
  exceedsSealTarget(stateKey, senderLevel, levels) {
    const target = stateKey.slice(stateKey.indexOf(":") + 1);
    if (stateKey.startsWith("user:")) return isUserId(target) && senderLevel > this.getUserLevel(levels, target);
    if (!stateKey.startsWith("server:") || !isServerName(target)) return false;
    return (
      senderLevel > (levels?.users_default ?? 0) &&
      [...this.creators, ...Object.keys(levels?.users ?? {})].every(
        (userId) => getServerName(userId) !== target || senderLevel > this.getUserLevel(levels, userId),
      )
    );
  }

  /** @param {Candidate} event @param {number} senderLevel @param {Content | undefined} levels */
  #authorizePowerLevels({ sender, content }, senderLevel, levels) {
    if (LEVEL_PROPERTIES.some((name) => content[name] !== undefined && !Number.isSafeInteger(content[name]))) {
      return false; // 10.1
    }
    if (![content.events, content.notifications, content.users].every(isLevelMap)) return false; // 10.2, 10.3
    if (Object.keys(content.users ?? {}).some((userId) => !isUserId(userId) || this.creators.has(userId))) {
      return false; // 10.3, 10.4
    }
    if (levels === undefined) return true; // 10.5
    const alteredLevels = [
      ...listAlteredEntries(levels, content, LEVEL_PROPERTIES),
      ...listAlteredEntries(levels.events, content.events),
      ...listAlteredEntries(levels.notifications, content.notifications),
    ];
    return (
      alteredLevels.every(({ oldValue, newValue }) => oldValue <= senderLevel && newValue <= senderLevel) && // 10.6
      listAlteredEntries(levels.users, content.users).every(
        ({ name, oldValue, newValue }) => (name === sender || oldValue < senderLevel) && newValue <= senderLevel, // 10.7, 10.8
      )
    );
  }

  /** Rule 10 of docs/spec/registers.md. @param {Candidate} event @param {number} senderLevel @param {Content} levels */
  #authorizeDelta({ sender, content }, senderLevel, levels) {
    if (SECTIONS.some((section) => content[section] !== undefined && !isObject(content[section]))) return false;
    if (listEntries(content).some(({ level }) => level !== null && !Number.isSafeInteger(level))) return false;
    if (Object.keys(content.users ?? {}).some((userId) => !isUserId(userId) || this.creators.has(userId))) return false;
    let addedWeight = 0;
    for (const entry of listChangedEntries(content, levels)) {
      const { section, name } = entry;
      const storedLevel = findLevel(levels, section, name);
      const defaultLevel = section ? -Infinity : PROPERTY_DEFAULTS[name];
      const oldLevel = section === "users" ? this.getUserLevel(levels, name) : (storedLevel ?? defaultLevel);
      const mayReplace = isUserLevel(entry)
        ? mayChangeTarget(entry, sender, senderLevel, oldLevel)
        : senderLevel >= oldLevel;
      if (!mayReplace || senderLevel < entry.effectiveLevel) return false;
      addedWeight += getWeight(entry) * (Number(storedLevel === undefined) - Number(entry.level === null));
    }
    return (
      addedWeight <= 0 ||
      listEntries(levels).reduce((sum, entry) => sum + getWeight(entry), addedWeight) <= MAX_LEVELS_WEIGHT
    );
  }
}
