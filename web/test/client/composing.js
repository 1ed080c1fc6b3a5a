import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, PHONE, saveScreenshot } from "../fixture.js";
import { findMessage, findRow, pages, selectLanguage, sendText } from "../pages.js";

async function pickReaction(row, key) {
  await clickButton(row, "React");
  await clickButton(row.page().getByRole("dialog"), key);
}

test("a reply, an edit, reactions and a location from both sides of a split merge", async (context) => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom("Orders", reader);
  const order = await writer.sendText(roomId, "Send 10 crates");
  const geolocation = { latitude: 9.03, longitude: -38.74, accuracy: 12 };
  const page = await pages.openRoom(reader, "Orders", { ...PHONE, geolocation, permissions: ["geolocation"] });
  const writerPage = await pages.openRoom(writer, "Orders");
  await findRow(page, order).waitFor();
  assert.deepEqual(await findRow(page, order).getByRole("button").allTextContents(), ["Reply", "React", "Report"]);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");

  await writerPage.locator("#draft").fill("unfinished");
  await clickButton(findRow(writerPage, order), "Edit");
  assert.equal(await writerPage.locator("#draft").inputValue(), "Send 10 crates");
  await sendText(writerPage, "Send 20 crates");
  await findRow(writerPage, order).getByText("Send 20 crates").waitFor();
  assert.equal(await writerPage.locator("#draft").inputValue(), "unfinished");
  await pickReaction(findRow(writerPage, order), "👍");

  await clickButton(findRow(page, order), "Reply");
  await page.reload();
  await page.locator("#draft-relation").getByText("Send 10 crates").waitFor();
  page.link.setUp(false);
  await pickReaction(findRow(page, order), "👍");
  await saveScreenshot(page, "replying");
  await sendText(page, "On the way");
  page.link.setUp(true);
  await clickButton(page, "Share a location");
  await clickButton(page, "Use my position");
  await page.getByText("Accurate to 12 m").waitFor();
  await page.getByLabel("Description").fill("Truck");
  await clickButton(page.getByRole("dialog"), "Send");

  pages.cluster.runCommand("heal");
  for (const side of [page, writerPage]) {
    await findRow(side, order).getByRole("button", { name: "👍 2", pressed: true }).waitFor();
    await findMessage(side, "On the way").locator(".quotation").getByText("Send 20 crates").waitFor();
    assert.equal(await findMessage(side, "Truck").getByRole("link").getAttribute("href"), "geo:9.03000,-38.74000");
  }
  await saveScreenshot(writerPage, "merged");
  await clickButton(page, "👍 2");
  await writerPage.getByRole("button", { name: "👍 1", pressed: true }).waitFor();
  await selectLanguage(page, "العربية");
  await clickButton(findRow(page, order), "رد");
  await page.getByRole("button", { name: "👍", pressed: false }).waitFor();
  await saveScreenshot(page, "replying-arabic");
});

test("typed coordinates are read in several notations, and ambiguous ones are refused", async () => {
  const [user] = await pages.registerUsers(0);
  await user.createRoom("Wells");
  const page = await pages.openRoom(user, "Wells", { ...PHONE, locale: "fr" });
  const dialog = page.getByRole("dialog");
  for (const [text, expectedUri] of [
    ["9,03 38,74", "geo:9.03,38.74"],
    ["٩٫٥، ٣٨٫٧", "geo:9.5,38.7"],
    ["1.5° S, 2.25° W", "geo:-1.5,-2.25"],
    ["9,03"],
    ["91.0, 10.0"],
  ]) {
    if (!(await dialog.isVisible())) await clickButton(page, "Partager une position");
    await page.getByLabel("Latitude").fill(text);
    await page.keyboard.press("Enter");
    await (expectedUri ? page.locator(`a[href="${expectedUri}"]`) : dialog.getByText("degrés décimaux")).waitFor();
  }
  await saveScreenshot(page, "location-french");
  assert.equal(await page.locator("#timeline .message").count(), 3);
});
