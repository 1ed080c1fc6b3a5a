import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton, waitUntil } from "./fixture.js";
import {
  attachFile,
  drawPhoto,
  findMessage,
  findRow,
  pages,
  readTexts,
  searchText,
  selectRoom,
  sendText,
  waitForBadge,
  waitForReceiptDelay,
  waitUntilOnScreen,
} from "./pages.js";

const LATE_DELAY_MILLIS = 11_000;

/** Scrolls `selector` in steps of half its height, so that each row is on the screen during a render. */
function scrollThrough(page, selector, direction) {
  return page.locator(selector).evaluate(async (element, sign) => {
    for (let previousTop = -1; element.scrollTop !== previousTop; ) {
      previousTop = element.scrollTop;
      element.scrollBy({ top: (sign * element.clientHeight) / 2 });
      for (let index = 0; index < 3; index++) await new Promise(requestAnimationFrame);
    }
  }, direction);
}

function waitForReaderCounts(user, roomId, expectedCounts) {
  return waitUntil(
    `the reader counts are ${expectedCounts}`,
    async () => String(await user.fetchReaderCounts(roomId)) === String(expectedCounts),
  );
}

test("a message that arrives behind the photo viewer stays unread", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Viewer", reader);
  const page = await pages.openRoom(reader, "Viewer");
  await attachFile(page, "well.jpg", "image/jpeg", await drawPhoto(page, 200, 100));
  await clickButton(page, "View");
  await writer.sendText(roomId, "Close the well");
  await findMessage(page, "Close the well").waitFor();
  await waitForReceiptDelay(page);
  assert.deepEqual(await writer.fetchReaderCounts(roomId), [0, 0]);
  await clickButton(page, "Close");
  await waitForReaderCounts(writer, roomId, [0, 1]);
});

for (const visibility of ["invited", "shared"]) {
  test(`a guest is no reader of a message from before their invite, with ${visibility} history`, async () => {
    const [writer, guest] = await pages.registerUsers(0, 1);
    const roomId = await writer.createRoom("Guests");
    await writer.callApi("PUT", `/rooms/${roomId}/state/m.room.history_visibility`, { history_visibility: visibility });
    await writer.sendText(roomId, "before");
    await writer.callApi("POST", `/rooms/${roomId}/invite`, { user_id: guest.id });
    await guest.waitForInvite(roomId);
    await guest.callApi("POST", `/join/${roomId}`, {});
    await writer.waitForMembership(roomId, guest, "join");
    await writer.sendText(roomId, "after");
    await pages.openRoom(guest, "Guests");
    await waitUntil("the receipt has arrived", async () => (await writer.fetchReaderCounts(roomId))[1] === 1);
    assert.deepEqual(await writer.fetchReaderCounts(roomId), [0, 1]);
  });
}

test("messages from before an invite is accepted are unread, and then read", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const { room_id: roomId } = await writer.callApi("POST", "/createRoom", { name: "Early", invite: [reader.id] });
  await writer.sendNumbered(roomId, "order", 2);
  await reader.waitForInvite(roomId);
  await reader.callApi("POST", `/join/${roomId}`, {});
  const page = await pages.logInUser(reader);
  await waitForBadge(page, "2");
  await selectRoom(page, "Early");
  await waitForReaderCounts(writer, roomId, [1, 1]);
});

test("messages that are read after an answer count as read", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Answers", reader);
  await writer.sendNumbered(roomId, "order", 12);
  const page = await pages.openRoom(reader, "Answers");
  await page.locator("#cue-above").waitFor();
  await sendText(page, "received");
  await findMessage(page, "received").getByText("Remove").waitFor();
  await scrollThrough(page, "#timeline-scroller", -1);
  await waitForReaderCounts(writer, roomId, [...Array(12).fill(1), 0]);
});

test("an edit of a message that was read is read only when it was on the screen", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Edits", reader);
  const order = await writer.sendText(roomId, "Send 10 crates");
  const readerPage = await pages.openRoom(reader, "Edits");
  const page = await pages.openRoom(writer, "Edits");
  await findRow(page, order).getByText("Read by 1").waitFor();
  await clickButton(readerPage, "All rooms");
  await writer.sendEdit(roomId, order, "Send 20 crates");
  await findRow(page, order).getByText("Send 20 crates").waitFor();
  assert.equal(await findRow(page, order).getByText("Read by").count(), 0);
  await readerPage.reload();
  await selectRoom(readerPage, "Edits");
  await findRow(page, order).getByText("Read by 1").waitFor();
});

