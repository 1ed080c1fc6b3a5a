// The checks of an export's line that need no other line.
import { isUtf8 } from "node:buffer";
import { verify } from "node:crypto";
import { convertToColumns } from "./columns.js";
import { computeRemnant, hasRemnant } from "./erasure.js";
import { decodeEvent, decodeProofs, MAX_CONTENT_BYTES } from "./event-encoding.js";
import { ERASURE } from "./event-types.js";
import { computeId, formatId } from "./identifiers.js";
import { importPublicKey } from "./public-key.js";
import { ExportError } from "./report.js";

/** @typedef {ReturnType<typeof decodeEventLine>} ExportedEvent */

/** @type {Map<string, ReturnType<typeof importPublicKey>>} */
const publicKeys = new Map();

/** @param {string} key @param {string} id @param {string} signature In base64. */
function verifySignature(key, id, signature) {
  if (!publicKeys.has(key)) publicKeys.set(key, importPublicKey(Buffer.from(key, "latin1")));
  const publicKey = publicKeys.get(key);
  const message = Buffer.from(`weft event v1\0${id}`, "latin1");
  return !!publicKey && verify(null, message, publicKey, Buffer.from(signature, "base64"));
}

/** @param {{event_id: string, encoded: string, content: string, erasure?: import("./erasure.js").ErasureProof, signature: string | null, verdict: string}} line */
function decodeEventLine(line) {
  const encoded = Buffer.from(line.encoded, "base64");
  const id = computeId(encoded);
  if (formatId(id) !== line.event_id) throw new ExportError("event_id", `the encoding hashes to ${formatId(id)}`);
  const {
    format,
    roomId,
    originKey,
    sequence,
    previous,
    parents,
    sender,
    type,
    stateKey,
    timestamp,
    remnant,
    contentHash,
  } = decodeEvent(encoded);
  const content = Buffer.from(line.content, "base64");
  if (content.length > MAX_CONTENT_BYTES) throw new ExportError("event_encoding", `${content.length} content bytes`);
  if (!line.erasure && computeId(content) !== contentHash)
    throw new ExportError("content_hash", "content has another hash");
  const text = isUtf8(content) ? content.toString() : null;
  const expectedRemnant = hasRemnant({ type, stateKey }) ? computeRemnant(type, text) : "";
  if ((remnant !== null && remnant !== expectedRemnant) || (line.erasure && text !== expectedRemnant)) {
    throw new ExportError("content_hash", "content has another remnant");
  }
  return {
    id,
    format,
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
    content: text,
    erasure: line.erasure ?? null,
    /** Null unless `content` is only the remnant. */
    erasedHash: line.erasure ? contentHash : null,
    /** Null unless this is an erasure event. */
    proofs: sender === "" && type === ERASURE ? decodeProofs(text) : null,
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
    format: columns.format[row],
    roomId: columns.roomId[row],
    originKey: columns.originKey[row],
    sequence: columns.sequence[row],
    sender: columns.sender[row],
    type: columns.type[row],
    stateKey: columns.stateKey[row],
    timestamp: columns.timestamp[row],
    citedIds: columns.citedIds[row],
    content: columns.content[row],
    erasure: columns.erasure[row],
    erasedHash: columns.erasedHash[row],
    proofs: columns.proofs[row],
    isSignatureValid: columns.isSignatureValid[row],
    verdict: columns.verdict[row],
  };
}
