import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { clickButton, PASSWORD, saveScreenshot, submitLogin, waitUntil } from "../fixture.js";
import { attachFile, confirmAction, drawPhoto, findMessage, pages, sendText } from "../pages.js";

function countStoredFiles(page) {
  return page.evaluate(async () => {
    const waitForResult = (request) =>
      new Promise((resolve) => request.addEventListener("success", () => resolve(request.result)));
    const entry = (await indexedDB.databases()).find(({ name }) => name.startsWith("weft.files."));
    if (!entry) return 0;
    const database = await waitForResult(indexedDB.open(entry.name));
    return waitForResult(database.transaction("files").objectStore("files").count());
  });
}

async function readLastContent(user, roomId) {
  return (await user.callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=1`)).chunk[0].content;
}

test("a photo is shrunk, is announced during a split, and arrives after a restart and the heal", async () => {
  const [sender, reader] = await pages.registerUsers(0, 1);
  const roomId = await sender.createRoom("Photos", reader);
  const senderPage = await pages.openRoom(sender, "Photos");
  const photo = await drawPhoto(senderPage, 4000, 3000);
  await attachFile(senderPage, "bridge.jpeg", "image/jpeg", photo);
  await waitUntil("the reader's server has the message", async () => (await reader.readBodies(roomId)).length === 1);
  await findMessage(senderPage, "bridge.jpg").getByText("2 of 2 servers. The file stays on your server").waitFor();
  assert.equal(await senderPage.getByText("held by").count(), 0);
  const { info } = await readLastContent(reader, roomId);
  assert.deepEqual([info.w, info.h, info.thumbnail_info.w], [1600, 1200, 320]);
  assert.ok(info.size < photo.length / 4, `${info.size} of ${photo.length} bytes`);

  pages.cluster.runCommand("cut", "0", "1");
  const readerPage = await pages.openRoom(reader, "Photos");
  await readerPage.getByText("It will come").waitFor();
  pages.cluster.runCommand("kill", "0");
  pages.cluster.runCommand("start", "0");
  pages.cluster.runCommand("heal");
  const image = readerPage.getByRole("img", { name: "bridge.jpg" });
  await waitUntil("the preview is decoded", async () => (await image.evaluate((node) => node.naturalWidth)) === 320);
  await saveScreenshot(readerPage, "photo");
  const [download] = await Promise.all([readerPage.waitForEvent("download"), clickButton(readerPage, "Download")]);
  assert.equal(readFileSync(await download.path()).length, info.size);

  await image.click();
  const fullImage = readerPage.getByRole("dialog").getByRole("img");
  await waitUntil("the photo is decoded", () => fullImage.evaluate((node) => node.naturalWidth === 1600));
  await saveScreenshot(readerPage, "photo-viewer");
  await clickButton(readerPage, "Full size");
  assert.equal((await fullImage.boundingBox()).width, 1600);

  await confirmAction(findMessage(senderPage, "bridge.jpg"), "Remove");
  await fullImage.waitFor({ state: "detached" });
  await image.waitFor({ state: "detached" });
});

test("a voice note is recorded and played, and an SVG file is only saved", async () => {
  const [sender, reader] = await pages.registerUsers(0, 1);
  await sender.createRoom("Files", reader);
  const [senderPage, readerPage] = await Promise.all([sender, reader].map((user) => pages.openRoom(user, "Files")));
  await clickButton(senderPage, "Record a voice note");
  await senderPage.getByText("Recording").waitFor();
  await senderPage.waitForTimeout(1000);
  await clickButton(senderPage, "Send");
  await clickButton(findMessage(readerPage, "Voice note"), "Play");
  await waitUntil("the voice note plays", () => readerPage.locator("audio").evaluate((node) => node.currentTime > 0));

  const drawing = '<svg xmlns="http://www.w3.org/2000/svg"><script>localStorage.executed = 1</script></svg>';
  await attachFile(senderPage, "خريطة.svg", "image/svg+xml", Buffer.from(drawing));
  const message = findMessage(readerPage, "خريطة.svg");
  const [download] = await Promise.all([readerPage.waitForEvent("download"), clickButton(message, "Download")]);
  assert.equal(readFileSync(await download.path(), "utf8"), drawing);
  await saveScreenshot(readerPage, "files");
  const navigation = message.getByRole("link").evaluate((link) => location.assign(link.href));
  await Promise.all([readerPage.waitForEvent("download"), navigation]);
  assert.equal(await readerPage.evaluate(() => localStorage.executed), undefined);
});

test("a photo that the browser cannot decode is refused, with or without a type", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Formats");
  const page = await pages.openRoom(user, "Formats");
  const photo = Buffer.from("\0\0\0\x18ftypheic Exif GPS");
  await attachFile(page, "typed", "image/heic", photo);
  await attachFile(page, "untyped.HEIC", "application/octet-stream", photo);
  for (const name of ["untyped.HEIC", /^typed/]) {
    await findMessage(page, name).getByText("cannot remove its location").waitFor();
  }
  assert.deepEqual(await user.readBodies(roomId), []);
});

test("a waiting photo outlasts the end of the login, and is sent before a later text", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Waiting");
  const page = await pages.openRoom(user, "Waiting");
  page.link.setUp(false);
  await attachFile(page, "well.jpg", "image/jpeg", await drawPhoto(page, 64, 48));
  await sendText(page, "caption");
  await waitUntil("the photo is stored", async () => (await countStoredFiles(page)) === 1);
  await user.callApi("POST", "/logout/all", {});
  page.link.setUp(true);
  await page.getByText("Your login has ended").waitFor();
  await submitLogin(page, user.id, PASSWORD);
  await findMessage(page, "caption").getByText("Saved").waitFor();
  const reader = await pages.cluster.logInUser(0, user.id);
  assert.deepEqual(await reader.readBodies(roomId), ["well.jpg", "caption"]);
  await waitUntil("the photo is deleted", async () => (await countStoredFiles(page)) === 0);
});

test("two later tabs send the upload of a discarded tab once, and show a file that was not stored as lost", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Discarded");
  const page = await pages.openRoom(user, "Discarded");
  page.link.setUp(false);
  await attachFile(page, "stored.txt", "text/plain", Buffer.from("a"));
  await waitUntil("the file is stored", async () => (await countStoredFiles(page)) === 1);
  await page.evaluate(() => {
    IDBObjectStore.prototype.put = () => {
      throw new DOMException("the quota is exceeded", "QuotaExceededError");
    };
  });
  await attachFile(page, "unstored.txt", "text/plain", Buffer.from("b"));
  await findMessage(page, "unstored.txt").waitFor();
  const tabs = [await page.context().newPage(), await page.context().newPage()];
  for (const tab of tabs) await tab.goto(page.url());
  await page.close();
  page.link.setUp(true);
  for (const tab of tabs) await findMessage(tab, "unstored.txt").getByText("Attach it again").waitFor();
  await sendText(tabs[0], "last");
  await findMessage(tabs[0], "last").getByText("Saved").waitFor();
  assert.deepEqual(await user.readBodies(roomId), ["stored.txt", "last"]);
});

test("with a full storage quota, a text stays in the composer and a file is refused", async () => {
  const [user] = await pages.registerUsers(0);
  await user.createRoom("Quota");
  const page = await pages.openRoom(user, "Quota");
  await page.evaluate(() => {
    for (const key of Object.keys(localStorage)) if (key.startsWith("weft.cache")) localStorage.removeItem(key);
    for (let length = 1 << 23; length > 0; length >>= 1) {
      try {
        localStorage.setItem(`filler${length}`, "x".repeat(length));
      } catch {}
    }
  });
  await sendText(page, "kept");
  await page.locator("#composer").getByText("no space left").waitFor();
  assert.equal(await page.locator("#draft").inputValue(), "kept");
  await attachFile(page, "list.txt", "text/plain", Buffer.from("a"));
  await findMessage(page, "list.txt").getByText("no space left").waitFor();
});

test("an upload that is repeated because the server's disk is full says so", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Full");
  const page = await pages.openRoom(user, "Full");
  await page.route("**/upload?*", (route) => route.fulfill({ status: 507, json: { errcode: "M_UNKNOWN" } }));
  await attachFile(page, "list.txt", "text/plain", Buffer.from("water"));
  await findMessage(page, "list.txt").getByText("disk").waitFor();
  await page.unrouteAll();
  await waitUntil("the file is sent", async () => (await user.readBodies(roomId)).includes("list.txt"));
});

test("a recording and a waiting download continue in another tab, and a logout asks before it deletes a draft", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Tabs");
  const page = await pages.openRoom(user, "Tabs");
  await attachFile(page, "list.txt", "text/plain", Buffer.from("water"));
  await page.route("**/download/**", (route) => route.fulfill({ status: 504, json: {} }));
  await clickButton(page, "Download");
  await page.getByText("It will come").waitFor();
  await clickButton(page, "Record a voice note");
  await page.getByText("Recording").waitFor();
  await clickButton(page, "People");
  const [download] = await Promise.all([page.waitForEvent("download"), page.unrouteAll()]);
  assert.equal(readFileSync(await download.path(), "utf8"), "water");
  await clickButton(page, "Send");
  await waitUntil("the voice note is sent", async () => (await readLastContent(user, roomId)).msgtype === "m.audio");

  await clickButton(page, "Chat");
  await findMessage(page, "Voice note").getByText("Remove").waitFor();
  await page.locator("#draft").fill("unfinished");
  await clickButton(page, "All rooms");
  await page.getByText("Account").click();
  await clickButton(page, "Log out");
  await page.getByRole("dialog").getByText("drafts").waitFor();
});

test("a long screenshot keeps its width", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Screenshots");
  const page = await pages.openRoom(user, "Screenshots");
  await attachFile(page, "list.jpg", "image/jpeg", await drawPhoto(page, 1080, 12_000));
  await findMessage(page, "list.jpg").getByText("Remove").waitFor();
  const { info } = await readLastContent(user, roomId);
  assert.deepEqual([info.w, info.h], [1080, 12_000]);
});

test("a file that was refused as too large says so after a reload, and a logout leaves no database of the user", async () => {
  const [user] = await pages.registerUsers(0);
  await user.createRoom("Limits");
  const page = await pages.openRoom(user, "Limits");
  await page.route("**/media/config", (route) => route.fulfill({ json: { "m.upload.size": 1000 } }));
  await attachFile(page, "large.txt", "text/plain", Buffer.alloc(2000));
  await findMessage(page, "large.txt").getByText("too large").waitFor();
  await page.reload();
  assert.match(await findMessage(page, "large.txt").getByRole("alert").innerText(), /too large/);
  await clickButton(page, "All rooms");
  await page.getByText("Account", { exact: true }).click();
  await clickButton(page, "Log out");
  await clickButton(page.getByRole("dialog"), "Log out");
  await waitUntil("no database is left", async () => (await page.evaluate(() => indexedDB.databases())).length === 0);
});
