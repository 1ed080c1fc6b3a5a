import assert from "node:assert/strict";
import { test } from "node:test";
import { checkRun } from "../src/check-run.js";
import { computeHash, createEmptyRecord, renderEvent, RoomBuilder, withRunDirectory } from "./fixture.js";
import { addReads, assertFailedChecks, ATTACKER, createSend, CREATOR, MEMBER } from "./split-record.js";

const LABEL = "org.dunmore.weft.concurrent_with_ban";
const SEAL = "org.dunmore.weft.seal";

const renderRedacted = (event, redaction) =>
  renderEvent(event, { content: {}, unsigned: { redacted_because: renderEvent(redaction) } });
const renderLabeled = (event) => renderEvent(event, { unsigned: { [LABEL]: true } });

function renderSyntheticRedaction(target, cause) {
  const eventId = `$${computeHash(`org.dunmore.weft.synthetic${target.eventId}${cause.eventId}`).toString("base64url")}`;
  const fields = { eventId, type: "m.room.redaction", stateKey: undefined, content: { redacts: target.eventId } };
  return renderEvent({ ...cause, ...fields }, { unsigned: { "org.dunmore.weft.synthetic": true } });
}

/**
 * The attacker, a moderator, redacts one message. The creator then removes its power with `removal`, which is "ban"
 * or "demotion". Ignoring that, the attacker posts, is sealed, posts again, and redacts a second message.
 */
function createModerationRecord(removal, sealKey) {
  const builder = new RoomBuilder(3);
  const setup = builder.addSetup(CREATOR, { [ATTACKER]: 50 }, [MEMBER, ATTACKER]);
  const addRedaction = (target, fields) =>
    builder.addEvent(ATTACKER, "m.room.redaction", { redacts: target.eventId }, fields);
  const erased = builder.addMessage(MEMBER, "erased");
  const kept = builder.addMessage(MEMBER, "kept");
  const timely = addRedaction(erased);
  const isBan = removal === "ban";
  const change = isBan
    ? builder.addMember(CREATOR, ATTACKER, "ban")
    : builder.addState(CREATOR, "m.room.power_levels", "", { users: {} });
  const concurrent = builder.addMessage(ATTACKER, "concurrent", { cites: [] });
  const seal = builder.addState(CREATOR, SEAL, sealKey ?? "user:@other:s2", { sealed: true });
  const late = builder.addMessage(ATTACKER, "late", { cites: [] });
  const backdated = addRedaction(kept, { cites: [] });

  const record = createEmptyRecord(builder);
  record.sends = [erased, kept, change, seal].map((event, index) => createSend(event, 1000 * (index + 1)));
  const renderConcurrent = isBan ? renderLabeled : renderEvent;
  const synthetic = sealKey ? [renderSyntheticRedaction(late, seal)] : [];
  addReads(record, builder, {
    setup,
    timelines: [
      [erased, kept, timely, change, concurrent, seal, ...(sealKey ? [] : [late])],
      [erased, kept, timely, concurrent, late, backdated, change, seal, ...synthetic],
    ],
    history: [
      ...[renderRedacted(erased, timely), kept, timely, change, renderConcurrent(concurrent), seal],
      ...(sealKey ? [] : [renderConcurrent(late)]),
    ],
    state: [...setup.toSpliced(isBan ? -1 : 2, 1), change, seal],
    tips: [seal, backdated],
  });
  const history = record.histories[0].events;
  const replaceInHistory = (event, rendering) =>
    (history[history.findIndex((line) => line.event_id === event.eventId)] = rendering);
  return {
    record,
    builder,
    history,
    replaceInHistory,
    erased,
    kept,
    timely,
    change,
    concurrent,
    seal,
    late,
    backdated,
  };
}

function testModeration(name, expectedChecks, [removal, sealKey], edit) {
  test(`${expectedChecks.join(", ") || "no violation"}: ${name} (${removal}, ${sealKey ?? "no seal"})`, async () => {
    const fixture = createModerationRecord(removal, sealKey);
    edit(fixture);
    const { counts } = await assertFailedChecks(fixture.record, expectedChecks);
    assert.deepEqual([counts.redacted_events, counts.void_events], [1, sealKey ? 2 : 0]);
  });
}

