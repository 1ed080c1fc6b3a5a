import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { createSummary, renderEvent, withRunDirectory } from "./fixture.js";
import {
  assertFailedChecks,
  ATTACKER,
  createSend,
  createSplitRecord,
  CREATOR,
  MEMBER,
  MODERATOR,
} from "./split-record.js";

/** `edit` changes the fixture. It also receives `delivered`, the timeline of server 1. */
function testRecord(name, expectedChecks, edit) {
  test(`${expectedChecks.join(", ") || "no violation"}: ${name}`, async () => {
    const fixture = createSplitRecord();
    edit({ ...fixture, delivered: fixture.record.timelines[1].events });
    await assertFailedChecks(fixture.record, expectedChecks);
  });
}

function addSteps(record, server, startMs, actions) {
  for (const [index, action] of actions.entries()) {
    const step = { do: action, servers: String(server) };
    record.run.steps.push({ step, start_ms: startMs + 100 * index, end_ms: startMs + 100 * index + 50 });
  }
}

function makeUnconfirmed(send) {
  Object.assign(send, { outcome: "unconfirmed", event_id: undefined, error: "connection reset" });
}

/** A confirmed send of server 1 that no export holds. */
const createLostSend = (builder, sentMs) => createSend(builder.addMessage(MEMBER, "lost"), sentMs);

test("the command prints JSON and its exit status tells whether there are violations", async () => {
  const command = fileURLToPath(new URL("../check", import.meta.url));
  const runCommand = (directory) => spawnSync(command, [directory], { encoding: "utf8" });
  const { record } = createSplitRecord();
  const passed = await withRunDirectory(record, runCommand);
  assert.equal(passed.status, 0);
  const { violations, counts } = JSON.parse(passed.stdout);
  assert.deepEqual([violations, counts.events, counts.sends_confirmed, counts.deliveries], [[], 14, 5, 14]);
  record.sends.shift();
  const failed = await withRunDirectory(record, runCommand);
  assert.equal(failed.status, 1);
  assert.equal(JSON.parse(failed.stdout).violations[0].check, "unsent_event");
  assert.equal(runCommand("/nonexistent").status, 1);
});

for (const file of ["timelines", "histories", "states", "summaries"]) {
  testRecord(`${file} lacks a server`, ["record"], ({ record }) => record[file].shift());
}

/** Leaves the record of the host of server 1. */
function moveServerZeroToAnotherHost(record) {
  record.run.servers[0].host = 1;
  for (const file of ["sends", "timelines", "histories", "states"]) {
    record[file] = record[file].filter((line) => line.server !== 0);
  }
  delete record.exports["0-0"];
}
for (const [name, expectedChecks, edit] of [
  ["nothing is wrong", [], () => {}],
  ["the first server's summary is missing", ["record"], (record) => record.summaries.shift()],
  ["the first server has more events", ["divergence"], (record) => record.summaries[0].summary.event_count++],
  ["nobody sent a local message", ["unsent_event"], (record) => record.sends.pop()],
  ["a local history is missing", ["record"], (record) => record.histories.pop()],
]) {
  testRecord(`on one of two hosts, ${name}`, expectedChecks, ({ record }) => {
    moveServerZeroToAnotherHost(record);
    edit(record);
  });
}
testRecord("a group has no export", ["record"], ({ record }) => (record.exports = {}));

