import assert from "node:assert/strict";
import { createPublicKey } from "node:crypto";
import { test } from "node:test";
import { createIdentity, signEvent } from "./fixture.js";
import { assertFailedChecks, ATTACKER, createSplitRecord } from "./split-record.js";

/** Corrupts server 1's export. `corrupt` receives the fixture, the lines and a look-up of an event's line. */
function testCorruption(name, check, messagePattern, corrupt) {
  test(`${check}: ${name}`, async () => {
    const fixture = createSplitRecord();
    const lines = fixture.record.exports["0-1"];
    corrupt({ ...fixture, lines, getLine: (event) => lines.find((line) => line.event_id === event.eventId) });
    const { violations } = await assertFailedChecks(fixture.record, [check]);
    assert.match(violations[0].message, messagePattern);
  });
}

/** Appends a correctly hashed and signed message of the hostile server, with the fields that `getFields` returns. */
function testMalformedEvent(name, check, messagePattern, getFields) {
  testCorruption(name, check, messagePattern, (fixture) => {
    fixture.builder.addMessage(ATTACKER, "malformed", getFields(fixture));
    fixture.record.exports["0-1"] = fixture.builder.createExport();
  });
}

const replaceBytes = (start, length, replacement) => (bytes) =>
  Buffer.concat([bytes.subarray(0, start), Buffer.from(replacement), bytes.subarray(start + length)]);

testCorruption("another root signed it", "certificate", /not signed by the root/, ({ lines, builder }) => {
  lines[2].certificate = createIdentity("s1", createIdentity(), builder.servers[1]).certificate;
});
testCorruption("the root differs between exports", "certificate", /root certificate differs/, ({ lines }) => {
  lines[0].root_certificate = createIdentity().certificate;
});
testCorruption("it is missing", "certificate", /no certificate/, ({ lines }) => lines.splice(2, 1));
testCorruption("it is not X.509", "certificate", /not X.509/, ({ lines }) => (lines[2].certificate = "AAAA"));
testCorruption("it has trailing bytes", "certificate", /exactly one DER/, ({ lines }) => {
  lines[2].certificate = Buffer.concat([Buffer.from(lines[2].certificate, "base64"), Buffer.of(0)]).toString("base64");
});
testCorruption("one key has two names", "certificate", /s1 and s9/, ({ lines, builder }) => {
  lines[2].certificate = createIdentity("s9", builder.root, builder.servers[1]).certificate;
});
testCorruption("the subject is no server name", "certificate", /server name/, ({ lines, builder }) => {
  lines[2].certificate = createIdentity("S_1", builder.root).certificate;
});
testCorruption("the generation is 0", "certificate", /generation 0/, ({ lines, builder }) => {
  lines[2].certificate = createIdentity("s1", builder.root, { generation: 0 }).certificate;
});
testCorruption("the key has small order", "certificate", /small order/, ({ lines, builder }) => {
  const key = { kty: "OKP", crv: "Ed25519", x: Buffer.alloc(32).toString("base64url") };
  const keys = { publicKey: createPublicKey({ format: "jwk", key }) };
  lines[2].certificate = createIdentity("s1", builder.root, { keys }).certificate;
});

testCorruption("the encoding is altered", "event_id", /hashes to/, ({ getLine, first, second }) => {
  getLine(second).encoded = getLine(first).encoded;
});
testCorruption("the content is altered", "content_hash", /another hash/, ({ getLine, first, second }) => {
  getLine(second).content = getLine(first).content;
});
testCorruption("another origin signed", "signature", /s1 is invalid/, ({ getLine, second, builder }) => {
  getLine(second).signature = signEvent(builder.servers[0], second.id);
});
testCorruption("a covered event has a replayed signature", "signature", /s0 is invalid/, ({ getLine, first, last }) => {
  getLine(first).signature = getLine(last).signature;
});
testCorruption("the signature is short", "signature", /invalid/, ({ getLine, last }) => {
  getLine(last).signature = "AAAA";
});
testCorruption("only another origin's signature follows", "signature_coverage", /covers/, ({ getLine, second }) => {
  getLine(second).signature = null;
});
testCorruption("an unauthorized event is accepted", "verdict", /expected rejected/, ({ getLine, inert }) => {
  getLine(inert).verdict = "accepted";
});
testCorruption("a later demotion soft-fails an event", "verdict", /expected accepted/, ({ getLine, topic }) => {
  getLine(topic).verdict = "rejected";
});

