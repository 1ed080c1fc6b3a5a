import assert from "node:assert/strict";
import { test } from "node:test";
import { findUndoneChanges } from "../src/check-causality.js";
import { REGISTER_VERSION } from "../src/authorization.js";
import { isSentContent } from "../src/client-content.js";
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS, SEAL } from "../src/event-types.js";
import { EMPTY_FRONTIER, StateGraph } from "../src/state-graph.js";
import { createRandom } from "./random.js";

const CREATOR = "@creator:north";
const USERS = ["@ana:north", "@bo:south", "@cy:south", "@di:west"];
const [ANA, BO, CY] = USERS;
const GRAPH_COUNT = Number(process.env.WEFT_GRAPH_COUNT ?? 100);

class History {
  graph = new StateGraph();
  #eventCount = 0;

  constructor() {
    let frontier = this.addEvent(EMPTY_FRONTIER, CREATOR, CREATE, "", { room_version: REGISTER_VERSION });
    frontier = this.setMembership(frontier, CREATOR, CREATOR, "join");
    frontier = this.addEvent(frontier, CREATOR, JOIN_RULES, "", { join_rule: "public" });
    for (const user of USERS) frontier = this.setMembership(frontier, user, user, "join");
    this.start = this.setLevels(frontier, CREATOR, { users: { [ANA]: 100 } });
  }

  /** Returns the frontier after the event, or null if it is rejected. */
  addEvent(frontier, sender, type, stateKey, content) {
    const id = String(Math.imul(++this.#eventCount, 0x9e3779b1) >>> 0);
    return this.graph.applyEvent(
      { id, timestamp: 0, sender, type, stateKey, content: JSON.stringify(content) },
      frontier,
    );
  }

  setMembership(frontier, sender, target, membership) {
    return this.addEvent(frontier, sender, MEMBER, target, { membership });
  }

  setLevels(frontier, sender, delta) {
    return this.addEvent(frontier, sender, POWER_LEVELS, "", delta);
  }

  mergeLevels(...frontiers) {
    return this.graph.getLevels(this.graph.mergeFrontiers(frontiers));
  }

  describeState(state) {
    const { table, registers } = this.graph;
    return [
      table.listEvents(state).map(({ ordinal }) => ordinal),
      registers.listEntryWinners(state).map(({ index }) => index),
    ];
  }
}

test("edits of different entries merge, and the stricter edit of one entry wins", () => {
  const history = new History();
  const first = history.setLevels(history.start, CREATOR, { users: { [BO]: 50 }, invite: 10 });
  const second = history.setLevels(history.start, ANA, { users: { [CY]: 50 }, invite: 20 });
  assert.deepEqual(history.mergeLevels(first, second), { invite: 20, users: { [ANA]: 100, [BO]: 50, [CY]: 50 } });
});

test("a delta may omit a stale level of its request, but not a new one", () => {
  const history = new History();
  const demotion = history.setLevels(history.start, CREATOR, { users: { [ANA]: 0 } });
  const delta = { users: { [BO]: 50 } };
  history.setLevels(demotion, CREATOR, delta);
  const room = { stateGraph: history.graph };
  const event = { room, type: POWER_LEVELS, stateKey: "", content: JSON.stringify(delta) };
  const users = { [CREATOR]: 100, [ANA]: 100, [BO]: 50 };
  assert.ok(isSentContent(event, { users, ban: 50 }));
  assert.ok(!isSentContent(event, { users, ban: 60 }));
  assert.ok(!isSentContent(event, { users: { ...users, [CY]: 50 } }));
});

test("a ban cancels a concurrent promotion by its target, and what depends on it", () => {
  const history = new History();
  const ban = history.setMembership(history.start, CREATOR, ANA, "ban");
  const promotion = history.setLevels(history.start, ANA, { users: { [BO]: 100 } });
  assert.deepEqual(history.mergeLevels(ban, history.setLevels(promotion, BO, { kick: 0 })), { users: { [ANA]: 100 } });
});

test("a delta is rejected if it is malformed or exceeds its sender's level", () => {
  const history = new History();
  const frontier = history.setLevels(history.start, ANA, { users: { [BO]: 50, [CY]: 50 }, ban: 60 });
  const rejected = [
    { users: null },
    { kick: "1" },
    { users: { [CREATOR]: 0 } },
    { users: { [CY]: null } },
    { users: { [BO]: 51 } },
    { ban: null },
  ];
  for (const delta of rejected) assert.equal(history.setLevels(frontier, BO, delta), null, JSON.stringify(delta));
  assert.notEqual(history.setLevels(frontier, BO, { users: { [ANA]: 100, [BO]: null }, ban: 60 }), null);
});

function addRandomEvent(history, frontier, random) {
  const choose = (values) => values[random(values.length)];
  const [sender, target, level] = [
    choose([CREATOR, ...USERS, ...USERS]),
    choose(USERS),
    choose([null, 0, 50, 50, 75, 100]),
  ];
  return choose([
    () => history.setMembership(frontier, sender, sender, choose(["join", "join", "join", "leave", "knock"])),
    () => history.setMembership(frontier, sender, target, choose(["invite", "leave", "ban"])),
    () => history.setLevels(frontier, sender, { users: { [target]: level } }),
    () =>
      history.setLevels(frontier, sender, {
        users: { [target]: 50 },
        [choose(["ban", "invite", "users_default", "state_default"])]: level,
      }),
    () => history.addEvent(frontier, sender, JOIN_RULES, "", { join_rule: choose(["public", "invite", "knock"]) }),
    () =>
      history.addEvent(frontier, sender, SEAL, choose([`user:${target}`, "server:south"]), { sealed: random(2) === 0 }),
  ])();
}

test("reusing earlier decisions gives the state of the literal rules, and undoes no uncontested change", () => {
  for (let seed = 1; seed <= GRAPH_COUNT; seed++) {
    const random = createRandom(seed);
    const history = new History();
    const { graph } = history;
    const sides = Array(3).fill(history.start);
    for (let step = 0; step < 120; step++) {
      const index = random(sides.length);
      const frontier =
        random(6) === 0
          ? graph.mergeFrontiers([sides[index], sides[random(sides.length)]])
          : addRandomEvent(history, sides[index], random);
      if (frontier === null) continue;
      sides[index] = frontier;
      const expected = history.describeState(graph.registers.resolveFrontier(frontier, false));
      assert.deepEqual(
        history.describeState(graph.getState(frontier)),
        expected,
        `seed ${seed}, step ${step}, ${frontier.events.length} heads`,
      );
    }
    assert.deepEqual(
      findUndoneChanges(graph, graph.mergeFrontiers(sides)).map(({ ordinal }) => ordinal),
      [],
      `seed ${seed}`,
    );
  }
});
