import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { clickButton, openStatusPage, saveScreenshot, waitUntil } from "./fixture.js";
import { findMessage, pages, sendText } from "./pages.js";

pages.serverCount = 3;

test("the overview and the people search cover a server without a shared room, also in a split", async () => {
  const { cluster } = pages;
  const [server, , camp] = cluster.servers;
  const [user, nurse] = await pages.registerUsers(0, 2);
  await nurse.callApi("PUT", `/profile/${nurse.id}/displayname`, { displayname: "Zoé <b>Okello</b>" });
  await waitUntil("the user list has arrived", async () => {
    const { results } = await user.callApi("POST", "/user_directory/search", { search_term: "okello" });
    return results.length === 1;
  });
  const overview = await openStatusPage(pages.browser, server.admin_url, server.admin_token);
  await overview.getByRole("link", { name: "The whole federation" }).click();
  await overview.getByText("3 servers: 3 in contact").waitFor();
  const row = overview.locator("tr", { hasText: camp.name });
  await row.getByText("MiB").waitFor();

  cluster.runCommand("cut", "0,1", "2");
  await row.locator(".bad", { hasText: "unreachable for" }).waitFor();
  await overview.getByText("2 in contact, 1 unreachable").waitFor();
  await saveScreenshot(overview, "federation");
  const metrics = await (await fetch(`${server.admin_url}/metrics`)).text();
  assert.match(metrics, /^weft_peers_unreachable 1/m);
  assert.equal(metrics.match(/^weft_server_release\{release="\d+\.\d+\.\d+"/gm).length, 3);

  const page = await pages.logInUser(user);
  await page.getByText("Search messages and people").click();
  await page.getByLabel("Words or a name").fill("zoe okello");
  await clickButton(page, "Search");
  await clickButton(page.locator("#search li", { hasText: "Zoé <b>Okello</b>" }), "Direct message");
  await clickButton(page.getByRole("dialog"), "Start chat");
  await sendText(page, "Do you have insulin?");
  await findMessage(page, "insulin").getByText("Saved").waitFor();

  cluster.runCommand("heal");
  await overview.getByText("3 servers: 3 in contact").waitFor();
  assert.match(await (await fetch(`${server.admin_url}/metrics`)).text(), /^weft_peers_unreachable 0/m);
  await waitUntil("the invite has arrived", async () => {
    const { rooms } = await nurse.callApi("GET", "/sync");
    return Object.keys(rooms?.invite ?? {}).length === 1;
  });
});

test("a list that is withdrawn in a split leaves every server, and an outdated copy does not restore it", async () => {
  const { cluster } = pages;
  const users = await pages.registerUsers(0, 1, 2);
  const [near, far, hidden] = users;
  const findUser = async (searcher, user) => {
    const { results } = await searcher.callApi("POST", "/user_directory/search", { search_term: user.id });
    return results.some((result) => result.user_id === user.id);
  };
  for (const searcher of users) {
    for (const user of users) await waitUntil(`${searcher.id} finds ${user.id}`, () => findUser(searcher, user));
  }

  cluster.runCommand("cut", "0,2", "1");
  cluster.runCommand("kill", "2");
  const configPath = join(cluster.directory, "servers/2/weft.toml");
  writeFileSync(configPath, `federation.publish_users = false\n${readFileSync(configPath, "utf8")}`);
  cluster.runCommand("start", "2");
  await waitUntil("the near side has the withdrawal", async () => !(await findUser(near, hidden)));
  assert.ok(await findUser(far, hidden), "the far side has no outdated copy");
  for (const user of users) assert.ok(await findUser(hidden, user), `${hidden.id} does not find ${user.id}`);

  // Only server 0 can pass the withdrawal on.
  cluster.runCommand("kill", "2");
  cluster.runCommand("heal");
  await waitUntil("the far side has the withdrawal", async () => !(await findUser(far, hidden)));
  assert.equal(await findUser(near, hidden), false);
  assert.ok(await findUser(far, near), `${far.id} does not find ${near.id}`);
});
