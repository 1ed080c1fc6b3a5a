import assert from "node:assert/strict";
import { clickButton, INSECURE_HOST, waitUntil } from "./fixture.js";
import { findMessage, pages, startChat } from "./pages.js";

pages.pageHost = INSECURE_HOST;

export const ENCRYPTION_CONTENT = { algorithm: "m.megolm.v1.aes-sha2" };

/** Logs in on a link of 20 Mbit/s, on which the library takes under a second. */
export async function logInOnLan(user, device) {
  const page = await pages.logInUser(user, device);
  page.link.bytesPerSecond = 2_500_000;
  return page;
}

export function readOpenRoomId(page) {
  return page.locator("#draft").evaluate(() => location.hash.slice(1));
}

/** Returns the pages of two new users of different servers, who have joined an encrypted chat. */
export async function createChat() {
  const users = await pages.registerUsers(0, 1);
  const userPages = await Promise.all(users.map((user) => logInOnLan(user)));
  await startChat(userPages[0], users[1].id, true);
  const roomId = await readOpenRoomId(userPages[0]);
  await clickButton(userPages[1], "Accept");
  await users[0].waitForMembership(roomId, users[1], "join");
  for (const user of users) await waitForDevices(users, user, 1);
  return { users, userPages, roomId };
}

export async function waitForDevices(observers, user, expectedCount) {
  for (const observer of observers) {
    await waitUntil(`${observer.id} gets ${expectedCount} devices of ${user.id}`, async () => {
      const response = await observer.callApi("POST", "/keys/query", { device_keys: { [user.id]: [] } });
      return Object.keys(response.device_keys[user.id] ?? {}).length === expectedCount;
    });
  }
}

/** Waits until the page shows `text` in an event that its server has stored. */
export function waitForEvent(page, text) {
  return findMessage(page, text).and(page.locator("[data-event-id]")).first().waitFor();
}

export async function readEvents(user, roomId) {
  const { chunk } = await user.callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=1000`);
  return chunk.filter((event) => event.state_key === undefined).reverse();
}

/** Asserts that the server has `expectedCount` encrypted events, and none with the word "secret". */
export async function assertCiphertext(user, roomId, expectedCount) {
  const events = (await readEvents(user, roomId)).filter(({ type }) => type !== "m.reaction");
  assert.deepEqual(
    events.map(({ type }) => type),
    Array(expectedCount).fill("m.room.encrypted"),
  );
  assert.doesNotMatch(JSON.stringify(events), /secret/);
}

export async function downloadFile(page, text) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    clickButton(findMessage(page, text), "Download"),
  ]);
  return Buffer.concat(await (await download.createReadStream()).toArray());
}
