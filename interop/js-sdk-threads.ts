// Prints, as JSON, the threads that matrix-js-sdk with threadSupport shows after it has replied to each.
// Arguments: the server's URL, a user ID, an access token and a room ID.
import { setTimeout } from "node:timers/promises";
import { createClient, ThreadEvent } from "matrix-js-sdk";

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
  // The SDK fetches the root again at its next update. Beside the send, that could overwrite the count with the earlier one.
  await new Promise((resolve) => {
    thread.once(ThreadEvent.Update, resolve);
    thread.addEvents([], false);
  });
  const { event_id: replyId } = await client.sendTextMessage(roomId, thread.id, "live reply");
  await waitUntil(() => thread.findEventById(replyId)?.status === null);
  const messages = thread.events.filter((event) => !event.isRelation("m.replace"));
  threads[thread.id] = { length: thread.length, bodies: messages.map((event) => event.getContent().body) };
}
process.stdout.write(JSON.stringify(threads), () => process.exit(0));
