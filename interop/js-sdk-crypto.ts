// One device of matrix-js-sdk with Rust cryptography. Each input line is a JSON command, and gets one line of JSON.
// Arguments: the server's URL, the user's ID, the device's ID, the access token and optionally "sliding".
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { ClientEvent, createClient, MatrixError, MatrixEvent, SyncState } from "matrix-js-sdk";
import { decodeRecoveryKey } from "matrix-js-sdk/lib/crypto-api/index.js";
import { SlidingSync } from "matrix-js-sdk/lib/sliding-sync.js";

const POLL_MILLIS = 20;
const SYNC_TIMEOUT_MILLIS = 30_000;

// The SDK logs through the console, and standard output carries the results.
console.log = console.debug = console.info = console.warn = console.error = () => {};

const [baseUrl = "", userId = "", deviceId = "", accessToken, syncApi] = process.argv.slice(2);
let recoveryKey = "";
let keyRecipientIds: string[] = [];
const client = createClient({
  fetchFn: (url, options) => {
    if (url.toString().includes("/sendToDevice/m.room.encrypted/")) {
      const messages: Record<string, object> = JSON.parse(String(options?.body)).messages;
      keyRecipientIds.push(...Object.values(messages).flatMap(Object.keys));
    }
    return fetch(url, options);
  },
  baseUrl,
  userId,
  deviceId,
  accessToken,
  cryptoCallbacks: {
    getSecretStorageKey: async ({ keys }) => [Object.keys(keys)[0] ?? "", decodeRecoveryKey(recoveryKey)],
  },
});
await client.initRustCrypto({ useIndexedDB: false });
const cryptoApi = client.getCrypto();
if (!cryptoApi) {
  throw new Error("initRustCrypto() created no cryptography module");
}
const firstSync = new Promise<void>((resolve) =>
  client.on(ClientEvent.Sync, (state) => state === SyncState.Syncing && resolve()),
);
const roomConfig = {
  timeline_limit: 10,
  required_state: [
    ["*", "*"],
    ["m.room.member", "$LAZY"],
    ["m.room.member", "$ME"],
  ],
};
const lists = new Map([["all", { ...roomConfig, ranges: [[0, 19]] }]]);
const slidingSync =
  syncApi === "sliding" ? new SlidingSync(baseUrl, lists, roomConfig, client, SYNC_TIMEOUT_MILLIS) : undefined;
await Promise.all([firstSync, client.startClient({ lazyLoadMembers: true, slidingSync })]);

const commands: Record<string, (...parameters: never[]) => Promise<unknown>> = {
  async sendMessages(roomId: string, memberCount: number, bodies: string[]) {
    while (
      client.getRoom(roomId)?.getInvitedAndJoinedMemberCount() !== memberCount ||
      client.getRoom(roomId)?.getMyMembership() !== "join" ||
      !(await cryptoApi.isEncryptionEnabledInRoom(roomId))
    ) {
      await setTimeout(POLL_MILLIS);
    }
    for (const body of bodies) {
      await client.sendTextMessage(roomId, body);
    }
  },

  /** Returns the event's ID, and the IDs of the devices to which the SDK sent a room key for it. */
  async sendMessage(roomId: string, body: string) {
    keyRecipientIds = [];
    const { event_id: eventId } = await client.sendTextMessage(roomId, body);
    return [eventId, keyRecipientIds];
  },

  /** Returns the IDs of the users and devices for which the SDK would encrypt, or null if it could not send. */
  async listRecipients(roomId: string) {
    client.retryImmediately();
    const room = client.getRoom(roomId);
    if (room?.getMyMembership() !== "join" || !(await cryptoApi.isEncryptionEnabledInRoom(roomId))) {
      return null;
    }
    const userIds = (await room.getEncryptionTargetMembers()).map((member) => member.userId);
    // Like a first send, this queries the server only for the users whom the SDK does not track yet.
    const devicesByUser = await cryptoApi.getUserDeviceInfo(userIds, true);
    return [...userIds, ...[...devicesByUser.values()].flatMap((devices) => [...devices.keys()])];
  },

  /** Returns the HTTP status. A cross-signed device first sends the invitee a file with the room's earlier keys. */
  async inviteUser(roomId: string, inviteeId: string) {
    try {
      await client.invite(roomId, inviteeId);
      return 200;
    } catch (error) {
      if (error instanceof MatrixError) return error.httpStatus;
      throw error;
    }
  },

  async getMembership(roomId: string) {
    client.retryImmediately();
    return client.getRoom(roomId)?.getMyMembership();
  },

  async joinRoom(roomId: string) {
    await client.joinRoom(roomId);
  },

  async createCrossSigningKeys() {
    await cryptoApi.bootstrapCrossSigning({});
  },

  /** Returns what the SDK shows of a room, from its sync responses alone. */
  async describeRoom(roomId: string) {
    const room = client.getRoom(roomId);
    return {
      name: room?.name,
      membership: room?.getMyMembership(),
      tags: Object.keys(room?.tags ?? {}),
      readers: room
        ?.getJoinedMembers()
        .map((member) => member.userId)
        .filter((id) => room.getEventReadUpTo(id, true)),
      bodies: room
        ?.getLiveTimeline()
        .getEvents()
        .flatMap((event) => event.getContent().body ?? [])
        .sort(),
    };
  },

  /** Returns the body of each event, or null if its key has not arrived. */
  async decryptEvents(events: object[]) {
    client.retryImmediately();
    const bodies = [];
    for (const event of events.map((json) => new MatrixEvent(json))) {
      await client.decryptEventIfNeeded(event);
      bodies.push(event.isDecryptionFailure() ? null : event.getContent().body);
    }
    return bodies;
  },

  /** Creates cross-signing keys and a key backup, and returns their recovery key. */
  async createIdentity() {
    const key = await cryptoApi.createRecoveryKeyFromPassphrase();
    recoveryKey = key.encodedPrivateKey ?? "";
    await cryptoApi.bootstrapCrossSigning({});
    await cryptoApi.bootstrapSecretStorage({ createSecretStorageKey: async () => key, setupNewKeyBackup: true });
    return recoveryKey;
  },

  /** Cross-signs this device, and returns the number of room keys in the backup. */
  async recoverIdentity(key: string) {
    recoveryKey = key;
    await cryptoApi.userHasCrossSigningKeys();
    await cryptoApi.bootstrapCrossSigning({});
    await cryptoApi.loadSessionBackupPrivateKeyFromSecretStorage();
    return (await cryptoApi.restoreKeyBackup()).total;
  },

  async isCrossSigned(otherUserId: string, otherDeviceId: string) {
    return (await cryptoApi.getDeviceVerificationStatus(otherUserId, otherDeviceId))?.signedByOwner;
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const [name, ...parameters]: [string, ...never[]] = JSON.parse(line);
  process.stdout.write(`${JSON.stringify((await commands[name]?.(...parameters)) ?? null)}\n`);
}
process.exit(0);
