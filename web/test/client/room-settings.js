import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, DESKTOP, saveScreenshot, waitUntil } from "../fixture.js";
import { findMessage, getUserName, pages, selectRoom, waitForBadge } from "../pages.js";

test("a moderator renames a room, sets its topic and pins a message, which a redaction removes", async () => {
  const [lead, nurse] = await pages.registerUsers(0, 1);
  const roomId = await lead.createRoom("Old name", nurse);
  const { event_id: eventId } = await lead.sendText(roomId, "Radio channel 4");
  const page = await pages.openRoom(lead, "Old name");
  await clickButton(findMessage(page, "Radio channel"), "Pin");
  await page.getByText("Pinned messages: 1").waitFor();
  await lead.sendNumbered(roomId, "report", 150);
  await clickButton(page, "People");
  await page.getByText("Room settings").click();
  for (const [label, text] of [
    ["Room name", "Water"],
    ["Topic", "Wells and pumps"],
  ]) {
    await page.locator("#room-settings").getByLabel(label).fill(text);
    await page.keyboard.press("Enter");
    await page.locator("#room header", { hasText: text }).waitFor();
  }
  await saveScreenshot(page, "room-settings");

  const nursePage = await pages.openRoom(nurse, "Water");
  await nursePage.getByText("Pinned messages: 1").click();
  await nursePage.locator("#pins", { hasText: "Radio channel 4" }).waitFor();
  await saveScreenshot(nursePage, "pins");
  assert.equal(await nursePage.getByRole("button", { name: /^(Pin|Unpin)$/ }).count(), 0);
  await lead.callApi("PUT", `/rooms/${roomId}/redact/${eventId}/1`, {});
  await nursePage.locator("#pins", { hasText: "Radio channel 4" }).waitFor({ state: "detached" });
  await clickButton(page, "Chat");
  await page.getByText("Pinned messages: 1").click();
  await clickButton(page, "Unpin");
  await nursePage.locator("#pins").waitFor({ state: "detached" });
});

test("a muted room counts only the message in which its member was picked as a mention", async () => {
  const [lead, nurse] = await pages.registerUsers(0, 1);
  const roomId = await lead.createRoom("Chatter", nurse);
  const nursePage = await pages.openRoom(nurse, "Chatter", DESKTOP);
  await clickButton(nursePage, "People");
  await nursePage.getByText("Room settings").click();
  await clickButton(nursePage, "Mute this room");
  await nursePage.getByText("Unmute this room").waitFor();
  await lead.sendNumbered(roomId, "noise", 3);
  const page = await pages.openRoom(lead, "Chatter");
  await page.locator("#draft").fill(`Call me @${getUserName(nurse)}`);
  await page.locator("#mentions button", { hasText: nurse.id }).waitFor();
  await saveScreenshot(page, "mention-picker");
  await page.locator("#mentions button", { hasText: nurse.id }).click();
  await clickButton(page, "Send");
  await waitForBadge(nursePage, "1");
  const { chunk } = await nurse.callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=1`);
  assert.deepEqual(chunk[0].content["m.mentions"], { user_ids: [nurse.id] });
  await selectRoom(nursePage, "Chatter");
  await waitForBadge(nursePage, "");

  await lead.sendText(roomId, "seen while muted");
  await findMessage(nursePage, "seen while muted").waitFor();
  await waitUntil("the message has a reader", async () => (await lead.fetchReaderCounts(roomId)).at(-1) === 1);
});
