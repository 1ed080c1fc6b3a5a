// Usage: node test/benchmark.js EVENT_COUNT STATE_CHANGE_PERCENT FORK_COUNT [ROOM_VERSION]
// Times `check` on a generated export: 150 servers, 6,000 members, a split, a gradual heal, then forks with state.
// Every event is signed. The export has no client records, and its verdicts are not computed, so only the
// `verdict` check may fail.
import { spawnSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { createEmptyRecord, RoomBuilder, withRunDirectory } from "./fixture.js";
import { createRandom } from "./random.js";

const [SERVER_COUNT, MEMBER_COUNT, MODERATOR_COUNT, HEAL_EVENT_COUNT] = [150, 6000, 30, 500];
const [eventCount, stateChangePercent, forkCount] = process.argv.slice(2).map(Number);
const random = createRandom(1);
const getUser = (index) => `@user${index}:s${index % SERVER_COUNT}`;
const users = Array.from({ length: MEMBER_COUNT }, (_, index) => getUser(index));
const moderatorLevels = Object.fromEntries(users.slice(1, MODERATOR_COUNT).map((user) => [user, 50]));
const builder = new RoomBuilder(SERVER_COUNT);
const sides = [0, 1].map(() => []);
const setup = builder.addSetup(users[0], moderatorLevels, users.slice(1), process.argv[5]);

/** Users and servers with an even index are on side 0. */
function addTraffic(side, extraCites = []) {
  const pickUser = (first, end) => users[2 * (first / 2 + random((end - first) / 2)) + side];
  const log = sides[side];
  const cites = [...new Set([log.at(-1 - random(3)) ?? setup.at(-1), ...log.slice(-8, -3), ...extraCites])];
  const [moderator, member] = [pickUser(0, MODERATOR_COUNT), pickUser(MODERATOR_COUNT, MEMBER_COUNT)];
  const levels = { users: { ...moderatorLevels, [member]: 10 } };
  const stateChanges = [
    () => builder.addMember(member, member, "join", { cites }),
    () => builder.addMember(member, member, "join", { cites }),
    () => builder.addMember(moderator, member, ["leave", "leave", "ban"][random(3)], { cites }),
    () => builder.addState(moderator, "m.room.topic", "", { topic: `topic ${log.length}` }, { cites }),
    () => builder.addState(moderator, "m.room.power_levels", "", levels, { cites }),
  ];
  const isStateChange = random(10000) < 100 * stateChangePercent;
  log.push(isStateChange ? stateChanges[random(5)]() : builder.addMessage(member, `body ${log.length}`, { cites }));
}

for (let index = 0; index < eventCount; index++) addTraffic(index % 2);
for (let index = 0; index < HEAL_EVENT_COUNT; index++) {
  const receivedCount = Math.floor((index / HEAL_EVENT_COUNT) * (eventCount / 2));
  addTraffic(index % 2, [sides[1 - (index % 2)][receivedCount]]);
}
const attacker = users[MEMBER_COUNT - 1];
for (let start = 0; start < forkCount; start += 64) {
  const fields = { previous: setup.at(-1), cites: [] };
  const forks = Array.from({ length: 64 }, () => builder.addMember(attacker, attacker, "join", fields));
  addTraffic(0, [builder.addMerge(0, forks)]);
}

const record = createEmptyRecord(builder);
record.run.converged = false;
for (const server of record.run.servers) server.behavior = "state_fork_flood";
record.exports["0-0"] = builder.createExport(builder.events, true);
await withRunDirectory(record, (directory) => {
  const startMs = performance.now();
  const { stdout } = spawnSync(fileURLToPath(new URL("../check", import.meta.url)), [directory], { encoding: "utf8" });
  const { violation_counts, counts } = JSON.parse(stdout);
  console.log(JSON.stringify({ seconds: Math.round(performance.now() - startMs) / 1000, violation_counts, counts }));
});
