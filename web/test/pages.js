import assert from "node:assert/strict";
import { after, afterEach, beforeEach } from "node:test";
import { Cluster, clickButton, launchBrowser, PASSWORD, PHONE, TIMEOUT_MILLIS, waitUntil } from "./fixture.js";
import { Link } from "./link.js";

/** A cluster and a browser for the tests of one process. Each test fails on a script error or a violation of the policy. */
class Pages {
  problems = [];
  /** A test file can change these three before its first test. */
  serverCount = 2;
  clusterOptions = [];
  pageHost = "127.0.0.1";
  #links = [];
  #userCount = 0;

  constructor() {
    // The cluster starts first, because Chromium aborts its requests when a network interface appears.
    beforeEach(async () => {
      this.cluster ??= new Cluster(this.serverCount, this.clusterOptions);
      this.browser ??= await launchBrowser();
    });
    afterEach(async () => {
      for (const context of this.browser.contexts()) await context.close();
      for (const link of this.#links.splice(0)) link.closeLink();
      assert.deepEqual(this.problems.splice(0), []);
    });
    after(async () => {
      await this.browser?.close();
      this.cluster?.removeCluster();
    });
  }

  /** Returns one new user on each of the given servers. */
  registerUsers(...serverIndexes) {
    return Promise.all(serverIndexes.map((index) => this.cluster.registerUser(index, `user${++this.#userCount}`)));
  }

  /** Opens the client over a link of 1 Mbit/s, which the returned page has as its property `link`. */
  async openPage(serverUrl, device = PHONE, localStorage = []) {
    const link = await new Link().openLink(serverUrl, this.pageHost);
    this.#links.push(link);
    const context = await this.browser.newContext({
      ...device,
      storageState: { origins: [{ origin: link.url, localStorage }] },
    });
    context.setDefaultTimeout(TIMEOUT_MILLIS);
    context.on("weberror", (error) => this.problems.push(error.error().stack));
    context.on(
      "console",
      (message) => message.text().includes("Content Security Policy") && this.problems.push(message.text()),
    );
    context.on(
      "request",
      (request) =>
        new URL(request.url()).origin === new URL(link.url).origin || this.problems.push(`request to ${request.url()}`),
    );
    const page = Object.assign(await context.newPage(), { link });
    await page.goto(link.url);
    return page;
  }

  async logInUser(user, device = PHONE) {
    const session = await user.callApi("POST", "/login", {
      type: "m.login.password",
      user: user.id,
      password: PASSWORD,
    });
    return this.openPage(user.serverUrl, device, [{ name: "weft.session", value: JSON.stringify(session) }]);
  }

  async openRoom(user, name, device = PHONE) {
    const page = await this.logInUser(user, device);
    await selectRoom(page, name);
    return page;
  }
}

export const pages = new Pages();

export async function selectRoom(page, name) {
  if (await page.locator("#close-room").isVisible()) await page.locator("#close-room").click();
  await page.locator("#room-list .room", { hasText: name }).click();
  await page.locator("#timeline li").first().waitFor();
}

export async function sendText(page, text) {
  await page.locator("#draft").fill(text);
  await clickButton(page, "Send");
}

export async function startChat(page, userId, isEncrypted = false) {
  await page.getByText("Message a person").click();
  await page.getByLabel("Encrypt this chat").setChecked(isEncrypted);
  await page.getByLabel("Person", { exact: true }).fill(userId);
  await clickButton(page, "Start chat");
}

export async function searchText(page, term) {
  if (!(await page.locator("#search").isVisible())) await page.getByText("Search messages and people").click();
  await page.getByLabel("Words or a name").fill(term);
  await clickButton(page, "Search");
  await page.locator("#search form + .rows").waitFor({ state: "attached" });
}

/** Waits for three polls of the open room's status, 4 s or more, in which a due receipt would have been sent. */
export async function waitForReceiptDelay(page) {
  for (let index = 0; index < 3; index++) await page.waitForResponse("**/status");
}

export function findMessage(page, text) {
  return page.locator("#timeline .message", { hasText: text });
}

export function findRow(page, event) {
  return page.locator(`#timeline [data-event-id="${event.event_id}"]`);
}

/** Selects the language `name` in the room list of a phone, and returns to the open room. */
export async function selectLanguage(page, name) {
  await page.locator("#close-room").click();
  await clickButton(page, name);
  await page.goBack();
}

export function findPerson(page, user) {
  return page.locator("#people-list li", { hasText: user.id });
}

/** Clicks the button `name` in `scope`, and then the one of that name in its dialog. Returns the dialog's text. */
export async function confirmAction(scope, name, reason) {
  await clickButton(scope, name);
  const dialog = scope.page().getByRole("dialog");
  const text = await dialog.innerText();
  if (reason) await dialog.getByLabel("Reason").fill(reason);
  await clickButton(dialog, name);
  await dialog.waitFor({ state: "detached" });
  return text;
}

export function readTexts(page, listSelector = "#timeline") {
  return page.locator(`${listSelector} .text`).allTextContents();
}

export function waitUntilOnScreen(page, text) {
  return waitUntil(`"${text}" is on the screen`, async () => {
    const row = await findMessage(page, text).boundingBox();
    const viewport = await page.locator("#timeline-scroller").boundingBox();
    return row?.y >= viewport.y && row.y + row.height <= viewport.y + viewport.height;
  });
}

/** `expectedText` is empty for no badge. */
export function waitForBadge(page, expectedText) {
  return waitUntil(
    `the unread badge is "${expectedText}"`,
    async () => (await page.locator("#room-list .count").allTextContents()).join() === expectedText,
  );
}

export function attachFile(page, name, mimeType, buffer) {
  return page.locator("#composer input[type=file]").setInputFiles({ name, mimeType, buffer });
}

export async function drawPhoto(page, width, height) {
  const url = await page.evaluate(
    (size) => {
      const canvas = Object.assign(document.createElement("canvas"), size);
      const context = canvas.getContext("2d");
      for (let index = 0; index < 40; index++) {
        context.fillStyle = `hsl(${index * 9} 60% 50%)`;
        context.fillRect(index * 100, index * 40, size.width, size.height);
      }
      return canvas.toDataURL("image/jpeg", 1);
    },
    { width, height },
  );
  return Buffer.from(url.split(",")[1], "base64");
}

export function getUserName(user) {
  return user.id.slice(1).split(":")[0];
}
