import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { buildSync } from "esbuild";
import { Cluster, launchBrowser, PASSWORD, saveScreenshot, TIMEOUT_MILLIS, waitUntil } from "./fixture.js";

const PAGE = `<!doctype html><meta charset="utf-8"><link rel="stylesheet" href="/style.css">
  <script type="module" src="/page.js"></script><body class="hydrogen"></body>`;

function readPackageFile(path) {
  return readFileSync(join(import.meta.dirname, "../node_modules", path));
}

/** Serves Hydrogen from an origin of its own, so that it uses CORS. */
async function startHydrogenServer() {
  const bundle = buildSync({
    entryPoints: [join(import.meta.dirname, "hydrogen-page.js")],
    bundle: true,
    format: "esm",
    external: ["fs", "path", "crypto"],
    logLevel: "error",
    write: false,
  });
  const files = {
    "/": ["text/html", PAGE],
    "/page.js": ["text/javascript", bundle.outputFiles[0].text],
    "/style.css": ["text/css", readPackageFile("hydrogen-view-sdk/asset-build/assets/theme-element-light.css")],
    "/sw.js": ["text/javascript", readPackageFile("hydrogen-view-sdk/lib-build/sw.js")],
    "/olm.js": ["text/javascript", readPackageFile("@matrix-org/olm/olm.js")],
    "/olm.wasm": ["application/wasm", readPackageFile("@matrix-org/olm/olm.wasm")],
  };
  const server = createServer((request, response) => {
    const file = files[request.url.split("?")[0]];
    response.writeHead(file ? 200 : 404, { "content-type": file?.[0] ?? "text/plain" }).end(file?.[1]);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server;
}

async function sendText(page, text) {
  await page.getByPlaceholder("Send a message").fill(text);
  await page.keyboard.press("Enter");
}

function findMessage(page, text) {
  return page.locator(".Timeline_message", { hasText: text });
}

async function chooseAction(page, name) {
  await page.locator(".LeftPanel .create").click();
  await page.getByRole("button", { name, exact: true }).click();
}

test("Hydrogen logs in, creates and joins rooms, chats across a split, moderates and pages back", async (context) => {
  const cluster = new Cluster(2);
  context.after(() => cluster.removeCluster());
  const hydrogenServer = await startHydrogenServer();
  context.after(() => hydrogenServer.close());
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const member = await cluster.registerUser(0, "member");
  const moderator = await cluster.registerUser(1, "moderator");
  const { room_id: archiveId } = await moderator.callApi("POST", "/createRoom", {
    preset: "public_chat",
    room_alias_name: "archive",
  });
  const archiveAlias = `#archive:${cluster.servers[1].name}`;
  for (let index = 1; index <= 120; index++) await moderator.sendText(archiveId, `report ${index}.`);

  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(`http://127.0.0.1:${hydrogenServer.address().port}/?server=${cluster.servers[0].client_url}`);
  await page.getByPlaceholder("Username").fill("member");
  await page.getByPlaceholder("Password").fill(PASSWORD);
  await page.getByRole("button", { name: "Log In" }).click();

  await chooseAction(page, "Create Room");
  await page.getByPlaceholder("Enter a room name").fill("Water");
  await page.locator("#isPublic").check();
  await page.getByPlaceholder("Room alias").fill("water");
  await page.getByRole("main").getByRole("button", { name: "Create room" }).click();
  // Hydrogen 0.3.1 navigates before it has the new room's ID, so the test opens the room from the list.
  await page.locator('.RoomList a[href*="!"]', { hasText: "Water" }).click();
  await sendText(page, "before the split");
  const { room_id: roomId } = await moderator.callApi("POST", `/join/#water:${cluster.servers[0].name}`, {});
  await moderator.sendText(roomId, "hello");
  await findMessage(page, "hello").waitFor();

  cluster.runCommand("cut", "0", "1");
  await sendText(page, "west of the split");
  await moderator.sendText(roomId, "east of the split");
  await page.locator(".Timeline_message:not(.unsent)", { hasText: "west of the split" }).waitFor();
  assert.equal(await findMessage(page, "east of the split").count(), 0);
  cluster.runCommand("heal");
  await findMessage(page, "east of the split").waitFor();
  await waitUntil("the other server has the message", async () =>
    (await moderator.readBodies(roomId)).includes("west of the split"),
  );

  await findMessage(page, "hello").hover();
  await findMessage(page, "hello").locator(".Timeline_messageOptions").click();
  await page.getByRole("button", { name: "Delete" }).click();
  await waitUntil(
    "the other server has the redaction",
    async () => !(await moderator.readBodies(roomId)).includes("hello"),
  );
  await saveScreenshot(page, "hydrogen");

  await chooseAction(page, "Join Room");
  await page.getByPlaceholder("Enter a room id or alias").fill(archiveAlias);
  await page.getByRole("button", { name: "Join", exact: true }).click();
  await findMessage(page, "report 120.").waitFor();
  assert.equal(await findMessage(page, "report 1.").count(), 0);
  await waitUntil("the first message is loaded", async () => {
    await page.locator(".Timeline_scroller").evaluate((scroller) => scroller.scrollTo(0, 0));
    return (await findMessage(page, "report 1.").count()) === 1;
  });
  const shownTexts = await page.locator(".Timeline_messageBody").allTextContents();
  assert.deepEqual(
    shownTexts.map((text) => text.match(/report \d+\./)[0]),
    await moderator.readBodies(archiveId),
  );

  // Hydrogen 0.3.1 has no control to kick or ban, so it is the target of both.
  await moderator.callApi("POST", `/rooms/${archiveId}/kick`, { user_id: member.id, reason: "off topic" });
  await page.getByText(/You were kicked from the room by .*moderator.*off topic/).waitFor();
  await member.callApi("POST", `/join/${archiveAlias}`, {});
  await sendText(page, "back again");
  await waitUntil("the other server has the message", async () =>
    (await moderator.readBodies(archiveId)).includes("back again"),
  );
  await moderator.callApi("POST", `/rooms/${archiveId}/ban`, { user_id: member.id, reason: "spam" });
  await page.getByText(/You were banned from the room by .*moderator.*spam/).waitFor();
});
