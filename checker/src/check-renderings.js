// Compares each event that a client received with the exported event of the same ID.
import { isDeepStrictEqual } from "node:util";
import { getRedactedContent, isOriginalContent } from "./client-content.js";
import { MEMBER, REDACTION } from "./event-types.js";
import { computeId, formatId, getServerName, parseEventId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { isShowable } from "./room.js";

/** @typedef {import("./check-run.js").Context} Context */
/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/**
 * A line of events.jsonl.gz.
 * @typedef {object} Rendering
 * @property {RoomEvent | undefined} event
 * @property {any} line Kept only if no export has the event.
 * @property {RoomEvent | undefined} redactionTarget For a redaction, stored or synthetic.
 * @property {boolean} isRedacted Whether the content is in the redacted form, and that differs from the original.
 * @property {string | undefined} redactedBecause
 * @property {boolean} isLabeled
 */

const SYNTHETIC = "org.dunmore.weft.synthetic";
const BAN_LABEL = "org.dunmore.weft.concurrent_with_ban";

/** @param {any} line @param {RoomEvent} event @param {Rendering} rendering */
function findAlteredField(line, event, { isRedacted, redactedBecause }) {
  if (line.sender !== event.sender) return "sender";
  if (line.type !== event.type) return "type";
  if ((line.state_key ?? null) !== event.stateKey) return "state_key";
  if (line.origin_server_ts !== event.timestamp) return "origin_server_ts";
  if (line.room_id !== undefined && line.room_id !== event.room.roomId) return "room_id";
  if (isRedacted && !(redactedBecause && isDeepStrictEqual(line.content, getRedactedContent(event)))) return "content";
  return event.type === REDACTION && line.redacts !== line.content?.redacts ? "redacts" : undefined;
}

/** @param {Context} context @param {any} line @param {RoomEvent} event @param {Rendering} rendering */
function checkRendering({ report, run, possibleModeration }, line, event, rendering) {
  const possible = possibleModeration[event.room.index];
  const location = { room: event.room.index, event_id: line.event_id };
  const alteredField = findAlteredField(line, event, rendering);
  if (!isShowable(event)) {
    report.addViolation("hidden_event_shown", location, "a client received an inert, merge or redaction state event");
  } else if (alteredField) {
    const message = `${alteredField} differs from the export: ${JSON.stringify(line[alteredField])?.slice(0, 300)}`;
    report.addViolation("altered_event", location, message);
  }
  // Otherwise the exports may lack a redaction, target or ban that a client saw.
  if (!run.isConverged) return;
  const because = event.room.eventsById.get(parseEventId(rendering.redactedBecause));
  if (rendering.redactedBecause !== undefined && !(because && possible.redactions.get(because) === event)) {
    report.addViolation("redaction", location, `redacted because of ${rendering.redactedBecause}, which has no effect`);
  }
  if (event.type === REDACTION && isShowable(event) && !possible.redactions.has(event)) {
    report.addViolation("redaction", location, "a client received a redaction that has no effect in any state");
  }
  if (rendering.isLabeled && !possible.bannedUsers.has(event.sender)) {
    report.addViolation("label", location, `labeled, but ${event.sender} was never banned`);
  }
}

/** Returns a host's event table. @param {Context} context */
export async function checkRenderings(context) {
  /** @type {Rendering[]} */
  const renderings = [];
  await readJsonLines(context.run.getPath("events"), (line) => {
    const event = context.eventsById.get(parseEventId(line.event_id));
    const rendering = {
      event,
      line: event ? undefined : line,
      redactionTarget: line.type === REDACTION ? context.eventsById.get(parseEventId(line.redacts)) : undefined,
      isRedacted: event !== undefined && !isOriginalContent(event, line.content),
      redactedBecause: line.unsigned?.redacted_because?.event_id,
      isLabeled: line.unsigned?.[BAN_LABEL] === true,
    };
    renderings.push(rendering);
    if (event) checkRendering(context, line, event, rendering);
  });
  context.report.addCount("renderings", renderings.length);
  return renderings;
}

/** Whether the room's events justify a synthetic event. @param {Context} context @param {number} room @param {Rendering} rendering */
function isValidSynthetic({ rooms, possibleModeration }, room, { line, redactionTarget }) {
  if (line?.unsigned?.[SYNTHETIC] !== true) return false;
  /** @param {{id: string, timestamp: number}} cause @param {string} sender @param {string} seedPrefix */
  const matchesCause = ({ id, timestamp }, sender, seedPrefix) =>
    line.sender === sender &&
    line.origin_server_ts === timestamp &&
    line.event_id === formatId(computeId(Buffer.from(SYNTHETIC + seedPrefix + formatId(id))));
  if (redactionTarget) {
    const causes = possibleModeration[room].removals.get(redactionTarget) ?? [];
    return causes.some((cause) => matchesCause(cause, cause.sender, line.redacts));
  }
  return (
    isDeepStrictEqual(line.content, line.type === MEMBER ? { membership: "leave" } : {}) &&
    rooms[room].stateGraph.table.events.some(
      (removed) =>
        removed.type === line.type &&
        removed.stateKey === line.state_key &&
        matchesCause(removed, line.type === MEMBER ? removed.stateKey : removed.sender, ""),
    )
  );
}

/**
 * Decodes `event_index_deltas`, and reports the events that the server cannot have held.
 * @param {Context} context @param {Rendering[]} table
 * @param {{room: number, server: number, event_index_deltas: number[], gaps?: unknown}} line Only a timeline has `gaps`.
 * @returns {{renderings: Rendering[], eventIndexes: Int32Array}} An index is -1 for a synthetic or unknown event.
 */
export function decodeEventList(context, table, { room, server, event_index_deltas: deltas, gaps }) {
  const { run, report, rooms, finalReplicas } = context;
  const held = finalReplicas[room].get(server)?.held;
  let tableIndex = 0;
  const renderings = deltas.map((delta) => table[(tableIndex += delta)]);
  const eventIndexes = new Int32Array(deltas.length).fill(-1);
  renderings.forEach((rendering, offset) => {
    const { event, line } = rendering;
    if (event?.room === rooms[room] && held?.[event.index] !== 0) {
      eventIndexes[offset] = event.index;
      return;
    }
    const location = { room, server, event_id: event ? formatId(event.id) : line.event_id };
    const origin = run.serversByName.get(getServerName(String((event ?? line).sender)));
    const mayBeLost = run.servers[server].diskLosses.length > 0 && origin?.diskLosses.length;
    if (gaps && isValidSynthetic(context, room, rendering)) {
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
  });
  return { renderings, eventIndexes };
}
