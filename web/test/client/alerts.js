import assert from "node:assert/strict";
import { test } from "node:test";
import { PHONE, saveScreenshot, waitUntil } from "../fixture.js";
import { pages, selectRoom } from "../pages.js";

/** A headless browser never hides a page. */
function setHidden(page, value) {
  return page.evaluate((value) => void Object.defineProperty(document, "hidden", { value, configurable: true }), value);
}

function readNotifications(page) {
  return page.evaluate(async () => {
    const [registration] = await navigator.serviceWorker.getRegistrations();
    return ((await registration?.getNotifications()) ?? []).map(({ title, body }) => `${title}: ${body}`).join();
  });
}

test("a heal gives a background tab one notification for a room, or one sound without the permission", async () => {
  const [writer, reader] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom("Ward", reader);
  const page = await pages.logInUser(reader, { ...PHONE, permissions: ["notifications"] });
  const soundPage = await pages.logInUser(reader, { ...PHONE, permissions: [] });
  await soundPage.getByText("Alerts").click();
  await soundPage.evaluate(() => {
    const { start } = OscillatorNode.prototype;
    globalThis.toneCount = 0;
    OscillatorNode.prototype.start = function () {
      globalThis.toneCount++;
      start.call(this);
    };
  });
  for (const tab of [page, soundPage]) {
    await tab.getByText("Ward").waitFor();
    await setHidden(tab, true);
  }
  pages.cluster.runCommand("cut", "0", "1");
  await writer.sendNumbered(roomId, "bed", 30);
  pages.cluster.runCommand("heal");
  await waitUntil("the title has the count", async () => (await soundPage.title()) === "(30) Weft");
  await writer.sendText(roomId, "last");
  await waitUntil("it is notified", async () => (await readNotifications(page)) === "Ward: 31 unread messages");
  await waitUntil("the title has the count", async () => (await soundPage.title()) === "(31) Weft");
  assert.equal(await soundPage.evaluate(() => globalThis.toneCount), 1);
  await saveScreenshot(soundPage, "alerts");

  await setHidden(page, false);
  await selectRoom(page, "Ward");
  await page.getByText("Mark read").click();
  await waitUntil("the notification is closed", async () => (await readNotifications(page)) === "");
  assert.equal(await page.title(), "Weft");
});
