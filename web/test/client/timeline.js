import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton, saveScreenshot, waitUntil } from "../fixture.js";
import {
  findMessage,
  pages,
  readTexts,
  selectRoom,
  sendText,
  waitForBadge,
  waitForReceiptDelay,
  waitUntilOnScreen,
} from "../pages.js";

const LATE_DELAY_MILLIS = 10_000;
const MAX_ROWS = 200;

/** Asserts that the timeline is bounded and holds consecutive numbers, and returns them. */
async function readNumbers(page) {
  const numbers = (await readTexts(page)).map((text) => Number.parseInt(text.split(" ")[1], 10));
  assert.ok(numbers.length <= MAX_ROWS);
  assert.deepEqual(
    numbers,
    numbers.map((_, index) => numbers[0] + index),
  );
  return numbers;
}

function scrollBy(page, pixels) {
  return page.locator("#timeline-scroller").evaluate((element, top) => element.scrollBy({ top }), pixels);
}

function scrollToNumber(page, number, stepPixels) {
  return waitUntil(`message ${number} is loaded`, async () => {
    await scrollBy(page, stepPixels);
    return (await readNumbers(page)).includes(number);
  });
}

async function assertPosition(row, expectedY) {
  const { y } = await row.boundingBox();
  assert.ok(Math.abs(y - expectedY) <= 2, `the row moved from ${expectedY} to ${y}`);
}

test("after a lost connection the timeline is in order, ends at the newest message and pages both ways", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Numbers", writer);
  const page = await pages.openRoom(reader, "Numbers");
  page.link.setUp(false);
  await writer.sendNumbered(roomId, "message", 1338);
  page.link.responseByteCount = 0;
  page.link.setUp(true);
  await waitUntilOnScreen(page, "message 1338.");
  assert.ok(page.link.responseByteCount < 30_000, "the page downloaded the whole backlog");
  await page.getByText("↑ 1,338 unread messages").waitFor();
  assert.equal((await readNumbers(page)).at(-1), 1338);
  await saveScreenshot(page, "unread-above");

  await page.getByText("1,338 unread messages").click();
  await waitUntilOnScreen(page, "message 1.");
  await page.locator(".divider + .message", { hasText: "message 1." }).waitFor();
  await saveScreenshot(page, "first-unread");
  await scrollToNumber(page, 300, 2000);
  await scrollToNumber(page, 1, -2000);
  await waitForBadge(page, "1,338");
  await clickButton(page, "Newest");
  await waitUntilOnScreen(page, "message 1338.");
  await waitForBadge(page, "");
});

test("messages below the viewport stay unread, and the scroll position and the draft survive", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Position", writer);
  await reader.createRoom("Other");
  await reader.sendNumbered(roomId, "old", 30);
  const page = await pages.openRoom(reader, "Position");
  await waitUntilOnScreen(page, "old 30.");
  await page.locator("#draft").fill("unfinished");
  await scrollBy(page, -6);
  const row = findMessage(page, "old 28.");
  const { y } = await row.boundingBox();
  await writer.sendNumbered(roomId, "new", 3);
  await page.getByText("↓ 3 unread messages").waitFor();
  await waitForBadge(page, "3");
  await saveScreenshot(page, "unread-below");

  await writer.sendNumbered(roomId, "more", 220);
  await page.getByText("↓ 223 unread messages").waitFor();
  await assertPosition(row, y);
  await selectRoom(page, "Other");
  assert.equal(await page.locator("#draft").inputValue(), "");
  await selectRoom(page, "Position");
  await assertPosition(row, y);

  const url = page.url();
  await page.goto("about:blank");
  page.link.setUp(false);
  await page.goto(url);
  await page.locator("#offline").waitFor();
  await waitUntilOnScreen(page, "old 28.");
  assert.equal(await page.locator("#draft").inputValue(), "unfinished");
  await saveScreenshot(page, "opened-offline");
  page.link.setUp(true);
  await page.getByText("↓ 223 unread messages").waitFor();
  await assertPosition(row, y);
});

test("a room that changed while the page was closed keeps its scroll position", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Kept", writer);
  await writer.sendNumbered(roomId, "old", 60);
  const page = await pages.openRoom(reader, "Kept");
  await page.getByText("↑ 60 unread messages").click();
  await waitUntilOnScreen(page, "old 1.");
  await clickButton(page, "All rooms");
  await page.goto("about:blank");
  await writer.sendNumbered(roomId, "new", 2);
  await page.goto(page.link.url);
  await waitForBadge(page, "62");
  await selectRoom(page, "Kept");
  await waitUntilOnScreen(page, "old 1.");
});

test("unread messages start after the user's last message from any device", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Reply", writer);
  await writer.sendNumbered(roomId, "answered", 30);
  await reader.sendText(roomId, "reply");
  await writer.sendNumbered(roomId, "new", 2);
  const page = await pages.openRoom(reader, "Reply");
  await page.locator(".divider + .message", { hasText: "new 1." }).waitFor();
  await waitForBadge(page, "");
});

