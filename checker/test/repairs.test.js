import assert from "node:assert/strict";
import { test } from "node:test";
import { RANKED_VERSION } from "../src/authorization.js";
import { checkRun } from "../src/check-run.js";
import { createEmptyRecord, RoomBuilder, withRunDirectory } from "./fixture.js";
import { CREATOR, MEMBER, MODERATOR } from "./split-record.js";

const ADMINISTRATOR = "@administrator:s0";
const LEVELS = { [MODERATOR]: 50, [ADMINISTRATOR]: 100 };
const SEAL = "org.dunmore.weft.seal";

const setLevels = (builder, sender, users, fields) =>
  builder.addState(sender, "m.room.power_levels", "", { users: { ...LEVELS, ...users } }, fields);

/** Each returns a revocation by ADMINISTRATOR, and the concurrent event of the resolved state that overrides it. */
const CONFLICTS = {
  kick: (builder, fields) => [
    builder.addMember(ADMINISTRATOR, MEMBER, "leave"),
    builder.addMember(MEMBER, MEMBER, "join", fields),
  ],
  ban: (builder, fields) => [
    builder.addMember(ADMINISTRATOR, MEMBER, "ban"),
    builder.addMember(MODERATOR, MEMBER, "leave", fields),
  ],
  demotion: (builder, fields) => [
    setLevels(builder, ADMINISTRATOR, { [MEMBER]: -1 }),
    setLevels(builder, MODERATOR, { "@other:s1": 10 }, fields),
  ],
  seal: (builder, fields) => [
    builder.addState(ADMINISTRATOR, SEAL, `user:${MEMBER}`, { sealed: true }),
    builder.addState(MODERATOR, SEAL, `user:${MEMBER}`, {}, fields),
  ],
};

function addRepair(builder, revocation, replaced) {
  const { sender, content } = revocation;
  const levels = content.users && { users: { ...replaced.content.users, ...content.users } };
  builder.addRepair(sender, revocation, { ...content, ...levels });
}

/** Returns the names of the failed checks that concern repairs. */
async function checkConflict(name, addLaterEvents, roomVersion) {
  const builder = new RoomBuilder(2);
  const setup = builder.addSetup(CREATOR, LEVELS, [ADMINISTRATOR, MODERATOR, MEMBER], roomVersion);
  addLaterEvents(builder, ...CONFLICTS[name](builder, { cites: [setup.at(-1)] }));
  const record = createEmptyRecord(builder);
  record.exports["0-0"] = builder.createExport();
  const report = await withRunDirectory(record, checkRun);
  assert.equal(report.violation_counts.verdict, undefined);
  return ["revocation_lost", "invalid_repair"].filter((check) => check in report.violation_counts);
}

for (const name of Object.keys(CONFLICTS)) {
  test(`revocation_lost: a ${name} is overridden and not repaired`, async () => {
    assert.deepEqual(await checkConflict(name, () => {}), ["revocation_lost"]);
    assert.deepEqual(await checkConflict(name, addRepair), []);
  });
}

for (const name of ["kick", "ban"]) {
  test(`the ranked replay keeps a ${name} without a repair`, async () => {
    assert.deepEqual(await checkConflict(name, () => {}, RANKED_VERSION), []);
  });
}

test("a revocation needs no repair after its sender's demotion", async () => {
  assert.deepEqual(await checkConflict("ban", (builder) => setLevels(builder, CREATOR, { [ADMINISTRATOR]: 0 })), []);
});

test("revocation_lost: a creator's promotion needs no confirmation, so it excuses no lost demotion", async () => {
  const promote = (builder, sender, level) =>
    builder.addState(sender, "m.room.power_levels", "", { users: { ...LEVELS, "@other:s1": level } });
  assert.deepEqual(await checkConflict("demotion", (builder) => promote(builder, CREATOR, 100)), ["revocation_lost"]);
});

