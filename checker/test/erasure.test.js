import assert from "node:assert/strict";
import { sign } from "node:crypto";
import { test } from "node:test";
import { computeRemnant } from "../src/erasure.js";
import { createEmptyRecord, renderEvent, RoomBuilder } from "./fixture.js";
import { addReads, assertFailedChecks, ATTACKER, createSend, CREATOR, MEMBER } from "./split-record.js";

/** The creator redacts a message of server 1, and the server with `signerIndex` signs its erasure. */
function createErasureRecord(signerIndex) {
  const builder = new RoomBuilder(3);
  const setup = builder.addSetup(CREATOR, {}, [MEMBER, ATTACKER]);
  const target = builder.addMessage(MEMBER, "secret");
  const redaction = builder.addEvent(CREATOR, "m.room.redaction", { redacts: target.eventId });
  const signedBytes = Buffer.concat([Buffer.from("weft erasure v1\0"), target.id]);
  const signature = sign(null, signedBytes, builder.servers[signerIndex].keys.privateKey);
  const proofs = Buffer.concat([Buffer.of(1), target.id, signature, Buffer.of(0)]).toString("base64");
  const contentBytes = Buffer.from(JSON.stringify({ proofs }));
  const erasure = builder.addMerge(1, [redaction], { type: "org.dunmore.weft.erasure", contentBytes });

  const record = createEmptyRecord(builder);
  record.sends = [target, redaction].map((event, index) => createSend(event, 1000 * (index + 1)));
  addReads(record, builder, {
    setup,
    timelines: [0, 1].map(() => [target, redaction]),
    history: [renderEvent(target, { content: {}, unsigned: { redacted_because: renderEvent(redaction) } }), redaction],
    state: setup,
    tips: [erasure],
  });
  for (const line of Object.values(record.exports)
    .flat()
    .filter((line) => line.event_id === target.eventId)) {
    Object.assign(line, { content: "", erasure: { signature: signature.toString("base64"), certificate: null } });
  }
  return { record, builder };
}

test("an erasure with the origin's proof passes", async () => {
  assert.equal((await assertFailedChecks(createErasureRecord(1).record, [])).counts.erased_events, 1);
});

test("erasure: another server signed the proof", () => assertFailedChecks(createErasureRecord(0).record, ["erasure"]));

test("erasure: an export keeps the content", () => {
  const { record, builder } = createErasureRecord(1);
  record.exports["0-0"] = builder.createExport();
  return assertFailedChecks(record, ["erasure"]);
});

test("altered_event: a client received other content than the erased one", () => {
  const { record } = createErasureRecord(1);
  record.timelines[0].events.at(-2).content = { body: "other" };
  return assertFailedChecks(record, ["altered_event"]);
});

test("a remnant copies its members as they were written", () => {
  const content = '{"a":["},"], "membership" : "join","third_party_invite":{"b":1}}';
  assert.equal(computeRemnant("m.room.member", content), '{ "membership" : "join","third_party_invite":0}');
  assert.equal(computeRemnant("m.room.topic", "{ }"), "{}");
  assert.equal(computeRemnant("m.room.topic", "[]"), "");
});