testRecord("a confirmed message is in no export", ["message_lost"], ({ record, builder }) => {
  record.sends.push(createLostSend(builder, 8000));
});
testRecord("a wipe destroyed the only copy", [], ({ record, builder }) => {
  record.sends.push(createLostSend(builder, 8000));
  addSteps(record, 1, 8500, ["kill", "wipe_disk", "start"]);
});
testRecord("a crash lost a confirmed message", ["message_lost"], ({ record, builder }) => {
  record.sends.push(createLostSend(builder, 8000));
  addSteps(record, 1, 8500, ["kill", "start"]);
});
testRecord("the snapshot had the message", ["message_lost"], ({ record, builder }) => {
  record.sends.push(createLostSend(builder, 8000));
  addSteps(record, 1, 8500, ["kill", "snapshot_disk", "restore_disk", "start"]);
});
testRecord("the stored body differs", ["confirmation_mismatch", "unsent_event"], ({ record }) => {
  record.sends[3].content = { msgtype: "m.text", body: "other" };
});
testRecord("two sends have one event ID", ["confirmation_mismatch"], ({ record }) =>
  record.sends.push(record.sends[0]),
);
testRecord("nobody sent a message", ["unsent_event"], ({ record }) => record.sends.splice(3, 1));
testRecord("nobody sent a state event", ["unsent_event"], ({ record }) => record.sends.splice(1, 1));
testRecord("a refused send exists", ["unsent_event"], ({ record }) => (record.sends[2].outcome = "refused"));
testRecord("a running server fails a send", ["send_failed"], ({ record }) => makeUnconfirmed(record.sends[3]));
testRecord("a killed server fails a send", [], ({ record }) => {
  makeUnconfirmed(record.sends[3]);
  addSteps(record, 1, 4002, ["kill", "start"]);
});
const CATCHING_UP = 'PUT returned status 503: {"errcode":"ORG.DUNMORE.WEFT_CATCHING_UP"}';
const WIPE = ["kill", "wipe_disk", "start"];
const RESTORE = ["kill", "snapshot_disk", "restore_disk", "start"];
for (const [name, expectedChecks, actions, fields] of [
  ["a wiped server is catching up", [], WIPE, {}],
  ["a wiped server returns another 503", ["send_failed"], WIPE, { error: "PUT returned status 503: {}" }],
  ["a server is catching up before its wipe", ["send_failed"], WIPE, { sent_ms: 8000, completed_ms: 8100 }],
  ["a server is catching up without a disk loss", ["send_failed"], ["kill", "start"], {}],
  ["a restored server that holds the sender's join is catching up", ["send_failed"], RESTORE, {}],
  ["a restored server that may lack the sender's join is catching up", [], RESTORE, { sender: "@stranger:s1" }],
]) {
  testRecord(name, expectedChecks, ({ record }) => {
    const send = { ...record.sends[3], sent_ms: 9500, completed_ms: 19500 };
    makeUnconfirmed(send);
    record.sends.push({ ...send, error: CATCHING_UP, ...fields });
    addSteps(record, 1, 8500, actions);
  });
}
const HOUR_MS = 3_600_000;
const addStep = (record, action, startMs, endMs = startMs) =>
  record.run.steps.push({ step: { do: action }, start_ms: startMs, end_ms: endMs });
const makeHostile = (record, ...indexes) =>
  indexes.forEach((index) => (record.run.servers[index].behavior = "withhold"));
for (const [name, isViolation, delayMs, editRecord] of [
  ["after 59 s", false, 59_000, () => {}],
  ["after 61 s", true, 61_000, () => {}],
  ["after an hour", true, HOUR_MS, () => {}],
  ["after an hour of a split", false, HOUR_MS, (record) => addStep(record, "cut", 8000)],
  ...[59_000, 61_000].map((sinceHealMs) => [
    `${sinceHealMs} ms after a heal`,
    sinceHealMs > 60_000,
    HOUR_MS,
    (record) => {
      addStep(record, "block", 8000);
      addStep(record, "heal", 8750 + HOUR_MS - sinceHealMs);
    },
  ]),
  ["during an await", false, HOUR_MS, (record) => addStep(record, "await_convergence", 9000, 2 * HOUR_MS)],
  ["beside a hostile and an honest member", true, HOUR_MS, (record) => makeHostile(record, 2)],
  ["beside only hostile members", false, HOUR_MS, (record) => makeHostile(record, 0, 2)],
  ["beside only hostile members after 8 days", true, 8 * 24 * HOUR_MS, (record) => makeHostile(record, 0, 2)],
]) {
  test(`send_failed: a wiped server is catching up ${name}`, async () => {
    const { record } = createSplitRecord();
    const send = { ...record.sends[3], sent_ms: 8750 + delayMs, completed_ms: 18_750 + delayMs };
    makeUnconfirmed(send);
    record.sends.push({ ...send, error: CATCHING_UP });
    addSteps(record, 1, 8500, WIPE);
    editRecord(record);
    await assertFailedChecks(record, isViolation ? ["send_failed"] : []);
  });
}
testRecord("a member's message is refused", ["send_refused"], ({ record }) => {
  record.sends.push({ ...record.sends[3], outcome: "refused" });
});
for (const [target, expectedChecks] of [
  [MEMBER, []],
  [MODERATOR, ["send_refused", "sync_gap"]],
]) {
  testRecord(`a wipe destroyed a kick and a seal of ${target}`, expectedChecks, ({ record, builder, delivered }) => {
    record.sends.push(
      { ...record.sends[3], outcome: "refused" },
      createSend(builder.addMember(CREATOR, target, "leave"), 8000),
      createSend(builder.addState(CREATOR, "org.dunmore.weft.seal", `user:${target}`, { sealed: true }), 8100),
    );
    addSteps(record, 0, 8500, ["kill", "wipe_disk", "start"]);
    delivered.splice(3, 1);
  });
}
testRecord("a stranger's message is refused", [], ({ record }) => {
  record.sends.push({ ...record.sends[3], outcome: "refused", sender: "@stranger:s1" });
});
testRecord("a message ignores a delivered event", ["missing_dependency"], ({ record }) => {
  record.timelines[0].progress.splice(1, 0, [1500, 5]);
});
testRecord("a message ignores a confirmed event", ["missing_dependency"], ({ record }) => {
  record.sends[3].completed_ms = 2999;
});