test("revocation_lost: a lost demotion waits only until the creator's server has confirmed a promotion", async () => {
  const [sender, promoter] = ["@sender:s1", "@promoter:s2"];
  const levels = { [sender]: 60, [promoter]: 100, [MODERATOR]: 50 };
  for (const isConfirmed of [false, true]) {
    const builder = new RoomBuilder(3);
    const setup = builder.addSetup(CREATOR, levels, [sender, promoter, MODERATOR]);
    const addLevels = (userId, users, fields) =>
      builder.addState(userId, "m.room.power_levels", "", { users: { ...levels, ...users } }, fields);
    const demotion = addLevels(sender, { [MODERATOR]: 0 });
    const promotion = addLevels(promoter, { [MEMBER]: 60 }, { cites: [setup.at(-1)] });
    const levelsOfPromoter = addLevels(promoter, { [MEMBER]: 60, "@other:s1": 1 }, { cites: [promotion] });
    builder.addMerge(1, [demotion, levelsOfPromoter]);
    if (isConfirmed) builder.addState(CREATOR, "m.room.topic", "", { topic: "confirmed" }, { cites: [promotion] });
    const record = createEmptyRecord(builder);
    record.exports["0-1"] = builder.createExport();
    const report = await withRunDirectory(record, checkRun);
    assert.equal(report.violation_counts.verdict, undefined);
    assert.equal(report.counts.repairs_delayed, isConfirmed ? undefined : 1);
    assert.equal(report.violation_counts.revocation_lost, isConfirmed ? 1 : undefined);
  }
});

test("invalid_repair: a repair undoes a later invite", async () => {
  const addInvite = (builder) => {
    builder.addMember(CREATOR, MEMBER, "leave");
    return builder.addMember(CREATOR, MEMBER, "invite");
  };
  assert.deepEqual(await checkConflict("kick", addInvite), []);
  assert.deepEqual(await checkConflict("kick", (builder, kick) => addRepair(builder, kick, addInvite(builder))), [
    "invalid_repair",
  ]);
});

test("invalid_repair: a repair names another user's revocation", async () => {
  const checks = await checkConflict("ban", (builder, ban, kick) =>
    addRepair(builder, { ...ban, sender: CREATOR }, kick),
  );
  assert.deepEqual(checks, ["invalid_repair"]);
});

test("invalid_repair: a repair promotes a user who has stepped down", async () => {
  const checks = await checkConflict("demotion", (builder, demotion) => {
    setLevels(builder, CREATOR, { [MODERATOR]: 60 });
    const levels = setLevels(builder, MODERATOR, { [MODERATOR]: 0 });
    addRepair(builder, { ...demotion, content: { users: { ...demotion.content.users, [MODERATOR]: 60 } } }, levels);
  });
  assert.deepEqual(checks, ["invalid_repair"]);
});

const PROMOTER = "@promoter:s1";

/** Returns the violation counts of a room in which PROMOTER has level 100 too. */
async function countViolations(roomVersion, levels, addEvents) {
  const builder = new RoomBuilder(2);
  const users = { ...LEVELS, [PROMOTER]: 100, ...levels };
  const setup = builder.addSetup(CREATOR, users, [ADMINISTRATOR, MODERATOR, MEMBER, PROMOTER], roomVersion);
  const addLevels = (sender, changes, fields) =>
    builder.addState(sender, "m.room.power_levels", "", { users: { ...users, ...changes } }, fields);
  addEvents(builder, addLevels, setup.at(-1));
  const record = createEmptyRecord(builder);
  record.exports["0-0"] = builder.createExport();
  const counts = (await withRunDirectory(record, checkRun)).violation_counts;
  assert.equal(counts.verdict, undefined);
  return counts;
}

