import { once } from "node:events";
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

/** The origin key, the event ID and the signature in base64. @typedef {[string, string, string]} SignedEvent */

const BATCH_SIZE = 2048;
/** Eight workers verify signatures about as fast as the main thread reads events. */
const MAX_WORKERS = Math.min(availableParallelism(), 8);
const MAX_QUEUED_BATCHES = 64;

/** Verifies event signatures on worker threads. */
export class SignatureQueue {
  /** @type {{signedEvent: SignedEvent, onInvalid: () => void}[]} */
  #batch = [];
  #batchCount = 0;
  /** Each worker and the completion of its last batch. @type {{worker: Worker, completion: Promise<void>}[]} */
  #workers = [];
  /** @type {Promise<void>[]} */
  #queuedBatches = [];

  /** @param {string} key @param {string} eventId @param {string} signature @param {() => void} onInvalid */
  addSignature(key, eventId, signature, onInvalid) {
    if (this.#batch.push({ signedEvent: [key, eventId, signature], onInvalid }) === BATCH_SIZE) this.#submitBatch();
  }

  #submitBatch() {
    const batch = this.#batch.splice(0);
    const slot = (this.#workers[this.#batchCount++ % MAX_WORKERS] ??= {
      worker: new Worker(new URL("signature-worker.js", import.meta.url)),
      completion: Promise.resolve(),
    });
    slot.completion = slot.completion.then(async () => {
      slot.worker.postMessage(batch.map((item) => item.signedEvent));
      const [invalidIndexes] = await once(slot.worker, "message");
      for (const index of invalidIndexes) batch[index].onInvalid();
    });
    this.#queuedBatches.push(slot.completion);
  }

  async waitForCapacity() {
    while (this.#queuedBatches.length > MAX_QUEUED_BATCHES) await this.#queuedBatches.shift();
  }

  /** Verifies the remaining signatures and stops the workers. */
  async finishVerification() {
    this.#submitBatch();
    await Promise.all(this.#queuedBatches);
    await Promise.all(this.#workers.map(({ worker }) => worker.terminate()));
  }
}
