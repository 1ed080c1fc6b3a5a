import assert from "node:assert/strict";
import { test } from "node:test";
import { DeviceId, initAsync, OlmMachine, RequestType, UserId } from "@matrix-org/matrix-sdk-crypto-wasm";
import {
  assertCiphertext,
  createChat,
  ENCRYPTION_CONTENT,
  logInOnLan,
  readOpenRoomId,
  waitForDevices,
  waitForEvent,
} from "./encrypted-chats.js";
import { assertKnownFailure, clickButton, PASSWORD, saveScreenshot, submitLogin, waitUntil } from "./fixture.js";
import {
  attachFile,
  findMessage,
  findPerson,
  getUserName,
  pages,
  searchText,
  selectRoom,
  sendText,
  startChat,
  waitForBadge,
  waitForReceiptDelay,
} from "./pages.js";

for (const losesResponse of [false, true]) {
  test(`a new encrypted chat sends no plaintext before the sync has its encryption event${losesResponse ? ", after a lost response" : ""}`, async () => {
    const [user, partner] = await pages.registerUsers(0, 1);
    const page = await logInOnLan(user);
    await page.evaluate(() => {
      const hideEncryption = (key, value) =>
        key === "events" ? value.filter(({ type }) => type !== "m.room.encryption") : value;
      Response.prototype.json = async function () {
        return JSON.parse(await this.text(), hideEncryption);
      };
    });
    const requestBodies = [];
    page.on("request", (request) => requestBodies.push(request.postData()));
    if (losesResponse) {
      const url = `${user.serverUrl}/_matrix/client/v3/createRoom`;
      await page.route("**/createRoom", (route) => route.fetch({ url }).then(() => route.abort()));
    }
    await startChat(page, partner.id, true);
    if (losesResponse) await page.locator("#room-list .room").click();
    await sendText(page, "secret");
    await findMessage(page, "secret").getByText("Nobody else can decrypt this yet").waitFor();
    assert.doesNotMatch(requestBodies.join(), /secret/);
  });
}

test("a message is not read while it awaits the library or lacks its key", async () => {
  const { users, userPages, roomId } = await createChat();
  const [senderPage, page] = userPages;
  await page.route("**/_weft/crypto/**", (route) => route.abort());
  await page.reload();
  await sendText(senderPage, "secret order");
  await findMessage(page, "Preparing to decrypt").waitFor();
  await waitForReceiptDelay(page);
  await waitForBadge(page, "1");
  const secondPage = await logInOnLan(users[1]);
  await selectRoom(secondPage, getUserName(users[0]));
  await findMessage(secondPage, "has no key").waitFor();
  await secondPage.getByText("Mark read").waitFor();
  await saveScreenshot(secondPage, "undecryptable-unread");
  await waitForReceiptDelay(secondPage);
  assert.deepEqual(await users[1].fetchReaderCounts(roomId), [0]);
  await page.unrouteAll();
  await findMessage(senderPage, "secret order").getByText("Read by 1").waitFor();
});

test("a message names the member who has no keys for it", async () => {
  const { users, userPages, roomId } = await createChat();
  const [page] = userPages;
  const [guest] = await pages.registerUsers(0);
  await sendText(page, "secret for two");
  await waitForEvent(page, "secret for two");
  await users[0].callApi("POST", `/rooms/${roomId}/invite`, { user_id: guest.id });
  await sendText(page, "secret for three");
  await waitForEvent(page, "secret for three");
  await page.reload();
  await findMessage(page, "secret for three").getByText(`Cannot be read by ${guest.id}`).waitFor();
  assert.equal(await page.getByText("Cannot be read by").count(), 1);
  await saveScreenshot(page, "keyless-member");
});