for (const roomVersion of ["12", RANKED_VERSION]) {
  for (const [levelBefore, expectedCount] of [
    [50, 1],
    [0, undefined],
  ]) {
    test(`invalid_repair: a repair undoes an unban by a user whom a banned user raised from ${levelBefore} (${roomVersion})`, async () => {
      const counts = await countViolations(roomVersion, { [MODERATOR]: levelBefore }, (builder, addLevels) => {
        const ban = builder.addMember(ADMINISTRATOR, MEMBER, "ban");
        addLevels(PROMOTER, { [MODERATOR]: 60 });
        const unban = builder.addMember(MODERATOR, MEMBER, "leave");
        builder.addMerge(0, [unban, builder.addMember(CREATOR, PROMOTER, "ban", { cites: [ban] })]);
        builder.addRepair(ADMINISTRATOR, ban, ban.content);
      });
      assert.equal(counts.invalid_repair, expectedCount);
    });
  }

  test(`revocation_lost: a banned user's promotion lifts no demotion (${roomVersion})`, async () => {
    const counts = await countViolations(roomVersion, { [MEMBER]: 100 }, (builder, addLevels, start) => {
      const demotion = addLevels(ADMINISTRATOR, { [MODERATOR]: 0 });
      const edit = addLevels(MEMBER, { "@other:s1": -1 }, { cites: [start] });
      builder.addMerge(1, [demotion, edit]);
      const lift = addLevels(PROMOTER, { [MODERATOR]: 60 });
      builder.addMerge(0, [lift, builder.addMember(CREATOR, PROMOTER, "ban", { cites: [demotion] })]);
    });
    assert.equal(counts.revocation_lost, 1);
  });
}

test("invalid_repair: a repair undoes an unban that follows the revocation of its sender's promoter", async () => {
  const counts = await countViolations("12", { [MODERATOR]: 0 }, (builder, addLevels) => {
    const ban = builder.addMember(ADMINISTRATOR, MEMBER, "ban");
    const demotion = addLevels(CREATOR, { [PROMOTER]: 99 });
    builder.addMerge(0, [demotion, addLevels(PROMOTER, { [MODERATOR]: 50, [PROMOTER]: 99 }, { cites: [ban] })]);
    builder.addMember(MODERATOR, MEMBER, "leave");
    builder.addRepair(ADMINISTRATOR, ban, ban.content);
  });
  assert.equal(counts.invalid_repair, 1);
});

const UNEXPLAINED_CHANGES = {
  "promotes a user": ({ users }) => ({ users: { ...users, "@stranger:s1": 99 } }),
  "demotes another user": ({ users }) => ({ users: { ...users, [MODERATOR]: 0 } }),
  "demotes its target further": ({ users }) => ({ users: { ...users, [MEMBER]: -2 } }),
  "changes a threshold": ({ users }) => ({ users, ban: 0 }),
};

for (const [name, changeContent] of Object.entries(UNEXPLAINED_CHANGES)) {
  test(`invalid_repair: a repair ${name}`, async () => {
    const checks = await checkConflict("demotion", (builder, demotion, levels) =>
      addRepair(builder, { ...demotion, content: changeContent(demotion.content) }, levels),
    );
    assert.deepEqual(checks, ["invalid_repair"]);
  });
}

test("invalid_repair: a canceled ban lapses when its target is demoted after the heal", async () => {
  for (const isRepaired of [false, true]) {
    const builder = new RoomBuilder(2);
    const setup = builder.addSetup(CREATOR, LEVELS, [ADMINISTRATOR, MODERATOR, MEMBER], RANKED_VERSION);
    const ban = builder.addMember(MODERATOR, MEMBER, "ban");
    const promotion = setLevels(builder, CREATOR, { [MEMBER]: 50 }, { cites: [setup.at(-1)] });
    builder.addMerge(1, [setLevels(builder, CREATOR, {}, { cites: [ban, promotion] })]);
    if (isRepaired) addRepair(builder, ban, promotion);
    const record = createEmptyRecord(builder);
    record.exports["0-1"] = builder.createExport();
    const { violation_counts: counts } = await withRunDirectory(record, checkRun);
    assert.deepEqual(
      [counts.verdict, counts.revocation_lost, counts.invalid_repair],
      [undefined, undefined, isRepaired ? 1 : undefined],
    );
  }
});
