// The entries of power levels, as "Power levels are deltas" and "Acceptance" in docs/spec/registers.md define them.

/** @typedef {import("./content.js").Content} Content */
/**
 * @typedef {object} Entry
 * @property {string} section One of SECTIONS, or empty for a property.
 * @property {string} name
 * @property {number | null} level
 * @property {number} effectiveLevel The `v` of the entry's operation, which replaces null.
 */

/** @type {Record<string, number>} */
export const PROPERTY_DEFAULTS = {
  users_default: 0,
  events_default: 0,
  state_default: 50,
  ban: 50,
  redact: 50,
  kick: 50,
  invite: 0,
};
export const SECTIONS = ["users", "events", "notifications"];

/** @param {Content | undefined} levels @param {string} name @returns {number | undefined} */
export function getEntry(levels, name) {
  return levels !== undefined && Object.hasOwn(levels, name) ? levels[name] : undefined;
}

/** @param {Content} levels @param {string} section @param {string} name */
export function findLevel(levels, section, name) {
  return getEntry(section ? levels[section] : levels, name);
}

/** @param {Content} levels @returns {Omit<Entry, "effectiveLevel">[]} */
export function listEntries(levels) {
  return [
    ...Object.keys(PROPERTY_DEFAULTS).flatMap((name) =>
      name in levels ? { section: "", name, level: levels[name] } : [],
    ),
    ...SECTIONS.flatMap((section) =>
      Object.entries(levels[section] ?? {}).map(([name, level]) => ({ section, name, level })),
    ),
  ];
}

/** @param {Content} delta @param {Content} levels Of the state before. @returns {Entry[]} */
export function listChangedEntries(delta, levels, hasCorrections = false) {
  const defaultLevel = (hasCorrections && "users_default" in delta ? delta : levels).users_default ?? 0;
  return listEntries(delta)
    .filter(({ section, name, level }) => (findLevel(levels, section, name) ?? null) !== level)
    .map((entry) => {
      const sectionDefault = entry.section === "users" ? defaultLevel : -Infinity;
      return {
        ...entry,
        effectiveLevel: entry.level ?? (entry.section ? sectionDefault : PROPERTY_DEFAULTS[entry.name]),
      };
    });
}

/** Whether the entry is a level, and not a threshold. @param {Entry} entry */
export function isUserLevel({ section, name }) {
  return section === "users" || (section === "" && name === "users_default");
}

/** The requirement on `T`. @param {Entry} entry @param {string} sender @param {number} senderLevel @param {number} targetLevel */
export function mayChangeTarget({ name, level }, sender, senderLevel, targetLevel) {
  return name === sender || targetLevel < senderLevel || (targetLevel === senderLevel && level === senderLevel);
}
