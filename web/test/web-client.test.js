import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import {
  Cluster,
  clickButton,
  launchBrowser,
  PASSWORD,
  saveScreenshot,
  submitLogin,
  TIMEOUT_MILLIS,
  waitUntil,
} from "./fixture.js";

// The tests continue one conversation, so they run in order.

const PHONE = { viewport: { width: 360, height: 720 }, isMobile: true, hasTouch: true };
const DESKTOP = { viewport: { width: 1100, height: 720 } };
const LATE_DELAY_MILLIS = 10_000;
const MARKUP = '<img src=x onerror="window.isCompromised=true"><script>window.isCompromised=true</script>';

let cluster;
let browser;
/** The moderator's phone, on server 0. */
let creator;
/** A member's desktop, on server 1. */
let member;
/** A member on server 2, without a browser. */
let spammer;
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
  creator = await openPage(0, PHONE);
  member = await openPage(1, DESKTOP);
  spammer = await cluster.registerUser(2, "spammer");
});

afterEach(() => assert.deepEqual(problems.splice(0), []));

after(async () => {
  await browser?.close();
  cluster?.removeCluster();
});

test("users register, log in, and meet in a room through the directory and an invite", async () => {
  await saveScreenshot(creator, "login");
  await submitLogin(creator, "creator", PASSWORD, "Create account");
  await creator.getByText("Create a room").click();
  await creator.getByLabel("Room name").fill("Water distribution");
  await creator.getByLabel("Public address").fill("water");
  await clickButton(creator, "Create");
  await creator.getByRole("heading", { name: "Water distribution" }).waitFor();
  roomId = new URL(creator.url()).hash.slice(1);

  const memberApi = await cluster.registerUser(1, "member");
  await submitLogin(member, "member", "wrong", "Log in");
  await member.getByText("the user or the password is wrong").waitFor();
  await submitLogin(member, "member", PASSWORD, "Log in");
  await member.getByText("Join a room").click();
  await member.getByLabel("Public rooms of").fill(cluster.servers[0].name);
  await clickButton(member, "List");
  await member.locator("#directory").getByText("Water distribution").waitFor();

  await clickButton(creator, "People");
  await creator.getByLabel("Invite").fill(memberApi.id);
  await clickButton(creator, "Invite");
  await member.getByText("Invite from").waitFor();
  await saveScreenshot(member, "invite");
  await clickButton(member, "Accept");
  await spammer.callApi("POST", `/join/#water:${cluster.servers[0].name}`, {});

  await clickButton(creator, "Chat");
  await sendText(creator, "The tanker arrives at noon.");
  await findMessage(member, "The tanker arrives at noon.").waitFor();
  await findMessage(creator, "tanker").getByText("Saved; held by all 3 servers").waitFor();
});

test("right-to-left text is aligned to the right", async () => {
  await member.getByText("Account", { exact: true }).click();
  await member.getByLabel("Display name").fill("بو");
  await clickButton(member, "Save");
  await sendText(member, "نحتاج إلى 200 لتر من الماء في المخيم الشمالي اليوم، شكرا!");
  const message = findMessage(creator, "نحتاج");
  await message.locator(".sender", { hasText: "بو" }).waitFor();
  assert.equal(await message.locator(".text").evaluate((element) => getComputedStyle(element).direction), "rtl");
});

test("a split shows who is unreachable and who holds a message, and a heal shows what arrived late", async () => {
  cluster.runCommand("cut", "0-1", "2");
  await spammer.sendText(roomId, "The bridge is down.");
  const lateAfter = sleep(LATE_DELAY_MILLIS);
  await sendText(creator, "Is the east road open?");
  await findMessage(creator, "east road").getByText("Saved; held by 2 of 3 servers").waitFor();
  await creator.getByText("1 of 3 servers unreachable since").waitFor();
  await saveScreenshot(creator, "split");
  await clickButton(creator, "Network");
  await creator.locator("#unreachable-list li", { hasText: cluster.servers[2].name }).getByText("since").waitFor();
  await saveScreenshot(creator, "network");
  await clickButton(creator, "Chat");

  await lateAfter;
  cluster.runCommand("heal");
  await findMessage(creator, "bridge")
    .getByText(/Arrived .* late/)
    .waitFor();
  await findMessage(creator, "east road").getByText("Saved; held by all 3 servers").waitFor();
  await creator.locator("#unreachable-summary").waitFor({ state: "hidden" });
  await saveScreenshot(creator, "healed");
  await saveScreenshot(member, "desktop");
  await clickButton(creator, "Late");
  await creator.locator("#late-list").getByText("The bridge is down.").waitFor();
  assert.equal(await creator.locator("#late-list li").count(), 1);
  await clickButton(creator, "Chat");
});

