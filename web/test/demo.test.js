import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { clickButton, launchBrowser, openStatusPage, submitLogin, TIMEOUT_MILLIS, WEFT_COMMAND } from "./fixture.js";

/** Reads the demo's output up to its first prompt, and returns the logins and status pages in it. */
async function readLogins(demo) {
  const logins = [];
  const statusPages = [];
  for await (const line of createInterface({ input: demo.stdout })) {
    const match = line.match(/(?<url>http:\S+) +user (?<user>\S+) +password (?<password>\S+)/);
    if (match) logins.push(match.groups);
    const statusMatch = line.match(/(?<url>http:\S+) +token (?<token>\S+)/);
    if (statusMatch) statusPages.push(statusMatch.groups);
    else if (statusPages.length > 0) break;
  }
  demo.stdout.resume();
  return { logins, statusPages };
}

async function openRoom(browser, { url, user, password }) {
  const page = await (await browser.newContext()).newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  await page.goto(url);
  await submitLogin(page, user, password);
  await page.getByRole("button", { name: "Operations" }).click();
  return page;
}

test("the README's steps lead from the demo to a healed split in the browser", async (context) => {
  const demo = spawn(WEFT_COMMAND, ["demo"], { stdio: ["pipe", "pipe", "inherit"] });
  const exit = once(demo, "exit");
  context.after(() => {
    demo.kill();
    return exit;
  });
  const { logins, statusPages } = await readLogins(demo);
  assert.equal(logins.length, 6);
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const pages = { west: await openRoom(browser, logins.at(0)), east: await openRoom(browser, logins.at(-1)) };

  demo.stdin.write("\n");
  await once(demo.stdout, "data");
  for (const [side, page] of Object.entries(pages)) {
    await page.getByLabel("Message", { exact: true }).fill(`from the ${side}`);
    await clickButton(page, "Send");
  }
  for (const page of Object.values(pages)) {
    await page.locator("#unreachable-summary", { hasText: "3 of 6 servers unreachable" }).waitFor();
    await page.locator(".message", { hasText: "from the" }).getByText("Saved; held by 3 of 6 servers").waitFor();
  }
  const statusPage = await openStatusPage(browser, statusPages[0].url, statusPages[0].token);
  await statusPage.getByText("3 of 5 other servers unreachable").waitFor();

  demo.stdin.write("\n");
  await pages.west.getByText("from the east").waitFor();
  await pages.east.getByText("from the west").waitFor();
});
