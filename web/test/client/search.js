import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, saveScreenshot, waitUntil } from "../fixture.js";
import { pages, readTexts, waitUntilOnScreen } from "../pages.js";

test("search pages through messages, shows their context, applies a redaction, and finds a person", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  await writer.callApi("PUT", `/profile/${writer.id}/displayname`, { displayname: "سائق الإسعاف" });
  const roomId = await writer.createRoom("Clinic", reader);
  await writer.sendText(roomId, "وصلت سيارة الإسعاف");
  const { event_id: eventId } = await writer.sendText(roomId, "<b>crate</b> for a patient");
  await writer.sendNumbered(roomId, "crate", 20);
  await writer.sendText(roomId, "last");
  const page = await pages.openRoom(reader, "Clinic");
  await waitUntil("the last message has arrived", async () => (await reader.readBodies(roomId)).includes("last"));
  await clickButton(page, "All rooms");

  const panel = page.locator("#search");
  await page.getByText("Search messages and people").click();
  await panel.getByRole("searchbox").fill("CRATE");
  await clickButton(panel, "Search");
  await clickButton(panel, "Search further");
  const result = panel.locator("section", { hasText: "<b>crate</b>" });
  await result.waitFor();
  assert.equal((await readTexts(page, "#search")).length, 21);
  await clickButton(result, "Show nearby messages");
  await result.getByText("وصلت").waitFor();
  assert.deepEqual(await result.locator("[aria-current=true] mark").allTextContents(), ["<b>crate</b>"]);
  await writer.callApi("PUT", `/rooms/${roomId}/redact/${eventId}/1`, {});
  await result.waitFor({ state: "detached" });

  await clickButton(page, "العربية");
  await panel.getByRole("searchbox").fill("اسعاف");
  await clickButton(panel, "بحث");
  await panel.locator("li", { hasText: writer.id }).waitFor();
  assert.deepEqual(await readTexts(page, "#search"), ["وصلت سيارة الإسعاف"]);
  await saveScreenshot(page, "search");
});

test("opening a search result shows and marks that message", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Archive");
  await user.sendText(roomId, "generator manual");
  await user.sendNumbered(roomId, "later", 300);
  const page = await pages.logInUser(user);
  await page.getByText("Search messages and people").click();
  await page.getByLabel("Words or a name").fill("generator");
  await clickButton(page, "Search");
  await clickButton(page, "Open");
  await waitUntilOnScreen(page, "generator manual");
  assert.deepEqual(await readTexts(page, "#timeline [aria-current=true]"), ["generator manual"]);
  await saveScreenshot(page, "search-hit");
});
