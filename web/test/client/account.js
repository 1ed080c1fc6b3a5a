import assert from "node:assert/strict";
import { test } from "node:test";
import { ARABIC } from "../../src/main/text/ar.js";
import { ENGLISH } from "../../src/main/text/en.js";
import { FRENCH } from "../../src/main/text/fr.js";
import { clickButton, DESKTOP, PASSWORD, PHONE, saveScreenshot, submitLogin, waitUntil } from "../fixture.js";
import { pages, selectRoom } from "../pages.js";

test("Enter registers, saving keeps the name, and a new password works", async () => {
  const page = await pages.openPage(pages.cluster.servers[0].client_url);
  await submitLogin(page, "Amina", PASSWORD);
  await page.getByText("The user name or the password is wrong.").waitFor();
  await saveScreenshot(page, "login");
  await clickButton(page, "I need an account");
  await submitLogin(page, "Amina", PASSWORD);
  await page.getByText("You are in no room yet.").waitFor();
  const user = await pages.cluster.logInUser(0, "amina");
  await user.callApi("PUT", `/profile/${user.id}/displayname`, { displayname: "Amina D." });

  await page.getByText("Account", { exact: true }).click();
  await clickButton(page, "Save");
  await page.getByText("Saved").waitFor();
  assert.equal((await user.callApi("GET", `/profile/${user.id}`)).displayname, "Amina D.");
  await page.getByLabel("Current password").fill(PASSWORD);
  await page.getByLabel("New password").fill("battery staple");
  await clickButton(page, "Change password");
  await page.getByText("Your password is changed").waitFor();
  page.link.bytesPerSecond = 2_500_000;
  await page.waitForFunction(() => Object.keys(localStorage).some((key) => key.startsWith("weft.device.")));
  await clickButton(page, "Log out");
  await clickButton(page.getByRole("dialog"), "Log out");
  await submitLogin(page, "amina", "battery staple");
  await page.getByText("Create a room").waitFor();
});

test("a logout without a connection removes the login and the history from every tab", async () => {
  const [user] = await pages.registerUsers(0);
  await user.sendText(await user.createRoom("Private"), "confidential");
  const page = await pages.openRoom(user, "Private");
  await page.locator("#draft").fill("unfinished");
  await page.reload();
  const secondTab = await page.context().newPage();
  await secondTab.goto(page.link.url);
  page.link.setUp(false);
  await secondTab.getByText("Account", { exact: true }).click();
  await clickButton(secondTab, "Log out");
  await clickButton(secondTab.getByRole("dialog"), "Log out");
  await secondTab.getByText("This device has forgotten your login").waitFor();
  await page.getByLabel("User name").waitFor();
  await page.goto("about:blank");
  assert.match(await secondTab.evaluate(() => JSON.stringify(localStorage)), /^{"weft.logout [\w+/=]{44}":""}$/);

  page.link.setUp(true);
  await waitUntil("nothing is stored", () => secondTab.evaluate(() => localStorage.length === 0));
  const { devices } = await user.callApi("GET", "/devices");
  assert.deepEqual(
    devices.map((device) => device.device_id),
    [user.deviceId],
  );
});

test("the page follows the browser's language, and Arabic runs from right to left", async () => {
  const [user] = await pages.registerUsers(0);
  await user.sendText(
    await user.createRoom("توزيع المياه"),
    "نحتاج إلى 200 لتر من الماء في المخيم الشمالي اليوم، شكرا!",
  );
  const page = await pages.openPage(user.serverUrl, { ...PHONE, locale: "fr-SN" });
  await page.getByLabel("Nom d’utilisateur").fill(user.id);
  await page.getByLabel("Mot de passe").fill(PASSWORD);
  await clickButton(page, "Se connecter");
  await page.getByText("Créer un salon").waitFor();
  await selectRoom(page, "توزيع");
  assert.equal(await page.locator(".text").evaluate((element) => getComputedStyle(element).direction), "rtl");
  await saveScreenshot(page, "french");
  await clickButton(page, "Tous les salons");
  await clickButton(page, "العربية");
  await page.reload();
  await selectRoom(page, "توزيع");
  await saveScreenshot(page, "arabic");
  const sendButton = await page.getByRole("button", { name: ARABIC.send }).boundingBox();
  assert.ok(sendButton.x < (await page.locator("#draft").boundingBox()).x);
});

