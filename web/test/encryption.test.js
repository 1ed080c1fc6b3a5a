import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import {
  assertCiphertext,
  createChat,
  downloadFile,
  ENCRYPTION_CONTENT,
  logInOnLan,
  readEvents,
  readOpenRoomId,
  waitForDevices,
  waitForEvent,
} from "./encrypted-chats.js";
import { clickButton, saveScreenshot, waitUntil } from "./fixture.js";
import {
  attachFile,
  drawPhoto,
  findMessage,
  findRow,
  pages,
  readTexts,
  selectLanguage,
  selectRoom,
  sendText,
  startChat,
} from "./pages.js";

test("a first message waits for its reader's keys, and the library is loaded once, on demand and compressed", async () => {
  const [sender, reader] = await pages.registerUsers(0, 1);
  const page = await pages.logInUser(sender);
  await page.getByText("Message a person").waitFor();
  assert.deepEqual(await page.evaluate(() => [isSecureContext, "subtle" in crypto, "locks" in navigator]), [
    false,
    false,
    false,
  ]);
  const countBytes = async (action) => {
    const startCount = page.link.responseByteCount;
    await action();
    return page.link.responseByteCount - startCount;
  };
  assert.ok(page.link.responseByteCount < 500_000, `${page.link.responseByteCount} bytes without encryption`);
  const firstByteCount = await countBytes(async () => {
    await startChat(page, reader.id, true);
    await sendText(page, "secret one");
    await findMessage(page, "secret one").getByText("Nobody else can decrypt this yet").waitFor();
  });
  assert.ok(firstByteCount > 1_000_000 && firstByteCount < 2_200_000, `${firstByteCount} bytes with the library`);
  await saveScreenshot(page, "encrypted-waiting");
  const roomId = await readOpenRoomId(page);
  await assertCiphertext(sender, roomId, 0);

  const readerPage = await logInOnLan(reader);
  await clickButton(readerPage, "Accept");
  await waitForEvent(readerPage, "secret one");
  const laterByteCount = await countBytes(async () => {
    await page.reload();
    await waitForEvent(page, "secret one");
  });
  assert.ok(laterByteCount < 100_000, `${laterByteCount} bytes after a reload`);
  await assertCiphertext(sender, roomId, 1);

  await clickButton(page, "All rooms");
  await startChat(page, reader.id);
  assert.equal(await readOpenRoomId(page), roomId);
});

test("both sides write in a split and reload, and read all after the heal, with edits, replies and reactions", async (context) => {
  const { users, userPages, roomId } = await createChat();
  const [west, east] = userPages;
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  for (const [index, page] of userPages.entries()) {
    await sendText(page, `secret ${index} before`);
    await waitForEvent(page, `secret ${index} before`);
    await page.reload();
    await sendText(page, `secret ${index} after`);
    await waitForEvent(page, `secret ${index} after`);
  }
  await clickButton(findMessage(west, "secret 0 after"), "Edit");
  await sendText(west, "secret 0 edited");
  await west.locator("#timeline .text", { hasText: "secret 0 after" }).waitFor({ state: "detached" });
  pages.cluster.runCommand("heal");
  await waitForEvent(east, "secret 0 edited");
  await clickButton(findMessage(east, "secret 0 before"), "Reply");
  await sendText(east, "secret reply");
  await findMessage(west, "secret reply").locator(".quotation", { hasText: "secret 0 before" }).waitFor();
  await clickButton(findMessage(west, "secret reply"), "React");
  await west.getByText("Reactions are not encrypted").waitFor();
  await clickButton(west.getByRole("dialog"), "👍");
  await findMessage(east, "secret reply").getByText("👍").waitFor();
  const expectedTexts = ["secret 0 before", "secret 0 edited", "secret 1 after", "secret 1 before", "secret reply"];
  for (const page of userPages) {
    await page.reload();
    await waitUntil("all is decrypted", async () => (await readTexts(page)).sort().join() === expectedTexts.join());
    assert.doesNotMatch(await page.evaluate(() => JSON.stringify(localStorage)), /secret/);
  }
  await saveScreenshot(east, "encrypted");
  for (const user of users) await assertCiphertext(user, roomId, 6);
  const edit = (await readEvents(users[0], roomId)).find(
    ({ content }) => content["m.relates_to"]?.rel_type === "m.replace",
  );
  await clickButton(findRow(west, edit), "Remove");
  await clickButton(west.getByRole("dialog"), "Remove");
  await waitForEvent(east, "secret 0 after");
});

