import assert from "node:assert/strict";
import { test } from "node:test";
import { AuthorizationRules } from "../src/authorization.js";
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, SEAL } from "../src/event-types.js";
import { StateGraph } from "../src/state-graph.js";
import { createRandom } from "./random.js";
import { evaluateEvent } from "./reference-state.js";

const USERS = ["@creator:s0", "@a:s0", "@b:s1", "@c:s1", "@d:s2", "@e:s2"];
const [CREATOR, ALICE, BOB, CAROL] = USERS;

/** Evaluates each event with both implementations and asserts that they agree. */
class DifferentialRoom {
  graph = new StateGraph();
  rules = new AuthorizationRules(CREATOR, {});
  events = [];

  constructor() {
    this.addEvent(CREATOR, CREATE, "", {});
    this.addEvent(CREATOR, MEMBER, CREATOR, { membership: "join" });
    this.addEvent(CREATOR, POWER_LEVELS, "", { users: { [ALICE]: 100, [BOB]: 50 } });
    this.addEvent(CREATOR, JOIN_RULES, "", { join_rule: "public" });
    for (const user of USERS.slice(1)) this.addEvent(user, MEMBER, user, { membership: "join" });
  }

  addEvent(sender, type, stateKey, content, cited = this.events.slice(-1), timestamp = this.events.length) {
    const id = String((this.events.length * 37) % 1009).padStart(4, "0");
    const event = { id, format: 1, sender, type, stateKey, content, cited, timestamp };
    evaluateEvent(event, this.rules);
    const frontier = this.graph.mergeFrontiers(cited.map((other) => other.frontierAfter));
    const frontierAfter = this.graph.applyEvent({ ...event, content: JSON.stringify(content) }, frontier);
    event.frontierAfter = frontierAfter ?? frontier;
    const listIds = (events) => [...events].map((other) => other.id).sort();
    const state = this.graph.table.listEvents(this.graph.getState(frontier));
    assert.deepEqual(listIds(state), listIds(event.stateBefore.values()));
    assert.equal(frontierAfter !== null, event.isAccepted);
    this.events.push(event);
    return event;
  }

  getResolvedEvent(cited, type, stateKey) {
    return this.addEvent(CREATOR, "m.room.message", null, {}, cited).stateBefore.get(`${type}|${stateKey}`);
  }
}

test("a ban cancels its target's concurrent, earlier ban", () => {
  const room = new DifferentialRoom();
  const base = room.events.slice(-1);
  const bobsBan = room.addEvent(BOB, MEMBER, CAROL, { membership: "ban" }, base);
  const alicesBan = room.addEvent(ALICE, MEMBER, BOB, { membership: "ban" }, base);
  assert.equal(room.getResolvedEvent([bobsBan, alicesBan], MEMBER, BOB), alicesBan);
  assert.equal(room.getResolvedEvent([bobsBan, alicesBan], MEMBER, CAROL).content.membership, "join");
});

test("the later timestamp wins at equal depth, and the greater depth wins before it", () => {
  const room = new DifferentialRoom();
  const base = room.events.slice(-1);
  const late = room.addEvent(BOB, "m.room.topic", "", {}, base, 900);
  const early = room.addEvent(ALICE, "m.room.topic", "", {}, base, 100);
  assert.equal(room.getResolvedEvent([late, early], "m.room.topic", ""), late);
  const levels = room.addEvent(ALICE, POWER_LEVELS, "", { users: { [ALICE]: 100, [BOB]: 60 } }, base);
  const deep = room.addEvent(ALICE, "m.room.topic", "", {}, [levels], 1);
  assert.equal(room.getResolvedEvent([late, deep], "m.room.topic", ""), deep);
});

test("random forked histories of format 1 resolve as the literal definition does", () => {
  let resolutionCount = 0;
  for (let seed = 1; seed <= 150; seed++) {
    const random = createRandom(seed);
    const pickItem = (items) => items[random(items.length)];
    const room = new DifferentialRoom();
    for (let step = 0; step < 70; step++) {
      const recent = room.events.slice(-pickItem([2, 5, 25])).filter((event) => event.ancestors.size > 7);
      const cited = Array.from({ length: pickItem([1, 1, 2, 3]) }, () => pickItem(recent));
      const [sender, target] = [pickItem([...USERS, ALICE, BOB]), pickItem(USERS.slice(1))];
      const { users } = cited[0].stateBefore.get(`${POWER_LEVELS}|`)?.content ?? {};
      const change = pickItem([
        [MEMBER, sender, { membership: pickItem(["join", "join", "join", "leave", "knock"]) }],
        [MEMBER, target, { membership: pickItem(["ban", "leave", "leave", "invite"]) }],
        [POWER_LEVELS, "", { users: { ...users, [target]: pickItem([0, 50, 50, 75, 100]) } }],
        [JOIN_RULES, "", { join_rule: pickItem(["public", "public", "invite", "knock"]) }],
        [SEAL, `user:${target}`, {}],
        ["m.room.topic", pickItem(["", "other", null]), {}],
      ]);
      room.addEvent(sender, ...change, cited, step + random(20));
    }
    resolutionCount += room.graph.resolutionCount;
  }
  assert.ok(resolutionCount > 1500, `only ${resolutionCount} resolutions`);
});
