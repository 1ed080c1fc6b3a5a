// A correct record of a split and a heal, which tests corrupt.
import assert from "node:assert/strict";
import { checkRun } from "../src/check-run.js";
import { createEmptyRecord, createSummary, renderEvent, RoomBuilder, withRunDirectory } from "./fixture.js";

export const [CREATOR, MODERATOR, MEMBER, ATTACKER] = ["@creator:s0", "@moderator:s1", "@member:s1", "@attacker:s2"];

export function createSend(event, sentMs, fields = {}) {
  const { sender, type, stateKey, content, eventId, origin } = event;
  return {
    ...{ room: 0, server: Number(origin.name.slice(1)), sender, type, state_key: stateKey, content },
    ...{ sent_ms: sentMs, completed_ms: sentMs + 5, outcome: "confirmed", event_id: eventId },
    ...fields,
  };
}

/** Adds the reads of the honest servers 0 and 1. `timelines` has each server's deliveries after `setup`. */
export function addReads(record, builder, { setup, timelines, history, state, tips }) {
  record.run.servers[2].behavior = "forge";
  record.run.final_groups = [[[0, 1]]];
  const renderAll = (events) => events.map((event) => (event.event_id ? event : renderEvent(event)));
  for (const server of [0, 1]) {
    const events = renderAll([...setup.slice(-2), ...timelines[server]]);
    const gaps = [{ offset: 0, time_ms: 0, reason: "initial" }];
    const progress = [
      [0, 2],
      [9000, events.length],
    ];
    record.timelines.push({ room: 0, server, events, gaps, progress });
    record.histories.push({ room: 0, server, events: renderAll([...setup, ...history]) });
    record.states.push({ room: 0, server, events: renderAll(state) });
    record.summaries.push({ room: 0, server, summary: createSummary(builder.events.length, tips, state) });
    record.exports[`0-${server}`] = builder.createExport();
  }
}

/** Server 0 demotes the moderator, while the moderator sets a topic on server 1. Server 2 is hostile. */
export function createSplitRecord() {
  const builder = new RoomBuilder(3);
  const setup = builder.addSetup(CREATOR, { [MODERATOR]: 50 }, [MODERATOR, MEMBER, ATTACKER]);
  const first = builder.addMessage(CREATOR, "first");
  const demotion = builder.addState(CREATOR, "m.room.power_levels", "", { users: {} });
  const topic = builder.addState(MODERATOR, "m.room.topic", "", { topic: "dropped" }, { cites: [setup.at(-1)] });
  // Server 1 has a slow clock.
  const second = builder.addMessage(MEMBER, "second", { timestamp: 1 });
  const inert = builder.addState(ATTACKER, "m.room.topic", "", { topic: "inert" }, { verdict: "rejected" });
  const merge = builder.addMerge(0, [inert]);
  const last = builder.addMessage(CREATOR, "last");

  const record = createEmptyRecord(builder);
  record.sends = [first, demotion, topic, second, last].map((event, index) => createSend(event, 1000 * (index + 1)));
  addReads(record, builder, {
    setup,
    timelines: [
      [first, demotion, topic, second, last],
      [topic, second, first, demotion, last],
    ],
    history: [first, demotion, topic, second, last],
    state: [...setup.filter((event) => event.type !== "m.room.power_levels"), demotion],
    tips: [last],
  });
  return { record, builder, setup, first, demotion, topic, second, inert, merge, last };
}

/** Asserts that exactly the checks in `expectedChecks` fail, and returns the report. */
export async function assertFailedChecks(record, expectedChecks) {
  const report = await withRunDirectory(record, checkRun);
  const failedChecks = Object.keys(report.violation_counts).sort();
  assert.deepEqual(failedChecks, expectedChecks.toSorted(), JSON.stringify(report.violations, null, 1));
  return report;
}