testRecord("an invented event", ["unknown_event"], ({ builder, delivered }) => {
  delivered.push(renderEvent(builder.addMessage(CREATOR, "forged")));
});
for (const [sender, progressMs, expectedChecks] of [
  [ATTACKER, 7000, []],
  [ATTACKER, 9500, ["unknown_event"]],
  [CREATOR, 7000, ["unknown_event"]],
]) {
  testRecord(
    `an event of ${sender} that was shown at ${progressMs} ms is gone after a wipe`,
    expectedChecks,
    (fixture) => {
      const { record, builder, delivered } = fixture;
      const { progress } = record.timelines[1];
      progress[1][0] = progressMs - 1000;
      progress.push([progressMs, delivered.push(renderEvent(builder.addMessage(sender, "lost")))]);
      addSteps(record, 1, 8000, ["kill", "wipe_disk", "start"]);
    },
  );
}
testRecord("a synthetic redaction of a lost event has no seal", ["unknown_event"], ({ record, builder, delivered }) => {
  const target = builder.addMessage(MEMBER, "lost");
  delivered.push(renderEvent(target));
  const redaction = builder.addEvent(CREATOR, "m.room.redaction", { redacts: target.eventId });
  const unsigned = { "org.dunmore.weft.synthetic": true };
  const { progress } = record.timelines[1];
  progress[1][0] = 6000;
  progress.push([7000, delivered.push(renderEvent(redaction, { unsigned }))]);
  addSteps(record, 1, 8000, ["kill", "wipe_disk", "start"]);
});
for (const [sender, expectedChecks] of [
  [MEMBER, []],
  [CREATOR, ["redaction"]],
]) {
  testRecord(
    `a redaction by ${sender} is gone after a wipe`,
    expectedChecks,
    ({ record, builder, delivered, second }) => {
      const redaction = builder.addEvent(sender, "m.room.redaction", { redacts: second.eventId });
      delivered[3] = renderEvent(second, { content: {}, unsigned: { redacted_because: renderEvent(redaction) } });
      addSteps(record, 1, 9500, ["kill", "wipe_disk", "start"]);
    },
  );
}
for (const [field, value] of Object.entries({
  content: { msgtype: "m.text", body: "other" },
  sender: CREATOR,
  type: "m.sticker",
  state_key: "",
  origin_server_ts: 2,
  room_id: "!other",
})) {
  testRecord(`${field} differs`, ["altered_event"], ({ delivered }) => (delivered[3][field] = value));
}
for (const name of ["inert", "merge"]) {
  testRecord(`the ${name} event is delivered`, ["hidden_event_shown"], (fixture) => {
    fixture.delivered.splice(-1, 0, renderEvent(fixture[name]));
  });
}
testRecord("an event is repeated", ["sync_duplicate"], ({ delivered }) => delivered.push(delivered[3]));
testRecord("an event precedes its parent", ["sync_order"], ({ delivered }) => {
  delivered.splice(2, 2, delivered[3], delivered[2]);
});
testRecord("an event precedes an ancestor behind hidden events", ["sync_order"], ({ delivered }) => {
  delivered.push(...delivered.splice(3, 1));
});
testRecord("an event is skipped", ["sync_gap"], ({ delivered }) => delivered.splice(3, 1));
testRecord("an event is skipped in a run that did not converge", ["sync_gap"], ({ record, delivered }) => {
  record.run.converged = false;
  delivered.splice(2, 1);
});
testRecord("the last event is never delivered", ["sync_gap"], ({ delivered }) => delivered.pop());
testRecord("an incremental response is limited", ["sync_gap"], ({ record }) => {
  record.timelines[1].gaps.push({ offset: 4, time_ms: 8000, reason: "limited" });
});
testRecord("a client resynchronizes after a restore", [], ({ record, delivered }) => {
  addSteps(record, 1, 7000, ["kill", "snapshot_disk", "restore_disk", "start"]);
  record.timelines[1].gaps.push({ offset: delivered.length, time_ms: 8000, reason: "limited" });
  delivered.push(...delivered.slice(-2));
});
testRecord("a server replays the room after a restore", [], ({ record, delivered }) => {
  addSteps(record, 1, 7000, ["kill", "snapshot_disk", "restore_disk", "start"]);
  delivered.push(...record.histories[1].events);
});
testRecord("a server continues from the end of its snapshot", [], ({ record, delivered }) => {
  addSteps(record, 1, 7000, ["kill", "snapshot_disk", "restore_disk", "start"]);
  delivered.push(...delivered.slice(-3));
});
testRecord("the replay after a restore skips an event", ["sync_gap"], ({ record, delivered }) => {
  addSteps(record, 1, 7000, ["kill", "snapshot_disk", "restore_disk", "start"]);
  delivered.push(...record.histories[1].events.toSpliced(1, 1));
});
testRecord("a server replays the room after a crash", ["sync_duplicate", "sync_order"], ({ record, delivered }) => {
  addSteps(record, 1, 7000, ["kill", "start"]);
  delivered.push(...record.histories[1].events);
});

