import assert from "node:assert/strict";
import { test } from "node:test";
import { createChat } from "./encrypted-chats.js";
import { clickButton, saveScreenshot, waitUntil } from "./fixture.js";
import { confirmAction, findMessage, pages, selectRoom } from "./pages.js";

const URGENT = { msgtype: "m.text", "org.dunmore.weft.urgent": true };

async function sendUrgentText(page, text) {
  await page.locator("#draft").fill(text);
  return confirmAction(page.locator("#composer"), "Send as urgent");
}

test("an order crosses a split, alerts until it is acknowledged, and its sender sees who has it", async (context) => {
  const [lead, nurse, remote] = await pages.registerUsers(0, 0, 1);
  const roomId = await lead.createRoom("Orders", nurse, remote);
  const leadPage = await pages.openRoom(lead, "Orders");
  const [nursePage, remotePage] = await Promise.all([nurse, remote].map((user) => pages.logInUser(user)));
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await leadPage.locator("#room .banner.warning").waitFor();
  assert.doesNotMatch(await sendUrgentText(leadPage, "Evacuate by road C"), /earlier messages/);
  await nurse.sendContent(roomId, { ...URGENT, body: "not a moderator" });

  await nursePage.locator("#urgent", { hasText: "Evacuate by road C" }).waitFor();
  await saveScreenshot(nursePage, "urgent-banner");
  await clickButton(nursePage, "Acknowledge");
  await nursePage.locator("#urgent").waitFor({ state: "detached" });
  await clickButton(findMessage(leadPage, "Evacuate"), "Acknowledgements");
  const dialog = leadPage.getByRole("dialog");
  await dialog.getByText("Acknowledged by 1 of 2").waitFor();
  assert.match(await dialog.locator("details", { hasText: remote.id }).innerText(), /delivery not confirmed.*not yet/s);
  await saveScreenshot(leadPage, "urgent-acknowledgements");
  await clickButton(dialog, "Close");

  // The remote page's sync skips the order, because more than 1,000 events follow it.
  await lead.sendNumbered(roomId, "report", 1100);
  assert.match(await sendUrgentText(leadPage, "Road C is closed"), /At least 100 earlier messages/);
  pages.cluster.runCommand("heal");
  await remotePage.locator("#urgent li", { hasText: "Evacuate" }).waitFor();
  await remotePage.reload();
  await selectRoom(remotePage, "Orders");
  await clickButton(remotePage.locator("#urgent li", { hasText: "Road C is closed" }), "Acknowledge");
  await remotePage.locator("#urgent li", { hasText: "Evacuate" }).waitFor();
  assert.equal(await remotePage.locator("#urgent li").count(), 1);
  await remotePage.locator("#draft").fill("ok");
  assert.equal(await remotePage.getByLabel("Send as urgent").count(), 0);
  await saveScreenshot(remotePage, "urgent-room");
  await clickButton(findMessage(leadPage, "Road C is closed"), "Acknowledgements");
  await dialog.locator("li", { hasText: remote.id }).getByText("acknowledged").waitFor();
  assert.doesNotMatch(await dialog.innerText(), /delivery not confirmed/);
});

test("an encrypted order is shown, and a redaction ends its alert", async () => {
  const { users, userPages, roomId } = await createChat();
  await sendUrgentText(userPages[0], "Move the convoy");
  await userPages[1].locator("#urgent", { hasText: "Move the convoy" }).waitFor();
  const { chunk } = await users[1].callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=1`);
  assert.equal(chunk[0].type, "m.room.encrypted");
  await confirmAction(findMessage(userPages[0], "Move the convoy"), "Remove");
  await userPages[1].locator("#urgent").waitFor({ state: "detached" });
});

test("the alert repeats, and an acknowledgement survives a restore from an older backup", async () => {
  const [lead, remote] = await pages.registerUsers(0, 1);
  const roomId = await lead.createRoom("Restore", remote);
  const page = await pages.logInUser(remote);
  await page.clock.install();
  await page.addInitScript(() => {
    globalThis.alertCount = 0;
    navigator.vibrate = () => globalThis.alertCount++;
  });
  await page.reload();
  await selectRoom(page, "Restore");
  const backupPath = pages.cluster.createBackup(1);
  const { event_id: eventId } = await lead.sendContent(roomId, { ...URGENT, body: "Boil all water" });
  await page.locator("#urgent", { hasText: "Boil all water" }).waitFor();
  const alertCount = await page.evaluate(() => globalThis.alertCount);
  await page.clock.fastForward(31_000);
  await page.waitForFunction((count) => globalThis.alertCount > count, alertCount);
  await clickButton(page, "Acknowledge");
  const hasAcknowledgement = async (user) => {
    const path = `/rooms/${roomId}/acknowledgements/${eventId}`;
    const response = await user.callApi("GET", path, undefined, "/_weft/client/v1").catch(() => undefined);
    return response?.acknowledged.includes(remote.id);
  };
  await waitUntil("the sender has the acknowledgement", () => hasAcknowledgement(lead));
  pages.cluster.restoreServer(1, backupPath);
  await waitUntil("the restored server has the acknowledgement", () => hasAcknowledgement(remote));
  assert.deepEqual(await remote.callApi("GET", "/urgent", undefined, "/_weft/client/v1"), { chunk: [] });
});
