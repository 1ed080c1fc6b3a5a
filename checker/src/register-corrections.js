// The readings and the admission of "Corrections" in docs/spec/registers.md, written from that text alone.
import { PROPERTY_DEFAULTS } from "./level-entries.js";

/** @typedef {import("./register-operations.js").Operation} Operation */
/** @typedef {import("./register-operations.js").Register} Register */
/** @typedef {import("./register-check.js").Reader} Reader */
/** @typedef {import("./register-check.js").ReadOptions} ReadOptions */
/** A write, or undefined for a missing base. @typedef {Operation | undefined} Source */
/** The `null` or missing base of an entry, instead of which a default is read. @typedef {{register: Register, source: Source}} Removal */

/** @param {Operation} write @param {Source} source */
const follows = (write, source) => !source || (write.index > source.index && write.event.hasAncestor(source.event));

/** @param {Operation} write @param {Source} source */
const isAtOrBefore = (write, source) =>
  source !== undefined && (write.event === source.event || follows(source, write));

/**
 * @param {Reader} reader @param {string} section @param {string} name @param {ReadOptions} options
 * @param {Removal} [removal] @returns {number[]}
 */
export function readCorrectedEntry(reader, section, name, options, removal) {
  const { snapshot, subject } = reader;
  const { getStatus } = snapshot;
  const register = reader.table.getRegister(section, name);
  const isTarget = !options.isSender && (section === "users" || (section === "" && name === "users_default"));
  const base = reader.findBase(register, (write) =>
    options.isSender ? getStatus(write) !== "canceled" : reader.isStanding(write),
  );
  const omitsOwnWrites = section === "users" && (!options.isSender || subject.writesOwnLevel);
  const readsWholePast = !isTarget && removal?.source !== undefined && !subject.follows(removal.source.event);
  const rivals = reader
    .listRivals(register, readsWholePast ? undefined : base, isTarget)
    .filter(({ event }) => !omitsOwnWrites || event.sender !== name || subject.follows(event))
    .filter((write) => !(isTarget && base && isLosing(reader, write, base)));
  const addsBase = !base || options.includesUndecided || getStatus(base) !== "undecided";
  return [...new Set(addsBase ? [base, ...rivals] : rivals)]
    .filter((source) => !isOmitted(reader, register, source, options, removal))
    .flatMap((source) => {
      const level = source?.entry?.level ?? null;
      if (level !== null) return level;
      if (section === "") return PROPERTY_DEFAULTS[name];
      const defaultName = section === "users" ? "users_default" : options.defaultName;
      return defaultName ? readCorrectedEntry(reader, "", defaultName, options, { register, source }) : [];
    });
}

/** @param {Reader} reader @param {Operation} rival @param {Operation} base */
function isLosing(reader, rival, base) {
  if (isAtOrBefore(rival, base) || follows(rival, base)) return false;
  const rivalLevel = rival.entry?.effectiveLevel ?? -Infinity;
  return (
    reader.snapshot.getStatus(base) === "undecided" ||
    ((base.entry?.effectiveLevel ?? Infinity) < rivalLevel &&
      (base.entry?.name !== base.event.sender || base.initialLevel >= rivalLevel))
  );
}

/**
 * The cases "Replaced", "After the entry" and "Before the removal".
 * @param {Reader} reader @param {Register} register @param {Source} source @param {ReadOptions} options @param {Removal} [removal]
 */
function isOmitted(reader, register, source, { isSender }, removal) {
  const { getStatus } = reader.snapshot;
  /** @param {Operation} write */
  const mayBeValid = (write) => getStatus(write) === "valid" || (!reader.isFinal && getStatus(write) === "undecided");
  /** @param {Operation} write */
  const replacesWrite = (write) => (isSender ? mayBeValid(write) : reader.isStanding(write));
  /** @param {Operation} write */
  const setsEntry = (write) =>
    reader.isFinal ? getStatus(write) === "overridden" || replacesWrite(write) : getStatus(write) !== "canceled";
  const laterWrites = register.writes.filter((write) => follows(write, source));
  return (
    laterWrites.some((write) => reader.subject.follows(write.event) && replacesWrite(write)) ||
    (removal !== undefined &&
      (removal.register.writes.some(
        (write) => follows(write, removal.source) && isAtOrBefore(write, source) && setsEntry(write),
      ) ||
        laterWrites.some((write) => isAtOrBefore(write, removal.source) && mayBeValid(write))))
  );
}

/**
 * "Admission".
 * @param {Reader} reader @param {Register} register
 * @param {(write: Operation) => boolean} isPermissive @param {(write: Operation) => boolean} isExcluding
 */
export function hasGrant(reader, register, isPermissive, isExcluding) {
  const { subject, snapshot } = reader;
  const grantKind = register.group === "ban" ? "unban" : register.group === "invitation" ? "invite" : "setting";
  /** @type {Operation[]} */
  const lastGrants = [];
  for (const write of register.writes.toReversed()) {
    if (write.kind === grantKind && subject.follows(write.event) && !lastGrants.some((last) => follows(last, write)))
      lastGrants.push(write);
  }
  /** @param {Operation} write @param {Operation} grant */
  const endsGrant = (write, grant) =>
    snapshot.getStatus(write) === "valid" &&
    (isExcluding(write)
      ? !follows(grant, write) && !subject.precedesOrEquals(write.event)
      : write.kind === "leave" && follows(write, grant) && subject.follows(write.event));
  return lastGrants.some(
    (grant) =>
      isPermissive(grant) && !register.writes.some((write) => endsGrant(write, grant)) && reader.isStanding(grant),
  );
}
