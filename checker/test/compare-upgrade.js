// Reads the events of a room and of its replacement as JSON on standard input, and prints the violations of the upgrade's promise.
import { json } from "node:stream/consumers";
import { checkUpgrade } from "../src/check-upgrades.js";
import { formatId, parseEventId } from "../src/identifiers.js";
import { StateGraph } from "../src/state-graph.js";

/** `cited` has the positions of an event's ancestors in `events`. */
function resolveRoom(events) {
  const graph = new StateGraph();
  const frontiersAfter = [];
  for (const event of events) {
    const frontier = graph.getFrontierBefore(graph.mergeFrontiers(event.cited.map((cited) => frontiersAfter[cited])));
    const fields = { id: parseEventId(event.id), stateKey: event.state_key, content: JSON.stringify(event.content) };
    const frontierAfter = graph.applyEvent({ ...event, ...fields }, frontier);
    if (frontierAfter === null) throw new Error(`the checker rejects ${event.id}`);
    frontiersAfter.push(frontierAfter);
  }
  return { graph, state: graph.getState(graph.getFrontierBefore(graph.mergeFrontiers(frontiersAfter))) };
}

const record = await json(process.stdin);
const violations = checkUpgrade(resolveRoom(record.old_room), resolveRoom(record.new_room), ({ id }) =>
  record.reported_ids.includes(formatId(id)),
);
console.log([...violations, `${violations.length} violations`].join("\n"));