test("in a split, an encrypted chat starts with a user who has only logged in", async (context) => {
  const users = await pages.registerUsers(0, 1);
  const partnerPage = await pages.openPage(users[1].serverUrl);
  partnerPage.link.bytesPerSecond = 2_500_000;
  await submitLogin(partnerPage, users[1].id, PASSWORD);
  await waitForDevices(users, users[1], 1);
  const page = await logInOnLan(users[0]);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await startChat(page, users[1].id, true);
  await sendText(page, "secret");
  await waitForEvent(page, "secret");
  pages.cluster.runCommand("heal");
  await clickButton(partnerPage, "Accept");
  await waitForEvent(partnerPage, "secret");
});

test("“Direct message” offers encryption, and an invite says whether its chat is encrypted", async () => {
  const [user, member, stranger] = await pages.registerUsers(0, 0, 0);
  const initialState = [{ type: "m.room.encryption", content: ENCRYPTION_CONTENT }];
  const options = { name: "Ward", invite: [member.id], initial_state: initialState };
  const { room_id: roomId } = await user.callApi("POST", "/createRoom", options);
  await member.callApi("POST", `/join/${roomId}`, {});
  const page = await logInOnLan(user);
  const dialog = page.getByRole("dialog");
  await selectRoom(page, "Ward");
  await clickButton(page, "People");
  await clickButton(findPerson(page, member), "Direct message");
  assert.ok(await dialog.getByLabel("Encrypt this chat").isChecked());
  await saveScreenshot(page, "direct-message");
  await clickButton(dialog, "Start chat");
  assert.notEqual(await readOpenRoomId(page), roomId);
  await page.locator("#encrypted-room").waitFor();
  await clickButton(page, "All rooms");
  await searchText(page, getUserName(stranger));
  await page.getByText("Encrypted chats are not searched").waitFor();
  await clickButton(page.locator("#search li", { hasText: stranger.id }), "Direct message");
  assert.ok(!(await dialog.getByLabel("Encrypt this chat").isChecked()));
  await clickButton(dialog, "Start chat");
  await (await logInOnLan(member)).locator(".card").getByText("🔒 Encrypted").waitFor();
  await (await logInOnLan(stranger)).locator(".card").getByText("Not encrypted").waitFor();
});

test("the room list marks a message that waits for keys, also after a reload", async () => {
  const [user, partner] = await pages.registerUsers(0, 1);
  const page = await logInOnLan(user);
  await startChat(page, partner.id, true);
  await sendText(page, "secret");
  await page.getByText("Nobody else can decrypt this yet").waitFor();
  await clickButton(page, "All rooms");
  await page.reload();
  await page.locator("#room-list").getByText("Message waiting").waitFor();
});

for (const [cause, expectedText, breakLibrary] of [
  [
    "its server lacks the library",
    "lacks the encryption library",
    (page) => page.route("**/_weft/crypto/**", (route) => route.fulfill({ status: 404, json: {} })),
  ],
  [
    "the browser has no WebAssembly",
    "Encryption does not work in this browser",
    (page) => page.addInitScript(() => delete globalThis.WebAssembly),
  ],
]) {
  test(`a text and a file wait, and say why, if ${cause}`, async () => {
    const [user] = await pages.registerUsers(0);
    const page = await logInOnLan(user);
    await breakLibrary(page);
    await page.reload();
    const initialState = [{ type: "m.room.encryption", content: ENCRYPTION_CONTENT }];
    const options = { name: "Notes", initial_state: initialState };
    const { room_id: roomId } = await user.callApi("POST", "/createRoom", options);
    await selectRoom(page, "Notes");
    await sendText(page, "secret text");
    await attachFile(page, "secret.txt", "text/plain", Buffer.from("text"));
    for (const text of ["secret text", "secret.txt"]) await findMessage(page, text).getByText(expectedText).waitFor();
    const tab = await page.context().newPage();
    await tab.goto(page.url());
    for (const text of ["secret text", "secret.txt"]) await waitForEvent(tab, text);
    await assertCiphertext(user, roomId, 2);
  });
}

