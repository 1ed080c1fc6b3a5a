import assert from "node:assert/strict";
import { test } from "node:test";
import {
  assertCiphertext,
  ENCRYPTION_CONTENT,
  logInOnLan,
  readEvents,
  waitForDevices,
  waitForEvent,
} from "./encrypted-chats.js";
import { clickButton } from "./fixture.js";
import { pages, selectRoom, sendText } from "./pages.js";

pages.serverCount = 3;

test("a group with a second login reads all after a split and two kills, and a kick replaces the room key", async () => {
  const { cluster } = pages;
  const users = await pages.registerUsers(0, 1, 2);
  const [creator, ...invitees] = users;
  const userPages = await Promise.all([...users, users[1]].map((user) => logInOnLan(user)));
  const { room_id: roomId } = await creator.callApi("POST", "/createRoom", {
    name: "Ward",
    invite: invitees.map(({ id }) => id),
    initial_state: [{ type: "m.room.encryption", content: ENCRYPTION_CONTENT }],
  });
  for (const index of [1, 2]) {
    await clickButton(userPages[index], "Accept");
    for (const user of users.slice(0, index + 1)) await creator.waitForMembership(roomId, user, "join");
  }
  await users[1].waitForMembership(roomId, users[2], "join");
  for (const index of [0, 3]) await selectRoom(userPages[index], "Ward");
  for (const [index, deviceCount] of [1, 2, 1].entries()) await waitForDevices(users, users[index], deviceCount);

  cluster.runCommand("cut", "0,1", "2");
  for (const [index, page] of userPages.entries()) {
    await sendText(page, `secret split ${index}`);
    await waitForEvent(page, `secret split ${index}`);
  }
  for (const index of ["0", "2"]) cluster.runCommand("kill", index);
  for (const [index, page] of userPages.entries()) await sendText(page, `secret queued ${index}`);
  for (const index of ["0", "2"]) cluster.runCommand("start", index);
  cluster.runCommand("heal");
  for (const page of userPages) {
    for (const index of userPages.keys()) {
      await waitForEvent(page, `secret split ${index}`);
      await waitForEvent(page, `secret queued ${index}`);
    }
  }

  await creator.callApi("POST", `/rooms/${roomId}/kick`, { user_id: users[2].id });
  await sendText(userPages[0], "secret after the kick");
  for (const index of [1, 3]) await waitForEvent(userPages[index], "secret after the kick");
  await assertCiphertext(creator, roomId, 9);
  const sessionIds = (await readEvents(creator, roomId)).map(({ content }) => content.session_id);
  assert.ok(!sessionIds.slice(0, -1).includes(sessionIds.at(-1)), "the kicked user has the last room key");
});
