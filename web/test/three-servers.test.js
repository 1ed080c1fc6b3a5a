import assert from "node:assert/strict";
import { test } from "node:test";
import { openStatusPage } from "./fixture.js";
import { findMessage, pages, sendText } from "./pages.js";

pages.serverCount = 3;

test("a holder that leaves the room is no longer counted", async (context) => {
  const [sender, leaver, remote] = await pages.registerUsers(0, 1, 2);
  const roomId = await sender.createRoom("Holders", leaver, remote);
  const page = await pages.openRoom(sender, "Holders");
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0,1", "2");
  await sendText(page, "Is the road open?");
  await findMessage(page, "road").getByText("held by 2 of 3 servers").waitFor();
  await leaver.callApi("POST", `/rooms/${roomId}/leave`, {});
  await findMessage(page, "road").getByText("2 servers").waitFor();
  assert.match(await findMessage(page, "road").innerText(), /held by 1 of 2 servers/);
  pages.cluster.runCommand("heal");
  await findMessage(page, "road").getByText("held by all 2 servers").waitFor();
});

test("the status summary names a server that is unreachable in only one of two shared rooms", async (context) => {
  const [server, , peer] = pages.cluster.servers;
  const [user, neighbor, remote] = await pages.registerUsers(0, 1, 2);
  await user.createRoom("Three", neighbor, remote);
  await user.createRoom("Two", remote);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "2");
  const page = await openStatusPage(pages.browser, server.admin_url, server.admin_token);
  await page.locator("#summary .bad", { hasText: "1 of 2 other servers unreachable" }).getByText(peer.name).waitFor();
  pages.cluster.runCommand("heal");
  await page.getByText("none is known to be unreachable").waitFor();
});

test("after a reload in a split, a message that all servers hold is still labeled so", async (context) => {
  const [sender, neighbor, remote] = await pages.registerUsers(0, 1, 2);
  await sender.createRoom("Reload", neighbor, remote);
  const page = await pages.openRoom(sender, "Reload");
  await sendText(page, "before the split");
  await findMessage(page, "before").getByText("held by all 3 servers").waitFor();
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0,1", "2");
  await sendText(page, "in the split");
  await findMessage(page, "in the split").getByText("held by 2 of 3 servers").waitFor();
  await page.reload();
  await findMessage(page, "in the split").getByText("held by 2 of 3 servers").waitFor();
  assert.match(await findMessage(page, "before").innerText(), /held by all 3 servers/);
});