test("two users with keys start encrypted chats with each other in a split, and continue in one", async (context) => {
  const users = await pages.registerUsers(0, 1);
  const [keyless] = await pages.registerUsers(1);
  const userPages = await Promise.all(users.map((user) => logInOnLan(user)));
  for (const [index, page] of userPages.entries()) {
    await page.getByText("Encryption keys").click();
    await clickButton(page, "Create keys");
    await waitForDevices(users, users[index], 1);
  }
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await startChat(userPages[0], keyless.id, true);
  await userPages[0].getByText("your server has none of their keys").waitFor();
  await userPages[0].reload();
  for (const [index, page] of userPages.entries()) {
    await startChat(page, users[1 - index].id, true);
    await sendText(page, `secret ${index}`);
    await waitForEvent(page, `secret ${index}`);
  }
  pages.cluster.runCommand("heal");
  for (const [index, page] of userPages.entries()) {
    await clickButton(page.locator(".chat-link"), "Open");
    await waitForEvent(page, `secret ${1 - index}`);
  }
});

test("a photo, a file and a location are encrypted, and the files arrive after the heal", async (context) => {
  const { users, userPages, roomId } = await createChat();
  const [senderPage, readerPage] = userPages;
  const bytes = Buffer.concat([Buffer.from("secret"), randomBytes(300_000)]);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await attachFile(senderPage, "secret.pdf", "application/pdf", bytes);
  await attachFile(senderPage, "secret.jpeg", "image/jpeg", await drawPhoto(senderPage, 2000, 1500));
  await waitForEvent(senderPage, "secret.jpg");
  await clickButton(senderPage, "Share a location");
  await senderPage.getByRole("dialog").getByRole("textbox").first().fill("9.03, 38.74");
  await clickButton(senderPage.getByRole("dialog"), "Send");
  await waitForEvent(senderPage, "9.03, 38.74");
  pages.cluster.runCommand("heal");
  await waitForEvent(readerPage, "9.03, 38.74");
  assert.deepEqual(await downloadFile(readerPage, "secret.pdf"), bytes);
  await findMessage(readerPage, "secret.jpg").locator(".preview img").click();
  const photo = readerPage.getByRole("dialog").locator("img");
  await waitUntil("the photo is decoded", () => photo.evaluate((image) => image.naturalWidth === 1600));
  await assertCiphertext(users[1], roomId, 3);
  const uris = (await readEvents(users[1], roomId)).flatMap(({ content }) => content["org.dunmore.weft.files"] ?? []);
  assert.equal(uris.length, 3);
  for (const { url } of uris) {
    const response = await users[1].fetchMedia(url);
    assert.equal(response.status, 200);
    assert.doesNotMatch(
      `${[...response.headers]} ${await response.text()}`,
      /secret|JFIF|image\/jpeg|application\/pdf/,
    );
  }
});

test("a room that is encrypted behind a stalled sync gets no plaintext, and no second copy of a message", async () => {
  const [user] = await pages.registerUsers(0);
  const { room_id: roomId } = await user.callApi("POST", "/createRoom", { name: "Patients" });
  const page = await logInOnLan(user);
  await selectRoom(page, "Patients");
  await page.route("**/sync?**", (route) => route.abort());
  await page.reload();
  await page.route("**/send/**", (route) =>
    route.fetch({ url: route.request().url().replace(page.link.url, user.serverUrl) }).then(() => route.abort()),
  );
  await sendText(page, "stored before");
  await waitUntil("the server has the message", async () => (await user.readBodies(roomId)).length === 1);
  await sendText(page, "secret queued");
  await attachFile(page, "secret.txt", "text/plain", Buffer.from("text"));
  await page.waitForFunction(() => Object.keys(localStorage).filter((key) => key.includes("outbox")).length === 3);
  await user.callApi("PUT", `/rooms/${roomId}/state/m.room.encryption`, ENCRYPTION_CONTENT);
  await page.unroute("**/send/**");
  await findMessage(page, "secret.txt").getByText("uploaded before the room was encrypted").waitFor();
  await page.unrouteAll();
  await waitForEvent(page, "secret queued");
  await findMessage(page, "stored before").getByText("Not encrypted").waitFor();
  assert.equal(await findMessage(page, "secret queued").getByText("Not encrypted").count(), 0);
  assert.deepEqual(
    (await readEvents(user, roomId)).map(({ type }) => type),
    ["m.room.message", "m.room.encrypted"],
  );
  assert.deepEqual(await user.readBodies(roomId), ["stored before"]);
});

test("a room that is encrypted while a message is queued says so, and gets no plaintext request", async () => {
  const [user] = await pages.registerUsers(0);
  const { room_id: roomId } = await user.callApi("POST", "/createRoom", { name: "Patients" });
  const page = await logInOnLan(user);
  await selectRoom(page, "Patients");
  await page.route("**/send/**", (route) => route.abort());
  await Promise.all([page.waitForRequest("**/send/**"), sendText(page, "secret queued")]);
  await user.callApi("PUT", `/rooms/${roomId}/state/m.room.encryption`, ENCRYPTION_CONTENT);
  await page.locator("#encrypted-room").waitFor();
  const requestBodies = [(await page.waitForRequest("**/send/m.room.encrypted/**")).postData()];
  page.on("request", (request) => requestBodies.push(request.postData()));
  await page.unrouteAll();
  await waitForEvent(page, "secret queued");
  await assertCiphertext(user, roomId, 1);
  assert.doesNotMatch(requestBodies.join(), /secret/);
});

