import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, DESKTOP, saveScreenshot, waitUntil } from "./fixture.js";
import { confirmAction, findMessage, pages } from "./pages.js";

pages.serverCount = 3;

function openListEntry(page, name) {
  return page.locator("#room-list .room", { hasText: name }).click();
}

test("the members of a space join its rooms, also in a split, and the list groups them", async (context) => {
  const [lead, nurse, driver, outsider] = await pages.registerUsers(0, 1, 2, 2);
  await lead.createRoom("Weather");
  const leadPage = await pages.logInUser(lead, DESKTOP);
  await leadPage.getByText("Create a room").click();
  await leadPage.getByLabel("Room name").fill("Hospital");
  await leadPage.getByLabel("Make it a space").check();
  await clickButton(leadPage, "Create");
  const space = leadPage.locator("#space");
  await space.getByLabel("New room").fill("Ward");
  await clickButton(space, "Create");
  await space.locator("li", { hasText: "Ward" }).waitFor();
  await leadPage.locator("#room-list .room", { hasText: "Ward" }).waitFor();
  await saveScreenshot(leadPage, "space-desktop");
  assert.deepEqual(await leadPage.locator("#room-list bdi").allTextContents(), ["Weather", "Hospital", "Ward"]);
  const spaceId = await leadPage.evaluate(() => location.hash.slice(1));
  await clickButton(space, "Open");
  const roomId = await leadPage.locator("#draft").evaluate(() => location.hash.slice(1));
  await lead.sendText(roomId, "Rounds at nine");
  for (const user of [nurse, driver]) {
    await lead.callApi("POST", `/rooms/${spaceId}/invite`, { user_id: user.id });
    await user.waitForInvite(spaceId);
    await user.callApi("POST", `/join/${spaceId}`, {});
    await lead.waitForMembership(spaceId, user, "join");
  }
  await assert.rejects(outsider.callApi("POST", `/join/${roomId}`, {}), /403/);

  const nursePage = await pages.logInUser(nurse);
  await openListEntry(nursePage, "Hospital");
  await nursePage.locator("#space li", { hasText: "Ward" }).waitFor();
  await saveScreenshot(nursePage, "space-phone");
  await clickButton(nursePage.locator("#space"), "Join");
  await findMessage(nursePage, "Rounds at nine").waitFor();
  await nursePage.getByText("was admitted as a member of a space").waitFor();

  context.after(() => pages.cluster.runCommand("heal"));
  await nurse.waitForMembership(spaceId, driver, "join");
  pages.cluster.runCommand("cut", "0", "1,2");
  await driver.callApi("POST", `/join/${roomId}?via=${lead.id.split(":")[1]}`, {});
  assert.deepEqual(await driver.readBodies(roomId), ["Rounds at nine"]);
  pages.cluster.runCommand("heal");
  await lead.waitForMembership(roomId, driver, "join");
});

test("a knock in a split outlasts a restore of its server, and a moderator answers it", async (context) => {
  const [lead, nurse, visitor] = await pages.registerUsers(0, 1, 2);
  const { room_id: roomId } = await lead.callApi("POST", "/createRoom", { name: "Clinic", invite: [nurse.id] });
  await nurse.waitForInvite(roomId);
  await nurse.callApi("POST", `/join/${roomId}`, {});
  const leadPage = await pages.openRoom(lead, "Clinic");
  await clickButton(leadPage, "People");
  await leadPage.getByText("Room settings").click();
  await leadPage.getByLabel("Who can join").selectOption({ label: "Invited people; anyone can ask" });
  await clickButton(leadPage.locator("form", { hasText: "Who can join" }), "Save");
  await waitUntil(
    "the join rule has arrived",
    async () => (await nurse.callApi("GET", `/rooms/${roomId}/state/m.room.join_rules`)).join_rule === "knock",
  );
  const page = await pages.logInUser(visitor);
  const backupPath = pages.cluster.createBackup(2);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1,2");
  await page.getByText("Join a room").click();
  await page.getByLabel("Room address").fill(roomId);
  await clickButton(page, "Join");
  await confirmAction(page.locator("#room-list"), "Ask to join", "I am the new doctor");
  await page.locator("#room-list li", { hasText: "Clinic" }).getByText("You have asked to join.").waitFor();
  await saveScreenshot(page, "knock-pending");
  pages.cluster.runCommand("kill", "2");
  pages.cluster.runOperatorCommand(2, "restore", backupPath);
  pages.cluster.runCommand("start", "2");
  pages.cluster.runCommand("heal");

  await leadPage.locator("#knock-list", { hasText: "I am the new doctor" }).waitFor();
  await saveScreenshot(leadPage, "knock-list");
  await clickButton(leadPage.locator("#knock-list"), "Invite");
  await leadPage.locator("#knock-list").waitFor({ state: "detached" });
  await clickButton(page, "Accept");
  await lead.waitForMembership(roomId, visitor, "join");
});
