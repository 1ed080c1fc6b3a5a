// Prints, as JSON, the threads that matrix-js-sdk with threadSupport shows after it has replied to each.
// Arguments: the server's URL, a user ID, an access token and a room ID.
import { setTimeout } from "node:timers/promises";
import { createClient } from "matrix-js-sdk";

async function waitUntil(checkCondition: () => unknown): Promise<void> {
  while (!checkCondition()) await setTimeout(20);
}

// The SDK logs through the console, and standard output carries the result.
console.log = console.debug = console.info = console.warn = () => {};

const [baseUrl = "", userId = "", accessToken = "", roomId = ""] = process.argv.slice(2);
const client = createClient({ baseUrl, userId, accessToken, timelineSupport: true });
await client.startClient({ initialSyncLimit: 5, threadSupport: true });
await waitUntil(() => client.isInitialSyncComplete());
const room = client.getRoom(roomId);
if (!room) throw new Error(`the initial sync lacks the room ${roomId}`);
await room.createThreadsTimelineSets();
await room.fetchRoomThreads();

const threads: Record<string, { length: number; bodies: string[] }> = {};
for (const thread of room.getThreads()) {
  await waitUntil(() => thread.initialEventsFetched);
  while (await client.paginateEventTimeline(thread.liveTimeline, { backwards: true, limit: 7 })) {}
  const earlierLength = thread.length;
  const { event_id: replyId } = await client.sendTextMessage(roomId, thread.id, "live reply");
  // After the echo, the SDK drops its pending count, and takes the new one from a request for the root.
  await waitUntil(() => thread.findEventById(replyId)?.status === null && thread.length > earlierLength);
  const messages = thread.events.filter((event) => !event.isRelation("m.replace"));
  threads[thread.id] = { length: thread.length, bodies: messages.map((event) => event.getContent().body) };
}
process.stdout.write(JSON.stringify(threads), () => process.exit(0));