testRecord("a server reports other tips", ["divergence"], ({ record, second }) => {
  delete record.exports["0-1"];
  record.summaries[1].summary.tips = [second.eventId];
});
testRecord("two exports differ", ["divergence", "summary", "unknown_event"], ({ record, builder }) => {
  builder.addMerge(1, [builder.events.at(-1)]);
  record.exports["0-0"] = builder.createExport();
  record.exports["0-1"] = builder.createExport(builder.events.slice(0, -2));
  record.histories[1].events.pop();
});
testRecord(
  "event_count contradicts the export",
  ["summary"],
  ({ record }) => record.summaries[0].summary.event_count++,
);
testRecord("all servers keep the demoted user's topic", ["final_state"], ({ record, setup, demotion, topic, last }) => {
  const state = [...setup.toSpliced(2, 1), demotion, topic];
  for (const line of record.summaries) line.summary = createSummary(14, [last], state);
});
testRecord("/state has an extra event", ["final_state"], ({ record, topic }) => {
  record.states[1].events.push(renderEvent(topic));
});
testRecord("/state lacks an event", ["final_state"], ({ record }) => record.states[1].events.pop());
testRecord("/messages is in arrival order", ["history_order"], ({ record, delivered }) => {
  record.histories[1].events.splice(-5, 5, ...delivered.slice(2));
});
testRecord("/messages lacks its first page", ["history_order"], ({ record }) => record.histories[0].events.shift());

test("unsent_event: an unconfirmed join explains one later join, although it equals the join of set-up", async () => {
  const { record, builder } = createSplitRecord();
  record.run.converged = false;
  record.sends.push(createSend(builder.addMember(MEMBER, MEMBER, "join"), 9500, { outcome: "unconfirmed" }));
  addSteps(record, 1, 9502, ["kill", "start"]);
  record.exports["0-1"] = builder.createExport();
  await assertFailedChecks(record, []);
  builder.addMember(MEMBER, MEMBER, "join");
  record.exports["0-1"] = builder.createExport();
  await assertFailedChecks(record, ["unsent_event"]);
});

test("honest_fork: a server forks only after a disk loss", async () => {
  const { record, builder, setup } = createSplitRecord();
  builder.addMerge(1, [], { previous: setup.at(-2) });
  record.exports["0-1"] = builder.createExport();
  record.run.converged = false;
  await assertFailedChecks(record, ["honest_fork"]);
  addSteps(record, 1, 7000, ["kill", "wipe_disk", "start"]);
  await assertFailedChecks(record, []);
});
