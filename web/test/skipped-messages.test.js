import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, waitUntil } from "./fixture.js";
import { pages, waitForBadge, waitForReceiptDelay, waitUntilOnScreen } from "./pages.js";

/** Scrolls the timeline down in steps of half its height, until the message with `text` is on the screen. */
function scrollToMessage(page, text) {
  return waitUntil(`“${text}” is on the screen`, () =>
    page.locator("#timeline-scroller").evaluate(async (element, expectedText) => {
      for (let index = 0; index < 3; index++) await new Promise(requestAnimationFrame);
      const row = [...element.querySelectorAll(".text")].find((other) => other.textContent === expectedText);
      if (row && row.getBoundingClientRect().bottom <= element.getBoundingClientRect().bottom) return true;
      element.scrollBy({ top: element.clientHeight / 2 });
      return false;
    }, text),
  );
}

test("a thread reply stays unread after a receipt for the main timeline, and has no reader after “Mark read”", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Threads", reader);
  const root = await writer.sendText(roomId, "root");
  await writer.sendContent(roomId, {
    msgtype: "m.text",
    body: "Close the valve",
    "m.relates_to": { rel_type: "m.thread", event_id: root.event_id },
  });
  await writer.sendNumbered(roomId, "main", 30);
  const last = await writer.sendText(roomId, "last");
  await reader.callApi("POST", `/rooms/${roomId}/receipt/m.read/${last.event_id}`, { thread_id: "main" });
  const expectedCounts = [1, 0, ...Array(31).fill(1)];
  const page = await pages.openRoom(reader, "Threads");
  await waitUntilOnScreen(page, "last");
  await waitForReceiptDelay(page);
  assert.deepEqual(await writer.fetchReaderCounts(roomId), expectedCounts);
  await waitForBadge(page, "1");

  await clickButton(page, "Mark read");
  await writer.sendText(roomId, "one more");
  await waitUntil("the last message is read", async () => (await writer.fetchReaderCounts(roomId))[33] === 1);
  assert.deepEqual(await writer.fetchReaderCounts(roomId), [...expectedCounts, 1]);
});

test("in a room that notifies only of mentions, messages are read only when they were on the screen", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Mentions", reader);
  await reader.callApi("PUT", `/pushrules/global/room/${roomId}`, { actions: [] });
  await writer.sendContent(roomId, { msgtype: "m.text", body: "mention", "m.mentions": { user_ids: [reader.id] } });
  await writer.sendNumbered(roomId, "order", 49);
  const page = await pages.openRoom(reader, "Mentions");
  await page.getByText("↑ 1 unread message").click();
  await waitUntilOnScreen(page, "mention");
  await scrollToMessage(page, "order 22.");
  await waitForReceiptDelay(page);
  assert.deepEqual((await writer.fetchReaderCounts(roomId)).slice(34, 40), Array(6).fill(0));

  await scrollToMessage(page, "order 49.");
  await waitUntil("the last message is read", async () => (await writer.fetchReaderCounts(roomId))[49] === 1);
  assert.deepEqual(await writer.fetchReaderCounts(roomId), Array(50).fill(1));
});