test("messages written while the server is down survive a closed page and are sent once, in order", async () => {
  cluster.runCommand("kill", "1");
  await sendText(member, "offline one");
  await sendText(member, "offline two");
  await findMessage(member, "offline one").getByText("Not confirmed yet").waitFor();
  await member.locator("#offline").waitFor();
  await saveScreenshot(member, "offline");
  const pageUrl = member.url();
  await member.goto("about:blank");
  cluster.runCommand("start", "1");
  await member.goto(pageUrl);
  await findMessage(member, "offline two").getByText("Saved; held by all 3 servers").waitFor();
  const bodies = await spammer.readBodies(roomId);
  assert.deepEqual(
    bodies.filter((body) => body.startsWith("offline")),
    ["offline one", "offline two"],
  );
});

test("a long catch-up keeps the page small, counts unread messages and can be paged back", async () => {
  await creator.getByLabel("Message").fill("unfinished");
  await clickButton(creator, "All rooms");
  cluster.runCommand("cut", "0-1", "2");
  for (let index = 1; index <= 400; index++) await spammer.sendText(roomId, `report ${index}.`);
  cluster.runCommand("heal");
  await findMessage(member, "report 400.").waitFor();
  assert.ok((await member.locator("#timeline li").count()) <= 300);

  await creator.locator("#room-list .count").waitFor();
  await creator.getByRole("button", { name: "Water distribution" }).click();
  await findMessage(creator, "report 400.").waitFor();
  assert.equal(await creator.getByLabel("Message").inputValue(), "unfinished");
  await clickButton(creator, "Show older messages");
  await findMessage(creator, "report 320.").waitFor();
  assert.ok((await findMessage(creator, "report 351.").boundingBox()).y < PHONE.viewport.height, "the page jumped");
  await creator.locator("#room-list .count").waitFor({ state: "detached" });
});

test("the progress bar follows the server's status", async () => {
  // A catch-up on loopback ends between two polls, so this test supplies the counts.
  let counts = { event_count: 1000, pending_event_count: 0 };
  await creator.route("**/status", (route) =>
    route.fulfill({ json: { server_ts: 0, server_count: 3, unreachable: [], ...counts } }),
  );
  await creator.waitForResponse("**/status");
  await creator.waitForResponse("**/status");
  counts = { event_count: 3000, pending_event_count: 6000 };
  await creator.getByText("Catching up: 2,000 of 8,000 events").waitFor();
  await saveScreenshot(creator, "catch-up");
  await creator.unrouteAll();
  await creator.locator("#catch-up").waitFor({ state: "hidden" });
});

test("hostile text stays text and stays inside its message", async () => {
  await spammer.callApi("PUT", `/profile/${spammer.id}/displayname`, { displayname: `\u2069\u202e${MARKUP}` });
  for (const body of [{ toString: 1 }, 5, null, ["x"]]) await spammer.sendContent(roomId, { msgtype: "m.text", body });
  await spammer.sendText(roomId, "W".repeat(20_000));
  await spammer.sendText(roomId, `Z${"\u0301\u0323".repeat(400)} \u202egnp.exe`);
  await spammer.sendContent(roomId, {
    msgtype: "m.text",
    body: MARKUP,
    format: "org.matrix.custom.html",
    formatted_body: MARKUP,
  });

  await creator.locator("#timeline .text").getByText(MARKUP, { exact: true }).scrollIntoViewIfNeeded();
  await saveScreenshot(creator, "hostile");
  assert.equal(await creator.locator("body img, body script").count(), 0);
  assert.equal(await creator.evaluate(() => window.isCompromised), undefined);
  for (const selector of ["html", "#timeline-scroller"]) {
    assert.ok(
      await creator.locator(selector).evaluate((element) => element.scrollWidth <= 360),
      `${selector} is wider than the phone`,
    );
  }
  const insertMarkup = creator.evaluate((markup) => document.body.insertAdjacentHTML("beforeend", markup), MARKUP);
  await assert.rejects(insertMarkup, /TrustedHTML/);
  problems.length = 0;
});

