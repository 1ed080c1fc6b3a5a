import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster, launchBrowser, PASSWORD, saveScreenshot, TIMEOUT_MILLIS, waitUntil } from "./fixture.js";

// The tests continue one conversation, so they run in order.

const PHONE = { viewport: { width: 360, height: 720 }, isMobile: true, hasTouch: true };
const DESKTOP = { viewport: { width: 1100, height: 720 } };
const LATE_DELAY_MILLIS = 10_000;
const MARKUP = '<img src=x onerror="window.isCompromised=true"><script>window.isCompromised=true</script>';

let cluster;
let browser;
/** The moderator's phone, on server 0. */
let amal;
/** A member's desktop, on server 1. */
let bo;
/** A member on server 2, without a browser. */
let cy;
let roomId;
const problems = [];

async function openPage(serverIndex, device) {
  const serverUrl = cluster.servers[serverIndex].client_url;
  const page = await (await browser.newContext(device)).newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  page.on("dialog", (dialog) => dialog.accept());
  page.on("pageerror", (error) => problems.push(error.stack));
  page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(serverUrl) || problems.push(`request to ${request.url()}`));
  await page.goto(serverUrl);
  return page;
}

function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

async function submitLogin(page, user, password, buttonName) {
  await page.getByLabel("User name").fill(user);
  await page.getByLabel("Password").fill(password);
  await clickButton(page, buttonName);
}

async function sendText(page, text) {
  await page.getByLabel("Message").fill(text);
  await clickButton(page, "Send");
}

function findMessage(page, text) {
  return page.locator("#timeline .message", { hasText: text });
}

before(async () => {
  cluster = new Cluster(3);
  browser = await launchBrowser();
  amal = await openPage(0, PHONE);
  bo = await openPage(1, DESKTOP);
  cy = await cluster.registerUser(2, "cy");
});

afterEach(() => assert.deepEqual(problems.splice(0), []));

after(async () => {
  await browser?.close();
  cluster?.removeCluster();
});

test("users register, log in, and meet in a room through the directory and an invite", async () => {
  await saveScreenshot(amal, "login");
  await submitLogin(amal, "amal", PASSWORD, "Create account");
  await amal.getByText("Create a room").click();
  await amal.getByLabel("Room name").fill("Water distribution");
  await amal.getByLabel("Public address").fill("water");
  await clickButton(amal, "Create");
  await amal.getByRole("heading", { name: "Water distribution" }).waitFor();
  roomId = new URL(amal.url()).hash.slice(1);

  const boApi = await cluster.registerUser(1, "bo");
  await submitLogin(bo, "bo", "wrong", "Log in");
  await bo.getByText("the user or the password is wrong").waitFor();
  await submitLogin(bo, "bo", PASSWORD, "Log in");
  await bo.getByText("Join a room").click();
  await bo.getByLabel("Public rooms of").fill(cluster.servers[0].name);
  await clickButton(bo, "List");
  await bo.locator("#directory").getByText("Water distribution").waitFor();

  await clickButton(amal, "People");
  await amal.getByLabel("Invite").fill(boApi.id);
  await clickButton(amal, "Invite");
  await bo.getByText("Invite from").waitFor();
  await saveScreenshot(bo, "invite");
  await clickButton(bo, "Accept");
  await cy.callApi("POST", `/join/#water:${cluster.servers[0].name}`, {});

  await clickButton(amal, "Chat");
  await sendText(amal, "The tanker arrives at noon.");
  await findMessage(bo, "The tanker arrives at noon.").waitFor();
  await findMessage(amal, "tanker").getByText("Saved; held by all 3 servers").waitFor();
});

test("right-to-left text is aligned to the right", async () => {
  await bo.getByText("Account", { exact: true }).click();
  await bo.getByLabel("Display name").fill("بو");
  await clickButton(bo, "Save");
  await sendText(bo, "نحتاج إلى 200 لتر من الماء في المخيم الشمالي اليوم، شكرا!");
  const message = findMessage(amal, "نحتاج");
  await message.locator(".sender", { hasText: "بو" }).waitFor();
  assert.equal(await message.locator(".text").evaluate((element) => getComputedStyle(element).direction), "rtl");
});

test("a split shows who is unreachable and who holds a message, and a heal shows what arrived late", async () => {
  cluster.runCommand("cut", "0-1", "2");
  await cy.sendText(roomId, "The bridge is down.");
  const lateAfter = sleep(LATE_DELAY_MILLIS);
  await sendText(amal, "Is the east road open?");
  await findMessage(amal, "east road").getByText("Saved; held by 2 of 3 servers").waitFor();
  await amal.getByText("1 of 3 servers unreachable since").waitFor();
  await saveScreenshot(amal, "split");
  await clickButton(amal, "Network");
  await amal.locator("#unreachable-list li", { hasText: cluster.servers[2].name }).getByText("since").waitFor();
  await saveScreenshot(amal, "network");
  await clickButton(amal, "Chat");

  await lateAfter;
  cluster.runCommand("heal");
  await findMessage(amal, "bridge")
    .getByText(/Arrived .* late/)
    .waitFor();
  await findMessage(amal, "east road").getByText("Saved; held by all 3 servers").waitFor();
  await amal.locator("#unreachable-summary").waitFor({ state: "hidden" });
  await saveScreenshot(amal, "healed");
  await saveScreenshot(bo, "desktop");
  await clickButton(amal, "Late");
  await amal.locator("#late-list").getByText("The bridge is down.").waitFor();
  assert.equal(await amal.locator("#late-list li").count(), 1);
  await clickButton(amal, "Chat");
});

