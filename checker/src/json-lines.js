import { createReadStream } from "node:fs";
import { pipeline } from "node:stream/promises";
import { createGunzip } from "node:zlib";

const CHUNK_BYTES = 1 << 20;

/**
 * Calls `consumeLine` with each parsed line of a gzip-compressed JSON Lines file.
 * @param {string} path
 * @param {(line: any) => void} consumeLine
 * @param {() => Promise<void>} [waitForCapacity] Awaited after each chunk, for back-pressure.
 */
export async function readJsonLines(path, consumeLine, waitForCapacity) {
  /** @type {unknown} */
  let consumerError;
  /** @param {AsyncIterable<string>} chunks */
  async function consumeChunks(chunks) {
    let remainder = "";
    for await (const chunk of chunks) {
      const lines = chunk.split("\n");
      lines[0] = remainder + lines[0];
      remainder = lines.pop() ?? "";
      lines.forEach(parseLine);
      await waitForCapacity?.();
    }
    if (remainder !== "") parseLine(remainder);
  }
  /** @param {string} line */
  function parseLine(line) {
    try {
      consumeLine(JSON.parse(line));
    } catch (error) {
      // pipeline() would replace this error with the AbortError of the destroyed stream.
      consumerError = error;
      throw error;
    }
  }
  try {
    await pipeline(createReadStream(path), createGunzip({ chunkSize: CHUNK_BYTES }).setEncoding("utf8"), consumeChunks);
  } catch (error) {
    const cause = consumerError ?? error;
    if (cause instanceof Error) cause.message = `${path}: ${cause.message}`;
    throw cause;
  }
}