test("the status page fits a phone, with a right-to-left room name and an unreachable server", async () => {
  const api = await cluster.logInUser(0, "creator");
  const name = "توزيع المياه (الشمال) 2";
  await api.callApi("PUT", `/rooms/${roomId}/state/m.room.name`, { name });
  cluster.runCommand("cut", "0-1", "2");
  const { admin_url: adminUrl, admin_token: password } = cluster.servers[0];
  const page = await (await browser.newContext({ ...PHONE, httpCredentials: { username: "", password } })).newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  const isOnScreen = (locator) => locator.evaluate((element) => element.getBoundingClientRect().right <= 360);
  await page.goto(adminUrl);
  await page.getByText("unreachable since").waitFor();
  await saveScreenshot(page, "status");
  assert.ok(await isOnScreen(page.getByText("unreachable since")));
  assert.ok(await isOnScreen(page.getByText("none known")));
  await page.getByRole("link", { name }).click();
  await page.getByRole("img", { name: "Event graph" }).waitFor();
  await saveScreenshot(page, "status-room");
  assert.ok(await isOnScreen(page.locator("circle.tip").last()), "the newest events are outside the screen");
  await page.close();
});

test("a moderator removes a message, and bans and seals a user across a split", async () => {
  await clickButton(creator.locator("#timeline .message").last(), "Remove");
  await findMessage(member, "Message removed").waitFor();
  assert.equal(await findMessage(member, "report 400.").getByRole("button").count(), 0);

  cluster.runCommand("cut", "0-1", "2");
  const { event_id: spamId } = await spammer.sendText(roomId, "spam behind the split");
  await clickButton(creator, "People");
  const row = creator.locator("#people-list li", { hasText: spammer.id });
  await clickButton(row, "Ban");
  await clickButton(row, "Seal");
  await row.getByText("banned, sealed").waitFor();
  await saveScreenshot(creator, "people");
  await member.locator(".notice", { hasText: "sealed" }).waitFor();

  cluster.runCommand("heal");
  const { admin_url: adminUrl, admin_token: adminToken } = cluster.servers[1];
  await waitUntil("server 1 holds the sealed message", async () => {
    const response = await fetch(`${adminUrl}/_weft/admin/v1/rooms/${roomId}/export`, {
      headers: { authorization: `Bearer ${adminToken}` },
    });
    return (await response.text()).includes(spamId);
  });
  await member.reload();
  await member.locator(".notice", { hasText: "sealed" }).waitFor();
  assert.equal(await findMessage(member, "spam behind the split").count(), 0);

  await clickButton(row, "Unseal");
  await member.locator(".notice", { hasText: "unsealed" }).waitFor();
  await member.reload();
  await findMessage(member, "spam behind the split").getByText("without knowledge of the sender's ban").waitFor();
});

test("an automatic seal is labeled, and a moderator can replace it", async () => {
  const api = await cluster.logInUser(0, "creator");
  const members = await api.callApi("GET", `/rooms/${roomId}/members?membership=ban`);
  await api.callApi("PUT", `/rooms/${roomId}/state/org.dunmore.weft.seal/user:${spammer.id}`, {
    sealed: true,
    automatic: true,
    ignored_event: members.chunk[0].event_id,
  });
  await member.locator(".notice", { hasText: "hid the evading messages of" }).waitFor();
  const row = creator.locator("#people-list li", { hasText: spammer.id });
  await row.getByText("banned, evading messages hidden").waitFor();
  await saveScreenshot(creator, "automatic-seal");
  await clickButton(row, "Seal");
  await row.getByText("banned, sealed").waitFor();
});

test("a user changes the password, logs out and logs in with the new one", async () => {
  await member.getByText("Account", { exact: true }).click();
  await member.getByLabel("Current password").fill(PASSWORD);
  await member.getByLabel("New password").fill("battery staple");
  await Promise.all([member.waitForEvent("dialog"), clickButton(member, "Change password")]);
  await clickButton(member, "Log out");
  await member.getByLabel("Password", { exact: true }).waitFor();
  assert.ok(!(await member.evaluate(() => JSON.stringify(localStorage))).includes("access_token"));
  await submitLogin(member, "member", "battery staple", "Log in");
  await member.getByText("Create a room").waitFor();
});
