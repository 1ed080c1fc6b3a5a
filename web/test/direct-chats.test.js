import assert from "node:assert/strict";
import { test } from "node:test";

const OWN_ID = "@amal:a.test";
Object.assign(globalThis, {
  localStorage: { getItem: () => JSON.stringify({ user_id: OWN_ID }) },
  addEventListener: () => {},
});
const { DirectChats } = await import("../src/main/model/direct-chats.js");

test("the conversations of all rooms are listed in linear time", () => {
  let readCount = 0;
  const createRoom = (id, creatorId, inviteeId) => ({
    id,
    section: "join",
    joinedCount: 2,
    invitedCount: 0,
    heroIds: [creatorId === OWN_ID ? inviteeId : creatorId],
    isEncrypted: () => false,
    getExplicitName: () => "",
    state: {
      isPrivate: () => ++readCount > 0,
      getEvent: () => ({ sender: creatorId }),
      getContent: () => ({ additional_creators: [inviteeId] }),
    },
  });
  const rooms = Array.from({ length: 1000 }, (_, index) => createRoom(`!b${index}`, OWN_ID, `@sms_${index}:a.test`));
  rooms.push(createRoom("!a", "@sms_7:a.test", OWN_ID));

  const listRooms = new DirectChats(new Map(rooms.map((room) => [room.id, room]))).createRoomLister();

  assert.deepEqual(
    rooms.filter((room) => listRooms(room)[0] !== room).map(({ id }) => id),
    ["!b7"],
  );
  assert.ok(readCount <= 2 * rooms.length, `${readCount} reads of the join rule`);
});