const [BAN, DEMOTION, USER_SEAL] = [["ban"], ["demotion"], ["ban", `user:${ATTACKER}`]];

for (const variant of [BAN, DEMOTION, USER_SEAL, ["demotion", "server:s2"]]) {
  testModeration("the record is correct", [], variant, () => {});
  testModeration("a backdated redaction erases", ["redaction"], variant, ({ replaceInHistory, kept, backdated }) => {
    replaceInHistory(kept, renderRedacted(kept, backdated));
  });
  testModeration("a timely redaction is ignored", ["redaction"], variant, ({ replaceInHistory, erased }) => {
    replaceInHistory(erased, renderEvent(erased));
  });
}
testModeration("a redaction without effect is served", ["redaction"], DEMOTION, ({ history, backdated }) => {
  history.push(renderEvent(backdated));
});
testModeration("redacted_because is wrong", ["redaction"], BAN, ({ replaceInHistory, erased, backdated }) => {
  replaceInHistory(erased, renderRedacted(erased, backdated));
});
testModeration("a client never gets the redaction", ["redaction"], BAN, ({ record }) => {
  record.timelines[0].events.splice(4, 1);
});
testModeration("redacted content is replaced", ["altered_event"], BAN, ({ replaceInHistory, erased, timely }) => {
  replaceInHistory(erased, { ...renderRedacted(erased, timely), content: { body: "other" } });
});
testModeration("a redaction of an unknown event is delivered", ["redaction", "unknown_event"], BAN, (fixture) => {
  const { builder, record } = fixture;
  const redaction = builder.addEvent(ATTACKER, "m.room.redaction", { redacts: "$unknown" }, { cites: [] });
  // A second group holds the redaction, so that only the rendering is wrong for it.
  record.exports["0-2"] = builder.createExport();
  record.timelines[0].events.push(renderEvent(redaction));
});

testModeration("a void message is served", ["seal"], USER_SEAL, ({ history, late }) =>
  history.push(renderLabeled(late)),
);
testModeration("a client keeps a void message", ["seal"], USER_SEAL, ({ record }) => record.timelines[1].events.pop());
testModeration("a message in the seal's past is omitted", ["history_order"], USER_SEAL, ({ history }) => {
  history.splice(-2, 1);
});
testModeration("a message in the seal's past is skipped", ["sync_gap"], USER_SEAL, ({ record }) => {
  record.timelines[0].events.splice(-2, 1);
});
testModeration("a message in the seal's past is redacted", ["unknown_event"], USER_SEAL, (fixture) => {
  fixture.record.timelines[1].events.push(renderSyntheticRedaction(fixture.concurrent, fixture.seal));
});
testModeration("a manual seal has no send", ["unsent_event"], USER_SEAL, ({ record }) => record.sends.pop());

testModeration("the label is missing", ["label"], BAN, ({ replaceInHistory, concurrent }) => {
  replaceInHistory(concurrent, renderEvent(concurrent));
});
testModeration("an ancestor of the ban is labeled", ["label"], BAN, ({ replaceInHistory, timely }) => {
  replaceInHistory(timely, renderLabeled(timely));
});
testModeration("/sync labels a user without a ban", ["label"], DEMOTION, ({ record, concurrent }) => {
  record.timelines[1].events[5] = renderLabeled(concurrent);
});

test("a seal spares the descendants of its ignored_event, if that is a state event among its ancestors", async () => {
  const builder = new RoomBuilder(3);
  const setup = builder.addSetup(CREATOR, { [ATTACKER]: 50 }, [MEMBER, ATTACKER]);
  const demotion = builder.addState(CREATOR, "m.room.power_levels", "", { users: {} });
  const message = builder.addMessage(CREATOR, "not a state event");
  const concurrent = builder.addMember(MEMBER, MEMBER, "join", { cites: [] });
  builder.addMessage(ATTACKER, "ignores the demotion", { cites: [concurrent] });
  builder.addMessage(ATTACKER, "follows the demotion", { cites: [message] });
  const { events } = builder;
  for (const [ignoredId, voidCount] of [
    [demotion.eventId, 1],
    [setup[2].eventId, 0],
    [message.eventId, 2],
    [concurrent.eventId, 2],
    [5, 2],
  ]) {
    builder.events = [...events];
    builder.addState(
      CREATOR,
      SEAL,
      `user:${ATTACKER}`,
      { sealed: true, ignored_event: ignoredId },
      { previous: message, cites: [] },
    );
    const record = createEmptyRecord(builder);
    record.exports["0-0"] = builder.createExport();
    assert.equal((await withRunDirectory(record, checkRun)).counts.void_events, voidCount);
  }
});

