import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton, DESKTOP, saveScreenshot, waitUntil } from "../fixture.js";
import { findMessage, pages, sendText, startChat } from "../pages.js";

const getDirectPath = (user) => `/user/${user.id}/account_data/m.direct`;
const readOpenRoomId = (page) => page.locator("#draft").evaluate(() => location.hash.slice(1));

async function createDirectRoom(user, ...invitees) {
  const options = { preset: "trusted_private_chat", is_direct: true, invite: invitees.map(({ id }) => id) };
  return (await user.callApi("POST", "/createRoom", options)).room_id;
}

test("a chat warns that its invite has reached nobody", async (context) => {
  const [user, remote] = await pages.registerUsers(0, 1);
  const page = await pages.logInUser(user);
  const checkWarning = async (userId, expectedText) => {
    await page.goto("about:blank");
    await page.goto(page.link.url);
    await startChat(page, userId);
    await sendText(page, "hello");
    await findMessage(page, "hello").getByText("Remove").waitFor();
    await page.reload();
    await page.locator("#undelivered-invite", { hasText: userId }).getByText(expectedText).waitFor();
    await findMessage(page, "hello").getByText("Saved").waitFor();
    assert.equal(await page.locator(".delivered").count(), 0);
  };
  await checkWarning("@nobody:mistyped.test", "no server of this name is known");
  await checkWarning(`@nobody:${pages.cluster.servers[1].name}`, "no such account");
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await checkWarning(remote.id, "not delivered yet");
  pages.cluster.runCommand("heal");
  await page.locator("#undelivered-invite").waitFor({ state: "detached" });
});

test("a direct message never opens a room with a third person, whether joined or offered", async () => {
  const [user, partner, third] = await pages.registerUsers(0, 0, 0);
  const joinedId = await createDirectRoom(user, partner, third);
  await user.callApi("PUT", getDirectPath(user), { [partner.id]: [joinedId] });
  for (const member of [partner, third]) await member.callApi("POST", `/join/${joinedId}`, {});
  await createDirectRoom(partner, user, third);
  const page = await pages.logInUser(user);
  await startChat(page, partner.id);
  const { chunk } = await user.callApi("GET", `/rooms/${await readOpenRoomId(page)}/members`);
  assert.deepEqual(chunk.map((event) => event.state_key).sort(), [user.id, partner.id].sort());
});

function dropCreationResponse(page) {
  return page.route("**/createRoom", (route) => route.fetch().then(() => route.abort()), { times: 1 });
}

test("a lost response does not make a later direct message open a room that a third person has joined", async () => {
  const [user, partner, third] = await pages.registerUsers(0, 0, 0);
  const page = await pages.logInUser(user);
  await dropCreationResponse(page);
  await startChat(page, partner.id);
  await page.locator("form .error").waitFor();
  const [sharedId] = (await user.callApi("GET", "/joined_rooms")).joined_rooms;
  await user.callApi("POST", `/rooms/${sharedId}/invite`, { user_id: third.id });
  await third.callApi("POST", `/join/${sharedId}`, {});
  await clickButton(page, "Start chat");
  assert.notEqual(await readOpenRoomId(page), sharedId);
});

test("a lost response does not make a later creation open a room that is in use", async () => {
  const [user, member] = await pages.registerUsers(0, 0);
  const page = await pages.logInUser(user);
  await dropCreationResponse(page);
  await page.getByText("Create a room").click();
  await page.getByLabel("Room name").fill("Ward");
  await clickButton(page, "Create");
  await page.locator("form .error").waitFor();
  const [sharedId] = (await user.callApi("GET", "/joined_rooms")).joined_rooms;
  await user.callApi("POST", `/rooms/${sharedId}/invite`, { user_id: member.id });
  await clickButton(page, "Create");
  assert.notEqual(await readOpenRoomId(page), sharedId);
});

test("across a split, an unanswered invite does not block a direct message", async (context) => {
  const [user, partner] = await pages.registerUsers(0, 1);
  await createDirectRoom(partner, user);
  const page = await pages.logInUser(user);
  await page.getByText("Invite from").waitFor();
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await startChat(page, partner.id);
  await sendText(page, "hello");
  await findMessage(page, "hello").getByText("Saved").waitFor();
});

