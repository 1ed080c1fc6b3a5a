import assert from "node:assert/strict";
import { test } from "node:test";
import { findUndoneChanges } from "../src/check-causality.js";
import { CREATE, JOIN_RULES, MEMBER, POWER_LEVELS } from "../src/event-types.js";
import { StateGraph } from "../src/state-graph.js";
import { createRandom } from "./random.js";

const CREATOR = "@creator:s0";
const USERS = ["@a:s0", "@b:s1", "@c:s2"];
const DECADE_MILLIS = 3652 * 86_400_000;

/** Merges random changes under clocks that are wrong by decades with one concurrent, unrelated change. */
function countUndoneChanges(seed, format, mergeFormat) {
  const random = createRandom(seed);
  const pickItem = (items) => items[random(items.length)];
  const graph = new StateGraph();
  const frontiers = [graph.mergeFrontiers([])];
  function addEvent(sender, type, stateKey, content, frontier = frontiers.at(-1)) {
    const fields = {
      id: String(frontiers.length),
      format,
      timestamp: random(10) * DECADE_MILLIS,
      sender,
      type,
      stateKey,
    };
    frontiers.push(graph.applyEvent({ ...fields, content: JSON.stringify(content) }, frontier) ?? frontier);
  }
  addEvent(CREATOR, CREATE, "", {});
  addEvent(CREATOR, MEMBER, CREATOR, { membership: "join" });
  for (let step = 0; step < 40; step++) {
    const [sender, target] = [pickItem(USERS), pickItem(USERS)];
    addEvent(
      ...pickItem([
        [sender, MEMBER, sender, { membership: pickItem(["join", "join", "leave"]) }],
        [sender, MEMBER, target, { membership: pickItem(["ban", "leave", "invite"]) }],
        [CREATOR, POWER_LEVELS, "", { users: { [target]: 50 } }],
        [CREATOR, JOIN_RULES, "", { join_rule: pickItem(["public", "invite"]) }],
        [sender, "m.room.topic", "", {}],
      ]),
    );
  }
  addEvent(CREATOR, "m.room.name", "", {}, pickItem(frontiers.slice(2)));
  const merged = graph.getFrontierBefore(graph.mergeFrontiers(frontiers.slice(-2)), mergeFormat);
  return findUndoneChanges(graph, merged).length;
}

const listFailingSeeds = (format, mergeFormat) =>
  Array.from({ length: 100 }, (_, index) => index + 1).filter(
    (seed) => countUndoneChanges(seed, format, mergeFormat) > 0,
  );

test("the check finds changes that legacy resolution undoes", () => {
  assert.ok(listFailingSeeds(1, 1).length > 20);
});

test("causal resolution undoes no uncontested change of either format", () => {
  assert.deepEqual(listFailingSeeds(1, 2), []);
  assert.deepEqual(listFailingSeeds(2, 2), []);
});

/** Returns the frontier of a public room, and functions that add an event after merged frontiers. */
function createRoom(initialFormat) {
  const graph = new StateGraph();
  let timestamp = 0;
  const room = { format: initialFormat };
  room.mergeFrontiers = (parents) => graph.getFrontierBefore(graph.mergeFrontiers(parents), room.format);
  room.addEvent = (parents, sender, type, stateKey, content) => {
    const fields = { id: String(++timestamp), format: room.format, timestamp, sender, type, stateKey };
    return graph.applyEvent({ ...fields, content: JSON.stringify(content) }, room.mergeFrontiers(parents));
  };
  room.addJoin = (parents, user) => room.addEvent(parents, user, MEMBER, user, { membership: "join" });
  room.setJoinRule = (parents, rule) => room.addEvent(parents, CREATOR, JOIN_RULES, "", { join_rule: rule });
  room.getMembership = (parents, user) =>
    graph.getStateEvent(room.mergeFrontiers(parents), MEMBER, user)?.content.membership;
  room.base = room.setJoinRule([room.addJoin([room.addEvent([], CREATOR, CREATE, "", {})], CREATOR)], "public");
  return room;
}

test("a demoted user who repeats the demotion keeps no concurrent ban", () => {
  const [moderator, user] = USERS;
  const room = createRoom(2);
  const setLevel = (parent, sender, level) =>
    room.addEvent([parent], sender, POWER_LEVELS, "", { users: { [moderator]: level, [user]: 75 } });
  const base = setLevel(room.addJoin([room.addJoin([room.base], moderator)], user), CREATOR, 100);
  const banned = room.addEvent([base], moderator, MEMBER, user, { membership: "ban" });
  assert.equal(room.getMembership([setLevel(base, CREATOR, 50), setLevel(banned, moderator, 50)], user), "join");
});

test("a restored join stays although the lineage of a legacy join omits it", () => {
  const [user] = USERS;
  const room = createRoom(1);
  const setTopic = (parents) => room.addEvent(parents, CREATOR, "m.room.topic", "", {});
  const sides = [room.setJoinRule([room.addJoin([room.base], user)], "invite"), setTopic([room.base])];
  assert.equal(room.getMembership(sides, user), undefined);
  const reopened = room.setJoinRule(sides, "public");
  const rejoined = room.addJoin([reopened], user);
  room.format = 2;
  const closed = setTopic([rejoined, room.setJoinRule([reopened], "invite")]);
  assert.equal(room.getMembership([closed, room.addJoin([rejoined], user)], user), "join");
});
