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
  return findUndoneChanges(graph.table, graph.listHistory(merged), graph.getState(merged)).length;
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
