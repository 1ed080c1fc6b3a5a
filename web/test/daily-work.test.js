import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { ARABIC } from "../src/main/text/ar.js";
import { ENGLISH } from "../src/main/text/en.js";
import { FRENCH } from "../src/main/text/fr.js";
import { clickButton, PASSWORD, PHONE, saveScreenshot, submitLogin, waitUntil } from "./fixture.js";
import { attachFile, drawPhoto, findMessage, pages, selectRoom, sendText } from "./pages.js";

const MAX_FILE_BYTES = 50 << 20;

/** Matches the text `template`, or one of its plural forms, with any parameters. */
function createPattern(template) {
  const forms = typeof template === "string" ? [template] : Object.values(template);
  return new RegExp(forms.map((form) => form.replace(/[.*+?^$()|[\]\\]/g, "\\$&").replace(/\{\w+\}/g, ".+")).join("|"));
}

function cutNetwork(context) {
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
}

for (const [locale, texts] of Object.entries({ en: ENGLISH, fr: FRENCH, ar: ARABIC })) {
  test(`in a split, the page in "${locale}" labels the room, marks a hit, shows a photo and explains errors`, async (context) => {
    const [user, neighbor, remote] = await pages.registerUsers(0, 0, 1);
    const roomId = await remote.createRoom("Ward", user);
    await remote.sendText(roomId, "generator manual");
    const [alias, bannedAlias] = ["FoodAid", "closed"].map((name) => `${name}-${locale}`);
    const createRoom = (name) =>
      neighbor.callApi("POST", "/createRoom", { visibility: "public", room_alias_name: name });
    await createRoom(alias);
    await neighbor.callApi("POST", `/rooms/${(await createRoom(bannedAlias)).room_id}/ban`, { user_id: user.id });
    const page = await pages.openRoom(user, "Ward", { ...PHONE, locale });
    const waitForText = (key, scope = page) => scope.getByText(createPattern(texts[key])).first().waitFor();
    const submitField = async (key, value) => {
      await page.getByLabel(texts[key], { exact: true }).fill(value);
      await page.keyboard.press("Enter");
    };
    await findMessage(page, "generator manual").waitFor();
    cutNetwork(context);

    const largePath = join(pages.cluster.directory, "large.bin");
    writeFileSync(largePath, Buffer.alloc(MAX_FILE_BYTES + 1));
    await page.locator("#composer input[type=file]").setInputFiles(largePath);
    await waitForText("fileTooLarge");
    await attachFile(page, "bridge.jpeg", "image/jpeg", await drawPhoto(page, 2000, 1500));
    await clickButton(page, texts.viewPhoto);
    await clickButton(page, texts.zoomPhoto);
    await waitUntil(
      "the photo has its full size",
      async () => (await page.getByRole("dialog").getByRole("img").boundingBox()).width === 1600,
    );
    await clickButton(page.getByRole("dialog"), texts.close);

    await page.locator("#close-room").click();
    await waitForText("splitBadge", page.locator("#room-list .room", { hasText: "Ward" }));
    await page.getByText(texts.messagePerson).click();
    await submitField("person", remote.id.slice(1).split(":")[0]);
    await waitForText("missingServerName");
    await page.getByText(texts.joinRoom, { exact: true }).click();
    await submitField("roomAddress", alias.toLowerCase());
    await waitForText("aliasHasOtherCase");
    await submitField("roomAddress", bannedAlias);
    await waitForText("joinBanned");
    await page.getByText(texts.searchAll).click();
    await page.locator("#search").getByRole("searchbox").fill("generator");
    await page.keyboard.press("Enter");
    assert.equal(await page.locator("#search mark").innerText(), "generator");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
    await saveScreenshot(page, `split-${locale}`);

    pages.cluster.runCommand("heal");
    await page.locator("#room-list").getByText(createPattern(texts.splitBadge)).waitFor({ state: "detached" });
  });
}

test("a user who is imported in a split sets a password and writes, and is found by name after the heal", async (context) => {
  const [local, remote] = await pages.registerUsers(0, 1);
  const roomId = await remote.createRoom("Staff", local);
  cutNetwork(context);
  const tablePath = join(pages.cluster.directory, "staff.csv");
  writeFileSync(tablePath, `username,display name,rooms\namina,Amina Diallo,${roomId}\n`);
  const output = pages.cluster.runOperatorCommand(0, "user", "import", "--require-new-password", tablePath);

  const page = await pages.openPage(local.serverUrl);
  await submitLogin(page, "amina", output.match(/@amina:\S+ (\S+)/)[1]);
  await page.getByLabel("New password").fill(PASSWORD);
  await clickButton(page, "Change password");
  await selectRoom(page, "Staff");
  await sendText(page, "first day");
  await findMessage(page, "first day").getByText("held by 1 of 2 servers").waitFor();

  pages.cluster.runCommand("heal");
  await findMessage(await pages.openRoom(remote, "Staff"), "first day")
    .getByText("Amina Diallo")
    .waitFor();
  const [stranger] = await pages.registerUsers(1);
  await waitUntil("the user list has arrived", async () => {
    const { results } = await stranger.callApi("POST", "/user_directory/search", { search_term: "diallo" });
    return results.length === 1;
  });
});