test("before the first sync, a direct message opens the existing chat and m.direct keeps its entries", async () => {
  const [user, partner, stranger] = await pages.registerUsers(0, 0, 0);
  const roomId = await createDirectRoom(user, partner);
  const content = { [partner.id]: [roomId], "@other:elsewhere.test": ["!other"] };
  await user.callApi("PUT", getDirectPath(user), content);
  const page = await pages.logInUser(user);
  await page.route(/\/sync\?(?!.*since=)/, (route) => sleep(3000).then(() => route.continue()));
  await page.reload();
  await startChat(page, partner.id);
  assert.equal(await readOpenRoomId(page), roomId);
  await clickButton(page, "All rooms");
  await page.reload();
  await startChat(page, stranger.id);
  const expected = { ...content, [stranger.id]: [await readOpenRoomId(page)] };
  const readContent = () => user.callApi("GET", getDirectPath(user));
  await waitUntil("m.direct has the new room", async () => stranger.id in (await readContent()));
  assert.deepEqual(await readContent(), expected);
});

test("a chat says why nobody else can read it", async () => {
  const [user, partner] = await pages.registerUsers(0, 1);
  const page = await pages.logInUser(user);
  await startChat(page, partner.id);
  const roomId = await readOpenRoomId(page);
  const banner = page.locator("#no-readers");
  await banner.getByText("has not accepted the invite").waitFor();
  await partner.waitForInvite(roomId);
  await partner.callApi("POST", `/rooms/${roomId}/leave`, {});
  await banner.getByText("declined the invite").waitFor();
  await user.callApi("POST", `/rooms/${roomId}/invite`, { user_id: partner.id });
  await partner.waitForInvite(roomId);
  await partner.callApi("POST", `/join/${roomId}`, {});
  await user.waitForMembership(roomId, partner, "join");
  await banner.waitFor({ state: "detached" });
  await partner.callApi("POST", `/rooms/${roomId}/leave`, {});
  await banner.getByText("no longer in this chat").waitFor();
});

test("a guest does not read the earlier messages of a direct chat, or the inviter is asked first", async () => {
  const [user, partner, guest] = await pages.registerUsers(0, 0, 0);
  const page = await pages.logInUser(user);
  await startChat(page, partner.id);
  const roomId = await readOpenRoomId(page);
  await user.sendText(roomId, "private");
  await partner.callApi("POST", `/join/${roomId}`, {});
  await partner.callApi("POST", `/rooms/${roomId}/invite`, { user_id: guest.id });
  await guest.callApi("POST", `/join/${roomId}`, {});
  await user.sendText(roomId, "welcome");
  assert.deepEqual(await partner.readBodies(roomId), ["private", "welcome"]);
  assert.deepEqual(await guest.readBodies(roomId), ["welcome"]);

  const sharedId = await createDirectRoom(user, guest);
  await page.goto(`${page.link.url}#${sharedId}`);
  await page.locator("#no-readers").waitFor();
  await clickButton(page, "People");
  await page.getByLabel("Invite a person").fill(partner.id);
  await clickButton(page, "Invite");
  await page.getByRole("dialog").getByText("read all earlier messages").waitFor();
  assert.equal(await user.readMembership(sharedId, partner), undefined);
});

test("an invite that is accepted in a split completes after the heal, also after a reload", async (context) => {
  const [user, partner] = await pages.registerUsers(0, 1);
  const roomId = await createDirectRoom(partner, user);
  const page = await pages.logInUser(user);
  await page.getByText("Invite from").waitFor();
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await clickButton(page, "Accept");
  await page.getByText("No server of this room is reachable").waitFor();
  await page.reload();
  pages.cluster.runCommand("heal");
  await partner.waitForMembership(roomId, user, "join");
  await page.locator("#room-list .room").waitFor();
  assert.equal(await page.locator("#room-list .error").count(), 0);
});

