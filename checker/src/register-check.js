// "Reading" and "The check" of docs/spec/registers.md, and its rule for redactions.
import { CREATE, JOIN_RULES, POWER_LEVELS, REDACTION, THIRD_PARTY_INVITE } from "./event-types.js";
import { getServerName } from "./identifiers.js";
import { mayChangeTarget, PROPERTY_DEFAULTS } from "./level-entries.js";
import { hasGrant, readCorrectedEntry } from "./register-corrections.js";
import { isRemoval } from "./register-operations.js";

/** @typedef {import("./register-operations.js").Operation} Operation */
/** @typedef {import("./register-operations.js").Register} Register */
/** @typedef {"undecided" | "valid" | "canceled" | "overridden"} Status */
/**
 * One moment of a resolution.
 * @typedef {object} Snapshot
 * @property {import("./register-operations.js").OperationTable} table
 * @property {Set<string>} creators
 * @property {(operation: Operation) => Status} getStatus An operation outside the resolution is undecided.
 * @property {Map<Operation, boolean>} standingResults Caches whether undecided operations stand.
 */
/**
 * The event that reads.
 * @typedef {object} Subject
 * @property {string} sender
 * @property {boolean} [writesOwnLevel]
 * @property {import("./state.js").State} stateBefore
 * @property {(other: import("./state.js").StateEvent) => boolean} follows
 * @property {(other: import("./state.js").StateEvent) => boolean} precedesOrEquals
 */

/** @typedef {{isSender?: boolean, includesUndecided?: boolean, inherits?: boolean, defaultName?: string}} ReadOptions */

/** What one event reads at one moment. */
export class Reader {
  /** @param {Snapshot} snapshot @param {Subject} subject @param {boolean} isFinal Whether it reads for a final check. */
  constructor(snapshot, subject, isFinal = false) {
    this.isFinal = isFinal;
    this.hasCorrections = snapshot.table.hasCorrections;
    this.snapshot = snapshot;
    this.table = snapshot.table;
    this.subject = subject;
  }

  /** @param {Operation} operation */
  isStanding(operation) {
    return isStanding(this.snapshot, operation);
  }

  /** @param {Register} register @param {(write: Operation) => boolean} isBase */
  findBase(register, isBase) {
    let write = this.table.findWinner(this.subject.stateBefore, register);
    while (write && !isBase(write)) write = this.table.findWinner(write.stateBefore, register);
    return write;
  }

  /** @param {Register} register @param {Operation | undefined} base */
  listRivals(register, base, includesOverridden = false) {
    return register.writes.filter((write) => {
      const status = this.snapshot.getStatus(write);
      if (status !== "valid" && !(includesOverridden && status === "overridden")) return false;
      return this.subject.follows(write.event)
        ? status === "valid" && (!base || (write.index > base.index && write.event.hasAncestor(base.event)))
        : !this.subject.precedesOrEquals(write.event);
    });
  }

  /**
   * @param {string} section @param {string} name
   * @param {ReadOptions} options
   * @returns {number[]}
   */
  readEntry(section, name, options = {}) {
    if (this.hasCorrections) return readCorrectedEntry(this, section, name, options);
    const { getStatus } = this.snapshot;
    const register = this.table.getRegister(section, name);
    const skippedStatuses = options.isSender ? ["canceled"] : ["canceled", "overridden"];
    const base = this.findBase(register, (write) => !skippedStatuses.includes(getStatus(write)));
    const omitsOwnWrites = section === "users" && (!options.isSender || this.subject.writesOwnLevel);
    const writes = this.listRivals(register, base, !options.isSender).filter(
      ({ event }) => !omitsOwnWrites || event.sender !== name,
    );
    if (base && (options.includesUndecided || getStatus(base) !== "undecided")) writes.push(base);
    const levels = [...new Set(writes.map((write) => write.entry?.level ?? null))];
    const integers = levels.filter((level) => level !== null);
    const needsDefault = !base || integers.length < levels.length;
    if (options.inherits && base && getStatus(base) === "undecided" && base.event.sender !== name) {
      integers.push(createReader(this.snapshot, base).getInheritedLevel(section, name));
    }
    if (!needsDefault) return integers;
    if (section === "") return [...integers, PROPERTY_DEFAULTS[name]];
    const defaultName = section === "users" ? "users_default" : options.defaultName;
    return defaultName ? [...integers, ...this.readEntry("", defaultName, options)] : integers;
  }

  getSenderLevel(includesUndecided = false) {
    const { sender } = this.subject;
    if (this.snapshot.creators.has(sender)) return Infinity;
    return Math.min(...this.readEntry("users", sender, { isSender: true, includesUndecided }));
  }

  /** @param {string} name */
  getProperty(name) {
    return Math.max(...this.readEntry("", name));
  }

