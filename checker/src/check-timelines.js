// Checks that /sync delivers each event once, after its dependencies, and skips none.
import { checkDependencies } from "./check-dependencies.js";
import { decodeEventList } from "./check-renderings.js";
import { checkSkippedBacklogs, checkWindows } from "./check-windows.js";
import { hasRedactableContent } from "./client-content.js";
import { REDACTION } from "./event-types.js";
import { formatId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { isShowable } from "./room.js";

/** @typedef {import("./check-run.js").Context} Context */
/** @typedef {import("./room.js").Room} Room */
/** @typedef {{offset: number, length: number, time_ms: number, reason: string}} Gap */
/** @typedef {{room: number, server: number, event_index_deltas: number[], gaps: Gap[], progress: [number, number][], partial_view?: boolean, caught_up?: boolean}} Timeline */

/**
 * Checks a run of responses that must continue each other. The first response is a window on older history, so
 * only the events that descend from a delivered event are required.
 * @param {Context} context @param {Room} room @param {number} server @param {Int32Array} eventIndexes
 * @param {number[]} lossRange The offsets between which the server lost its disk. Earlier events may then be repeated.
 * @param {Uint8Array | undefined} finalEvents The events that the server held at the end, if it caught up.
 */
function checkSegment(
  { report, possibleModeration, lostStateKeys },
  room,
  server,
  eventIndexes,
  lossRange,
  finalEvents,
) {
  const { events, citations, citationStarts } = room;
  /** @param {import("./report.js").CheckName} check @param {number} index @param {string} message */
  const addViolation = (check, index, message) =>
    report.addViolation(check, { room: room.index, server, event_id: formatId(events[index].id) }, message);

  /** For each event index, its offset in the segment. */
  const offsets = new Int32Array(events.length).fill(-1);
  const required = finalEvents ?? new Uint8Array(events.length);
  eventIndexes.forEach((index, offset) => {
    if (index < 0) return;
    if (offsets[index] < 0) offsets[index] = offset;
    else if (!(lossRange[0] > 0 && offset >= lossRange[0] && offsets[index] < lossRange[1])) {
      addViolation("sync_duplicate", index, "/sync delivered the event twice");
    }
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
      const isRequired = latest >= 0 && required[index] === 1 && isShowable(events[index]);
      if (isRequired && !possibleModeration[room.index].mayBeHidden(events[index], lostStateKeys)) {
        addViolation("sync_gap", index, `/sync skipped this ${events[index].type} by ${events[index].sender}`);
      }
    } else if (latest > offsets[index]) {
      const dependencyId = formatId(events[eventIndexes[latest]].id);
      addViolation("sync_order", index, `/sync delivered the event before its dependency ${dependencyId}`);
    }
  }
}

/**
 * A client that received an event that is now void or redacted must have received a redaction of it afterwards.
 * @param {Context} context @param {import("./replica.js").Replica} replica @param {number} server
 * @param {import("./check-renderings.js").EventTable} table @param {Int32Array} tableIndexes
 */
function checkRemovals({ report }, { room, moderation }, server, table, tableIndexes) {
  if (moderation.voidEvents.size + moderation.redactedBecause.size === 0) return;
  const redactedLater = new Set();
  for (const tableIndex of tableIndexes.toReversed()) {
    const { event, redactionTarget, isRedacted } = table.renderings[tableIndex];
    if (redactionTarget) redactedLater.add(redactionTarget);
    if (!event || isRedacted || redactedLater.has(event)) continue;
    const isVoid = moderation.voidEvents.has(event) && event.stateKey === null && event.type !== REDACTION;
    if (isVoid || (moderation.redactedBecause.has(event) && hasRedactableContent(event))) {
      const location = { room: room.index, server, event_id: formatId(event.id) };
      report.addViolation(isVoid ? "seal" : "redaction", location, "/sync delivered the event, but no redaction of it");
    }
  }
}

/**
 * Returns the offsets at which delivery starts again: an initial sync, and once after each disk loss a limited
 * response or a replay from the create event.
 * @param {Context} context @param {Timeline} timeline @param {Int32Array} eventIndexes
 */
function findSegmentStarts({ run, report }, { room, server, gaps, progress, partial_view: maySkip }, eventIndexes) {
  const restarts = [...gaps];
  for (let offset = eventIndexes.indexOf(0); offset >= 0; offset = eventIndexes.indexOf(0, offset + 1)) {
    const timeMs = progress.find(([, count]) => count > offset)?.[0] ?? Infinity;
    restarts.push({ offset, length: 0, time_ms: timeMs, reason: "replay" });
  }
  restarts.sort((first, second) => first.offset - second.offset);
  const starts = [0];
  let lastStartMs = -Infinity;
  for (const { offset, time_ms: timeMs, reason } of restarts) {
    const followsDiskLoss = run.servers[server].diskLosses.some(({ endMs }) => lastStartMs < endMs && endMs <= timeMs);
    if (reason === "initial" || followsDiskLoss) {
      starts.push(offset);
      lastStartMs = timeMs;
    } else if (reason === "limited" && offset !== starts.at(-1) && !maySkip) {
      report.addViolation("sync_gap", { room, server }, `an incremental response at ${timeMs} ms is limited`);
    }
  }
  return [...new Set(starts)];
}

/**
 * @param {Context} context
 * @param {import("./check-renderings.js").EventTable} table
 * @param {Map<number, import("./check-sends.js").Confirmation[]>[]} confirmations
 * @param {Set<string>} missingLines "FILE ROOM SERVER" for each required line not read yet.
 */
export async function checkTimelines(context, table, confirmations, missingLines) {
  /** @type {import("./check-windows.js").Skips[]} */
  const allSkips = [];
  await readJsonLines(context.run.getPath("timelines"), (/** @type {Timeline} */ timeline) => {
    const { server, progress } = timeline;
    const room = context.rooms[timeline.room];
    const { tableIndexes, eventIndexes } = decodeEventList(context, table, timeline);
    if (eventIndexes.length > 0 && !timeline.partial_view) missingLines.delete(`timelines ${room.index} ${server}`);

    /** @type {import("./check-dependencies.js").Observation[]} */
    const deliveries = [];
    let lossRange = [0, 0];
    progress.forEach(([timeMs, count], index) => {
      const [previousMs, previousCount] = progress[index - 1] ?? [-Infinity, 0];
      if (context.run.servers[server].diskLosses.some(({ endMs }) => previousMs < endMs && endMs <= timeMs)) {
        lossRange = [previousCount, count];
      } else deliveries.push({ timeMs, eventIndexes: eventIndexes.subarray(previousCount, count) });
    });
    if (!timeline.partial_view)
      checkDependencies(context, room, server, confirmations[room.index].get(server) ?? [], deliveries);

    const starts = findSegmentStarts(context, timeline, eventIndexes);
    starts.forEach((start, segment) => {
      const end = starts.at(segment + 1);
      const isFinal = end === undefined && timeline.caught_up !== false;
      const replica = isFinal ? context.finalReplicas[room.index].get(server) : undefined;
      const segmentEnd = end ?? eventIndexes.length;
      const windows = timeline.partial_view
        ? timeline.gaps.filter(({ offset }) => offset >= start && offset < (end ?? Infinity))
        : [];
      // Between two windows, a client with a partial view is owed every event.
      const offsets = [start, ...windows.map(({ offset }) => offset).filter((offset) => offset > start), segmentEnd];
      for (let index = 1; index < offsets.length; index++) {
        const segmentLossRange = lossRange.map((offset) => offset - offsets[index - 1]);
        const finalEvents = index === offsets.length - 1 ? replica?.held : undefined;
        checkSegment(
          context,
          room,
          server,
          eventIndexes.subarray(offsets[index - 1], offsets[index]),
          segmentLossRange,
          finalEvents,
        );
      }
      if (timeline.partial_view && context.run.servers[server].diskLosses.length === 0) {
        const skips = checkWindows(
          context,
          room,
          server,
          eventIndexes.subarray(start, end),
          windows.map((gap) => ({ ...gap, offset: gap.offset - start })),
        );
        allSkips.push(skips);
      }
      if (replica) checkRemovals(context, replica, server, table, tableIndexes.subarray(start));
    });
    context.report.addCount("timelines");
    context.report.addCount("deliveries", eventIndexes.length);
  });
  checkSkippedBacklogs(context.report, allSkips);
}
