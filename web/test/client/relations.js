import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton, saveScreenshot, waitUntil } from "../fixture.js";
import {
  confirmAction,
  findMessage,
  findRow,
  pages,
  readTexts,
  searchText,
  selectRoom,
  sendText,
  waitForBadge,
  waitUntilOnScreen,
} from "../pages.js";

test("an edit replaces the text everywhere, unless another user sent it or it is removed", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Edits", reader);
  const order = await writer.sendText(roomId, "Send 10 crates");
  const page = await pages.openRoom(reader, "Edits");
  await writer.sendEdit(roomId, order, "Send 20 crates");
  const lastEdit = await writer.sendEdit(roomId, order, "Send 30 crates");
  const forgedEdit = await reader.sendEdit(roomId, order, "Send nothing");
  for (const isReloaded of [false, true]) {
    if (isReloaded) await page.reload();
    await findRow(page, forgedEdit).waitFor();
    await findRow(page, order).getByText("Send 30 crates").waitFor();
    await findRow(page, order).getByText("Edited").waitFor();
    assert.equal(await findMessage(page, /[12]0 crates/).count(), 0);
  }
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${lastEdit.event_id}/a`, {});
  await findRow(page, order).getByText("Send 20 crates").waitFor();
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${order.event_id}/b`, {});
  await findRow(page, order).getByText("Message removed").waitFor();
  assert.equal(await findMessage(page, "crates").count(), 0);
  await clickButton(page, "All rooms");
  await page.getByText("Search messages and people").click();
  await page.getByLabel("Words or a name").fill("crates");
  await clickButton(page, "Search");
  await page.getByText("No message or person was found").waitFor();
});

test("a reply quotes a message outside the window, and a distant reaction, a poll and a location are shown", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Kinds", reader);
  const sendEvent = (type, content) => writer.callApi("PUT", `/rooms/${roomId}/send/${type}/${type}`, content);
  const question = await reader.sendText(roomId, "Is the road open?");
  await reader.sendNumbered(roomId, "filler", 120);
  const reply = await writer.sendContent(roomId, {
    msgtype: "m.text",
    body: `> <${reader.id}> a false quotation\n\nOnly for trucks`,
    "m.relates_to": { "m.in_reply_to": question },
  });
  await sendEvent("m.reaction", {
    "m.relates_to": { rel_type: "m.annotation", key: "👍", ...question },
  });
  const orphan = await writer.sendContent(roomId, {
    msgtype: "m.text",
    body: "yes",
    "m.relates_to": { "m.in_reply_to": { event_id: "$unknown" } },
  });
  const page = await pages.openRoom(reader, "Kinds");
  const createText = (text) => ({ "org.matrix.msc1767.text": text });
  const poll = await sendEvent("org.matrix.msc3381.poll.start", {
    "org.matrix.msc3381.poll.start": { question: createText("Which route?"), answers: [createText("North"), null] },
  });
  const location = await writer.sendContent(roomId, {
    msgtype: "m.location",
    body: "Well",
    geo_uri: "geo:9.03,-38.74;u=5",
  });
  const call = await sendEvent("m.call.invite", {});

  await findRow(page, reply).getByText("Is the road open?").waitFor();
  assert.equal(await findRow(page, reply).locator(".text").textContent(), "Only for trucks");
  await findRow(page, orphan).getByText("a message that you cannot read").waitFor();
  assert.match(await findRow(page, poll).innerText(), /Which route\?\s+North\s+This is a poll/);
  assert.equal(await findRow(page, location).getByText("9.03, -38.74").getAttribute("href"), "geo:9.03,-38.74");
  await findRow(page, call).getByText("cannot show this message").waitFor();
  await reader.sendEdit(roomId, question, "Is the bridge open?");
  await findRow(page, reply).getByText("Is the bridge open?").waitFor();
  await saveScreenshot(page, "relations");
  await findRow(page, reply).locator(".quotation").click();
  await waitUntilOnScreen(page, "filler 1.");
  await findRow(page, question).getByRole("button", { name: "👍 1", pressed: false }).waitFor();
});

