// A matrix-js-sdk client that test_interop.py controls: one JSON request a line in, one JSON response a line out.
// Arguments: the server's URL and a user name to register.
import { createInterface } from "node:readline";
import { ClientEvent, createClient, type MatrixClient, Preset, SyncState } from "matrix-js-sdk";

type Request =
  | { action: "create_room"; invitee: string }
  | { action: "send_message" | "await_message"; room_id: string; body: string }
  | { action: "set_levels"; room_id: string; levels: Record<string, number> }
  | { action: "list_notices" }
  | { action: "join_room" | "read_levels" | "list_timeline" | "list_history" | "page_back"; room_id: string };

const PAGE_SIZE = 7;

async function logIn(baseUrl: string, username: string): Promise<MatrixClient> {
  const password = "interop test password";
  const guest = createClient({ baseUrl });
  await guest.registerRequest({ username, password, auth: { type: "m.login.dummy" } });
  const login = await guest.loginRequest({
    type: "m.login.password",
    identifier: { type: "m.id.user", user: username },
    password,
  });
  return createClient({ baseUrl, accessToken: login.access_token, userId: login.user_id, deviceId: login.device_id });
}

async function startSyncing(client: MatrixClient): Promise<void> {
  const prepared = new Promise<void>((resolve) => {
    client.on(ClientEvent.Sync, (state) => state === SyncState.Prepared && resolve());
  });
  await client.startClient({ initialSyncLimit: PAGE_SIZE, lazyLoadMembers: true });
  await prepared;
}

/** Returns the messages that the SDK holds, as [event ID, body], without local echoes. */
function listTimeline(client: MatrixClient, roomId: string): unknown[][] {
  const events = client.getRoom(roomId)?.getLiveTimeline().getEvents() ?? [];
  return events
    .filter((event) => event.getType() === "m.room.message" && event.status === null)
    .map((event) => [event.getId(), event.getContent().body]);
}

/** Returns the messages that a second client, with no cache, finds by paging back from an initial sync. */
async function listHistory(client: MatrixClient, roomId: string): Promise<unknown[]> {
  const reader = createClient({
    baseUrl: client.baseUrl,
    accessToken: client.getAccessToken() ?? "",
    userId: client.getSafeUserId(),
  });
  await startSyncing(reader);
  const timeline = reader.getRoom(roomId)?.getLiveTimeline();
  while (timeline && (await reader.paginateEventTimeline(timeline, { backwards: true, limit: PAGE_SIZE }))) {}
  reader.stopClient();
  return listTimeline(reader, roomId);
}

async function awaitMessage(client: MatrixClient, roomId: string, expectedBody: string): Promise<unknown[]> {
  while (!listTimeline(client, roomId).some(([, body]) => body === expectedBody)) {
    await new Promise((resolve) => client.once(ClientEvent.Sync, resolve));
  }
  return listTimeline(client, roomId);
}

async function pageBack(client: MatrixClient, roomId: string): Promise<unknown[]> {
  const timeline = client.getRoom(roomId)?.getLiveTimeline();
  if (timeline) await client.paginateEventTimeline(timeline, { backwards: true, limit: PAGE_SIZE });
  return listTimeline(client, roomId);
}

async function handleRequest(client: MatrixClient, request: Request): Promise<unknown> {
  switch (request.action) {
    case "create_room":
      return (await client.createRoom({ preset: Preset.PrivateChat, invite: [request.invitee] })).room_id;
    case "send_message":
      return (await client.sendTextMessage(request.room_id, request.body)).event_id;
    case "await_message":
      return awaitMessage(client, request.room_id, request.body);
    case "join_room":
      return (await client.joinRoom(request.room_id)).roomId;
    case "set_levels":
      // The requests start before any sync, so all of them edit the same document.
      return Promise.all(
        Object.entries(request.levels).map(([userId, level]) => client.setPowerLevel(request.room_id, userId, level)),
      );
    case "read_levels": {
      const event = client.getRoom(request.room_id)?.currentState.getStateEvents("m.room.power_levels", "");
      return event?.getContent().users ?? {};
    }
    case "list_notices":
      return client
        .getRooms()
        .filter((room) => room.tags["m.server_notice"])
        .flatMap((room) => listTimeline(client, room.roomId));
    case "page_back":
      return pageBack(client, request.room_id);
    case "list_timeline":
      return listTimeline(client, request.room_id);
    case "list_history":
      return listHistory(client, request.room_id);
  }
}

// The SDK logs through the console, and standard output carries the responses.
console.log = console.debug = console.info = () => {};

const [baseUrl = "", username = ""] = process.argv.slice(2);
const client = await logIn(baseUrl, username);
await startSyncing(client);
for await (const line of createInterface({ input: process.stdin })) {
  process.stdout.write(`${JSON.stringify(await handleRequest(client, JSON.parse(line)))}\n`);
}
process.exit(0);
