import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, saveScreenshot, waitUntil } from "./fixture.js";
import { confirmAction, findMessage, findPerson, pages, selectRoom } from "./pages.js";

test("a report crosses a split to the moderator, reaches the operator, and outlasts a restore", async (context) => {
  const [moderator, nurse, offender] = await pages.registerUsers(0, 1, 1);
  const roomId = await moderator.createRoom("General", nurse, offender);
  const backupPath = pages.cluster.createBackup(0);
  const nursePage = await pages.openRoom(nurse, "General");
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await offender.sendText(roomId, "a threat");
  await clickButton(findMessage(nursePage, "a threat"), "Report");
  await nursePage.getByLabel("Reason").fill("He threatens staff");
  await clickButton(nursePage.getByRole("dialog"), "Report");
  await nursePage.getByText("Your report is saved.").waitFor();
  const listing = pages.cluster.runOperatorCommand(1, "report", "list");
  assert.match(listing, new RegExp(`from ${nurse.id}.*user: ${offender.id}.*General.*He threatens staff`, "s"));
  const { admin_url: adminUrl, admin_token: token } = pages.cluster.servers[1];
  const response = await fetch(`${adminUrl}/_synapse/admin/v1/event_reports`, {
    headers: { authorization: `Bearer ${token}` },
  });
  const [report] = (await response.json()).event_reports;
  pages.cluster.runOperatorCommand(1, "report", "close", String(report.id));
  assert.match(pages.cluster.runOperatorCommand(1, "report", "list"), /Open reports: 0/);
  pages.cluster.runCommand("heal");

  const countReports = async () => {
    const result = await moderator
      .callApi("GET", `/rooms/${roomId}/reports`, undefined, "/_weft/client/v1")
      .catch(() => undefined);
    return result?.chunk.length;
  };
  await waitUntil("the report has arrived", async () => (await countReports()) === 1);
  pages.cluster.restoreServer(0, backupPath);
  await waitUntil("the report has returned", async () => (await countReports()) === 1);
  const page = await pages.openRoom(moderator, "Server notices");
  await findMessage(page, "He threatens staff").first().waitFor();
  await saveScreenshot(page, "report-notice");
  await selectRoom(page, "General");
  await clickButton(page, "People");
  await page.locator("#report-list", { hasText: "He threatens staff" }).waitFor();
  await saveScreenshot(page, "report-list");
  await clickButton(page, "Mark as handled");
  await page.locator("#report-list").waitFor({ state: "detached" });
});

test("an ignored user's messages and invites are hidden until the user stops ignoring them", async () => {
  const [nurse, offender] = await pages.registerUsers(0, 1);
  const roomId = await nurse.createRoom("Ward", offender);
  await offender.sendText(roomId, "an insult");
  await offender.callApi("POST", "/createRoom", { name: "Unwanted", invite: [nurse.id] });
  const page = await pages.logInUser(nurse);
  const invite = page.locator("#room-list li", { hasText: "Unwanted" });
  await confirmAction(invite, "Ignore");
  await invite.waitFor({ state: "detached" });
  await selectRoom(page, "Ward");
  await page.getByText("Message from a person whom you ignore").waitFor();
  assert.equal(await findMessage(page, "an insult").count(), 0);
  await clickButton(page, "People");
  await clickButton(findPerson(page, offender), "Stop ignoring");
  await clickButton(page, "Chat");
  await findMessage(page, "an insult").waitFor();
  await invite.waitFor({ state: "attached" });
});