test("after a heal the page points to a late message, and lists and labels 1,200 of them", async () => {
  const [reader, neighbor, remote] = await pages.registerUsers(0, 0, 1);
  const singleId = await reader.createRoom("Single", neighbor, remote);
  const bulkId = await neighbor.createRoom("Bulk", remote);
  pages.cluster.runCommand("cut", "0", "1");
  await remote.sendText(singleId, "The bridge is down.");
  await remote.sendNumbered(bulkId, "report", 1200);
  const lateDelay = sleep(LATE_DELAY_MILLIS);
  await neighbor.sendNumbered(singleId, "newer", 60);
  const page = await pages.openRoom(reader, "Single");
  await clickButton(page, "Mark read");
  await waitForBadge(page, "");
  const bulkPage = await pages.openRoom(neighbor, "Bulk");
  await clickButton(bulkPage, "Late");
  await bulkPage.getByText("Nothing has arrived late").waitFor();
  await clickButton(page, "All rooms");
  await page.getByText("1 of 2 servers cut off").waitFor();
  await saveScreenshot(page, "split-badge");
  await lateDelay;
  pages.cluster.runCommand("heal");

  await waitForBadge(page, "1");
  await page.locator("#room-list").getByText("1 late").waitFor();
  await page.getByText("cut off").waitFor({ state: "detached" });
  await selectRoom(page, "Single");
  await page.locator("#tabs").getByTitle("1 late").waitFor();
  await saveScreenshot(page, "late-badge");
  await page.getByText("↑ 1 unread message").click();
  await waitUntilOnScreen(page, "The bridge is down.");
  await findMessage(page, "bridge")
    .getByText(/Arrived .* late/)
    .waitFor();
  await waitForBadge(page, "");
  assert.equal(await page.locator("#tabs .count").count(), 0);

  await bulkPage.getByText("report 1200.").waitFor();
  bulkPage.link.setUp(false);
  await clickButton(bulkPage, "Chat");
  await clickButton(bulkPage, "Late");
  await bulkPage.getByText("may be incomplete").waitFor();
  const listed = await readTexts(bulkPage, "#late-list");
  bulkPage.link.setUp(true);
  while (listed.length < 1200) {
    await clickButton(bulkPage, "Next page");
    await bulkPage.getByText(`report ${1200 - listed.length}.`).waitFor();
    listed.push(...(await readTexts(bulkPage, "#late-list")));
  }
  assert.deepEqual(
    listed,
    Array.from({ length: 1200 }, (_, index) => `report ${1200 - index}.`),
  );
  await clickButton(bulkPage, "Chat");
  await findMessage(bulkPage, "report 1200.")
    .getByText(/Arrived .* late/)
    .waitFor();
  await bulkPage.getByText("1,200 unread messages").click();
  await findMessage(bulkPage, "report 1.")
    .getByText(/Arrived .* late/)
    .waitFor();
});

test("a queued message leaves unread what arrived before it, and so does a later one", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Queued", writer);
  const page = await pages.openRoom(reader, "Queued");
  page.link.setUp(false);
  await sendText(page, "queued");
  await writer.sendNumbered(roomId, "message", 1100);
  page.link.setUp(true);
  await findMessage(page, "queued").getByText("Remove").waitFor();
  await page.reload();
  await page.getByText("↑ 1,100 unread messages").waitFor();
  await waitForBadge(page, "1,100");
  await sendText(page, "answer");
  await findMessage(page, "answer").getByText("Remove").waitFor();
  await waitForReceiptDelay(page);
  await waitForBadge(page, "1,100");
});

test("removed messages do not hide the unread ones after them", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Removed", writer);
  for (let number = 0; number < 25; number++) {
    const { event_id: eventId } = await writer.sendText(roomId, "spam");
    await writer.callApi("PUT", `/rooms/${roomId}/redact/${eventId}/${number}`, {});
  }
  await writer.sendNumbered(roomId, "message", 100);
  const page = await pages.openRoom(reader, "Removed");
  await page.getByText("↑ 100 unread messages").click();
  await page.locator(".divider + .message", { hasText: "message 1." }).waitFor();
  await waitForBadge(page, "100");
});

test("offline, a message sent from far back is on the screen, and missing unread messages are announced", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const longId = await reader.createRoom("Long", writer);
  const badgeId = await reader.createRoom("Badge", writer);
  await writer.sendNumbered(longId, "message", 300);
  const page = await pages.openRoom(reader, "Badge");
  await selectRoom(page, "Long");
  await page.getByText("↑ 300 unread messages").click();
  await waitUntilOnScreen(page, "message 1.");
  // A change of the power levels outdates the loaded window.
  await reader.callApi("PUT", `/rooms/${badgeId}/state/m.room.power_levels`, {});
  await writer.sendText(badgeId, "unread");
  await waitForBadge(page, "1,300");
  page.link.setUp(false);
  await page.locator("#offline").waitFor();
  await sendText(page, "from far back");
  await waitUntilOnScreen(page, "from far back");
  await selectRoom(page, "Badge");
  await page.locator("#timeline + .edge").getByText("More messages need a connection.").waitFor();
});

