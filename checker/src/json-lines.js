import { createReadStream } from "node:fs";
import { pipeline } from "node:stream";
import { createGunzip } from "node:zlib";

const CHUNK_BYTES = 1 << 18;
const READ_BYTES = 1 << 20;
const LINE_FEED = 10;

/** Yields a gzip-compressed file in chunks of whole lines. @param {string} path @returns {AsyncGenerator<Buffer>} */
export async function* readLineChunks(path) {
  const gunzip = createGunzip({ chunkSize: CHUNK_BYTES });
  // A failure of either stream ends the iteration below with its error.
  pipeline(createReadStream(path, { highWaterMark: READ_BYTES }), gunzip, () => {});
  /** @type {Buffer[]} */
  const parts = [];
  try {
    for await (const chunk of gunzip) {
      const end = chunk.lastIndexOf(LINE_FEED) + 1;
      if (end > 0) yield Buffer.concat([...parts.splice(0), chunk.subarray(0, end)]);
      if (end < chunk.length) parts.push(chunk.subarray(end));
    }
  } catch (error) {
    throw new Error(`${path}: ${error}`, { cause: error });
  }
  if (parts.length > 0) yield Buffer.concat(parts);
}

/** @param {Buffer} chunk @returns {any[]} */
export function parseLines(chunk) {
  const lines = [];
  for (let start = 0; start < chunk.length;) {
    const end = chunk.indexOf(LINE_FEED, start) + 1 || chunk.length;
    lines.push(JSON.parse(chunk.toString("utf8", start, end)));
    start = end;
  }
  return lines;
}

/** Calls `consumeLine` with each parsed line of a gzip-compressed JSON Lines file. @param {string} path @param {(line: any) => void} consumeLine */
export async function readJsonLines(path, consumeLine) {
  for await (const chunk of readLineChunks(path)) parseLines(chunk).forEach((line) => consumeLine(line));
}
