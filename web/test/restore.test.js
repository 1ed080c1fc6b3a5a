import assert from "node:assert/strict";
import { test } from "node:test";
import { waitUntil } from "./fixture.js";
import { findMessage, pages, selectRoom, sendText } from "./pages.js";

test("after a restore, an open page counts holders again and names the room that was lost", async () => {
  const { cluster } = pages;
  const [user, remote] = await pages.registerUsers(0, 1);
  const roomId = await user.createRoom("Ward", remote);
  // With more than 1,000 events, a replay from the start of the room is a window.
  await user.sendNumbered(roomId, "old", 1100);
  const page = await pages.logInUser(user);
  const backupPath = cluster.createBackup(0);
  cluster.runCommand("kill", "0");
  cluster.runCommand("start", "0");
  await waitUntil("the server answers", () => user.callApi("GET", "/joined_rooms").catch(() => false));
  await user.createRoom("Lost");
  await user.sendNumbered(roomId, "later", 20);
  await page.reload();
  await selectRoom(page, "Ward");
  await sendText(page, "before the split");
  await findMessage(page, "before the split").getByText("held by all 2 servers").waitFor();

  cluster.runCommand("cut", "0", "1");
  cluster.restoreServer(0, backupPath);
  await findMessage(page, "before the split").waitFor({ state: "detached" });
  await sendText(page, "send insulin");
  await findMessage(page, "send insulin").getByText("2 servers").waitFor();
  assert.match(await findMessage(page, "send insulin").innerText(), /held by 1 of 2 servers/);
  await page.locator("#close-room").click();
  await page.locator("#room-list .room", { hasText: "Lost" }).click();
  await page.locator("#removal").getByText("no longer lists you").waitFor();
  assert.equal(await page.getByText("Loading").count(), 0);
});
