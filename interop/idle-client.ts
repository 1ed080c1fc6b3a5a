// Starts matrix-js-sdk as Element Web does, with Rust cryptography, and prints one JSON report for test_idle_client.py.
// Arguments: the server's URL, the user's ID, the device's ID and the access token.
import { setTimeout } from "node:timers/promises";
import { ClientEvent, createClient, SyncState } from "matrix-js-sdk";

const SYNC_COUNT = 10;
const IDLE_MILLIS = 2000;

// The SDK logs through the console, and standard output carries the report.
console.log = console.debug = console.info = console.warn = () => {};

const [baseUrl = "", userId, deviceId, accessToken] = process.argv.slice(2);
const requestPaths: string[] = [];
const fetchFn: typeof fetch = (url, options) => {
  requestPaths.push(new URL(url.toString()).pathname);
  return fetch(url, options);
};
const client = createClient({ baseUrl, userId, deviceId, accessToken, fetchFn });
await client.initRustCrypto({ useIndexedDB: false });
const waitForSync = (): Promise<void> =>
  new Promise((resolve) => client.on(ClientEvent.Sync, (state) => state === SyncState.Syncing && resolve()));
client.setMaxListeners(0);
await Promise.all([waitForSync(), client.startClient({ threadSupport: true, lazyLoadMembers: true })]);
await client.getCrypto()?.userHasCrossSigningKeys();
// Each sync response makes the cryptography module send its pending requests.
for (let order = 0; order < SYNC_COUNT; order++) {
  await Promise.all([waitForSync(), client.setRoomTag(client.getRooms()[0]?.roomId ?? "", "m.favourite", { order })]);
}
await setTimeout(IDLE_MILLIS);

const messages = client
  .getRooms()
  .flatMap((room) => room.getLiveTimeline().getEvents())
  .filter((event) => event.getType() === "m.room.message");
const alerts = messages.map((event) => {
  const actions = client.getPushActionsForEvent(event);
  return { body: event.getContent().body, notify: !!actions?.notify, highlight: !!actions?.tweaks?.highlight };
});
process.stdout.write(JSON.stringify({ requestPaths, alerts }), () => process.exit(0));
