// Reads random graphs with the server's results on standard input, one in each line, and exits with 1 if the checker differs.
import { createInterface } from "node:readline";
import { parseEventId } from "../src/identifiers.js";
import { listEntries } from "../src/level-entries.js";
import { listBits } from "../src/persistent-array.js";
import { StateGraph } from "../src/state-graph.js";

function formatLevels(levels) {
  return listEntries(levels)
    .map(({ section, name, level }) => `${section}/${name}=${level}`)
    .sort()
    .join();
}

/** Returns a description of the first difference, or undefined. */
function findDifference(events) {
  const graph = new StateGraph();
  const frontiersAfter = [];
  const positionsByOrdinal = [];
  const formatPositions = (positions) => positions.toSorted((first, second) => first - second).join();
  const formatOrdinals = (ordinals) => formatPositions(ordinals.map((ordinal) => positionsByOrdinal[ordinal]));
  for (const [position, event] of events.entries()) {
    const merged = graph.mergeFrontiers(event.cited.map((cited) => frontiersAfter[cited]));
    const frontier = graph.getFrontierBefore(merged, event.format);
    const state = graph.getState(frontier);
    const fields = { id: parseEventId(event.id), stateKey: event.state_key, content: JSON.stringify(event.content) };
    const frontierAfter = graph.applyEvent({ ...event, ...fields }, frontier);
    frontiersAfter.push(frontierAfter ?? frontier);
    positionsByOrdinal[graph.table.events.length - 1] ??= position;
    for (const [name, actual, expected] of [
      graph.registers
        ? ["levels_before", formatLevels(graph.registers.getLevels(state)), formatLevels(event.levels_before)]
        : ["canceled_before", formatOrdinals(listBits(state.canceled)), formatPositions(event.canceled_before)],
      [
        "state_before",
        formatOrdinals(graph.table.listEvents(state).map(({ ordinal }) => ordinal)),
        formatPositions(event.state_before),
      ],
      ["accepted", frontierAfter !== null, event.accepted],
    ]) {
      if (actual !== expected) return `${name} of position ${position} is ${actual}, and on the server ${expected}`;
    }
  }
  return undefined;
}

let graphCount = 0;
let differenceCount = 0;
for await (const line of createInterface({ input: process.stdin })) {
  const { seed, events } = JSON.parse(line);
  const difference = findDifference(events);
  graphCount++;
  if (difference !== undefined) {
    differenceCount++;
    console.log(`seed ${seed}: ${difference}`);
  }
}
console.log(`${differenceCount} of ${graphCount} graphs differ`);
process.exitCode = graphCount > 0 && differenceCount === 0 ? 0 : 1;