test("the Late tab opens with the newest arrivals, and reading all its entries clears the count", async (context) => {
  const [reader, remote] = await pages.registerUsers(0, 1);
  const roomId = await reader.createRoom("Late", remote);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await remote.sendNumbered(roomId, "report", 105);
  await reader.sendNumbered(roomId, "local", 10);
  await sleep(LATE_DELAY_MILLIS);
  pages.cluster.runCommand("heal");
  await waitUntil("all have arrived", async () => (await reader.readBodies(roomId)).length === 115);
  const page = await pages.openRoom(reader, "Late");
  await waitUntilOnScreen(page, "local 10.");
  await clickButton(page.locator("#tabs"), "Late");
  await page.getByText("report 105.").waitFor();
  await scrollThrough(page, "#room .scrolling", 1);
  await waitForBadge(page, "105");
  await clickButton(page, "Next page");
  await page.getByText("report 1.", { exact: true }).waitFor();
  await scrollThrough(page, "#room .scrolling", 1);
  await waitForBadge(page, "");
  await clickButton(page, "Chat");
  await clickButton(page.locator("#tabs"), "Late");
  await page.locator("#late-list .text").first().waitFor();
  assert.equal((await readTexts(page, "#late-list"))[0], "report 105.");
});

test("after “Mark read”, only the messages that were on the screen are read, on both servers", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom("Skipped", reader);
  await writer.sendNumbered(roomId, "order", 12);
  await waitUntil("all have arrived", async () => (await reader.readBodies(roomId)).length === 12);
  const page = await pages.openRoom(reader, "Skipped");
  await waitUntilOnScreen(page, "order 12.");
  await clickButton(page, "Mark read");
  await waitForBadge(page, "");
  await writer.sendText(roomId, "one more");
  for (const user of [writer, reader]) {
    await waitUntil("the last message is read", async () => (await user.fetchReaderCounts(roomId))[12] === 1);
    assert.match((await user.fetchReaderCounts(roomId)).join(""), /^0{4,}1{3,}$/);
  }
});

test("a jump from the first unread message to the newest does not read those between", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Jump", reader);
  await writer.sendNumbered(roomId, "order", 40);
  const page = await pages.openRoom(reader, "Jump");
  await page.getByText("↑ 40 unread messages").click();
  await waitUntilOnScreen(page, "order 1.");
  await clickButton(page, "Newest");
  await waitUntil("the last message is read", async () => (await writer.fetchReaderCounts(roomId))[39] === 1);
  assert.deepEqual((await writer.fetchReaderCounts(roomId)).slice(10, 30), Array(20).fill(0));
});

test("a message that a seal hid from a reader is not read after the unseal", async () => {
  const [owner, writer, reader] = await pages.registerUsers(0, 0, 0);
  const roomId = await owner.createRoom("Unsealed", writer, reader);
  const sealPath = `/rooms/${roomId}/state/org.dunmore.weft.seal/user:${writer.id}`;
  await owner.callApi("PUT", sealPath, { sealed: true });
  await writer.sendText(roomId, "Close the well");
  await owner.sendText(roomId, "Good morning");
  const page = await pages.openRoom(reader, "Unsealed");
  await waitForReaderCounts(owner, roomId, [1]);
  await page.close();
  await owner.callApi("PUT", sealPath, { sealed: false });
  const counts = await writer.fetchReaderCounts(roomId);
  assert.deepEqual(counts, [0, 1]);
});

test("“Mark read” on expired messages blocks no later receipt", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Expired", reader);
  await writer.sendNumbered(roomId, "order", 12);
  const page = await pages.openRoom(reader, "Expired");
  const requestUrls = [];
  page.on("request", (request) => requestUrls.push(decodeURIComponent(request.url())));
  await page.getByText("Mark read").waitFor();
  // A sync would report the expiry, which removes the button.
  await page.route("**/sync?*", (route) => route.abort());
  await page.waitForEvent("requestfailed", (request) => request.url().includes("/sync?"));
  await writer.callApi("PUT", `/rooms/${roomId}/state/m.room.retention/`, { max_lifetime: 20_000 });
  await waitUntil("all have expired", async () => (await reader.readBodies(roomId)).length === 0);
  await clickButton(page, "Mark read");
  await page.unrouteAll();
  const { event_id: eventId } = await writer.sendText(roomId, "Close the well");
  await waitUntilOnScreen(page, "Close the well");
  await waitForReceiptDelay(page);
  assert.ok(requestUrls.some((url) => url.endsWith(`/receipt/m.read/${eventId}`)));
});

test("an edit of an unavailable message is read only when its row shows its text, which the search finds", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Unavailable", reader);
  const page = await pages.openRoom(reader, "Unavailable");
  const targetResponse = Promise.withResolvers();
  await page.route("**/rooms/*/event/*", (route) => targetResponse.promise.then(() => route.continue()));
  const receiptUrls = [];
  page.on("request", (request) => {
    if (request.url().includes("/receipt/m.read/")) receiptUrls.push(decodeURIComponent(request.url()));
  });
  // The server answers 404 for this ID, as for that of an expired message.
  const edit = await writer.sendEdit(roomId, { event_id: `$${"A".repeat(43)}` }, "Meet at gate 2");
  const hasReceipt = () => receiptUrls.some((url) => url.endsWith(edit.event_id));
  await findRow(page, edit).getByText("Loading…").waitFor();
  await waitForReceiptDelay(page);
  assert.equal(hasReceipt(), false);

  targetResponse.resolve();
  await findRow(page, edit).getByText("Meet at gate 2").waitFor();
  await waitUntil("the edit has a receipt", hasReceipt);
  await clickButton(page, "All rooms");
  await searchText(page, "gate");
  assert.deepEqual(await readTexts(page, "#search"), ["Meet at gate 2"]);
});

