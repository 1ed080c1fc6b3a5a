import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";
import { readLineChunks } from "./json-lines.js";

/** @typedef {typeof import("./decoder-worker.js").DECODERS} Decoders */
/** @typedef {{worker: Worker, callbacks: ((response: any) => void)[]}} Slot */

/** More would wait for the main thread, even if every event is signed. */
const MAX_WORKERS = Math.min(availableParallelism(), 12);
const MAX_PENDING_CHUNKS = 8 * MAX_WORKERS;

/** Runs the work that needs one line alone on worker threads: parsing, hashing and signatures. */
export class DecoderPool {
  /** @type {Slot[]} */
  #slots = [];

  /**
   * Yields the decoded chunks of `files` in order, and decodes the following ones meanwhile.
   * @template {keyof Decoders} Name
   * @template {{path: string}} File
   * @param {Name} decoderName @param {File[]} files
   * @returns {AsyncGenerator<{file: File, batch: ReturnType<Decoders[Name]>}>}
   */
  async *decodeFiles(decoderName, files) {
    /** @type {{file: File, response: Promise<any>}[]} */
    const pending = [];
    async function takeBatch() {
      const [{ file, response }] = pending.splice(0, 1);
      const { batch, error } = await response;
      if (error) throw new Error(`${file.path}: ${error}`);
      return { file, batch };
    }
    for (const file of files) {
      for await (const chunk of readLineChunks(file.path)) {
        pending.push({ file, response: this.#submitChunk(decoderName, chunk) });
        if (pending.length > MAX_PENDING_CHUNKS) yield takeBatch();
      }
    }
    while (pending.length > 0) yield takeBatch();
  }

  /** @param {string} decoderName @param {Buffer} chunk */
  #submitChunk(decoderName, chunk) {
    let [slot] = this.#slots.sort((first, second) => first.callbacks.length - second.callbacks.length);
    if (!slot || (slot.callbacks.length > 0 && this.#slots.length < MAX_WORKERS)) slot = this.#startWorker();
    slot.worker.postMessage({ decoderName, chunk });
    return new Promise((resolve) => slot.callbacks.push(resolve));
  }

  #startWorker() {
    /** @type {Slot} */
    const slot = { worker: new Worker(new URL("decoder-worker.js", import.meta.url)), callbacks: [] };
    slot.worker.on("message", (response) => slot.callbacks.shift()?.(response));
    this.#slots.push(slot);
    return slot;
  }

  async stopWorkers() {
    await Promise.all(this.#slots.map(({ worker }) => worker.terminate()));
  }
}
