// The Ed25519 verification rule of docs/spec/identity.md. OpenSSL performs steps 1 and 4 to 6.
import { createPublicKey } from "node:crypto";

const FIELD_PRIME = 2n ** 255n - 19n;
const ORDER_8_Y = 0x05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826n;
const SMALL_ORDER_Y = [0n, 1n, FIELD_PRIME - 1n, ORDER_8_Y, FIELD_PRIME - ORDER_8_Y];

/** Returns null if the 32-byte key fails step 2 or 3. @param {Buffer} bytes */
export function importPublicKey(bytes) {
  const y = BigInt(`0x${Buffer.from(bytes).reverse().toString("hex")}`) % 2n ** 255n;
  if (y >= FIELD_PRIME || SMALL_ORDER_Y.includes(y)) return null;
  return createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: bytes.toString("base64url") } });
}
