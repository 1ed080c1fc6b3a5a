import assert from "node:assert/strict";
import { test } from "node:test";
import { assertKnownFailure, clickButton, DESKTOP, saveScreenshot } from "../fixture.js";
import { confirmAction, findMessage, findPerson, findRow, pages, selectRoom, sendText } from "../pages.js";

async function createRoom(owner, options, ...members) {
  const { room_id: roomId } = await owner.callApi("POST", "/createRoom", {
    ...options,
    invite: members.map(({ id }) => id),
  });
  for (const member of members) {
    await member.waitForInvite(roomId);
    await member.callApi("POST", `/join/${roomId}`, {});
    await owner.waitForMembership(roomId, member, "join");
  }
  return roomId;
}

test("expected to fail: an upgrade of a room without messages shows no unread message", async () => {
  const [owner, member] = await pages.registerUsers(0, 0);
  const roomId = await createRoom(owner, { name: "Pumps" }, member);
  const upgrade = await owner.callApi("POST", `/rooms/${roomId}/upgrade`, { new_version: "org.dunmore.weft.3" });
  await owner.waitForMembership(upgrade.replacement_room, member, "join");
  const page = await pages.logInUser(member);
  await page.locator("#room-list").getByText("Pumps").first().waitFor();

  const badgeCount = await page.locator("#room-list .count").count();

  assertKnownFailure(() => assert.equal(badgeCount, 0));
});

test("pages follow an upgrade in a split, and keep drafts and concurrent messages", async (context) => {
  const [owner, member] = await pages.registerUsers(0, 1);
  await createRoom(owner, { name: "Wells", room_version: "12" }, member);
  const memberPage = await pages.openRoom(member, "Wells");
  const page = await pages.openRoom(owner, "Wells", DESKTOP);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await clickButton(page, "People");
  assert.match(await confirmAction(page.locator("#room section"), "Upgrade room"), /Upgrade .?Wells/);
  await page.locator(".predecessor").waitFor();
  await sendText(page, "after the upgrade");
  await sendText(memberPage, "concurrent report");
  await findMessage(memberPage, "concurrent report").waitFor();
  await memberPage.locator("textarea").fill("unfinished draft");

  pages.cluster.runCommand("heal");
  await findMessage(memberPage, "after the upgrade").waitFor();
  assert.equal(await memberPage.locator("textarea").inputValue(), "unfinished draft");
  await saveScreenshot(memberPage, "upgraded");
  await page.locator("#room-list .count").waitFor();
  await page.locator(".predecessor").getByText("1 unread message").waitFor();
  await clickButton(page.locator(".predecessor"), "Open");
  await findMessage(page, "concurrent report").waitFor();
  assert.equal(await page.locator("textarea").count(), 0);
  await saveScreenshot(page, "replaced");
  await page.locator("#room-list .count").waitFor({ state: "detached" });
  await clickButton(page.locator("#successor"), "Open");
  await findMessage(page, "after the upgrade").waitFor();
  assert.equal(await page.locator("#room-list .room").count(), 1);
});

test("an edit that is concurrent with an upgrade is unread in the old room, also after a reload", async (context) => {
  const [owner, member] = await pages.registerUsers(0, 1);
  const roomId = await createRoom(owner, { name: "Valves" }, member);
  const report = await member.sendText(roomId, "Two are open");
  const page = await pages.openRoom(owner, "Valves", DESKTOP);
  await findMessage(page, "Two are open").waitFor();
  await page.locator("#room-list .count").waitFor({ state: "detached" });
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await owner.callApi("POST", `/rooms/${roomId}/upgrade`, { new_version: "org.dunmore.weft.3" });
  await page.locator(".predecessor").waitFor();
  await member.sendEdit(roomId, report, "Three are open");

  pages.cluster.runCommand("heal");
  await page.locator(".predecessor").getByText("1 unread message").waitFor();
  await page.reload();
  await page.locator("#room-list .count").waitFor();
  await page.locator("#room-list .room", { hasText: "earlier chat" }).click();
  await findMessage(page, "Three are open").first().waitFor();
  await page.locator("#room-list .count").waitFor({ state: "detached" });
});

