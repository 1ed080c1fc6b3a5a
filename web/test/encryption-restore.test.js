import assert from "node:assert/strict";
import { test } from "node:test";
import { createChat, waitForEvent } from "./encrypted-chats.js";
import { pages, readTexts, sendText } from "./pages.js";

for (const isPageOpen of [true, false]) {
  test(`a restore that loses a room key leaves later messages readable, with the page ${isPageOpen ? "open" : "closed"}`, async (context) => {
    const { cluster } = pages;
    const [page, readerPage] = (await createChat()).userPages;
    const backupPath = cluster.createBackup(0);
    context.after(() => cluster.runCommand("heal"));
    cluster.runCommand("cut", "0", "1");
    await sendText(page, "secret lost");
    await waitForEvent(page, "secret lost");
    const url = page.url();
    if (!isPageOpen) await page.goto("about:blank");

    cluster.restoreServer(0, backupPath);
    cluster.runCommand("heal");
    if (!isPageOpen) await page.goto(url);
    await sendText(page, "secret later");

    await waitForEvent(readerPage, "secret later");
  });
}

test("an encrypted message whose response was lost is not repeated after a restore", async () => {
  const { cluster } = pages;
  const { users, userPages } = await createChat();
  const [page, readerPage] = userPages;
  const backupPath = cluster.createBackup(0);
  await page.route("**/sync?**", (route) => route.abort());
  await page.reload();
  await page.route("**/send/**", (route) => route.abort());
  await page.route(
    "**/send/**",
    (route) =>
      route.fetch({ url: route.request().url().replace(page.link.url, users[0].serverUrl) }).then(() => route.abort()),
    { times: 1 },
  );
  await sendText(page, "secret first");
  await waitForEvent(readerPage, "secret first");
  // Two further attempts take 4 s, in which the transaction's tag reaches the other server.
  for (let count = 0; count < 2; count++) await page.waitForRequest("**/send/**");

  cluster.restoreServer(0, backupPath);
  await page.unroute("**/send/**");
  await sendText(page, "secret second");

  await waitForEvent(readerPage, "secret second");
  assert.deepEqual(await readTexts(readerPage), ["secret first", "secret second"]);
});