test("messages written while the server is down survive a closed page and are sent once, in order", async () => {
  cluster.runCommand("kill", "1");
  await sendText(bo, "offline one");
  await sendText(bo, "offline two");
  await findMessage(bo, "offline one").getByText("Not confirmed yet").waitFor();
  await bo.locator("#offline").waitFor();
  await saveScreenshot(bo, "offline");
  const pageUrl = bo.url();
  await bo.goto("about:blank");
  cluster.runCommand("start", "1");
  await bo.goto(pageUrl);
  await findMessage(bo, "offline two").getByText("Saved; held by all 3 servers").waitFor();
  const bodies = await cy.readBodies(roomId);
  assert.deepEqual(
    bodies.filter((body) => body.startsWith("offline")),
    ["offline one", "offline two"],
  );
});

test("a long catch-up keeps the page small, counts unread messages and can be paged back", async () => {
  await amal.getByLabel("Message").fill("unfinished");
  await clickButton(amal, "All rooms");
  cluster.runCommand("cut", "0-1", "2");
  for (let index = 1; index <= 400; index++) await cy.sendText(roomId, `report ${index}.`);
  cluster.runCommand("heal");
  await findMessage(bo, "report 400.").waitFor();
  assert.ok((await bo.locator("#timeline li").count()) <= 300);

  await amal.locator("#room-list .count").waitFor();
  await amal.getByRole("button", { name: "Water distribution" }).click();
  await findMessage(amal, "report 400.").waitFor();
  assert.equal(await amal.getByLabel("Message").inputValue(), "unfinished");
  await clickButton(amal, "Show older messages");
  await findMessage(amal, "report 320.").waitFor();
  assert.ok((await findMessage(amal, "report 351.").boundingBox()).y < PHONE.viewport.height, "the page jumped");
  await amal.locator("#room-list .count").waitFor({ state: "detached" });
});

test("the progress bar follows the server's status", async () => {
  // A catch-up on loopback ends between two polls, so this test supplies the counts.
  let counts = { event_count: 1000, pending_event_count: 0 };
  await amal.route("**/status", (route) =>
    route.fulfill({ json: { server_ts: 0, server_count: 3, unreachable: [], ...counts } }),
  );
  await amal.waitForResponse("**/status");
  await amal.waitForResponse("**/status");
  counts = { event_count: 3000, pending_event_count: 6000 };
  await amal.getByText("Catching up: 2,000 of 8,000 events").waitFor();
  await saveScreenshot(amal, "catch-up");
  await amal.unrouteAll();
  await amal.locator("#catch-up").waitFor({ state: "hidden" });
});

test("hostile text stays text and stays inside its message", async () => {
  await cy.callApi("PUT", `/profile/${cy.id}/displayname`, { displayname: `\u2069\u202e${MARKUP}` });
  for (const body of [{ toString: 1 }, 5, null, ["x"]]) await cy.sendContent(roomId, { msgtype: "m.text", body });
  await cy.sendText(roomId, "W".repeat(20_000));
  await cy.sendText(roomId, `Z${"\u0301\u0323".repeat(400)} \u202egnp.exe`);
  await cy.sendContent(roomId, {
    msgtype: "m.text",
    body: MARKUP,
    format: "org.matrix.custom.html",
    formatted_body: MARKUP,
  });

  await amal.locator("#timeline .text").getByText(MARKUP, { exact: true }).scrollIntoViewIfNeeded();
  await saveScreenshot(amal, "hostile");
  assert.equal(await amal.locator("body img, body script").count(), 0);
  assert.equal(await amal.evaluate(() => window.isCompromised), undefined);
  for (const selector of ["html", "#timeline-scroller"]) {
    assert.ok(
      await amal.locator(selector).evaluate((element) => element.scrollWidth <= 360),
      `${selector} is wider than the phone`,
    );
  }
  const insertMarkup = amal.evaluate((markup) => document.body.insertAdjacentHTML("beforeend", markup), MARKUP);
  await assert.rejects(insertMarkup, /TrustedHTML/);
  problems.length = 0;
});

test("a moderator removes a message, and bans and seals a user across a split", async () => {
  await clickButton(amal.locator("#timeline .message").last(), "Remove");
  await findMessage(bo, "Message removed").waitFor();
  assert.equal(await findMessage(bo, "report 400.").getByRole("button").count(), 0);

  cluster.runCommand("cut", "0-1", "2");
  const { event_id: spamId } = await cy.sendText(roomId, "spam behind the split");
  await clickButton(amal, "People");
  const row = amal.locator("#people-list li", { hasText: cy.id });
  await clickButton(row, "Ban");
  await clickButton(row, "Seal");
  await row.getByText("banned, sealed").waitFor();
  await saveScreenshot(amal, "people");
  await bo.locator(".notice", { hasText: "sealed" }).waitFor();

  cluster.runCommand("heal");
  const { admin_url: adminUrl, admin_token: adminToken } = cluster.servers[1];
  await waitUntil("server 1 holds the sealed message", async () => {
    const response = await fetch(`${adminUrl}/_weft/admin/v1/rooms/${roomId}/export`, {
      headers: { authorization: `Bearer ${adminToken}` },
    });
    return (await response.text()).includes(spamId);
  });
  await bo.reload();
  await bo.locator(".notice", { hasText: "sealed" }).waitFor();
  assert.equal(await findMessage(bo, "spam behind the split").count(), 0);

  await clickButton(row, "Unseal");
  await bo.locator(".notice", { hasText: "unsealed" }).waitFor();
  await bo.reload();
  await findMessage(bo, "spam behind the split").getByText("without knowledge of the sender's ban").waitFor();
});

test("logout returns to the login form", async () => {
  await bo.getByText("Account", { exact: true }).click();
  await clickButton(bo, "Log out");
  await bo.getByLabel("Password").waitFor();
  assert.ok(!(await bo.evaluate(() => JSON.stringify(localStorage))).includes("access_token"));
});
