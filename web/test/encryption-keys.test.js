import assert from "node:assert/strict";
import { test } from "node:test";
import {
  assertCiphertext,
  createChat,
  logInOnLan,
  readEvents,
  waitForDevices,
  waitForEvent,
} from "./encrypted-chats.js";
import { clickButton, PASSWORD, saveScreenshot, submitLogin, waitUntil } from "./fixture.js";
import { findMessage, getUserName, pages, readTexts, selectRoom, sendText } from "./pages.js";

const PASSPHRASE = "twelve or more letters";

async function openTab(page) {
  const tab = await page.context().newPage();
  await tab.goto(page.url());
  return tab;
}

function listKeyStores(page) {
  return page.evaluate(async () =>
    (await indexedDB.databases()).map(({ name }) => name).filter((name) => name.includes("matrix-sdk-crypto")),
  );
}

test("three tabs send and receive at once, and never use a message key twice", async () => {
  const { users, userPages, roomId } = await createChat();
  const tabs = [userPages[0], await openTab(userPages[0]), await openTab(userPages[0]), userPages[1]];
  const roundCount = 4;
  await Promise.all(
    tabs.map(async (tab, index) => {
      for (let round = 0; round < roundCount; round++) {
        await sendText(tab, `secret ${index}-${round}`);
        await waitForEvent(tab, `secret ${index}-${round}`);
      }
    }),
  );
  const messageCount = tabs.length * roundCount;
  for (const tab of tabs)
    await waitUntil("all is decrypted", async () => new Set(await readTexts(tab)).size === messageCount);
  await assertCiphertext(users[0], roomId, messageCount);
  // The third byte of a Megolm message is its index, up to 127.
  const keyIds = (await readEvents(users[0], roomId)).map(
    ({ content }) => `${content.session_id} ${Buffer.from(content.ciphertext, "base64")[2]}`,
  );
  assert.equal(new Set(keyIds).size, messageCount);
});

test("a member whom a key query omits gets the room key on a device that is new to the page", async () => {
  const { users, userPages } = await createChat();
  const [page] = userPages;
  await sendText(page, "secret first");
  await waitForEvent(page, "secret first");
  const url = page.url();
  await page.goto("about:blank");
  const newPage = await logInOnLan(users[1]);
  await waitForDevices(users, users[1], 2);
  // Like a server at its size limit, this answers only for the sender if a query names both members.
  await page.route("**/keys/query", (route) => {
    const { device_keys: deviceIdsByUser } = route.request().postDataJSON();
    if (users[0].id in deviceIdsByUser) delete deviceIdsByUser[users[1].id];
    return route.continue({ postData: JSON.stringify({ device_keys: deviceIdsByUser }) });
  });
  await page.goto(url);
  await sendText(page, "secret second");
  await selectRoom(newPage, getUserName(users[0]));
  await findMessage(newPage, "secret second").waitFor();
});

test("a tab that is closed while it has the keys open does not block the others", async () => {
  const { userPages } = await createChat();
  const [page, readerPage] = userPages;
  await page.route("**/sendToDevice/**", () => {});
  await Promise.all([page.waitForRequest("**/sendToDevice/**"), sendText(page, "secret first")]);
  const tab = await openTab(page);
  await sendText(tab, "secret second");
  await page.close();
  await waitUntil(
    "both are decrypted",
    async () => (await readTexts(readerPage)).join() === "secret first,secret second",
  );
});

test("a logout warns and deletes the keys in every tab, and a key file restores the history", async () => {
  const { users, userPages } = await createChat();
  const [page, partnerPage] = userPages;
  await sendText(partnerPage, "secret old");
  await waitForEvent(page, "secret old");
  await clickButton(page, "All rooms");
  await page.getByText("Encryption keys").click();
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Export keys")]);
  await saveScreenshot(page, "encryption-keys");
  const tab = await openTab(page);
  await selectRoom(tab, users[1].id.slice(1).split(":")[0]);
  await waitForEvent(tab, "secret old");
  assert.notDeepEqual(await listKeyStores(page), []);
  await page.getByText("Account", { exact: true }).click();
  await clickButton(page, "Log out");
  await page.getByRole("dialog").getByText("You cannot read your encrypted messages").waitFor();
  await clickButton(page.getByRole("dialog"), "Log out");
  await tab.getByLabel("User name").waitFor();
  await waitUntil("the key stores are deleted", async () => (await listKeyStores(page)).length === 0);
  await waitUntil("nothing is stored", () => page.evaluate(() => localStorage.length === 0));

  await waitForDevices(users, users[0], 0);
  await sendText(partnerPage, "secret new");
  await partnerPage.getByText("Nobody else can decrypt this yet").waitFor();
  await submitLogin(page, users[0].id, PASSWORD);
  await waitForEvent(tab, "secret new");
  await findMessage(tab, "has no key").waitFor();
  await page.getByText("Encryption keys").click();
  await page.getByLabel("Key file").setInputFiles(await download.path());
  for (const [passphrase, expectedText] of [
    ["wrong", "The passphrase is wrong"],
    [PASSPHRASE, "Imported keys: 1"],
  ]) {
    await page.getByLabel("Passphrase of the file").fill(passphrase);
    await clickButton(page, "Import keys");
    await page.getByText(expectedText).waitFor();
  }
  await waitForEvent(tab, "secret old");
});

