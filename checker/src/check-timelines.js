// Checks that /sync delivers each event once, after its dependencies, and skips none.
import { join } from "node:path";
import { checkDependencies } from "./check-dependencies.js";
import { decodeEventList } from "./check-renderings.js";
import { formatId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { isShowable } from "./room.js";

/** @typedef {import("./check-run.js").Context} Context */
/** @typedef {import("./room.js").Room} Room */
/** @typedef {{offset: number, time_ms: number, reason: string}} Gap */
/** @typedef {{room: number, server: number, event_index_deltas: number[], gaps: Gap[], progress: [number, number][]}} Timeline */

/**
 * Checks a run of responses that must continue each other. The first response is a window on older history, so
 * only the events that descend from a delivered event are required.
 * @param {Context} context @param {Room} room @param {number} server @param {Int32Array} eventIndexes
 * @param {Uint8Array | undefined} finalEvents The events that the server held at the end, if it caught up.
 */
function checkSegment({ report }, room, server, eventIndexes, finalEvents) {
  const { events, citations, citationStarts } = room;
  /** @param {import("./report.js").CheckName} check @param {number} index @param {string} message */
  const addViolation = (check, index, message) =>
    report.addViolation(check, { room: room.index, server, event_id: formatId(events[index].id) }, message);

  /** For each event index, its offset in the segment. */
  const offsets = new Int32Array(events.length).fill(-1);
  const required = finalEvents ?? new Uint8Array(events.length);
  eventIndexes.forEach((index, offset) => {
    if (index < 0) return;
    if (offsets[index] >= 0) addViolation("sync_duplicate", index, "/sync delivered the event twice");
    else offsets[index] = offset;
    if (!finalEvents) room.markCausalPast(index, required);
  });

  /** For each event index, its offset; for an event that was not delivered, the greatest offset that it depends on. */
  const latestOffsets = offsets.slice();
  for (let index = 0; index < events.length; index++) {
    let latest = -1;
    for (let cursor = citationStarts[index], end = citationStarts[index + 1]; cursor < end; cursor++) {
      latest = Math.max(latest, latestOffsets[citations[cursor]]);
    }
    if (offsets[index] < 0) {
      latestOffsets[index] = latest;
      if (latest >= 0 && required[index] === 1 && isShowable(events[index])) {
        addViolation("sync_gap", index, `/sync skipped this ${events[index].type} by ${events[index].sender}`);
      }
    } else if (latest > offsets[index]) {
      const dependencyId = formatId(events[eventIndexes[latest]].id);
      addViolation("sync_order", index, `/sync delivered the event before its dependency ${dependencyId}`);
    }
  }
}

/**
 * Returns the offsets at which delivery starts again: an initial sync, and once after each disk loss a limited
 * response or a replay from the create event.
 * @param {Context} context @param {Timeline} timeline @param {Int32Array} eventIndexes
 */
function findSegmentStarts({ run, report }, { room, server, gaps, progress }, eventIndexes) {
  const restarts = [...gaps];
  for (let offset = eventIndexes.indexOf(0); offset >= 0; offset = eventIndexes.indexOf(0, offset + 1)) {
    const timeMs = progress.find(([, count]) => count > offset)?.[0] ?? Infinity;
    restarts.push({ offset, time_ms: timeMs, reason: "replay" });
  }
  restarts.sort((first, second) => first.offset - second.offset);
  const starts = [0];
  let lastStartMs = -Infinity;
  for (const { offset, time_ms: timeMs, reason } of restarts) {
    const followsDiskLoss = run.servers[server].diskLosses.some(({ endMs }) => lastStartMs < endMs && endMs <= timeMs);
    if (reason === "initial" || followsDiskLoss) {
      starts.push(offset);
      lastStartMs = timeMs;
    } else if (reason === "limited" && offset > 0) {
      report.addViolation("sync_gap", { room, server }, `an incremental response at ${timeMs} ms is limited`);
    }
  }
  return [...new Set(starts)];
}

/**
 * @param {Context} context @param {string} hostDirectory
 * @param {import("./check-renderings.js").Rendering[]} renderings
 * @param {Map<number, import("./check-sends.js").Confirmation[]>[]} confirmations
 * @param {Set<string>} missingLines "FILE ROOM SERVER" for each required line not read yet.
 */
export async function checkTimelines(context, hostDirectory, renderings, confirmations, missingLines) {
  await readJsonLines(join(hostDirectory, "timelines.jsonl.gz"), (/** @type {Timeline} */ timeline) => {
    const { server, progress } = timeline;
    const room = context.rooms[timeline.room];
    const eventIndexes = decodeEventList(context, renderings, timeline);
    if (eventIndexes.length > 0) missingLines.delete(`timelines ${room.index} ${server}`);
    const starts = findSegmentStarts(context, timeline, eventIndexes);
    starts.forEach((start, segment) => {
      const end = starts.at(segment + 1);
      const finalEvents = end === undefined ? context.finalReplicas[room.index].get(server)?.held : undefined;
      checkSegment(context, room, server, eventIndexes.subarray(start, end), finalEvents);
    });
    const deliveries = progress.map(([timeMs, count], index) => {
      // Events of an earlier segment may have been lost with a disk since the previous progress entry.
      const start = Math.max(progress[index - 1]?.[1] ?? 0, ...starts.filter((offset) => offset < count));
      return { timeMs, eventIndexes: eventIndexes.subarray(start, count) };
    });
    checkDependencies(context, room, server, confirmations[room.index].get(server) ?? [], deliveries);
    context.report.addCount("timelines");
    context.report.addCount("deliveries", eventIndexes.length);
  });
}
