import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { clickButton, openStatusPage, saveScreenshot, WEFT_COMMAND, waitUntil } from "./fixture.js";
import { findMessage, pages, sendText } from "./pages.js";

async function readPeer({ admin_url: url, admin_token: token }) {
  const response = await fetch(`${url}/_weft/admin/v1/status`, {
    headers: { authorization: `Bearer ${token}`, connection: "close" },
  });
  return (await response.json()).peers[0];
}

/** Restarts server 1 as one behind a NAT, which has no address and only dials out. */
async function removeAddresses(cluster) {
  cluster.runCommand("kill", "1");
  const path = join(cluster.servers[1].data_directory, "../weft.toml");
  writeFileSync(path, readFileSync(path, "utf8").replace(/addresses = .*/, "addresses = []"));
  cluster.runCommand("start", "1");
  await waitUntil(
    "server 0 knows no address of server 1",
    async () => (await readPeer(cluster.servers[0])).addresses.length === 0,
  );
}

test("the client and the status page show a split from a NAT peer, with a start that survives a restart", async () => {
  const { cluster } = pages;
  const [server, peer] = cluster.servers;
  await removeAddresses(cluster);
  const [user, remote] = await pages.registerUsers(0, 1);
  const name = "توزيع المياه (الشمال) 2";
  await user.createRoom(name, remote);
  const page = await pages.openRoom(user, name);
  const earlierPage = await openStatusPage(pages.browser, server.admin_url, server.admin_token);
  await earlierPage.getByText("In contact with 1 of 1 other server").waitFor();

  cluster.runCommand("cut", "0", "1");
  await sendText(page, "Is the east road open?");
  await findMessage(page, "east road").getByText("Saved; held by 1 of 2 servers").waitFor();
  await page.getByText("1 of 2 servers unreachable since").waitFor();
  await saveScreenshot(page, "split");
  await clickButton(page, "Network");
  await page.locator("#unreachable-list li", { hasText: peer.name }).getByText("since").waitFor();
  await clickButton(page, "Chat");

  const { unreachable_since: outageStart } = await readPeer(server);
  assert.ok(outageStart > 0);
  cluster.runCommand("kill", "0");
  cluster.runCommand("start", "0");
  const statusPage = await openStatusPage(pages.browser, server.admin_url, server.admin_token);
  await statusPage.getByText(/Cut off from all other servers for at least \d+ s, detected/).waitFor();
  assert.equal((await readPeer(server)).unreachable_since, outageStart);
  assert.equal(await statusPage.locator(".good").count(), 0);
  await saveScreenshot(statusPage, "status");
  const isOnScreen = (locator) => locator.evaluate((element) => element.getBoundingClientRect().right <= 360);
  assert.ok(await isOnScreen(statusPage.getByText("unreachable for")));
  await statusPage.getByRole("link", { name }).click();
  assert.ok(await isOnScreen(statusPage.locator("circle.tip").last()), "the newest events are outside the screen");

  cluster.runCommand("heal");
  await findMessage(page, "east road").getByText("Saved; held by all 2 servers").waitFor();
  await page.locator("#unreachable-summary").waitFor({ state: "hidden" });
});

test("after a restore an open page shows the recovery, and no longer shows a lost message as saved", async () => {
  const { cluster } = pages;
  const [server] = cluster.servers;
  const runDataCommand = (name) =>
    execFileSync(WEFT_COMMAND, [name, "backup"], { cwd: join(server.data_directory, "..") });
  const [user, remote] = await pages.registerUsers(0, 1);
  await user.createRoom("Restore", remote);
  const page = await pages.openRoom(user, "Restore");
  runDataCommand("backup");
  await sendText(page, "replicated");
  await findMessage(page, "replicated").getByText("Saved; held by all 2 servers").waitFor();
  cluster.runCommand("kill", "1");
  await sendText(page, "destroyed");
  await findMessage(page, "destroyed").getByText("Saved; held by 1 of 2 servers").waitFor();

  cluster.runCommand("kill", "0");
  rmSync(server.data_directory, { recursive: true });
  runDataCommand("restore");
  cluster.runCommand("start", "0");
  await page.getByText("This server lost recent data").waitFor();
  await findMessage(page, "destroyed").waitFor({ state: "detached" });
  await sendText(page, "reused index");
  await findMessage(page, "reused index").getByText("Saved; held by 1 of 2 servers").waitFor();
  const statusPage = await openStatusPage(pages.browser, server.admin_url, server.admin_token);
  await statusPage.getByText("It is recovering from the other servers").waitFor();

  cluster.runCommand("start", "1");
  await page.getByText("This server lost recent data").waitFor({ state: "detached" });
  await findMessage(page, "replicated").waitFor();
});

test("the progress bar follows the server's status", async () => {
  const [user] = await pages.registerUsers(0);
  await user.createRoom("Progress");
  const page = await pages.logInUser(user);
  // A catch-up on loopback ends between two polls, so this test supplies the counts.
  let counts = { event_count: 1000, pending_event_count: 0 };
  await page.route("**/status", (route) =>
    route.fulfill({ json: { server_ts: 0, server_count: 3, unreachable: [], ...counts } }),
  );
  await Promise.all([page.waitForResponse("**/status"), clickButton(page, "Progress")]);
  counts = { event_count: 3000, pending_event_count: 6000 };
  await page.getByText("Catching up: 2,000 of 8,000 events").waitFor();
  await page.unrouteAll();
  await page.locator("#catch-up").waitFor({ state: "hidden" });
});