test("promotions on both sides of a split stay, and the sender of a canceled ban is told", async (context) => {
  const [owner, admin, west, east] = await pages.registerUsers(0, 1, 0, 1);
  const options = {
    name: "Levels",
    room_version: "org.dunmore.weft.2",
    power_level_content_override: { users: { [admin.id]: 100 } },
  };
  const roomId = await createRoom(owner, options, admin, west, east);
  const ownerPage = await pages.openRoom(owner, "Levels", DESKTOP);
  const adminPage = await pages.openRoom(admin, "Levels", DESKTOP);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  for (const [page, target] of [
    [ownerPage, west],
    [adminPage, east],
  ]) {
    await page.locator("#unreachable-summary").waitFor();
    await clickButton(page, "People");
    assert.doesNotMatch(await confirmAction(findPerson(page, target), "Make moderator"), /can undo promotions/);
  }
  pages.cluster.runCommand("heal");
  for (const page of [ownerPage, adminPage]) {
    for (const target of [west, east]) await findPerson(page, target).getByRole("button", { name: "Demote" }).waitFor();
  }

  pages.cluster.runCommand("cut", "0", "1");
  await confirmAction(findPerson(ownerPage, admin), "Demote");
  await admin.callApi("POST", `/rooms/${roomId}/ban`, { user_id: west.id });
  pages.cluster.runCommand("heal");
  await selectRoom(adminPage, "Server notices");
  await findMessage(adminPage, `Your ban of ${west.id} was canceled`).waitFor();
  await saveScreenshot(adminPage, "server-notice");
});

test("a queued reply and a running edit keep their message through an upgrade, and the old room stays labeled", async () => {
  const [owner, member] = await pages.registerUsers(0, 0);
  const roomId = await createRoom(owner, { name: "Pumps", room_version: "12" }, member);
  const question = await owner.sendText(roomId, "Which pump?");
  const report = await member.sendText(roomId, "Two are broken");
  const page = await pages.openRoom(member, "Pumps");
  await page.route("**/send/**", (route) => route.abort());
  await clickButton(findRow(page, question), "Reply");
  await sendText(page, "The north one");
  await clickButton(findRow(page, report), "Edit");
  await page.locator("#draft").fill("Three are broken");
  const upgrade = await owner.callApi("POST", `/rooms/${roomId}/upgrade`, { new_version: "org.dunmore.weft.2" });
  await page.locator(".predecessor").waitFor();
  await page.unrouteAll();
  await page.locator("#draft-relation", { hasText: "Replying to" }).getByText("Two are broken").waitFor();
  assert.equal(await page.locator("#draft").inputValue(), "Three are broken");
  await findMessage(page, "The north one").getByText("Remove").waitFor();
  await findMessage(page, "The north one").getByText("Which pump?").click();
  await page.locator("#successor").waitFor();
  await member.callApi("POST", `/rooms/${upgrade.replacement_room}/leave`, {});
  await clickButton(page.locator("#room header"), "All rooms");
  await page.locator("#room-list .room", { hasText: "Pumps" }).nth(1).waitFor({ state: "detached" });
  await page.locator("#room-list").getByText("earlier chat").waitFor();
});

test("a queued edit continues as a reply after an upgrade, and a copied ban says that it is one", async () => {
  const [owner, member, bannedUser] = await pages.registerUsers(0, 0, 0);
  const roomId = await createRoom(owner, { name: "Tanks", room_version: "12" }, member, bannedUser);
  await owner.callApi("POST", `/rooms/${roomId}/ban`, { user_id: bannedUser.id });
  const report = await member.sendText(roomId, "Two are empty");
  const page = await pages.openRoom(member, "Tanks");
  await page.route("**/send/**", (route) => route.abort());
  await clickButton(findRow(page, report), "Edit");
  await sendText(page, "Three are empty");
  const upgrade = await owner.callApi("POST", `/rooms/${roomId}/upgrade`, { new_version: "org.dunmore.weft.2" });
  await page.locator(".predecessor").waitFor();
  await page.unrouteAll();
  await findMessage(page, "Three are empty").getByText("Remove").waitFor();
  await findMessage(page, "Three are empty").getByText("Two are empty").waitFor();
  assert.deepEqual(await owner.readBodies(upgrade.replacement_room), ["Three are empty"]);
  await page.locator("#timeline .notice", { hasText: "carried over the ban of" }).waitFor();
});