test("after an expired login, the history stays readable and a queued message is sent encrypted", async () => {
  const { users, userPages, roomId } = await createChat();
  const [page, partnerPage] = userPages;
  await sendText(partnerPage, "secret old");
  await waitForEvent(page, "secret old");
  const earlierStores = await listKeyStores(page);
  page.link.setUp(false);
  await sendText(page, "secret queued");
  await users[0].callApi("POST", "/logout/all", {});
  page.link.setUp(true);
  await submitLogin(page, users[0].id, PASSWORD);
  await waitForEvent(page, "secret old");
  await waitForEvent(partnerPage, "secret queued");
  await assertCiphertext(users[1], roomId, 2);
  await waitUntil(
    "the earlier store is deleted",
    async () => !(await listKeyStores(page)).some((name) => earlierStores.includes(name)),
  );
});

test("a room key that an expired login had received without the library decrypts after the next login", async () => {
  const { users, userPages } = await createChat();
  const [page, partnerPage] = userPages;
  await page.route("**/_weft/crypto/**", (route) => route.abort());
  await page.reload();
  await sendText(partnerPage, "secret pending");
  await page.waitForFunction(() => Object.values(localStorage).some((value) => value.includes("m.olm.v1")));
  await users[0].callApi("POST", "/logout/all", {});
  await page.getByLabel("User name").waitFor();
  await page.unrouteAll();
  await submitLogin(page, users[0].id, PASSWORD);
  await waitForEvent(page, "secret pending");
});

test("a page whose key store is deleted asks for a new login, and then writes again", async () => {
  const { users, userPages } = await createChat();
  const [page, partnerPage] = userPages;
  const [url, names] = [page.url(), await listKeyStores(page)];
  await page.goto(`${page.link.url}/_matrix/client/versions`);
  for (const name of names)
    await page.evaluate(
      (name) => new Promise((onsuccess) => Object.assign(indexedDB.deleteDatabase(name), { onsuccess })).then(() => {}),
      name,
    );
  await page.goto(url);
  await page.getByText("has deleted your encryption keys").waitFor();
  await submitLogin(page, users[0].id, PASSWORD);
  await sendText(page, "secret again");
  await waitForEvent(partnerPage, "secret again");
});

test("a room key that is sent while the page is closed and its server restarts is not lost", async () => {
  const { users, userPages } = await createChat();
  const [senderPage, page] = userPages;
  const url = page.url();
  await page.goto("about:blank");
  pages.cluster.runCommand("kill", "1");
  await sendText(senderPage, "secret offline");
  await waitForEvent(senderPage, "secret offline");
  pages.cluster.runCommand("start", "1");
  await waitUntil("the server answers", () => users[1].callApi("GET", "/joined_rooms").catch(() => false));
  // The sync confirms the key to the server while the library is unavailable.
  await page.route("**/_weft/crypto/**", (route) => route.abort());
  await page.goto(url);
  await findMessage(page, "Preparing to decrypt").waitFor();
  await page.waitForFunction(() => Object.values(localStorage).some((value) => value.includes("m.olm.v1")));
  await page.unrouteAll();
  await page.reload();
  await waitForEvent(page, "secret offline");
});

test("malformed to-device messages block no later room key", async () => {
  const { users, userPages } = await createChat();
  const nestedValue = JSON.parse(`${"[".repeat(30)}${"]".repeat(30)}`);
  const request = { from_device: "ABSENT", methods: ["m.sas.v1"], timestamp: Date.now(), transaction_id: "1" };
  const contents = [{}, { algorithm: "m.olm.v1.curve25519-aes-sha2", ciphertext: 1 }, { nestedValue }, request];
  for (const type of ["m.room.encrypted", "m.room_key", "m.room_key_request", "m.key.verification.request"]) {
    for (const [index, content] of contents.entries())
      await users[0].callApi("PUT", `/sendToDevice/${type}/${index}`, {
        messages: { [users[1].id]: { "*": content } },
      });
  }
  for (const [index, page] of userPages.entries()) {
    await sendText(page, `secret ${index}`);
    await waitForEvent(userPages[1 - index], `secret ${index}`);
  }
});