test("each translation has the parameters of its English text", () => {
  const listParameters = (entry) => ((entry.other ?? entry).match(/\{\w+\}/g) ?? []).sort();
  for (const [key, entry] of Object.entries(ENGLISH)) {
    for (const table of [FRENCH, ARABIC]) assert.deepEqual(listParameters(table[key]), listParameters(entry), key);
  }
});

test("a retry of a password change whose response was lost succeeds, and a wrong password does not", async () => {
  const [user] = await pages.registerUsers(0);
  const page = await pages.logInUser(user);
  await page.getByText("Account", { exact: true }).click();
  await page.getByLabel("Display name").waitFor();
  await page.getByLabel("Current password").fill("mistyped");
  await page.getByLabel("New password").fill("battery staple");
  await clickButton(page, "Change password");
  await page.getByText("The current password is wrong.").waitFor();
  await page.getByLabel("Current password").fill(PASSWORD);
  page.link.dropsResponses = true;
  await clickButton(page, "Change password");
  await waitUntil("the other device is logged out", () =>
    user.callApi("GET", "/account/whoami").then(
      () => false,
      (error) => error.message.includes("M_UNKNOWN_TOKEN"),
    ),
  );
  page.link.setUp(false);
  await page.locator("form").getByText("No connection").waitFor();
  page.link.setUp(true);
  await clickButton(page, "Change password");
  await page.getByText("Your password is changed").waitFor();
});

test("a login form keeps its text in another language, and names the limit on attempts", async () => {
  const page = await pages.openPage(pages.cluster.servers[0].client_url);
  await page.getByLabel("User name").fill("half");
  await clickButton(page, "Français");
  assert.equal(await page.getByLabel("Nom d’utilisateur").inputValue(), "half");
  await clickButton(page, "English");
  // The servers of a test cluster have no rate limits.
  await page.route("**/login", (route) => route.fulfill({ status: 429, json: { errcode: "M_LIMIT_EXCEEDED" } }));
  await submitLogin(page, "half", "wrong");
  await page.getByText("too many password attempts").waitFor();
});

test("a change of the language reaches the rows of the open room", async () => {
  const [user] = await pages.registerUsers(0);
  await user.sendText(await user.createRoom("Rows"), "text");
  const page = await pages.openRoom(user, "Rows", DESKTOP);
  await clickButton(page, "Français");
  await page.locator(".message").getByText(FRENCH.remove).waitFor();
});

test("a temporary password is replaced at the first login", async () => {
  const [server] = pages.cluster.servers;
  await fetch(`${server.admin_url}/_weft/admin/v1/users`, {
    method: "POST",
    headers: { authorization: `Bearer ${server.admin_token}` },
    body: JSON.stringify({ username: "imported", password: "printed on paper", temporary_password: true }),
  });
  const page = await pages.openPage(server.client_url);
  await submitLogin(page, "imported", "printed on paper");
  await page.getByLabel("New password").fill(PASSWORD);
  await clickButton(page, "Change password");
  await page.getByText("You are in no room yet.").waitFor();
  const user = await pages.cluster.logInUser(0, "imported");
  assert.deepEqual(Object.keys(await user.callApi("GET", "/account/whoami")), ["user_id", "device_id"]);
});

test("a wrong current password changes nothing if the new one is the real one, and the page says so", async () => {
  const [user] = await pages.registerUsers(0);
  const page = await pages.logInUser(user);
  await page.getByText("Account", { exact: true }).click();
  await page.getByLabel("Display name").waitFor();
  await page.getByLabel("Current password").fill("mistyped");
  await page.getByLabel("New password").fill(PASSWORD);
  await clickButton(page, "Change password");
  await page.getByText("The current password was refused, but the new one already is your password").waitFor();
});
