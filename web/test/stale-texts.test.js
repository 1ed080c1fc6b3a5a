import assert from "node:assert/strict";
import { test } from "node:test";
import { assertKnownFailure, clickButton, waitUntil } from "./fixture.js";
import { findMessage, findRow, pages, searchText, sendText } from "./pages.js";

const readStorage = (page) => page.evaluate(() => JSON.stringify(localStorage));

/** Waits until the page has applied the sync responses up to an invite that `inviter` sends now. */
async function waitForSync(page, inviter, user) {
  await inviter.callApi("POST", "/createRoom", { invite: [user.id] });
  await page.getByRole("button", { name: "Accept" }).waitFor();
}

test("the first sync deletes the cached text of a message that was removed beyond a split", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom("Ward", reader);
  const event = await writer.sendText(roomId, "patient diagnosis");
  const page = await pages.openRoom(reader, "Ward");
  await findRow(page, event).waitFor();
  pages.cluster.runCommand("cut", "0", "1");
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${event.event_id}/a`, {});
  await reader.sendNumbered(roomId, "order", 2);
  await findMessage(page, "order 2.").waitFor();
  await clickButton(page, "All rooms");
  await page.goto("about:blank");
  pages.cluster.runCommand("heal");
  await waitUntil(
    "the redaction arrives",
    async () => !(await reader.readBodies(roomId)).includes("patient diagnosis"),
  );
  await page.goto(page.link.url);
  await waitForSync(page, writer, reader);
  await page.reload();
  const storage = await readStorage(page);
  assert.doesNotMatch(storage, /patient diagnosis/);
});

test("a redaction deletes the outbox's copy of a message that was sent from the room list", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Ward", writer);
  const page = await pages.openRoom(writer, "Ward");
  page.link.setUp(false);
  await sendText(page, "patient diagnosis");
  await page.goto("about:blank");
  page.link.setUp(true);
  await page.goto(page.link.url);
  await waitUntil("the message is saved", async () => (await reader.readBodies(roomId)).includes("patient diagnosis"));
  const { chunk } = await reader.callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=1`);
  await reader.callApi("PUT", `/rooms/${roomId}/redact/${chunk[0].event_id}/a`, {});
  await waitForSync(page, reader, writer);
  const outbox = await page.evaluate(() => Object.keys(localStorage).filter((key) => key.startsWith("weft.outbox.")));
  assert.deepEqual(outbox, []);
});

test("a search result shows the previous edit when the latest one is removed", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Ward", reader);
  const original = await writer.sendText(roomId, "code 1111");
  await writer.sendEdit(roomId, original, "code 2222");
  const edit = await writer.sendEdit(roomId, original, "code 3333");
  const page = await pages.logInUser(reader);
  await searchText(page, "code");
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${edit.event_id}/a`, {});
  await waitForSync(page, writer, reader);
  const text = await page.locator("#search").innerText();
  assert.doesNotMatch(text, /1111|3333/);
  await page.locator("#search").getByText("2222").waitFor();
});

test("the row of an edit has its whole text", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Ward", reader);
  const original = await writer.sendText(roomId, "Meet at six.");
  // This message marks the original as read, and moves it above the viewport.
  await reader.sendText(roomId, "line\n".repeat(60));
  const page = await pages.openRoom(reader, "Ward");
  await findMessage(page, "line").waitFor();
  const edit = await writer.sendEdit(roomId, original, `Meet at six.${"\n.".repeat(4)}\nThe bridge is mined.`);
  const text = findRow(page, edit).locator(".quotation > span").last();
  const isTruncated = await text.evaluate((element) => element.scrollHeight > element.clientHeight);
  assert.ok(!isTruncated);
  assert.match(await text.innerText(), /The bridge is mined/);
});

test("a search result shows an edit that the sync has skipped", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Ward", reader);
  const original = await writer.sendText(roomId, "code 1111");
  const page = await pages.logInUser(reader);
  await searchText(page, "code");
  page.link.setUp(false);
  await writer.sendEdit(roomId, original, "code 2222");
  await Promise.all(Array.from({ length: 11 }, (_, index) => writer.sendNumbered(roomId, `order ${index}`, 100)));
  page.link.setUp(true);
  await page.locator("#search").getByText("2222").waitFor();
});

test("a removed message and its edit have one row", async (context) => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Ward", reader);
  const original = await writer.sendText(roomId, "code 1111");
  await writer.sendEdit(roomId, original, "code 2222");
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${original.event_id}/a`, {});
  const page = await pages.openRoom(reader, "Ward");
  await findRow(page, original).getByText("Message removed").waitFor();
  await context.test("expected to fail: the edit of a removed message has no row", async () => {
    const rowCount = await findMessage(page, "Message removed").count();
    assertKnownFailure(() => assert.equal(rowCount, 1));
  });
});