  /** @param {string} type */
  getRequiredLevel(type, defaultName = "state_default") {
    return Math.max(...this.readEntry("events", type, { defaultName }));
  }

  /** @param {string} userId */
  getTargetLevel(userId) {
    return this.snapshot.creators.has(userId) ? Infinity : Math.max(...this.readEntry("users", userId));
  }

  /** @param {string} section @param {string} name @returns {number} */
  getInheritedLevel(section, name) {
    return Math.max(...this.readEntry(section, name, { inherits: true }));
  }

  /** @param {Register} register */
  hasRivalBesideValidBase(register) {
    const { getStatus } = this.snapshot;
    const base = this.findBase(register, (write) =>
      this.hasCorrections ? this.isStanding(write) : ["valid", "undecided"].includes(getStatus(write)),
    );
    if (!base || getStatus(base) !== "valid") return false;
    return this.listRivals(register, base).some(({ event }) => !event.hasAncestor(base.event));
  }

  isStillJoined() {
    const { getStatus } = this.snapshot;
    const register = this.table.getRegister("presence", this.subject.sender);
    const cited = this.findBase(register, () => true);
    if (!cited || !isRemoval(cited) || getStatus(cited) === "valid") return false;
    const earlierWrites = register.writes.filter(({ event }) => this.subject.follows(event));
    const endingWrites = earlierWrites
      .filter((write) => write.kind === "join" || getStatus(write) === "valid")
      .reverse();
    return earlierWrites.some(
      (join) =>
        join.kind === "join" &&
        !endingWrites.some((write) => write.index > join.index && write.event.hasAncestor(join.event)) &&
        isStanding(this.snapshot, join),
    );
  }

  /** @param {string} stateKey Of a seal. */
  getSealTargetLevel(stateKey) {
    const target = stateKey.slice(stateKey.indexOf(":") + 1);
    if (stateKey.startsWith("user:")) return this.getTargetLevel(target);
    const userIds = [...this.snapshot.creators, ...this.table.listRegisters(["users"]).map(({ name }) => name)];
    const levels = userIds
      .filter((userId) => getServerName(userId) === target)
      .map((userId) => this.getTargetLevel(userId));
    return Math.max(this.getProperty("users_default"), ...levels);
  }

  /**
   * @param {Register} register @param {(write: Operation) => boolean} isPermissive
   * @param {(write: Operation) => boolean} isExcluding @param {boolean} admitsWithoutBase
   */
  isAdmitted(register, isPermissive, isExcluding, admitsWithoutBase) {
    const { snapshot } = this;
    const base = this.findBase(
      register,
      (write) => snapshot.getStatus(write) === "valid" || (isPermissive(write) && isStanding(snapshot, write)),
    );
    return (
      ((base ? isPermissive(base) : admitsWithoutBase) && !this.listRivals(register, base).some(isExcluding)) ||
      (this.hasCorrections && hasGrant(this, register, isPermissive, isExcluding))
    );
  }

  /** @param {string} userId */
  isUnbanned(userId) {
    return this.isAdmitted(
      this.table.getRegister("ban", userId),
      ({ kind }) => kind !== "ban",
      ({ kind }) => kind === "ban",
      true,
    );
  }

  isInvited() {
    return this.isAdmitted(
      this.table.getRegister("invitation", this.subject.sender),
      ({ kind }) => kind === "invite",
      isRemoval,
      false,
    );
  }

  /** @param {number} minValue */
  hasJoinRule(minValue) {
    const register = this.table.getKeyRegister(JOIN_RULES, "");
    const isPermissive = (/** @type {Operation} */ write) => (write.values.get(register) ?? 0) >= minValue;
    return this.isAdmitted(register, isPermissive, (write) => !isPermissive(write), minValue === 1);
  }

  /** @param {Operation | undefined} base */
  listPresenceRivals(base) {
    return this.listRivals(this.table.getRegister("presence", this.subject.sender), base);
  }
}

/** @param {Snapshot} snapshot @param {Operation} operation */
export function createReader(snapshot, { event, stateBefore, entry }, isFinal = false) {
  return new Reader(
    snapshot,
    {
      sender: event.sender,
      writesOwnLevel: entry?.section === "users" && entry.name === event.sender,
      stateBefore,
      follows: (other) => other.depth < event.depth && event.hasAncestor(other),
      precedesOrEquals: (other) => other === event || (other.depth > event.depth && other.hasAncestor(event)),
    },
    isFinal,
  );
}

/** @param {Snapshot} snapshot @param {Operation} operation @returns {boolean} */
function isStanding(snapshot, operation) {
  const status = snapshot.getStatus(operation);
  if (status !== "undecided") return status === "valid";
  const result =
    snapshot.standingResults.get(operation) ??
    checkOperation(snapshot, operation, operation.initialLevel, "standing") === "valid";
  snapshot.standingResults.set(operation, result);
  return result;
}

