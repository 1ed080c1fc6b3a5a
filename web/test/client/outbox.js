import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, DESKTOP, PASSWORD, saveScreenshot, submitLogin, waitUntil } from "../fixture.js";
import { findMessage, pages, readTexts, sendText } from "../pages.js";

test("a message whose response was lost is sent once after the login expires", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Once");
  const page = await pages.openRoom(user, "Once");
  page.link.dropsResponses = true;
  await sendText(page, "ok");
  await sendText(page, "ok");
  await waitUntil("the first message is saved", async () => (await user.readBodies(roomId)).length === 1);
  page.link.setUp(false);
  await user.callApi("POST", "/logout/all", {});
  page.link.setUp(true);
  await page.getByText("Your login has ended").waitFor();
  await submitLogin(page, user.id, PASSWORD);
  await sendText(page, "last");
  await findMessage(page, "last").getByText("Saved").waitFor();
  const reader = await pages.cluster.logInUser(0, user.id);
  assert.deepEqual(await reader.readBodies(roomId), ["ok", "ok", "last"]);
});

test("after the login expires, a message is sent although another device has sent the same text", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Repeated");
  const page = await pages.openRoom(user, "Repeated");
  page.link.setUp(false);
  await user.sendText(roomId, "Yes");
  await sendText(page, "Yes");
  await user.callApi("POST", "/logout/all", {});
  page.link.setUp(true);
  await page.getByText("Your login has ended").waitFor();
  await submitLogin(page, user.id, PASSWORD);
  await sendText(page, "last");
  await findMessage(page, "last").getByText("Saved").waitFor();
  const reader = await pages.cluster.logInUser(0, user.id);
  assert.deepEqual(await reader.readBodies(roomId), ["Yes", "Yes", "last"]);
});

test("a refused message stays refused after a reload, and can be edited", async () => {
  const [owner, user] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Refusal", user);
  const setLevels = (levels) => owner.callApi("PUT", `/rooms/${roomId}/state/m.room.power_levels`, levels);
  await setLevels({ events_default: 50 });
  const page = await pages.openRoom(user, "Refusal");
  await sendText(page, "refused");
  await findMessage(page, "refused").getByText("You do not have permission").waitFor();
  await saveScreenshot(page, "refused");
  await setLevels({});
  await page.reload();
  await sendText(page, "accepted");
  await findMessage(page, "accepted").getByText("Saved").waitFor();
  assert.deepEqual(await owner.readBodies(roomId), ["accepted"]);
  await clickButton(findMessage(page, "refused"), "Edit");
  assert.equal(await page.locator("#draft").inputValue(), "refused");
  assert.deepEqual(await readTexts(page), ["accepted"]);
});

test("an upgrade sends no message that the room had refused before it", async () => {
  const [owner, user] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Earlier refusal", user);
  const setLevels = (levels) => owner.callApi("PUT", `/rooms/${roomId}/state/m.room.power_levels`, levels);
  await setLevels({ events_default: 50 });
  const page = await pages.openRoom(user, "Earlier refusal");
  await sendText(page, "refused");
  await findMessage(page, "refused").getByText("You do not have permission").waitFor();
  await setLevels({});
  const upgrade = await owner.callApi("POST", `/rooms/${roomId}/upgrade`, { new_version: "org.dunmore.weft.3" });
  await page.locator(".predecessor").waitFor();
  await sendText(page, "accepted");
  await findMessage(page, "accepted").getByText("Saved").waitFor();
  assert.deepEqual(await owner.readBodies(upgrade.replacement_room), ["accepted"]);
});

test("queued messages survive a closed page, can be canceled, and are sent once by two tabs, in order", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Queue");
  const page = await pages.openRoom(user, "Queue");
  page.link.setUp(false);
  for (const text of ["first", "mistake", "second"]) await sendText(page, text);
  await findMessage(page, "second").getByText("Not confirmed yet").waitFor();
  await saveScreenshot(page, "offline");
  const url = page.url();
  await page.goto("about:blank");
  const secondTab = await page.context().newPage();
  for (const tab of [page, secondTab]) await tab.goto(url);
  await clickButton(findMessage(secondTab, "mistake"), "Cancel");
  page.link.setUp(true);
  for (const tab of [page, secondTab]) await findMessage(tab, "second").getByText("Saved").waitFor();
  assert.deepEqual(await user.readBodies(roomId), ["first", "second"]);
});

test("Enter breaks the line on a phone and sends on a desktop, and only web addresses become links", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Keys");
  const phone = await pages.openRoom(user, "Keys");
  await phone.locator("#draft").pressSequentially("a\nb");
  await clickButton(phone, "Send");
  const desktop = await pages.openRoom(user, "Keys", DESKTOP);
  const text = "(see https://example.org/a_(b)?c=1). javascript:alert(1)";
  await desktop.locator("#draft").fill(text);
  await desktop.keyboard.press("Enter");
  assert.equal(await phone.getByRole("link").getAttribute("href"), "https://example.org/a_(b)?c=1");
  assert.deepEqual(await user.readBodies(roomId), ["a\nb", text]);
});

test("a silent loss of the connection is reported within 15 seconds", async () => {
  const [user] = await pages.registerUsers(0);
  const page = await pages.openPage(user.serverUrl);
  await page.clock.install();
  const longPoll = page.waitForRequest(/timeout=/);
  await submitLogin(page, user.id, PASSWORD);
  await longPoll;
  page.link.dropsResponses = true;
  await page.clock.pauseAt((await page.evaluate(() => Date.now())) + 15_000);
  await page.locator("#offline").waitFor();
});

test("a link ends before the punctuation of any script", async () => {
  const [user] = await pages.registerUsers(0);
  const url = "https://example.org/مياه?q=1";
  const texts = [`“${url}”`, `‘${url}’`, `${url}…`, `${url}。次の文`, `（${url}）`, `${url}።`, `${url}؟`];
  await user.sendText(await user.createRoom("Links"), texts.join(" "));
  const page = await pages.openRoom(user, "Links");
  assert.deepEqual(await page.getByRole("link").allTextContents(), Array(texts.length).fill(url));
});

test("a refused message is shown although the sync does not list its room", async () => {
  const [owner, user] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Forgotten", user);
  const page = await pages.openRoom(user, "Forgotten");
  await page.route("**/send/**", (route) => route.abort());
  await sendText(page, "stranded");
  await user.callApi("POST", "/logout/all", {});
  await page.getByLabel("User name").waitFor();
  const device = await pages.cluster.logInUser(0, user.id);
  for (const action of ["leave", "forget"]) await device.callApi("POST", `/rooms/${roomId}/${action}`, {});
  await page.unrouteAll();
  await submitLogin(page, user.id, PASSWORD);
  await page.locator("#room-list .room", { hasText: "Not sent" }).waitFor({ state: "attached" });
  await page.goto(`${page.link.url}#${roomId}`);
  await findMessage(page, "stranded").waitFor();
});

test("a draft that is sent from another tab leaves the first tab's box", async () => {
  const [user] = await pages.registerUsers(0);
  await user.createRoom("Tabs");
  const page = await pages.openRoom(user, "Tabs");
  await page.locator("#draft").fill("one draft");
  const secondTab = await page.context().newPage();
  await secondTab.goto(page.url());
  await clickButton(secondTab, "Send");
  await findMessage(page, "one draft").getByText("Saved").waitFor();
  await page.waitForFunction(() => document.querySelector("#draft").value === "");
});
