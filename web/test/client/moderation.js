import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, DESKTOP, saveScreenshot } from "../fixture.js";
import { confirmAction, findMessage, findPerson, pages, readTexts, selectRoom, sendText } from "../pages.js";

test("moderation acts on the open room, and its target learns by whom and why", async () => {
  const [owner, target] = await pages.registerUsers(0, 1);
  const alphaId = await owner.createRoom("Alpha", target);
  const betaId = await owner.createRoom("Beta", target);
  const targetPage = await pages.openRoom(target, "Beta");
  const page = await pages.openRoom(owner, "Alpha", DESKTOP);
  await clickButton(page, "People");
  await findPerson(page, target).waitFor();
  await selectRoom(page, "Beta");
  await clickButton(page, "People");
  assert.match(await confirmAction(findPerson(page, target), "Ban", "false reports"), /from Beta\?/);
  assert.equal(await owner.readMembership(alphaId, target), "join");
  assert.equal(await owner.readMembership(betaId, target), "ban");

  await targetPage.getByText(`${owner.id} banned you from Beta.`).waitFor();
  const laterPage = await pages.openRoom(target, "Beta");
  await laterPage.locator("#removal").getByText("Reason: false reports").waitFor();
  await saveScreenshot(laterPage, "banned");
  await clickButton(laterPage, "Remove from my list");
  await laterPage.locator("#room-list").getByText("Beta").waitFor({ state: "detached" });

  await selectRoom(laterPage, "Alpha");
  await selectRoom(page, "Alpha");
  await clickButton(page, "People");
  await clickButton(page, "Leave room");
  await page.getByText("You are the last moderator.").waitFor();
  await saveScreenshot(page, "last-moderator");
  await clickButton(page, "Cancel");
  await confirmAction(findPerson(page, target), "Kick");
  await laterPage.getByText(`${owner.id} removed you from Alpha.`).waitFor();
});

test("a sealed user is told that messages are hidden, and unsealing shows them on open pages", async () => {
  const [owner, target] = await pages.registerUsers(0, 1);
  const roomId = await owner.createRoom("Seals", target);
  const { event_id: ignoredId } = await owner.callApi("PUT", `/rooms/${roomId}/state/m.room.topic`, {
    topic: "Reports",
  });
  await owner.callApi("PUT", `/rooms/${roomId}/state/org.dunmore.weft.seal/user:${target.id}`, {
    sealed: true,
    automatic: true,
    ignored_event: ignoredId,
  });
  const page = await pages.openRoom(owner, "Seals");
  const targetPage = await pages.openRoom(target, "Seals");
  await page.getByText("hid the evading messages of").waitFor();
  await clickButton(page, "People");
  await findPerson(page, target).getByText("evading messages hidden").waitFor();
  await saveScreenshot(page, "people");
  await confirmAction(findPerson(page, target), "Seal");
  await targetPage.getByText("A moderator has sealed you").waitFor();
  await sendText(targetPage, "written while sealed");
  await findMessage(targetPage, "while sealed").getByText("Hidden: nobody else").waitFor();
  await saveScreenshot(targetPage, "sealed");
  assert.deepEqual(await owner.readBodies(roomId), []);

  await confirmAction(findPerson(page, target), "Unseal");
  await findMessage(targetPage, "while sealed").getByText("Saved; held by all 2 servers").waitFor();
  assert.deepEqual(await readTexts(targetPage), ["written while sealed"]);
  await clickButton(page, "Chat");
  await findMessage(page, "while sealed").waitFor();
});

test("a heal that cancels a removal restores the message on an open page", async () => {
  const [owner, moderator, spammer] = await pages.registerUsers(0, 1, 1);
  const roomId = await owner.createRoom("Removals", moderator, spammer);
  await owner.sendText(roomId, "disputed");
  const page = await pages.openRoom(owner, "Removals");
  const moderatorPage = await pages.openRoom(moderator, "Removals");
  await findMessage(moderatorPage, "disputed").waitFor();
  assert.equal(await findMessage(moderatorPage, "disputed").getByRole("button").count(), 0);
  await clickButton(page, "People");
  await confirmAction(findPerson(page, moderator), "Make moderator");
  await findMessage(moderatorPage, "disputed").getByText("Remove").waitFor();

  pages.cluster.runCommand("cut", "0", "1");
  await confirmAction(findPerson(page, moderator), "Demote");
  await confirmAction(findPerson(page, spammer), "Ban");
  await spammer.sendText(roomId, "spam behind the split");
  await confirmAction(findMessage(moderatorPage, "disputed"), "Remove");
  await findMessage(moderatorPage, "Message removed").waitFor();
  pages.cluster.runCommand("heal");
  await findMessage(moderatorPage, "disputed").waitFor();
  await findMessage(moderatorPage, "spam").getByText("without knowledge of the sender's ban").waitFor();
});
