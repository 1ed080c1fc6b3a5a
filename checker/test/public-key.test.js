import assert from "node:assert/strict";
import { verify } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { importPublicKey } from "../src/public-key.js";

test("Node's Ed25519 with the key checks gives the verdicts of the protocol's test vectors", () => {
  const text = readFileSync(new URL("../../core/src/test/resources/ed25519-vectors.txt", import.meta.url), "utf8");
  const vectors = text.split("\n").filter((line) => /^(valid|invalid) /.test(line));
  assert.ok(vectors.length > 20);
  for (const vector of vectors) {
    const [verdict, ...fields] = vector.split(" ");
    const [key, message, signature] = fields.map((field) => Buffer.from(field, "hex"));
    const publicKey = importPublicKey(key);
    assert.equal(publicKey !== null && verify(null, message, publicKey, signature), verdict === "valid", vector);
  }
});