/**
 * Returns the status that the check gives.
 * @param {Snapshot} snapshot @param {Operation} operation @param {number} queueLevel
 * @param {"ordinary" | "standing" | "final"} purpose @returns {Status}
 */
export function checkOperation(snapshot, operation, queueLevel, purpose = "ordinary") {
  const { event, senderJoin, entry } = operation;
  const reader = createReader(snapshot, operation, purpose === "final");
  /** @param {Operation} join */
  const suffices = (join) =>
    reader.hasCorrections && entry && purpose === "standing"
      ? snapshot.getStatus(join) !== "canceled"
      : isStanding(snapshot, join);
  if (senderJoin && (!suffices(senderJoin) || reader.listPresenceRivals(senderJoin).some(isRemoval))) {
    return "canceled";
  }
  const level = Math.min(queueLevel, reader.getSenderLevel());
  if (!entry) return meetsRequirements(reader, operation, level) ? "valid" : "canceled";
  if (level < Math.max(reader.getRequiredLevel(POWER_LEVELS), entry.effectiveLevel)) return "canceled";
  const oldLevel = Math.max(...reader.readEntry(entry.section, entry.name));
  if (operation.kind === "threshold") return level >= oldLevel ? "valid" : "canceled";
  if (entry.level === null && entry.section === "users" && level < reader.getProperty("users_default"))
    return "canceled";
  if (mayChangeTarget(entry, event.sender, level, oldLevel)) return "valid";
  const register = snapshot.table.getRegister(entry.section, entry.name);
  return reader.getProperty("users_default") < level && !reader.hasRivalBesideValidBase(register)
    ? "overridden"
    : "canceled";
}

/** Step 5 of the queue. @param {Snapshot} snapshot @param {Operation} operation @param {number} level */
export function outranksInheritedLevel(snapshot, operation, level) {
  const { kind, entry, event } = operation;
  if (!isRemoval(operation) && (kind !== "level" || entry?.name === event.sender)) return true;
  const { section, name } = entry ?? { section: "users", name: event.stateKey };
  const reader = createReader(snapshot, operation);
  const targetLevels = [reader.getInheritedLevel(section, name)];
  const standing = reader.findBase(snapshot.table.getRegister(section, name), (write) => isStanding(snapshot, write));
  if ((standing?.entry?.level ?? null) === null) targetLevels.push(reader.getProperty("users_default"));
  return targetLevels.every((targetLevel) =>
    entry ? mayChangeTarget(entry, event.sender, level, targetLevel) : targetLevel < level,
  );
}

/** @param {Reader} reader @param {Operation} operation Neither a level nor a threshold. @param {number} level */
function meetsRequirements(reader, { kind, event }, level) {
  const { type, stateKey } = event;
  switch (kind) {
    case "profile":
      return true;
    case "join":
      return (
        event.followsRootOnly ||
        (reader.isUnbanned(stateKey) &&
          (reader.hasJoinRule(3) || (reader.hasJoinRule(1) && reader.isInvited()) || reader.isStillJoined()) &&
          !reader.listPresenceRivals(undefined).some((write) => isRemoval(write) && !event.hasAncestor(write.event)))
      );
    case "knock":
      return reader.isUnbanned(stateKey) && reader.hasJoinRule(2);
    case "invite":
      return level >= reader.getProperty("invite") && reader.isUnbanned(stateKey);
    case "kick":
    case "ban":
      return level >= reader.getProperty(kind) && reader.getTargetLevel(stateKey) < level;
    case "unban":
      return (
        level >= Math.max(reader.getProperty("ban"), reader.getProperty("kick")) &&
        reader.getTargetLevel(stateKey) < level
      );
    case "seal":
      return level >= reader.getProperty("ban") && reader.getSealTargetLevel(stateKey) < level;
    default:
      return (
        type === CREATE ||
        level >= (type === THIRD_PARTY_INVITE ? reader.getProperty("invite") : reader.getRequiredLevel(type))
      );
  }
}

/** @param {Snapshot} snapshot A finished resolution. @param {Subject} redaction @param {boolean} needsRedactLevel */
export function checkRedaction(snapshot, redaction, needsRedactLevel) {
  const reader = new Reader(snapshot, redaction);
  const join = reader.findBase(snapshot.table.getRegister("presence", redaction.sender), () => true);
  const initialReader = new Reader({ ...snapshot, getStatus: () => "undecided" }, redaction);
  // The initial level is that of the cited write alone.
  initialReader.hasCorrections = false;
  const level = Math.min(initialReader.getSenderLevel(true), reader.getSenderLevel());
  return (
    join !== undefined &&
    snapshot.getStatus(join) === "valid" &&
    reader.listPresenceRivals(join).every(({ kind }) => kind === "join") &&
    level >= reader.getRequiredLevel(REDACTION, "events_default") &&
    (!needsRedactLevel || level >= reader.getProperty("redact"))
  );
}
