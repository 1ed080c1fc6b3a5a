// Compares each event that a client received with the exported event of the same ID.
import { isDeepStrictEqual } from "node:util";
import { getRedactedContent, getServedContent, isOriginalContent } from "./client-content.js";
import { computeErasureNoticeId, getRenderedEvent, SYNTHETIC } from "./decode-renderings.js";
import { MEMBER, REDACTION, SEAL } from "./event-types.js";
import { computeId, formatId, parseEventId } from "./identifiers.js";
import { isShowable } from "./room.js";
import { findMergedLevels } from "./served-levels.js";

/** @typedef {import("./check-run.js").Context} Context */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** @typedef {import("./decode-renderings.js").RenderedEvent} RenderedEvent */
/**
 * The lines of events.jsonl.gz. `rooms` and `eventIndexes` repeat each line's event, or -1, in dense arrays.
 * @typedef {{renderings: Rendering[], rooms: Int32Array, eventIndexes: Int32Array}} EventTable
 */
/**
 * A line of events.jsonl.gz.
 * @typedef {object} Rendering
 * @property {RoomEvent | undefined} event
 * @property {RenderedEvent | undefined} line Kept only if no export has the event.
 * @property {RoomEvent | undefined} redactionTarget For a redaction, stored or synthetic.
 * @property {boolean} isRedacted Whether the content is in the redacted form, and that differs from the original.
 * @property {string | undefined} redactedBecause
 * @property {boolean} isLabeled
 */

/** @param {RenderedEvent} line @param {RoomEvent} event @param {boolean} isRedacted */
function findAlteredField(line, event, isRedacted) {
  if (line.sender !== event.sender) return "sender";
  if (line.type !== event.type) return "type";
  if (line.stateKey !== event.stateKey) return "stateKey";
  if (line.timestamp !== event.timestamp) return "timestamp";
  if (line.roomId !== undefined && line.roomId !== event.room.roomId) return "roomId";
  if (
    isRedacted &&
    !(line.redactedBecause && isDeepStrictEqual(JSON.parse(line.contentJson), getRedactedContent(event)))
  ) {
    return "contentJson";
  }
  return event.type === REDACTION && line.redacts !== JSON.parse(line.contentJson)?.redacts ? "redacts" : undefined;
}

/** @param {Context} context @param {RenderedEvent} line @param {RoomEvent} event @param {boolean} isRedacted */
function checkRendering({ report, run, possibleModeration, lostStateKeys }, line, event, isRedacted) {
  const possible = possibleModeration[event.room.index];
  /** @param {import("./report.js").CheckName} check @param {string} message */
  const addViolation = (check, message) =>
    report.addViolation(check, { room: event.room.index, event_id: formatId(event.id) }, message);
  const alteredField = findAlteredField(line, event, isRedacted);
  if (!isShowable(event)) {
    addViolation("hidden_event_shown", "a client received an inert, merge or redaction state event");
  } else if (alteredField) {
    const message = `${alteredField} differs from the export: ${JSON.stringify(line[alteredField])?.slice(0, 300)}`;
    addViolation("altered_event", message);
  }
  // Otherwise the exports may lack a redaction, target or ban that a client saw.
  if (!run.isConverged) return;
  const because = event.room.eventsById.get(parseEventId(line.redactedBecause));
  const isExplained = because
    ? possible.redactions.get(because) === event
    : line.redactedBecause === undefined || (run.hasLocalDiskLoss && run.mayLoseEventsOf(line.redactionSender));
  const isErasureNotice =
    possible.erasures.has(event) && line.redactedBecause === formatId(computeErasureNoticeId(event.id));
  if (!isExplained && !isErasureNotice) {
    addViolation("redaction", `redacted because of ${line.redactedBecause}, which has no effect`);
  }
  if (event.type === REDACTION && isShowable(event) && !possible.redactions.has(event)) {
    addViolation("redaction", "a client received a redaction that has no effect in any state");
  }
  if (line.isLabeled && !possible.bannedUsers.has(event.sender) && !lostStateKeys.has(`${MEMBER} ${event.sender}`)) {
    addViolation("label", `labeled, but ${event.sender} was never banned`);
  }
}

/** @param {Context} context @param {RenderedEvent} line @returns {Rendering} */
function readRendering(context, line) {
  const event = context.eventsById.get(line.id);
  const isVerbatim =
    event?.stateKey === null &&
    event.erasedHash === null &&
    line.contentJson === event.content &&
    line.contentJson !== "null";
  const isRedacted = event !== undefined && !isVerbatim && !isOriginalContent(event, JSON.parse(line.contentJson));
  if (event) checkRendering(context, line, event, isRedacted);
  else if (line.stateKey !== null && !line.isSynthetic) context.lostStateKeys.add(`${line.type} ${line.stateKey}`);
  return {
    event,
    line: event ? undefined : line,
    redactionTarget: line.type === REDACTION ? context.eventsById.get(parseEventId(line.redacts)) : undefined,
    isRedacted,
    redactedBecause: line.redactedBecause,
    isLabeled: line.isLabeled,
  };
}