test("an acceptance of an invite that ended while the page was closed does not apply to a later invite", async () => {
  const [user, partner] = await pages.registerUsers(0, 0);
  const { room_id: roomId } = await partner.callApi("POST", "/createRoom", { invite: [user.id] });
  const page = await pages.logInUser(user);
  await page.route("**/join/**", (route) => route.fulfill({ status: 502, json: { errcode: "M_UNKNOWN" } }));
  await clickButton(page, "Accept");
  await page.getByText("No server of this room is reachable").waitFor();
  await page.goto("about:blank");
  await page.unroute("**/join/**");
  await partner.callApi("POST", `/rooms/${roomId}/kick`, { user_id: user.id });
  await user.callApi("POST", "/createRoom", { name: "Marker" });
  await page.goto(page.link.url);
  await page.locator("#room-list").getByText("Marker").waitFor();
  await page.getByRole("button", { name: "Accept" }).waitFor({ state: "detached" });

  await partner.callApi("POST", `/rooms/${roomId}/invite`, { user_id: user.id });
  await user.callApi("POST", "/createRoom", { name: "Later" });
  await page.locator("#room-list").getByText("Later").waitFor();

  await clickButton(page, "Decline");
  await partner.waitForMembership(roomId, user, "leave");
});

test("a direct message opens the replacement of an upgraded chat", async () => {
  const [user, partner] = await pages.registerUsers(0, 0);
  const roomId = await createDirectRoom(user, partner);
  await user.callApi("PUT", getDirectPath(user), { [partner.id]: [roomId] });
  await partner.callApi("POST", `/join/${roomId}`, {});
  const upgrade = await user.callApi("POST", `/rooms/${roomId}/upgrade`, { new_version: "org.dunmore.weft.3" });
  await user.waitForMembership(upgrade.replacement_room, partner, "join");
  const page = await pages.logInUser(user);

  await startChat(page, partner.id);

  assert.equal(await readOpenRoomId(page), upgrade.replacement_room);
});

test("two users who start a chat with each other in a split continue in one room", async (context) => {
  const users = await pages.registerUsers(0, 1);
  const userPages = await Promise.all(users.map((user) => pages.logInUser(user, DESKTOP)));
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  for (const [index, page] of userPages.entries()) {
    await startChat(page, users[1 - index].id);
    await sendText(page, `from side ${index}`);
    await findMessage(page, "from side").getByText("Saved").waitFor();
  }
  const roomIds = await Promise.all(userPages.map(readOpenRoomId));
  const stayingIndex = roomIds[0] < roomIds[1] ? 0 : 1;
  const [stayingPage, movingPage] = [userPages[stayingIndex], userPages[1 - stayingIndex]];
  pages.cluster.runCommand("heal");
  for (const [index, user] of users.entries()) await user.waitForMembership(roomIds[index], users[1 - index], "join");

  await clickButton(movingPage.locator(".chat-link", { hasText: "continues in the other room" }), "Open");
  await findMessage(movingPage, `from side ${stayingIndex}`).waitFor();
  await sendText(movingPage, "together");
  await findMessage(stayingPage, "together").waitFor();
  await saveScreenshot(stayingPage, "crossed-chats");
  await clickButton(stayingPage.locator(".chat-link", { hasText: "earlier messages" }), "Open");
  await findMessage(stayingPage, `from side ${1 - stayingIndex}`).waitFor();
  assert.equal(await stayingPage.locator("#draft").count(), 0);
  await waitUntil("one chat is listed", async () => (await movingPage.locator("#room-list li").count()) === 1);
});

test("neither a group's invite nor a chat that the partner has not joined is merged into a direct chat", async () => {
  const [user, partner, third] = await pages.registerUsers(0, 0, 0);
  await createDirectRoom(user, partner);
  const groupId = await createDirectRoom(partner, user, third);
  const crossedId = await createDirectRoom(partner, user);
  const page = await pages.logInUser(user);
  await partner.waitForMembership(crossedId, user, "join");
  await waitUntil("both chats are listed", async () => (await page.locator("#room-list .room").count()) === 2);
  assert.equal(await partner.readMembership(groupId, user), "invite");
});
