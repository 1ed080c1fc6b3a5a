import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, DESKTOP, saveScreenshot } from "../fixture.js";
import { confirmAction, findMessage, findPerson, pages, readTexts, selectRoom, sendText, startChat } from "../pages.js";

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
  assert.equal(await findMessage(moderatorPage, "disputed").getByRole("button", { name: "Remove" }).count(), 0);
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

test("an appointed administrator appoints a moderator in a split, and the heal keeps both sides' changes", async () => {
  const [owner, neighbor, administrator, nurse] = await pages.registerUsers(0, 0, 1, 1);
  await owner.createRoom("Roles", neighbor, administrator, nurse);
  const page = await pages.openRoom(owner, "Roles");
  const remotePage = await pages.openRoom(administrator, "Roles");
  for (const side of [page, remotePage]) await clickButton(side, "People");
  await confirmAction(findPerson(page, administrator), "Make administrator");
  await findPerson(remotePage, administrator).getByText("administrator", { exact: true }).waitFor();
  pages.cluster.runCommand("cut", "0", "1");
  await confirmAction(findPerson(remotePage, nurse), "Make moderator");
  await confirmAction(findPerson(page, neighbor), "Make administrator");
  pages.cluster.runCommand("heal");
  for (const side of [page, remotePage]) {
    for (const [role, user] of Object.entries({ creator: owner, administrator: neighbor, moderator: nurse })) {
      await findPerson(side, user).getByText(role, { exact: true }).waitFor();
    }
  }
  await saveScreenshot(page, "roles");
});

test("a missing server, another letter case and a ban each get an error that says what to do", async () => {
  const [owner, user] = await pages.registerUsers(0, 1);
  const [name, serverName] = owner.id.slice(1).split(":");
  const options = { visibility: "public", room_alias_name: "FoodAid" };
  const { room_id: roomId } = await owner.callApi("POST", "/createRoom", options);
  const page = await pages.logInUser(user);
  const joinRoom = async (localPart) => {
    await page.getByLabel("Room address").fill(`#${localPart}:${serverName}`);
    await page.keyboard.press("Enter");
  };
  await page.getByText("Join a room").click();
  await joinRoom("foodaid");
  await page.getByText(`Did you mean #FoodAid:${serverName}?`).waitFor();
  await saveScreenshot(page, "letter-case");
  await clickButton(page.locator("#room-list"), "Join");
  await clickButton(page, "All rooms");
  await startChat(page, name);
  await page.getByText(`type the whole address, such as ${owner.id}.`).waitFor();
  await owner.waitForMembership(roomId, user, "join");
  await owner.callApi("POST", `/rooms/${roomId}/ban`, { user_id: user.id });
  await page.getByText("Not a member").waitFor();
  await joinRoom("FoodAid");
  await page.getByText("You are banned from this room. Ask").waitFor();
});

test("a user who was kicked or has left can be banned and sealed", async () => {
  const [owner, kicked, leaver] = await pages.registerUsers(0, 0, 1);
  const roomId = await owner.createRoom("Former", kicked, leaver);
  await leaver.callApi("POST", `/rooms/${roomId}/leave`, {});
  await owner.waitForMembership(roomId, leaver, "leave");
  const page = await pages.openRoom(owner, "Former");
  await clickButton(page, "People");
  await confirmAction(findPerson(page, kicked), "Kick");
  for (const user of [kicked, leaver]) {
    await findPerson(page, user).getByText("Not a member").waitFor();
    for (const action of ["Ban", "Seal"]) await confirmAction(findPerson(page, user), action);
    await findPerson(page, user).getByText("banned, sealed").waitFor();
  }
});