test("a refused receipt blocks no later one, and makes no skipped message read", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Refused", reader);
  await writer.sendNumbered(roomId, "order", 12);
  const page = await pages.openRoom(reader, "Refused");
  const refusedUrls = new Set();
  await page.route("**/receipt/**", (route) => {
    const url = route.request().url();
    if (refusedUrls.size === 0) refusedUrls.add(url);
    return refusedUrls.has(url) ? route.fulfill({ status: 404, json: { errcode: "M_NOT_FOUND" } }) : route.continue();
  });
  await clickButton(page, "Mark read");
  await waitUntil("a receipt is refused", () => refusedUrls.size > 0);
  await page.getByText("Mark read").waitFor();
  await waitUntil("the last message is read", async () => (await writer.fetchReaderCounts(roomId))[11] === 1);
  assert.match((await writer.fetchReaderCounts(roomId)).join(""), /^0{4,}1{3,}$/);
  await scrollThrough(page, "#timeline-scroller", -1);
  await waitForReaderCounts(writer, roomId, Array(12).fill(1));
});

test("a message is read only when its start and its end have been on the screen", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Warnings", reader);
  await writer.sendText(roomId, `Do not drink the water.${"\nDetails follow.".repeat(40)}`);
  await writer.sendText(roomId, "Good night");
  const page = await pages.openRoom(reader, "Warnings");
  await waitForReaderCounts(writer, roomId, [0, 1]);
  await page.getByText("↑ 1 unread message").click();
  await waitForReaderCounts(writer, roomId, [1, 1]);
  await waitForBadge(page, "");
});

test("a photo is read only when its preview has loaded", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Maps", reader);
  const page = await pages.openRoom(reader, "Maps");
  await page.route("**/media/**", (route) => route.fulfill({ status: 404, json: {} }));
  const url = await writer.uploadMedia(await drawPhoto(page, 200, 100));
  await writer.sendContent(roomId, { msgtype: "m.image", body: "map.jpg", url, info: { thumbnail_url: url } });
  await page.getByText("No preview").waitFor();
  await waitForReceiptDelay(page);
  assert.deepEqual(await writer.fetchReaderCounts(roomId), [0]);
  await page.getByText("Mark read").waitFor();
  await page.unrouteAll();
  await page.reload();
  await waitForReaderCounts(writer, roomId, [1]);
});

test("seen messages are read on both servers while older ones are unread, and after they were skipped", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom("Backlog", reader);
  await writer.sendNumbered(roomId, "order", 15);
  await waitUntil("all have arrived", async () => (await reader.readBodies(roomId)).length === 15);
  const page = await pages.openRoom(reader, "Backlog");
  for (const user of [writer, reader]) {
    await waitUntil("the last message is read", async () => (await user.fetchReaderCounts(roomId))[14] === 1);
    assert.match((await user.fetchReaderCounts(roomId)).join(""), /^0{7,}1{3,}$/);
  }
  await waitForBadge(page, "15");

  await clickButton(page, "Mark read");
  await waitForBadge(page, "");
  await page.reload();
  await waitUntilOnScreen(page, "order 15.");
  await scrollThrough(page, "#timeline-scroller", -1);
  for (const user of [writer, reader]) await waitForReaderCounts(user, roomId, Array(15).fill(1));
});

test("a message that a search result opens in the middle of a backlog is read", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom("Middle", reader);
  await writer.sendNumbered(roomId, "before", 20);
  await writer.sendText(roomId, "Close the well");
  await writer.sendNumbered(roomId, "after", 20);
  await waitUntil("all have arrived", async () => (await reader.readBodies(roomId)).length === 41);
  const page = await pages.logInUser(reader);
  await searchText(page, "well");
  await clickButton(page, "Open");
  await waitUntil("the result is read", async () => (await writer.fetchReaderCounts(roomId))[20] === 1);
  assert.deepEqual((await writer.fetchReaderCounts(roomId)).slice(0, 12), Array(12).fill(0));
});

test("progress through a backlog outlasts a reload", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Progress", reader);
  await writer.sendNumbered(roomId, "order", 45);
  const page = await pages.openRoom(reader, "Progress");
  await page.getByText("↑ 45 unread messages").click();
  await waitUntil("the first message is read", async () => (await writer.fetchReaderCounts(roomId))[0] === 1);
  const seenCount = (await writer.fetchReaderCounts(roomId)).indexOf(0);
  await waitForBadge(page, "45");

  await page.reload();

  await waitForBadge(page, String(45 - seenCount));
  assert.equal((await writer.fetchReaderCounts(roomId)).indexOf(0), seenCount);
});
