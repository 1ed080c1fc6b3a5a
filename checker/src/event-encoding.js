// The canonical event encoding of docs/spec/protocol.md.
import { isUtf8 } from "node:buffer";
import { parseValidContent } from "./content.js";
import { hasRemnant } from "./erasure.js";
import { ZERO_ID } from "./identifiers.js";
import { ExportError } from "./report.js";

const MAX_PARENTS = 64;
const MAX_STRING_BYTES = 255;
const MAX_SEQUENCE = 2 ** 31 - 1;
const MAX_PROOFS = 32;
const MAX_CERTIFICATE_BYTES = 1024;
export const MAX_CONTENT_BYTES = 65536;

/** @param {string} message */
function createError(message) {
  return new ExportError("event_encoding", message);
}

class FieldReader {
  offset = 0;

  /** @param {Buffer} bytes */
  constructor(bytes) {
    this.bytes = bytes;
    this.text = bytes.toString("latin1");
  }

  /** Returns the offset of the next `length` bytes. @param {number} length */
  consumeBytes(length) {
    if (this.offset + length > this.bytes.length) throw createError(`encoding is truncated at ${this.offset}`);
    this.offset += length;
    return this.offset - length;
  }

  readByte() {
    return this.bytes[this.consumeBytes(1)];
  }

  /** @param {string} field @param {number} maximum */
  readVarint(field, maximum) {
    let value = 0;
    for (let factor = 1; factor <= maximum; factor *= 128) {
      const byte = this.readByte();
      value += (byte & 127) * factor;
      if (byte === 0 && factor > 1) throw createError(`${field} is not a shortest-form varint`);
      if (value > maximum) break;
      if (byte < 128) return value;
    }
    throw createError(`${field} exceeds ${maximum}`);
  }

  readId() {
    return this.text.slice(this.consumeBytes(32), this.offset);
  }

  /** @param {string} field */
  readString(field, maxBytes = MAX_STRING_BYTES) {
    const start = this.consumeBytes(this.readVarint(`length of ${field}`, maxBytes));
    const value = this.bytes.toString("utf8", start, this.offset);
    if (value.includes("\ufffd") && !isUtf8(this.bytes.subarray(start, this.offset))) {
      throw createError(`${field} is not UTF-8`);
    }
    return value;
  }

  /** @param {number} length */
  readBase64(length) {
    return this.bytes.toString("base64", this.consumeBytes(length), this.offset);
  }

  readTimestamp() {
    const start = this.consumeBytes(8);
    const timestamp = this.bytes.readUInt32BE(start) * 2 ** 32 + this.bytes.readUInt32BE(start + 4);
    if (!Number.isSafeInteger(timestamp)) throw createError("timestamp exceeds 2^53 - 1");
    return timestamp;
  }
}

/** Throws unless `bytes` is exactly one canonical encoding. @param {Buffer} bytes */
export function decodeEvent(bytes) {
  const reader = new FieldReader(bytes);
  const format = reader.readByte();
  if (format !== 1 && format !== 2) throw createError(`format is ${format}, expected 1 or 2`);
  const roomId = reader.readId();
  const originKey = reader.readId();
  const sequence = reader.readVarint("sequence", MAX_SEQUENCE);
  const previous = reader.readId();
  if (sequence === 0) throw createError("sequence is 0");
  if ((sequence === 1) !== (previous === ZERO_ID)) throw createError("previous must be zero exactly at sequence 1");
  const parents = [];
  for (let remaining = reader.readVarint("parent count", MAX_PARENTS); remaining > 0; remaining--) {
    /** @type {string} */
    const parent = reader.readId();
    if (parent <= (parents.at(-1) ?? ZERO_ID)) throw createError("parents are zero or not strictly ascending");
    if (parent === previous) throw createError("parents repeat previous");
    parents.push(parent);
  }
  const sender = reader.readString("sender");
  const type = reader.readString("type");
  const stateKeyFlag = reader.readByte();
  if (stateKeyFlag > 1) throw createError(`state key flag is ${stateKeyFlag}`);
  const stateKey = stateKeyFlag === 1 ? reader.readString("state key") : null;
  const timestamp = reader.readTimestamp();
  const remnant = format > 1 && hasRemnant({ type, stateKey }) ? reader.readString("remnant", MAX_CONTENT_BYTES) : null;
  const contentHash = reader.readId();
  if (reader.offset < bytes.length) throw createError(`${bytes.length - reader.offset} trailing bytes`);
  return {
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
  };
}

/** The proofs in the content of an erasure event. Malformed content has none. @param {string | null} text */
export function decodeProofs(text) {
  const base64 = parseValidContent(text)?.proofs;
  const content = Buffer.from(typeof base64 === "string" ? base64 : "", "base64");
  if (content.toString("base64") !== base64) return [];
  const reader = new FieldReader(content);
  try {
    const proofs = Array.from({ length: reader.readVarint("proof count", MAX_PROOFS) }, () => ({
      targetId: reader.readId(),
      signature: reader.readBase64(64),
      certificate: reader.readBase64(reader.readVarint("certificate length", MAX_CERTIFICATE_BYTES)),
    }));
    return reader.offset === content.length ? proofs : [];
  } catch (error) {
    if (error instanceof ExportError) return [];
    throw error;
  }
}