testMalformedEvent("format 3", "event_encoding", /format is 3/, () => ({ alterEncoding: replaceBytes(0, 1, [3]) }));
testMalformedEvent("a padded varint", "event_encoding", /shortest/, () => ({
  alterEncoding: replaceBytes(65, 1, [0x83, 0]),
}));
testMalformedEvent("a sender that is not UTF-8", "event_encoding", /sender is not UTF-8/, () => ({
  alterEncoding: (bytes) => replaceBytes(bytes.indexOf(ATTACKER), 1, [0xff])(bytes),
}));
testMalformedEvent("a trailing byte", "event_encoding", /trailing/, () => ({
  alterEncoding: (bytes) => Buffer.concat([bytes, Buffer.of(0)]),
}));
testMalformedEvent("truncation", "event_encoding", /truncated/, () => ({
  alterEncoding: (bytes) => bytes.subarray(0, -1),
}));
testMalformedEvent("a repeated parent", "event_encoding", /ascending/, ({ last }) => ({ parents: [last, last] }));
testMalformedEvent("previous as a parent", "event_encoding", /repeat previous/, ({ inert }) => ({ parents: [inert] }));
testMalformedEvent("65 parents", "event_encoding", /exceeds 64/, ({ last }) => ({ parents: Array(65).fill(last) }));
testMalformedEvent("previous at sequence 1", "event_encoding", /sequence 1/, () => ({ sequence: 1 }));
testMalformedEvent("timestamp 2^53", "event_encoding", /timestamp/, () => ({ timestamp: 2 ** 53 }));
testMalformedEvent("oversized content", "event_encoding", /65537/, () => ({ contentBytes: Buffer.alloc(65537) }));

testMalformedEvent("an invented parent", "event_structure", /not an earlier event/, () => ({
  parents: [{ id: Buffer.alloc(32, 7) }],
}));
testMalformedEvent("another room", "event_structure", /another room/, ({ last }) => ({ room: last.id }));
testMalformedEvent("a skipped sequence", "event_structure", /previous has/, () => ({ sequence: 9 }));
testMalformedEvent("another origin's previous", "event_structure", /previous has/, ({ second }) => ({
  previous: second,
}));
testMalformedEvent("another server's sender", "event_structure", /not a user of s2/, () => ({ sender: "@creator:s0" }));
testMalformedEvent("an empty type", "event_structure", /type is empty/, () => ({ type: "" }));
testMalformedEvent("an unauthorized chain start", "event_structure", /starts a chain/, () => ({
  previous: undefined,
  sender: "@stranger:s2",
}));
testMalformedEvent("a merge event with content", "event_structure", /merge event has/, () => ({
  sender: "",
  type: "",
}));
testMalformedEvent("a merge event of a non-member", "event_structure", /without a joined user/, ({ setup }) => ({
  ...{ sender: "", type: "", contentBytes: Buffer.alloc(0) },
  ...{ previous: undefined, parents: [setup[3]] },
}));
testMalformedEvent("a second root", "event_structure", /match the room ID/, () => ({
  ...{ room: Buffer.alloc(32), previous: undefined, parents: [] },
  ...{ type: "m.room.create", stateKey: "" },
}));
testCorruption("a repeated event", "event_structure", /twice/, ({ lines }) => lines.push(lines.at(-1)));
testCorruption("an event before its parent", "event_structure", /precedes/, ({ lines }) => {
  lines.push(...lines.splice(-2, 1));
});