test("search shows each message once with its current text, and no edit of a removed or invisible one", async () => {
  const [writer, guest] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Versions");
  await writer.callApi("PUT", `/rooms/${roomId}/state/m.room.history_visibility`, { history_visibility: "joined" });
  const invisible = await writer.sendText(roomId, "private");
  await guest.callApi("POST", `/join/${roomId}`, {});
  await writer.sendEdit(roomId, invisible, "private diagnosis");
  const removed = await writer.sendText(roomId, "patient");
  await writer.sendEdit(roomId, removed, "patient diagnosis");
  const order = await writer.sendText(roomId, "crates of rice");
  await writer.sendEdit(roomId, order, "crates of beans");
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${removed.event_id}/a`, {});
  const page = await pages.openRoom(guest, "Versions");
  await findRow(page, order).waitFor();
  await page.getByText("Loading…").first().waitFor({ state: "detached" });
  assert.deepEqual(await readTexts(page), ["crates of beans"]);
  await clickButton(page, "All rooms");
  for (const [term, expectedTexts] of [
    ["diagnosis", []],
    ["rice", []],
    ["crates", ["crates of beans"]],
    ["beans", ["crates of beans"]],
  ]) {
    await searchText(page, term);
    assert.deepEqual(await readTexts(page, "#search"), expectedTexts, term);
  }
  await clickButton(page, "Show nearby messages");
  await page.locator("#search [aria-current=true]").waitFor();
  assert.deepEqual(await readTexts(page, "#search"), ["crates of beans"]);
});

test("removing an edit says that it undoes the edit, and an edit of a removed message is refused", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Undo");
  const order = await user.sendText(roomId, "Send 10 crates");
  const edit = await user.sendEdit(roomId, order, "Send 20 crates");
  const page = await pages.openRoom(user, "Undo");
  assert.match(await confirmAction(findRow(page, edit), "Remove"), /Undo this edit/);
  await findRow(page, order).getByText("Send 10 crates").waitFor();
  await clickButton(findRow(page, order), "Edit");
  await user.callApi("PUT", `/rooms/${roomId}/redact/${order.event_id}/a`, {});
  await sendText(page, "Send 30 crates");
  await findMessage(page, "Send 30 crates").getByText("The message that you edited was removed").waitFor();
  await clickButton(findMessage(page, "Send 30 crates"), "Edit");
  await clickButton(page, "Send");
  await findMessage(page, "Send 30 crates").getByText("Saved").waitFor();
  assert.deepEqual(await user.readBodies(roomId), ["Send 30 crates"]);
});

test("search finds a message behind a page of outdated edits", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Stock");
  await user.sendText(roomId, "insulin is in the fridge");
  const stock = await user.sendText(roomId, "stock: insulin 20");
  for (let count = 19; count >= 0; count--) await user.sendEdit(roomId, stock, `stock: insulin ${count}`);
  await user.sendEdit(roomId, stock, "stock: nothing");
  const page = await pages.logInUser(user);
  await searchText(page, "insulin");
  const texts = await readTexts(page, "#search");
  assert.deepEqual(texts, ["insulin is in the fridge"]);
});

test("search finds the current text of an edit whose body lacks it", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Fallback");
  const original = await user.sendText(roomId, "insulin is in the fridge");
  await user.sendContent(roomId, {
    msgtype: "m.text",
    body: "* (edited)",
    "m.new_content": { msgtype: "m.text", body: "insulin is in the blue fridge" },
    "m.relates_to": { rel_type: "m.replace", event_id: original.event_id },
  });
  const page = await pages.logInUser(user);
  await searchText(page, "insulin");
  const texts = await readTexts(page, "#search");
  assert.deepEqual(texts, ["insulin is in the blue fridge"]);
});

test("the first sync deletes the cached text of a message that was removed meanwhile", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Ward", reader);
  const event = await writer.sendText(roomId, "patient diagnosis");
  const page = await pages.openRoom(reader, "Ward");
  await findRow(page, event).waitFor();
  await clickButton(page, "All rooms");
  await page.goto("about:blank");
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${event.event_id}/a`, {});
  await writer.sendNumbered(roomId, "order", 2);
  await page.goto(page.link.url);
  await waitForBadge(page, "2");
  page.link.setUp(false);
  await page.locator("#room-list .room", { hasText: "Ward" }).click();
  await page.locator("#timeline").waitFor({ state: "attached" });
  const texts = await readTexts(page);
  assert.ok(!texts.includes("patient diagnosis"));
});

test("a room that changed while the page was closed is cached again without being opened", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const roomId = await writer.createRoom("Ward", reader);
  const event = await writer.sendText(roomId, "patient diagnosis");
  await writer.sendText(roomId, "ward plan");
  const page = await pages.openRoom(reader, "Ward");
  await findMessage(page, "ward plan").waitFor();
  await clickButton(page, "All rooms");
  await page.goto("about:blank");
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${event.event_id}/a`, {});
  await writer.sendText(roomId, "new order");
  await page.goto(page.link.url);
  const readCache = () => page.evaluate(() => JSON.stringify(localStorage));
  await waitUntil("the cache has the new message", async () => (await readCache()).includes("new order"));
  assert.doesNotMatch(await readCache(), /patient diagnosis/);
  page.link.setUp(false);
  await selectRoom(page, "Ward");
  assert.deepEqual(await readTexts(page), ["ward plan", "new order"]);
});

test("rooms whose gaps recur do not keep another room from being cached again", async () => {
  const [writer, reader] = await pages.registerUsers(0, 0);
  const page = await pages.logInUser(reader);
  const roomIds = [];
  for (const name of ["Ward", "Depot"]) {
    roomIds.push(await writer.createRoom(name, reader));
    await writer.sendText(roomIds.at(-1), `${name} plan`);
    await selectRoom(page, name);
    await findMessage(page, `${name} plan`).waitFor();
    await clickButton(page, "All rooms");
  }
  // The page's next request shows that it has applied a response.
  const queuedResponses = [];
  const injectSync = (join) => new Promise((resolve) => queuedResponses.push({ join, resolve }));
  let lastResponse;
  await page.route(/\/sync\?.*since=/, async (route) => {
    lastResponse?.resolve();
    lastResponse = queuedResponses.shift();
    if (!lastResponse) await sleep(50);
    const since = new URL(route.request().url()).searchParams.get("since");
    await route.fulfill({ json: { next_batch: since, rooms: { join: lastResponse?.join } } });
  });
  const injectGaps = async () => {
    await injectSync(Object.fromEntries(roomIds.map((id) => [id, { timeline: { events: [], limited: true } }])));
    await injectSync({});
  };
  const reloadedIds = [];
  await page.route("**/messages?*", async (route) => {
    await injectGaps();
    reloadedIds.push(roomIds.find((id) => decodeURIComponent(route.request().url()).includes(id)));
    await route.continue();
  });

  await injectGaps();

  await waitUntil("two reloads have ended", () => reloadedIds.length >= 2);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual(new Set(reloadedIds.slice(0, 2)), new Set(roomIds));
});
