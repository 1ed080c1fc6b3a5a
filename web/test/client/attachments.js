import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { clickButton, saveScreenshot, waitUntil } from "../fixture.js";
import { confirmAction, findMessage, pages } from "../pages.js";

function attachFile(page, name, mimeType, buffer) {
  return page.locator("#composer input[type=file]").setInputFiles({ name, mimeType, buffer });
}

async function drawPhoto(page, width, height) {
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

  await confirmAction(findMessage(senderPage, "bridge.jpg"), "Remove");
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
