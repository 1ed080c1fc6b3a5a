/** @type {[string, number][]} */
const UNIT_MILLIS = [
  ["day", 86_400_000],
  ["hour", 3_600_000],
  ["minute", 60_000],
];

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} millis */
export function formatDuration(millis) {
  const [unit, unitMillis] = UNIT_MILLIS.find(([, length]) => millis >= 2 * length) ?? ["second", 1000];
  return formatCount(Math.max(0, Math.floor(millis / unitMillis)), unit);
}

/**
 * Returns the time of day, with the date unless it is today.
 * @param {number} timestamp
 */
export function formatTime(timestamp) {
  const date = new Date(timestamp);
  const time = date.toLocaleTimeString([], { timeStyle: "short" });
  return date.toDateString() === new Date().toDateString()
    ? time
    : `${date.toLocaleDateString([], { dateStyle: "medium" })} ${time}`;
}

/**
 * Event content comes from other users, so any property may have any type.
 * @param {unknown} value
 */
export function toText(value) {
  return typeof value === "string" ? value : "";
}
