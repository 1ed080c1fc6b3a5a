// Reduces each line of events.jsonl.gz to the fields that the checks read.
import { convertToColumns } from "./columns.js";
import { isObject } from "./content.js";
import { computeId, formatId, parseEventId } from "./identifiers.js";

/** @typedef {ReturnType<typeof decodeRenderingLine>} RenderedEvent */

export const SYNTHETIC = "org.dunmore.weft.synthetic";
const BAN_LABEL = "org.dunmore.weft.concurrent_with_ban";

/** The ID of the synthetic redaction of an erased event on which no redaction takes effect. @param {string} id */
export function computeErasureNoticeId(id) {
  return computeId(Buffer.from(SYNTHETIC + formatId(id).repeat(2)));
}

/** @param {any} line */
function decodeRenderingLine(line) {
  return {
    /** Empty if `event_id` is malformed. */
    id: parseEventId(line.event_id),
    roomId: line.room_id,
    sender: line.sender,
    type: line.type,
    stateKey: line.state_key ?? null,
    timestamp: line.origin_server_ts,
    /** The JSON of the content if that is an object, and otherwise `null`. */
    contentJson: JSON.stringify(isObject(line.content) ? line.content : null),
    redacts: line.redacts,
    /** @type {string | undefined} */
    redactedBecause: line.unsigned?.redacted_because?.event_id,
    redactionSender: line.unsigned?.redacted_because?.sender,
    isLabeled: line.unsigned?.[BAN_LABEL] === true,
    isSynthetic: line.unsigned?.[SYNTHETIC] === true,
  };
}

/** @param {any[]} lines */
export function decodeRenderingLines(lines) {
  return convertToColumns(lines.map(decodeRenderingLine));
}

/** @param {import("./columns.js").Columns<RenderedEvent>} columns @param {number} row @returns {RenderedEvent} */
export function getRenderedEvent(columns, row) {
  return {
    id: columns.id[row],
    roomId: columns.roomId[row],
    sender: columns.sender[row],
    type: columns.type[row],
    stateKey: columns.stateKey[row],
    timestamp: columns.timestamp[row],
    contentJson: columns.contentJson[row],
    redacts: columns.redacts[row],
    redactedBecause: columns.redactedBecause[row],
    redactionSender: columns.redactionSender[row],
    isLabeled: columns.isLabeled[row],
    isSynthetic: columns.isSynthetic[row],
  };
}