test("a receipt that arrives after a heal leaves the heal's messages unread", async (context) => {
  const [colleague, user, remote] = await pages.registerUsers(0, 0, 1);
  const roomId = await colleague.createRoom("Receipts", user, remote);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await remote.sendNumbered(roomId, "order", 5);
  const page = await pages.openRoom(user, "Receipts");
  await page.route("**/receipt/**", (route) => route.abort());
  const [request] = await Promise.all([page.waitForRequest("**/receipt/**"), colleague.sendText(roomId, "any news?")]);
  await page.goto("about:blank");
  pages.cluster.runCommand("heal");
  await waitUntil("the history has all messages", async () => (await colleague.readBodies(roomId)).length === 6);
  await user.callApi("POST", request.url().split("/v3")[1], request.postDataJSON());
  const { rooms } = await user.callApi("GET", "/sync");
  assert.equal(rooms.join[roomId].unread_notifications.notification_count, 5);
});

test("after a future timestamp of an event without a row, the server orders the next message", async () => {
  const [reader, writer] = await pages.registerUsers(0, 0);
  const roomId = await reader.createRoom("Skew", writer);
  const page = await pages.openRoom(reader, "Skew");
  // The servers share a clock, so the response is given the timestamp that a fast clock would produce.
  await page.evaluate((id) => {
    const readJson = Response.prototype.json;
    window.loadedBodies = [];
    Response.prototype.json = async function () {
      const json = await readJson.call(this);
      for (const event of json.rooms?.join?.[id]?.timeline?.events ?? []) {
        if (event.type === "org.example.reading") event.origin_server_ts += 3_600_000;
      }
      // Unlike the list of unread messages, a window has member events.
      if (json.chunk?.some((event) => event.type === "m.room.member"))
        window.loadedBodies.push(...json.chunk.map((event) => event.content.body));
      return json;
    };
  }, roomId);
  for (const text of ["first", "second"]) {
    await writer.sendText(roomId, text);
    await waitUntilOnScreen(page, text);
  }
  await writer.callApi("PUT", `/rooms/${roomId}/send/org.example.reading/skewed`, {});
  await writer.sendText(roomId, "possibly concurrent");
  await waitUntil("the window is loaded again", () =>
    page.evaluate(() => window.loadedBodies.includes("possibly concurrent")),
  );
  await waitUntilOnScreen(page, "possibly concurrent");
});

test("a healed message has the server's order after skew that the page has not seen", async (context) => {
  const [reader, remoteWriter] = await pages.registerUsers(0, 1);
  const roomId = await reader.createRoom("Unseen skew", remoteWriter);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await remoteWriter.sendText(roomId, "healed");
  await reader.sendText(roomId, "local");
  const page = await pages.logInUser(reader);
  // As after a future-dated ancestor of "local", the message that sorts first gets the higher timestamp.
  await page.evaluate(() => {
    const skewEvent = (_, value) =>
      value?.content?.body === "healed" ? { ...value, origin_server_ts: value.origin_server_ts + 3_600_000 } : value;
    Response.prototype.json = async function () {
      const json = JSON.parse(await this.text(), skewEvent);
      if (json["org.dunmore.weft.max_timestamp"]) json["org.dunmore.weft.max_timestamp"] += 7_200_000;
      return json;
    };
  });
  await selectRoom(page, "Unseen skew");
  await waitUntilOnScreen(page, "local");
  pages.cluster.runCommand("heal");
  await waitUntilOnScreen(page, "healed");
  assert.deepEqual(await readTexts(page), await reader.readBodies(roomId));
});

test("sending leaves unread a healed message above the screen", async (context) => {
  const [reader, remote] = await pages.registerUsers(0, 1);
  const roomId = await reader.createRoom("Healed above", remote);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await remote.sendText(roomId, "The well is dry.");
  await reader.sendNumbered(roomId, "newer", 30);
  const page = await pages.openRoom(reader, "Healed above");
  pages.cluster.runCommand("heal");
  await page.getByText("↑ 1 unread message").waitFor();
  await sendText(page, "any news?");
  await findMessage(page, "any news?").getByText("held by all").waitFor();
  await page.reload();
  await page.getByText("↑ 1 unread message").click();
  await waitUntilOnScreen(page, "The well is dry.");
  await waitForBadge(page, "");
});

test("a user who was kicked on the other side of a split still sees their own last message", async (context) => {
  const [moderator, user] = await pages.registerUsers(0, 1);
  const roomId = await moderator.createRoom("Last words", user);
  const page = await pages.openRoom(user, "Last words");
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await moderator.callApi("POST", `/rooms/${roomId}/kick`, { user_id: user.id });
  await sendText(page, "The keys are in the truck.");
  await findMessage(page, "keys").getByText("Remove").waitFor();
  pages.cluster.runCommand("heal");
  await page.locator("#timeline .notice", { hasText: "removed" }).waitFor();
  assert.deepEqual(await readTexts(page), ["The keys are in the truck."]);
});
