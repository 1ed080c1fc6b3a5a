// The Ed25519 verification rule of docs/identity.md. OpenSSL performs steps 1 and 4 to 6.
import { createPublicKey, verify } from "node:crypto";

/** @typedef {import("node:crypto").KeyObject} KeyObject */

const FIELD_PRIME = 2n ** 255n - 19n;
const ORDER_8_Y = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
const SMALL_ORDER_Y = [0n, 1n, FIELD_PRIME - 1n, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y];
const EVENT_PREFIX = "weft event v1\0";
const MAX_PENDING_VERIFICATIONS = 8192;

/** Returns null if the 32-byte key fails step 2 or 3. @param {Buffer} bytes */
export function importPublicKey(bytes) {
  const y = BigInt(`0x${Buffer.from(bytes).reverse().toString("hex")}`) % 2n ** 255n;
  if (y >= FIELD_PRIME || SMALL_ORDER_Y.includes(y)) return null;
  return createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: bytes.toString("base64url") } });
}

/** Verifies event signatures on libuv's thread pool. */
export class SignatureQueue {
  #pendingCount = 0;
  #notifyProgress = () => {};

  /** @param {KeyObject} key @param {string} eventId @param {Buffer} signature @param {() => void} onInvalid */
  addSignature(key, eventId, signature, onInvalid) {
    this.#pendingCount++;
    verify(null, Buffer.from(EVENT_PREFIX + eventId, "latin1"), key, signature, (error, isValid) => {
      if (error || !isValid) onInvalid();
      this.#pendingCount--;
      this.#notifyProgress();
    });
  }

  /** Waits until at most `maxPendingCount` verifications are pending. */
  async waitForQueue(maxPendingCount = MAX_PENDING_VERIFICATIONS) {
    if (this.#pendingCount <= maxPendingCount) return;
    await new Promise((resolve) => {
      this.#notifyProgress = () => {
        if (this.#pendingCount <= maxPendingCount) resolve(undefined);
      };
    });
  }
}
