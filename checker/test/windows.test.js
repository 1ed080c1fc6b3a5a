import assert from "node:assert/strict";
import { test } from "node:test";
import { checkSkippedBacklogs } from "../src/check-windows.js";
import { createEmptyRecord, renderEvent, RoomBuilder } from "./fixture.js";
import { addReads, assertFailedChecks, createSend, CREATOR, MEMBER } from "./split-record.js";

const builder = new RoomBuilder(3);
const setup = builder.addSetup(CREATOR, {}, [MEMBER]);
const messages = Array.from({ length: 1010 }, (_, index) => builder.addMessage(CREATOR, `text ${index}`));

// Each case lists the message indexes that a client received. A nested array is a window.
for (const [name, expectedChecks, responses] of [
  ["a window replaces a long backlog", [], [0, [1006, 1007], 1008, 1009]],
  ["a window is empty", [], [0, [], 1008, 1009]],
  ["a window omits an event", ["history_order", "sync_gap"], [0, [1007, 1009]]],
  ["a window is out of order", ["history_order", "sync_order"], [0, [1009, 1008]]],
  ["a page after a window omits an event", ["sync_gap"], [0, [1006, 1007], 1009]],
  ["a window replaces a short backlog", ["sync_gap"], [0, [1005], [1009]]],
  ["a window repeats an event", ["sync_duplicate", "sync_gap"], [0, [1008], [1008, 1009]]],
]) {
  test(`${expectedChecks.join(", ") || "no violation"}: ${name}`, async () => {
    const record = createEmptyRecord(builder);
    record.sends = messages.map((event) => createSend(event, 1000));
    addReads(record, builder, {
      setup,
      timelines: [messages, messages],
      history: messages,
      state: setup,
      tips: messages.slice(-1),
    });
    const events = [setup.at(-1)];
    const gaps = [{ offset: 0, length: 1, time_ms: 0, reason: "initial" }];
    for (const response of responses) {
      if (Array.isArray(response))
        gaps.push({ offset: events.length, length: response.length, time_ms: 2000, reason: "limited" });
      events.push(...[response].flat().map((index) => messages[index]));
    }
    const renderings = events.map((event) => renderEvent(event));
    record.timelines.push({ room: 0, server: 0, partial_view: true, events: renderings, gaps, progress: [] });
    await assertFailedChecks(record, expectedChecks);
  });
}

for (const [name, expectedRooms, eventCount, secondTimeMs] of [
  ["two rooms skip a long backlog together", [], 501, 2000],
  ["two rooms skip a short backlog together", [0, 1], 500, 2000],
  ["two rooms skip in different responses", [0, 1], 501, 3000],
]) {
  test(name, () => {
    const rooms = [];
    checkSkippedBacklogs({ addViolation: (_, { room }) => rooms.push(room) }, [
      { room: 0, server: 0, eventCount, times: [2000] },
      { room: 1, server: 0, eventCount, times: [secondTimeMs] },
    ]);
    assert.deepEqual(rooms, expectedRooms);
  });
}

test("a long backlog of one room permits no short skip of another room in another response", () => {
  const rooms = [];
  checkSkippedBacklogs({ addViolation: (_, { room }) => rooms.push(room) }, [
    { room: 0, server: 0, eventCount: 200_000, times: [2000] },
    { room: 1, server: 0, eventCount: 500, times: [3000] },
  ]);
  assert.deepEqual(rooms, [1]);
});
