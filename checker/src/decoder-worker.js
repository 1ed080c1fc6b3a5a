// A thread of DecoderPool. Batches are columns of primitives, because cloning objects costs as much as parsing them.
import { parentPort } from "node:worker_threads";
import { decodeExportLines } from "./decode-export.js";
import { decodeRenderingLines } from "./decode-renderings.js";
import { parseLines } from "./json-lines.js";

export const DECODERS = { export: decodeExportLines, renderings: decodeRenderingLines };

parentPort?.on("message", (/** @type {{decoderName: keyof DECODERS, chunk: Uint8Array}} */ { decoderName, chunk }) => {
  try {
    parentPort?.postMessage({ batch: DECODERS[decoderName](parseLines(Buffer.from(chunk))) });
  } catch (error) {
    parentPort?.postMessage({ error: String(error) });
  }
});
