// The checks of an export's line that need no other line.
import { isUtf8 } from "node:buffer";
import { verify } from "node:crypto";
import { convertToColumns } from "./columns.js";
import { decodeEvent } from "./event-encoding.js";
import { computeId, formatId } from "./identifiers.js";
import { importPublicKey } from "./public-key.js";
import { ExportError } from "./report.js";

/** @typedef {ReturnType<typeof decodeEventLine>} ExportedEvent */

const MAX_CONTENT_BYTES = 65536;

/** @type {Map<string, ReturnType<typeof importPublicKey>>} */
const publicKeys = new Map();

/** @param {string} key @param {string} id @param {string} signature In base64. */
function verifySignature(key, id, signature) {
  if (!publicKeys.has(key)) publicKeys.set(key, importPublicKey(Buffer.from(key, "latin1")));
  const publicKey = publicKeys.get(key);
  const message = Buffer.from(`weft event v1\0${id}`, "latin1");
  return !!publicKey && verify(null, message, publicKey, Buffer.from(signature, "base64"));
}

/** @param {{event_id: string, encoded: string, content: string, signature: string | null, verdict: string}} line */
function decodeEventLine(line) {
  const encoded = Buffer.from(line.encoded, "base64");
  const id = computeId(encoded);
  if (formatId(id) !== line.event_id) throw new ExportError("event_id", `the encoding hashes to ${formatId(id)}`);
  const { roomId, originKey, sequence, previous, parents, sender, type, stateKey, timestamp, contentHash } =
    decodeEvent(encoded);
  const content = Buffer.from(line.content, "base64");
  if (content.length > MAX_CONTENT_BYTES) throw new ExportError("event_encoding", `${content.length} content bytes`);
  if (computeId(content) !== contentHash) throw new ExportError("content_hash", "content has another hash");
  return {
    id,
    roomId,
    originKey,
    sequence,
    sender,
    type,
    stateKey,
    timestamp,
    /** The concatenated IDs of `previous`, if there is one, and the parents. */
    citedIds: (sequence > 1 ? previous : "") + parents.join(""),
    /** Null if the bytes are not UTF-8. */
    content: isUtf8(content) ? content.toString() : null,
    /** Null without a signature. */
    isSignatureValid: line.signature === null ? null : verifySignature(originKey, id, line.signature),
    verdict: line.verdict,
  };
}

/** Decodes the lines before the first malformed one, which `failure` describes. @param {any[]} lines */
export function decodeExportLines(lines) {
  const certificateLines = [];
  const events = [];
  let failure;
  for (const line of lines) {
    try {
      if (line.root_certificate === undefined && line.certificate === undefined) events.push(decodeEventLine(line));
      else if (events.length === 0) certificateLines.push(line);
      else throw new ExportError("certificate", "a certificate follows an event");
    } catch (error) {
      if (!(error instanceof ExportError)) throw error;
      failure = { check: error.check, eventId: line.event_id, message: error.message };
      break;
    }
  }
  return { certificateLines, events: convertToColumns(events), failure };
}

/** @param {import("./columns.js").Columns<ExportedEvent>} columns @param {number} row @returns {ExportedEvent} */
export function getExportedEvent(columns, row) {
  return {
    id: columns.id[row],
    roomId: columns.roomId[row],
    originKey: columns.originKey[row],
    sequence: columns.sequence[row],
    sender: columns.sender[row],
    type: columns.type[row],
    stateKey: columns.stateKey[row],
    timestamp: columns.timestamp[row],
    citedIds: columns.citedIds[row],
    content: columns.content[row],
    isSignatureValid: columns.isSignatureValid[row],
    verdict: columns.verdict[row],
  };
}
