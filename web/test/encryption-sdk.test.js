import assert from "node:assert/strict";
import { createCipheriv, createHash, randomBytes } from "node:crypto";
import { test } from "node:test";
import { createClient } from "matrix-js-sdk";
import {
  assertCiphertext,
  downloadFile,
  logInOnLan,
  readOpenRoomId,
  waitForDevices,
  waitForEvent,
} from "./encrypted-chats.js";
import { clickButton, TIMEOUT_MILLIS, waitUntil } from "./fixture.js";
import { attachFile, findMessage, pages, sendText, startChat } from "./pages.js";

// The SDK logs each request through the console.
console.log = console.debug = console.info = console.warn = console.error = () => {};

// A stopped client leaves the timer of its last /sync running, which would keep the process for 80 s.
const startTimer = globalThis.setTimeout;
globalThis.setTimeout = (callback, millis, ...parameters) => {
  const timer = startTimer(callback, millis, ...parameters);
  return millis >= TIMEOUT_MILLIS ? timer.unref() : timer;
};

async function startSdkClient(user, context) {
  const { serverUrl: baseUrl, id: userId, deviceId, accessToken } = user;
  const client = createClient({ baseUrl, userId, deviceId, accessToken });
  await client.initRustCrypto({ useIndexedDB: false });
  await client.startClient({ pollTimeout: 2000 });
  context.after(() => client.stopClient());
  return client;
}

/** Returns the SDK's event whose current body is `body`. */
async function waitForSdkEvent(client, roomId, body) {
  const findEvent = () =>
    client
      .getRoom(roomId)
      ?.getLiveTimeline()
      .getEvents()
      .find((event) => event.getContent().body === body);
  await waitUntil(`the SDK shows "${body}"`, findEvent);
  return findEvent();
}

/** The SDK leaves attachments to its application, so this follows the specification. AES-CTR is its own inverse. */
function applyFileCipher({ key, iv }, bytes) {
  return createCipheriv("aes-256-ctr", Buffer.from(key.k, "base64url"), Buffer.from(iv, "base64")).update(bytes);
}

function encodeBase64(bytes) {
  return bytes.toString("base64").replaceAll("=", "");
}

async function uploadEncryptedFile(client, bytes) {
  const file = {
    v: "v2",
    key: {
      kty: "oct",
      alg: "A256CTR",
      ext: true,
      key_ops: ["encrypt", "decrypt"],
      k: randomBytes(32).toString("base64url"),
    },
    iv: encodeBase64(Buffer.concat([randomBytes(8), Buffer.alloc(8)])),
  };
  const ciphertext = applyFileCipher(file, bytes);
  const { content_uri: url } = await client.uploadContent(ciphertext, { includeFilename: false });
  return { ...file, url, hashes: { sha256: encodeBase64(createHash("sha256").update(ciphertext).digest()) } };
}

test("the page and matrix-js-sdk exchange messages, edits, replies, reactions and files across a split", async (context) => {
  const [user, partner] = await pages.registerUsers(0, 1);
  const client = await startSdkClient(partner, context);
  const page = await logInOnLan(user);
  await startChat(page, partner.id, true);
  const roomId = await readOpenRoomId(page);
  await partner.waitForInvite(roomId);
  await client.joinRoom(roomId);
  await user.waitForMembership(roomId, partner, "join");
  for (const member of [user, partner]) await waitForDevices([user, partner], member, 1);
  await waitUntil("the SDK has the room", () => client.getRoom(roomId)?.getJoinedMemberCount() === 2);
  await waitUntil("the SDK encrypts", () => client.getCrypto().isEncryptionEnabledInRoom(roomId));

  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  const bytes = randomBytes(100_000);
  await sendText(page, "secret of the page");
  await waitForEvent(page, "secret of the page");
  await clickButton(findMessage(page, "secret of the page"), "Edit");
  await sendText(page, "secret page edit");
  await attachFile(page, "secret page.bin", "application/octet-stream", bytes);
  await waitForEvent(page, "secret page.bin");
  const { event_id: originalId } = await client.sendTextMessage(roomId, "secret of the SDK");
  await client.sendMessage(roomId, {
    msgtype: "m.text",
    body: "* secret SDK edit",
    "m.new_content": { msgtype: "m.text", body: "secret SDK edit" },
    "m.relates_to": { rel_type: "m.replace", event_id: originalId },
  });
  const file = await uploadEncryptedFile(client, bytes);
  await client.sendMessage(roomId, { msgtype: "m.file", body: "secret SDK.bin", file });
  await client.sendMessage(roomId, {
    msgtype: "m.file",
    body: "secret damaged.bin",
    file: { ...file, hashes: { sha256: "A".repeat(43) } },
  });
  pages.cluster.runCommand("heal");

  const original = await waitForSdkEvent(client, roomId, "secret page edit");
  const pageFile = (await waitForSdkEvent(client, roomId, "secret page.bin")).getContent().file;
  const ciphertext = Buffer.from(await (await partner.fetchMedia(pageFile.url)).arrayBuffer());
  assert.deepEqual(applyFileCipher(pageFile, ciphertext), bytes);
  assert.deepEqual(await downloadFile(page, "secret SDK.bin"), bytes);
  await clickButton(findMessage(page, "secret damaged.bin"), "Download");
  await page.getByText("This file cannot be decrypted").waitFor();

  await clickButton(page.locator(`[data-event-id="${originalId}"]`, { hasText: "secret SDK edit" }), "Reply");
  await sendText(page, "secret reply");
  assert.equal((await waitForSdkEvent(client, roomId, "secret reply")).replyEventId, originalId);
  await client.sendEvent(roomId, "m.reaction", {
    "m.relates_to": { rel_type: "m.annotation", event_id: original.getId(), key: "✅" },
  });
  await page.locator(`[data-event-id="${original.getId()}"]`).getByText("✅").waitFor();
  await assertCiphertext(user, roomId, 8);
});
