// A worker thread. It answers each batch with the indexes of its invalid signatures.
import { verify } from "node:crypto";
import { parentPort } from "node:worker_threads";
import { importPublicKey } from "./public-key.js";

/** @type {Map<string, ReturnType<typeof importPublicKey>>} */
const publicKeys = new Map();

/** @param {import("./signature-queue.js").SignedEvent} signedEvent */
function verifySignature([key, eventId, signature]) {
  if (!publicKeys.has(key)) publicKeys.set(key, importPublicKey(Buffer.from(key, "latin1")));
  const publicKey = publicKeys.get(key);
  const message = Buffer.from(`weft event v1\0${eventId}`, "latin1");
  return publicKey && verify(null, message, publicKey, Buffer.from(signature, "base64"));
}

parentPort?.on("message", (/** @type {import("./signature-queue.js").SignedEvent[]} */ batch) => {
  parentPort?.postMessage([...batch.keys()].filter((index) => !verifySignature(batch[index])));
});