test("a file for a room that is encrypted behind a stalled sync is uploaded encrypted", async () => {
  const [user] = await pages.registerUsers(0);
  const { room_id: roomId } = await user.callApi("POST", "/createRoom", { name: "Patients" });
  const page = await logInOnLan(user);
  await selectRoom(page, "Patients");
  await page.route("**/sync?**", (route) => route.abort());
  await page.reload();
  await user.callApi("PUT", `/rooms/${roomId}/state/m.room.encryption`, ENCRYPTION_CONTENT);
  const [response] = await Promise.all([
    page.waitForResponse("**/upload?**"),
    attachFile(page, "secret.txt", "text/plain", Buffer.from("secret text")),
  ]);
  const storedFile = await user.fetchMedia((await response.json()).content_uri);
  assert.equal(storedFile.status, 200);
  assert.doesNotMatch(`${[...storedFile.headers]} ${await storedFile.text()}`, /secret/);
  await page.unrouteAll();
  assert.equal(String(await downloadFile(page, "secret.txt")), "secret text");
  await assertCiphertext(user, roomId, 1);
});

test("an encrypted event does not disclose its device's nameless file in an unencrypted room", async () => {
  const { users, roomId } = await createChat();
  const [sender, reader] = users;
  const { room_id: privateId } = await sender.callApi("POST", "/createRoom", {});
  const [plainUri, encryptedUri] = [await sender.uploadMedia("patients"), await sender.uploadMedia(randomBytes(100))];
  await sender.sendContent(privateId, { msgtype: "m.file", body: "patients.db", url: plainUri });
  await sender.callApi("PUT", `/rooms/${roomId}/send/m.room.encrypted/1`, {
    ...ENCRYPTION_CONTENT,
    ciphertext: "AwgA",
  });
  await waitUntil("the event has arrived", async () => (await readEvents(reader, roomId)).length === 1);
  assert.equal((await reader.fetchMedia(encryptedUri)).status, 200);
  assert.equal((await reader.fetchMedia(plainUri)).status, 404);
});

test("a message waits while the library cannot be loaded, and is then sent encrypted", async () => {
  const [user] = await pages.registerUsers(0);
  const initialState = [{ type: "m.room.encryption", content: ENCRYPTION_CONTENT }];
  const page = await logInOnLan(user);
  await page.route("**/_weft/crypto/**/*.js", (route) => route.abort());
  const { room_id: roomId } = await user.callApi("POST", "/createRoom", { name: "Notes", initial_state: initialState });
  await selectRoom(page, "Notes");
  await sendText(page, "secret");
  await findMessage(page, "secret").getByText("Not confirmed").waitFor();
  await assertCiphertext(user, roomId, 0);
  await page.unrouteAll();
  await waitForEvent(page, "secret");
  await assertCiphertext(user, roomId, 1);
});

test("the page says in each language what it cannot decrypt, and ignores unencrypted parts and edits", async () => {
  const { users, userPages, roomId } = await createChat();
  const [senderPage, page] = userPages;
  await sendText(senderPage, "secret dose");
  await waitForEvent(page, "secret dose");
  const [original] = await readEvents(users[0], roomId);
  const sendEncrypted = (name, changes) =>
    users[0].callApi("PUT", `/rooms/${roomId}/send/m.room.encrypted/${name}`, { ...original.content, ...changes });
  const relation = { "m.relates_to": { rel_type: "m.replace", event_id: original.event_id } };
  const forgedContent = { msgtype: "m.text", body: "forged" };
  await users[0].sendContent(roomId, { ...forgedContent, ...relation, "m.new_content": forgedContent });
  const keyless = await sendEncrypted("keyless", { session_id: "A".repeat(43), ...forgedContent });
  const damaged = await sendEncrypted("damaged", { ciphertext: "AwgA" });
  await sendEncrypted("edit", { ciphertext: "AwgA", ...relation, "m.new_content": forgedContent });
  const textsByLanguage = {
    English: ["has no key", "damaged or forged", "latest edit cannot be decrypted", "Encrypted"],
    Français: ["n’en a pas la clé", "endommagé ou falsifié", "Ce texte est périmé", "Chiffré"],
    العربية: ["ليس على هذا الجهاز مفتاحها", "تالفة أو مزوّرة", "هذا النص قديم", "مشفّرة"],
  };
  for (const [index, [name, texts]] of Object.entries(textsByLanguage).entries()) {
    await selectLanguage(page, name);
    for (const [rowIndex, event] of [keyless, damaged, original].entries())
      await findRow(page, event).getByText(texts[rowIndex]).waitFor();
    await page.locator("#encrypted-room").getByText(texts[3]).waitFor();
    assert.deepEqual(await readTexts(page), ["secret dose"]);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
    await saveScreenshot(page, `undecryptable-${index}`);
    await page.reload();
  }
});
