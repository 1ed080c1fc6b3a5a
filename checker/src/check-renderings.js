// Compares each event that a client received with the exported event of the same ID.
import { join } from "node:path";
import { hasContent } from "./client-content.js";
import { formatId, getServerName, parseEventId } from "./identifiers.js";
import { readJsonLines } from "./json-lines.js";
import { isShowable } from "./room.js";

/** @typedef {import("./room.js").RoomEvent} RoomEvent */
/** A line of events.jsonl.gz. @typedef {{event: RoomEvent, isRedacted: boolean} | {event: undefined, line: any}} Rendering */

/** @param {any} line @param {RoomEvent} event @param {boolean} isRedacted */
function findAlteredField(line, event, isRedacted) {
  if (line.sender !== event.sender) return "sender";
  if (line.type !== event.type) return "type";
  if ((line.state_key ?? null) !== event.stateKey) return "state_key";
  if (line.origin_server_ts !== event.timestamp) return "origin_server_ts";
  if (line.room_id !== undefined && line.room_id !== event.room.roomId) return "room_id";
  return isRedacted || hasContent(event, line.content) ? undefined : "content";
}

/** Returns a host's event table. @param {import("./check-run.js").Context} context @param {string} hostDirectory */
export async function checkRenderings({ report, eventsById }, hostDirectory) {
  /** @type {Rendering[]} */
  const renderings = [];
  await readJsonLines(join(hostDirectory, "events.jsonl.gz"), (line) => {
    const event = eventsById.get(parseEventId(line.event_id));
    if (!event) {
      renderings.push({ event, line });
      return;
    }
    const isRedacted = line.unsigned?.redacted_because !== undefined;
    renderings.push({ event, isRedacted });
    const location = { room: event.room.index, event_id: line.event_id };
    const alteredField = findAlteredField(line, event, isRedacted);
    if (!isShowable(event)) {
      report.addViolation("hidden_event_shown", location, "a client received an inert event or a merge event");
    } else if (alteredField) {
      const message = `${alteredField} differs from the export: ${JSON.stringify(line[alteredField])?.slice(0, 300)}`;
      report.addViolation("altered_event", location, message);
    }
  });
  report.addCount("renderings", renderings.length);
  return renderings;
}

/**
 * Decodes `event_index_deltas`, and reports the events that the server cannot have held.
 * @param {import("./check-run.js").Context} context @param {Rendering[]} renderings
 * @param {{room: number, server: number, event_index_deltas: number[]}} line
 * @returns {Int32Array} For each entry, the event's index in the room, or -1.
 */
export function decodeEventList({ run, report, rooms, finalReplicas }, renderings, line) {
  const { room, server, event_index_deltas: deltas } = line;
  const held = finalReplicas[room].get(server)?.held;
  const eventIndexes = new Int32Array(deltas.length).fill(-1);
  let tableIndex = 0;
  for (let offset = 0; offset < deltas.length; offset++) {
    const rendering = renderings[(tableIndex += deltas[offset])];
    const { event } = rendering;
    if (event?.room === rooms[room] && held?.[event.index] !== 0) {
      eventIndexes[offset] = event.index;
      continue;
    }
    const { sender, event_id: eventId } = event ? { ...event, event_id: formatId(event.id) } : rendering.line;
    const mayBeLost = [run.servers[server], run.serversByName.get(getServerName(String(sender)))].every(
      (candidate) => candidate?.diskLosses.length,
    );
    if (event && event.room !== rooms[room]) {
      report.addViolation("unknown_event", { room, server, event_id: eventId }, "shown, but belongs to another room");
    } else if (held && !mayBeLost) {
      report.addViolation("unknown_event", { room, server, event_id: eventId }, "shown, but not held after the run");
    } else {
      report.addCount("deliveries_unverified");
    }
  }
  return eventIndexes;
}