test("a message for a login that has ended beyond a split names the member who cannot read it", async (context) => {
  const { users, userPages, roomId } = await createChat();
  const [senderPage, page] = userPages;
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await clickButton(page, "All rooms");
  await page.getByText("Account", { exact: true }).click();
  await clickButton(page, "Log out");
  await clickButton(page.getByRole("dialog"), "Log out");
  await submitLogin(page, users[1].id, PASSWORD);
  await sendText(senderPage, "secret order");
  await waitForEvent(senderPage, "secret order");
  pages.cluster.runCommand("heal");
  await selectRoom(page, getUserName(users[0]));
  await findMessage(senderPage, "secret order").getByText("held by all").waitFor();
  await findMessage(page, /has no key|secret order/).waitFor();
  await waitForReceiptDelay(page);
  await findMessage(senderPage, "secret order").getByText(`Cannot be read by ${users[1].id}`).waitFor();
  assert.deepEqual(await users[0].fetchReaderCounts(roomId), [0]);
  await sendText(senderPage, "later order");
  await findMessage(page, "later order").waitFor();
  await waitForReceiptDelay(senderPage);
  assert.equal(await findMessage(senderPage, "later order").getByText("Cannot be read by").count(), 0);
  await context.test("expected to fail: the new login reads that message after the heal", async () => {
    const messageCount = await findMessage(page, "secret order").count();
    assertKnownFailure(() => assert.equal(messageCount, 1));
  });
});

test("a password change on another device deletes the drafts and keys", async () => {
  const { users, userPages } = await createChat();
  const [page] = userPages;
  await page.locator("#draft").fill("secret draft");
  const auth = { type: "m.login.password", identifier: { type: "m.id.user", user: users[0].id }, password: PASSWORD };
  await users[0].callApi("POST", "/account/password", { new_password: "battery staple", auth });
  await waitUntil("the login has ended", () => page.getByLabel("User name").isVisible());
  const storedKeys = await page.evaluate(() => Object.keys(localStorage));
  assert.deepEqual(storedKeys, []);
  await waitUntil("no database of the user remains", async () =>
    (await page.evaluate(() => indexedDB.databases())).every(({ name }) => !name.includes(users[0].id)),
  );
});

test("a tab that learns of a password change after a new login deletes nothing", async () => {
  const { users, userPages } = await createChat();
  const [page] = userPages;
  await page.locator("#draft").fill("secret draft");
  // A page gets no storage event for its own write, like a frozen tab for that of another one.
  await page.evaluate(() => {
    const key = Object.keys(localStorage).find((name) => localStorage.getItem(name).includes("access_token"));
    localStorage.setItem(key, `${localStorage.getItem(key)} `);
  });
  const auth = { type: "m.login.password", identifier: { type: "m.id.user", user: users[0].id }, password: PASSWORD };
  await users[0].callApi("POST", "/account/password", { new_password: "battery staple", auth });
  await waitUntil("the login has ended", () => page.getByLabel("User name").isVisible());
  assert.match(await page.evaluate(() => JSON.stringify(localStorage)), /secret draft/);
});

test("each message names the member whose device has no key to claim", async () => {
  const { users, userPages, roomId } = await createChat();
  const [page] = userPages;
  const [guest] = await pages.registerUsers(0);
  await initAsync();
  const machine = await OlmMachine.initialize(new UserId(guest.id), new DeviceId(guest.deviceId));
  const upload = (await machine.outgoingRequests()).find(({ type }) => type === RequestType.KeysUpload);
  await guest.callApi("POST", "/keys/upload", { device_keys: JSON.parse(upload.body).device_keys });
  await users[0].callApi("POST", `/rooms/${roomId}/invite`, { user_id: guest.id });
  await sendText(page, "first secret");
  await findMessage(page, "first secret").getByText(`Cannot be read by ${guest.id}`).waitFor();
  await sendText(page, "second secret");
  await waitForEvent(page, "second secret");
  const text = await findMessage(page, "second secret").and(page.locator("[data-event-id]")).innerText();
  assert.match(text, /Cannot be read by/);
});