test("unsent_event: an automatic seal names its own sender's ban, kick or demotion of the user", async () => {
  for (const [removal, userId, getIgnoredId, expectedChecks] of [
    ["ban", ATTACKER, ({ change }) => change.eventId, []],
    ["demotion", ATTACKER, ({ change }) => change.eventId, []],
    ["ban", MEMBER, ({ change }) => change.eventId, ["unsent_event"]],
    ["ban", ATTACKER, ({ seal }) => seal.eventId, ["unsent_event"]],
    ["ban", ATTACKER, () => undefined, ["unsent_event"]],
  ]) {
    const fixture = createModerationRecord(removal);
    const { record, builder } = fixture;
    record.run.converged = false;
    const content = { sealed: true, automatic: true, ignored_event: getIgnoredId(fixture) };
    builder.addState(CREATOR, SEAL, `user:${userId}`, content);
    record.exports["0-0"] = builder.createExport();
    await assertFailedChecks(record, expectedChecks);
  }
});

test("honest_seal: a server seals an honest user by itself", async () => {
  const { record, builder, change } = createModerationRecord("demotion");
  record.run.converged = false;
  builder.addState(CREATOR, SEAL, `user:${MEMBER}`, { sealed: true, automatic: true, ignored_event: change.eventId });
  record.exports["0-0"] = builder.createExport();
  await assertFailedChecks(record, ["honest_seal"]);

  record.run.steps.push({ step: { do: "wipe_disk", servers: "1" }, start_ms: 8500, end_ms: 8550 });
  await assertFailedChecks(record, ["honest_seal"]);
});

test("in every version, each of two concurrent seals voids what is outside its own past", async () => {
  const versions = ["12", "org.dunmore.weft.1", "org.dunmore.weft.2", "org.dunmore.weft.3"];
  for (const [version, deeperSender] of versions.flatMap((version) => [
    [version, CREATOR],
    [version, MEMBER],
  ])) {
    const builder = new RoomBuilder(3);
    const setup = builder.addSetup(CREATOR, { [MEMBER]: 50 }, [MEMBER, ATTACKER], version);
    const message = builder.addMessage(ATTACKER, "in the past of one seal");
    builder.addState(deeperSender, "m.room.topic", "", {}, { cites: [setup.at(-1)] });
    builder.addState(CREATOR, SEAL, `user:${ATTACKER}`, { sealed: true }, { cites: [setup.at(-1)] });
    builder.addState(MEMBER, SEAL, `user:${ATTACKER}`, { sealed: true }, { cites: [message] });
    const record = createEmptyRecord(builder);
    record.exports["0-0"] = builder.createExport();
    assert.equal((await withRunDirectory(record, checkRun)).counts.void_events, 1);
  }
});

test("a moderator's seal keeps the automatic seal that it replaces in force, and no other", async () => {
  for (const version of ["12", "org.dunmore.weft.3"]) {
    for (const automatic of [true, false]) {
      const builder = new RoomBuilder(3);
      const setup = builder.addSetup(CREATOR, { [MEMBER]: 50 }, [MEMBER, ATTACKER], version);
      const message = builder.addMessage(ATTACKER, "in the past of the second seal");
      const first = builder.addState(
        CREATOR,
        SEAL,
        `user:${ATTACKER}`,
        { sealed: true, automatic },
        { cites: [setup.at(-1)] },
      );
      builder.addState(MEMBER, SEAL, `user:${ATTACKER}`, { sealed: true }, { cites: [message, first] });
      const record = createEmptyRecord(builder);
      record.exports["0-0"] = builder.createExport();
      assert.equal((await withRunDirectory(record, checkRun)).counts.void_events ?? 0, automatic ? 1 : 0);
    }
  }
});
