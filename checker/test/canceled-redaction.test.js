import assert from "node:assert/strict";
import { sign } from "node:crypto";
import { test } from "node:test";
import { checkRun } from "../src/check-run.js";
import { createEmptyRecord, RoomBuilder, withRunDirectory } from "./fixture.js";
import { ATTACKER, CREATOR, MEMBER } from "./split-record.js";

const LEVELS = { [ATTACKER]: 50, "@administrator:s2": 100 };
const ADMINISTRATOR = Object.keys(LEVELS)[1];

const setLevels = (builder, sender, users, fields) =>
  builder.addState(sender, "m.room.power_levels", "", { users: { ...LEVELS, ...users } }, fields);
const setSeal = (builder, sealed) => builder.addState(CREATOR, "org.dunmore.weft.seal", `user:${ATTACKER}`, { sealed });
const kickModerator = (builder) => builder.addMember(CREATOR, ATTACKER, "leave");
const demoteModerator = (builder) => setLevels(builder, CREATOR, { [ATTACKER]: 0 });

/** The moderator ATTACKER redacts a message of MEMBER, concurrently with `addRevocation`. Returns the checker's report. */
function checkHistory(addRevocation, addLaterEvents) {
  const builder = new RoomBuilder(3);
  builder.addSetup(CREATOR, LEVELS, [MEMBER, ATTACKER, ADMINISTRATOR]);
  const target = builder.addMessage(MEMBER, "text");
  const revocation = addRevocation(builder);
  const redaction = builder.addEvent(ATTACKER, "m.room.redaction", { redacts: target.eventId }, { cites: [target] });
  addLaterEvents(builder, { target, revocation, redaction });
  const record = createEmptyRecord(builder);
  record.exports["0-0"] = builder.createExport();
  return withRunDirectory(record, checkRun);
}

function addErasure(builder, target, cites) {
  const signedBytes = Buffer.concat([Buffer.from("weft erasure v1\0"), target.id]);
  const signature = sign(null, signedBytes, builder.servers[1].keys.privateKey);
  const proofs = Buffer.concat([Buffer.of(1), target.id, signature, Buffer.of(0)]).toString("base64");
  builder.addMerge(1, cites, {
    type: "org.dunmore.weft.erasure",
    contentBytes: Buffer.from(JSON.stringify({ proofs })),
  });
}

for (const [name, expectedCount, addRevocation, addLaterEvents] of [
  ["no revocation", 1, (builder) => builder.addMessage(CREATOR, "other"), () => {}],
  [
    "a kick and a rejoin",
    0,
    kickModerator,
    (builder, { revocation }) => builder.addMember(ATTACKER, ATTACKER, "join", { cites: [revocation] }),
  ],
  [
    "a demotion and a promotion",
    0,
    demoteModerator,
    (builder, { redaction }) => setLevels(builder, CREATOR, {}, { cites: [redaction] }),
  ],
  ...[{ events_default: 75 }, { events: { "m.room.redaction": 75 } }].map((levels) => [
    `a concurrent ${JSON.stringify(levels)} and its reversal`,
    0,
    (builder) => builder.addState(CREATOR, "m.room.power_levels", "", { users: LEVELS, ...levels }),
    (builder) => setLevels(builder, CREATOR, {}),
  ]),
  ["a seal and its lift", 0, (builder) => setSeal(builder, true), (builder) => setSeal(builder, false)],
  ["two kicks", 0, kickModerator, (builder) => builder.addMember(ADMINISTRATOR, ATTACKER, "leave", { cites: [] })],
  [
    "a demotion that concurrent levels replace",
    0,
    demoteModerator,
    (builder) => setLevels(builder, ADMINISTRATOR, { [MEMBER]: 10 }, { cites: [] }),
  ],
]) {
  test(`${expectedCount} events are redacted after ${name}`, async () => {
    assert.equal((await checkHistory(addRevocation, addLaterEvents)).counts.redacted_events ?? 0, expectedCount);
  });
}

test("a repair cancels a reinstated moderator's concurrent redaction only if its marker is invalid", async () => {
  for (const isMarkerValid of [true, false]) {
    const builder = new RoomBuilder(3);
    builder.addSetup(CREATOR, LEVELS, [MEMBER, ATTACKER, ADMINISTRATOR]);
    const target = builder.addMessage(MEMBER, "text");
    const ban = builder.addMember(CREATOR, ATTACKER, "ban");
    builder.addRepair(CREATOR, ban, isMarkerValid ? { membership: "ban" } : { reason: "", membership: "ban" });
    builder.addMember(ADMINISTRATOR, ATTACKER, "leave", { cites: [ban] });
    builder.addMember(ATTACKER, ATTACKER, "join");
    builder.addEvent(ATTACKER, "m.room.redaction", { redacts: target.eventId });
    const record = createEmptyRecord(builder);
    record.exports["0-0"] = builder.createExport();
    const report = await withRunDirectory(record, checkRun);
    assert.equal(report.violation_counts.verdict, undefined);
    assert.equal(report.counts.redacted_events ?? 0, isMarkerValid ? 1 : 0);
  }
});

test("a ban cancels the redaction of a user whose promotion a repair has copied", async () => {
  for (const isBanned of [true, false]) {
    const builder = new RoomBuilder(3);
    builder.addSetup(CREATOR, { [ADMINISTRATOR]: 100 }, [MEMBER, ATTACKER, ADMINISTRATOR]);
    const target = builder.addMessage(CREATOR, "text");
    const promotion = setLevels(builder, ADMINISTRATOR, {});
    builder.addEvent(ATTACKER, "m.room.redaction", { redacts: target.eventId });
    builder.addRepair(CREATOR, promotion, promotion.content);
    if (isBanned) builder.addMember(CREATOR, ADMINISTRATOR, "ban", { previous: target, cites: [] });
    const record = createEmptyRecord(builder);
    record.exports["0-0"] = builder.createExport();
    const report = await withRunDirectory(record, checkRun);
    assert.equal(report.violation_counts.verdict, undefined);
    assert.equal(report.counts.redacted_events ?? 0, isBanned ? 0 : 1);
  }
});

test("erasure_cause: an origin confirms a redaction although it holds a concurrent demotion", async () => {
  for (const holdsDemotion of [false, true]) {
    const report = await checkHistory(demoteModerator, (builder, { target, revocation, redaction }) =>
      addErasure(builder, target, holdsDemotion ? [redaction, revocation] : [redaction]),
    );
    assert.equal(report.violation_counts.erasure_cause, holdsDemotion ? 1 : undefined);
  }
});

test("erasure_cause: an origin erases an event that no redaction names", async () => {
  const report = await checkHistory(demoteModerator, (builder) =>
    addErasure(builder, builder.addMessage(MEMBER, "other"), []),
  );
  assert.equal(report.violation_counts.erasure_cause, 1);
});
