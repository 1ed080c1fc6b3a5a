// Checks the windows that a client with a partial view received in place of backlogs.
import { compareEvents, formatId } from "./identifiers.js";
import { isShowable } from "./room.js";
import { sortTopologically } from "./topological-sort.js";

/** @typedef {import("./room.js").Room} Room */

/** A client gets a window only if it is more than this many events behind, in one room or in all together. */
const MAX_BACKLOG = 1000;

/**
 * @typedef {object} Skips What one client may have skipped in one room.
 * @property {number} room
 * @property {number} server
 * @property {number} eventCount The events that it did not get in pages.
 * @property {number[]} times The times of the windows that replaced a backlog.
 */

/** @type {WeakMap<Room, number[]>} */
const historyOrders = new WeakMap();

/** The indexes of all events in the history order. Their relative order is the same on every server. @param {Room} room */
function getHistoryOrder(room) {
  const order =
    historyOrders.get(room) ??
    sortTopologically(room.events, (index) => room.getCitations(index), compareEvents).map(({ index }) => index);
  historyOrders.set(room, order);
  return order;
}

/**
 * Each window must be the end of the history order of the events that the server provably held. No event may follow
 * itself or a descendant.
 * @param {import("./check-run.js").Context} context @param {Room} room @param {number} server
 * @param {Int32Array} eventIndexes The deliveries since an initial sync; -1 for a synthetic event.
 * @param {import("./check-timelines.js").Gap[]} windows
 * @returns {Skips}
 */
export function checkWindows({ report, possibleModeration, lostStateKeys }, room, server, eventIndexes, windows) {
  const { events } = room;
  /** @param {import("./report.js").CheckName} check @param {number} index @param {string} message */
  const addViolation = (check, index, message) =>
    report.addViolation(check, { room: room.index, server, event_id: formatId(events[index].id) }, message);
  const delivered = new Uint8Array(events.length);
  const held = new Uint8Array(events.length);
  /** @type {Skips} */
  const skips = { room: room.index, server, eventCount: events.length, times: [] };
  windows.forEach(({ offset, length, reason, time_ms: timeMs }, windowIndex) => {
    const deliveries = eventIndexes.subarray(offset, windows[windowIndex + 1]?.offset).filter((index) => index >= 0);
    const actual = eventIndexes.subarray(offset, offset + length).filter((index) => index >= 0);
    for (const index of deliveries) {
      if (delivered[index]) addViolation("sync_duplicate", index, "/sync delivered the event before and after a skip");
      else if (held[index])
        addViolation("sync_order", index, "/sync delivered the event after a window that depends on it");
    }
    for (const index of deliveries) delivered[index] = 1;
    for (const index of actual) room.markCausalPast(index, held);
    if (actual.length > 0) {
      const order = getHistoryOrder(room);
      const expected = order
        .slice(order.indexOf(actual[0]))
        .filter(
          (index) =>
            actual.includes(index) ||
            (held[index] &&
              isShowable(events[index]) &&
              !possibleModeration[room.index].mayBeHidden(events[index], lostStateKeys)),
        );
      const wrongIndex = expected.find((index, rank) => actual[rank] !== index) ?? actual.at(expected.length);
      if (wrongIndex !== undefined) {
        addViolation("history_order", wrongIndex, `the window at ${timeMs} ms omits this event or has it out of order`);
      }
    }
    for (const index of deliveries) room.markCausalPast(index, held);
    if (reason === "limited" && windowIndex > 0) {
      skips.times.push(timeMs);
      report.addCount("skipped_backlogs");
    }
    skips.eventCount -= deliveries.length - actual.length;
  });
  return skips;
}

/** Returns a key for each response. The windows of several rooms at one time are one response. @param {Skips} skips */
function listResponses({ times }) {
  return times.map((timeMs, index) => `${timeMs} ${index - times.indexOf(timeMs)}`);
}

/**
 * No response may replace a short backlog with windows. The backlogs of rooms add up only if they share a response,
 * directly or through other rooms.
 * @param {import("./report.js").Report} report @param {Skips[]} allSkips
 */
export function checkSkippedBacklogs(report, allSkips) {
  const remaining = new Set(allSkips.filter((skips) => skips.times.length > 0));
  for (const first of remaining) {
    const rooms = new Set([first]);
    const responses = new Set();
    for (const skips of rooms) {
      remaining.delete(skips);
      for (const key of listResponses(skips)) responses.add(key);
      for (const other of remaining) {
        if (other.server !== first.server || rooms.has(other)) continue;
        if (listResponses(other).some((key) => responses.has(key))) rooms.add(other);
      }
    }
    const eventCount = [...rooms].reduce((sum, skips) => sum + skips.eventCount, 0);
    if (eventCount >= responses.size * (MAX_BACKLOG + 1)) continue;
    for (const { room, server, eventCount: roomEventCount, times } of rooms) {
      if (roomEventCount >= times.length * (MAX_BACKLOG + 1)) continue;
      report.addViolation("sync_gap", { room, server }, `a window replaced at most ${MAX_BACKLOG} events`);
    }
  }
}