/** @param {Context} context @param {import("./decoder-pool.js").DecoderPool} pool @returns {Promise<EventTable>} */
export async function checkRenderings(context, pool) {
  /** @type {Rendering[]} */
  const renderings = [];
  for await (const { batch } of pool.decodeFiles("renderings", [{ path: context.run.getPath("events") }])) {
    for (let row = 0; row < batch.rowCount; row++)
      renderings.push(readRendering(context, getRenderedEvent(batch, row)));
  }
  context.report.addCount("renderings", renderings.length);
  const [rooms, eventIndexes] = [new Int32Array(renderings.length), new Int32Array(renderings.length)];
  renderings.forEach(({ event }, tableIndex) => {
    rooms[tableIndex] = event?.room.index ?? -1;
    eventIndexes[tableIndex] = event?.index ?? -1;
  });
  return { renderings, rooms, eventIndexes };
}

/** @param {RenderedEvent} line @param {{id: string, timestamp: number}} cause @param {string} sender @param {string} seedPrefix */
function isDerivedFrom(line, { id, timestamp }, sender, seedPrefix) {
  return (
    line.sender === sender &&
    line.timestamp === timestamp &&
    line.id === computeId(Buffer.from(SYNTHETIC + seedPrefix + formatId(id)))
  );
}

/** Whether the room's events justify a synthetic event. @param {Context} context @param {number} room @param {Rendering} rendering */
function isValidSynthetic({ rooms, possibleModeration }, room, { line, redactionTarget }) {
  if (!line?.isSynthetic) return false;

  if (redactionTarget) {
    const causes = possibleModeration[room].removals.get(redactionTarget) ?? [];
    return causes.some((cause) => isDerivedFrom(line, cause, cause.sender, line.redacts));
  }
  return (
    isDeepStrictEqual(JSON.parse(line.contentJson), line.type === MEMBER ? { membership: "leave" } : {}) &&
    rooms[room].stateGraph.table.events.some(
      (removed) =>
        removed.type === line.type &&
        removed.stateKey === line.stateKey &&
        isDerivedFrom(line, removed, line.type === MEMBER ? removed.stateKey : removed.sender, ""),
    )
  );
}

/** Whether `line` is the synthetic power levels event of a final state. @param {import("./replica.js").Replica} replica @param {RenderedEvent} line */
function isMergedLevels({ room, frontier }, line) {
  const merged = findMergedLevels(room.stateGraph, frontier);
  if (merged?.id !== line.id) return false;
  const replaced = /** @type {RoomEvent} */ (room.eventsById.get(merged.replaced.id));
  const event = { ...replaced, id: merged.id, frontierAfter: frontier };
  return (
    !findAlteredField(line, event, false) &&
    isDeepStrictEqual(JSON.parse(line.contentJson), getServedContent(event, {}))
  );
}

/**
 * Decodes `event_index_deltas`, and reports the events that the server cannot have held.
 * @param {Context} context @param {EventTable} table
 * @param {{room: number, server: number, event_index_deltas: number[], progress?: [number, number][]}} line Only a timeline has `progress`.
 * @returns {{tableIndexes: Int32Array, eventIndexes: Int32Array}} An event index is -1 for a synthetic or unknown event.
 */
export function decodeEventList(
  context,
  table,
  { room, server, event_index_deltas: deltas, progress },
  isState = false,
) {
  const { run, report, rooms, finalReplicas } = context;
  const replica = finalReplicas[room].get(server);
  const held = replica?.held;
  const lossMs = run.servers[server].diskLosses.at(-1)?.endMs;
  /** The events from this offset on came from the server's last disk. */
  const lostDiskEnd = progress && lossMs ? (progress.find(([timeMs]) => timeMs >= lossMs)?.[1] ?? Infinity) : 0;
  const tableIndexes = new Int32Array(deltas.length);
  const eventIndexes = new Int32Array(deltas.length).fill(-1);
  const lostIds = new Set();
  for (let offset = 0, tableIndex = 0; offset < deltas.length; offset++) {
    tableIndexes[offset] = tableIndex += deltas[offset];
    if (table.rooms[tableIndex] === room && held?.[table.eventIndexes[tableIndex]] !== 0) {
      eventIndexes[offset] = table.eventIndexes[tableIndex];
      continue;
    }
    const rendering = table.renderings[tableIndex];
    const { event } = rendering;
    const { id, sender } = /** @type {RoomEvent | RenderedEvent} */ (event ?? rendering.line);
    const location = { room, server, event_id: formatId(id) };
    const { line } = rendering;
    // A seal can hide an event that is then lost with the disk.
    const redactsLostEvent =
      line?.isSynthetic &&
      line.type === REDACTION &&
      lostIds.has(parseEventId(line.redacts)) &&
      rooms[room].stateGraph.table.events.some(
        (seal) => seal.type === SEAL && isDerivedFrom(line, seal, seal.sender, line.redacts),
      );
    const mayBeLost = offset < lostDiskEnd && (run.mayLoseEventsOf(sender) || redactsLostEvent);
    if (mayBeLost && !event) lostIds.add(id);
    if (
      progress
        ? isValidSynthetic(context, room, rendering)
        : isState && replica && line && isMergedLevels(replica, line)
    ) {
      report.addCount("synthetic_deliveries");
    } else if (event && event.room !== rooms[room]) {
      report.addViolation("unknown_event", location, "shown, but belongs to another room");
    } else if (held && !mayBeLost) {
      report.addViolation(
        "unknown_event",
        location,
        "shown, but neither held after the run nor a valid synthetic event",
      );
    } else {
      report.addCount("deliveries_unverified");
    }
  }
  return { tableIndexes, eventIndexes };
}
