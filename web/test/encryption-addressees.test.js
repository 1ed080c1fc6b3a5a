import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createChat, ENCRYPTION_CONTENT, logInOnLan, waitForDevices, waitForEvent } from "./encrypted-chats.js";
import { clickButton, PASSWORD, submitLogin, waitUntil } from "./fixture.js";
import { attachFile, findMessage, getUserName, pages, readTexts, selectRoom, sendText, startChat } from "./pages.js";

/** Exceeds the time in which the page takes a message's addressees from its server. */
const MEMBER_LIST_DELAY_MILLIS = 2500;

/** Returns the text of the confirmation. */
async function logOut(page) {
  if (await page.locator("#close-room").isVisible()) await clickButton(page, "All rooms");
  await page.getByText("Account", { exact: true }).click();
  await clickButton(page, "Log out");
  const text = await page.getByRole("dialog").innerText();
  await clickButton(page.getByRole("dialog"), "Log out");
  return text;
}

/** Returns a new user with keys, who has joined the room, and their page. */
async function addGuest(inviter, roomId) {
  const [guest] = await pages.registerUsers(0);
  const guestPage = await logInOnLan(guest);
  await inviter.callApi("POST", `/rooms/${roomId}/invite`, { user_id: guest.id });
  await clickButton(guestPage, "Accept");
  await inviter.waitForMembership(roomId, guest, "join");
  await waitForDevices([inviter], guest, 1);
  return { guest, guestPage };
}

test("a message that waits for its addressee's keys does not go to a later guest, and delays none for the guest", async () => {
  const { users, userPages, roomId } = await createChat();
  const [senderPage, page] = userPages;
  await logOut(page);
  await waitForDevices(users, users[1], 0);
  await sendText(senderPage, "secret for two");
  await senderPage.getByText("Nobody else can decrypt this yet").waitFor();
  const { guest, guestPage } = await addGuest(users[0], roomId);
  await senderPage.reload();
  await sendText(senderPage, "hello guest");
  await waitForEvent(guestPage, "hello guest");
  await findMessage(senderPage, "secret for two").getByText("Nobody else can decrypt this yet").waitFor();

  await submitLogin(page, users[1].id, PASSWORD);
  await selectRoom(page, getUserName(users[0]));
  await waitForEvent(page, "secret for two");
  await findMessage(guestPage, "has no key").waitFor();
  assert.deepEqual(await readTexts(guestPage), ["hello guest"]);
  await findMessage(senderPage, "secret for two").getByText(`Cannot be read by ${guest.id}: not in the chat`).waitFor();
});

test("a text and a file that were written without a connection do not go to a guest who has joined since", async () => {
  const { users, userPages, roomId } = await createChat();
  const [page, senderPage] = userPages;
  senderPage.link.setUp(false);
  await sendText(senderPage, "secret text");
  await attachFile(senderPage, "secret.txt", "text/plain", Buffer.from("text"));
  const [{ guest, guestPage }] = await Promise.all([addGuest(users[0], roomId), sleep(MEMBER_LIST_DELAY_MILLIS)]);
  await users[1].waitForMembership(roomId, guest, "join");
  senderPage.link.setUp(true);
  for (const text of ["secret text", "secret.txt"]) await waitForEvent(page, text);
  await sendText(senderPage, "hello guest");
  await waitForEvent(guestPage, "hello guest");
  await waitUntil("two messages lack a key", async () => (await findMessage(guestPage, "has no key").count()) === 2);
  assert.deepEqual(await readTexts(guestPage), ["hello guest"]);
});

test("a member whom the page had not loaded stays an addressee after a join and a new name", async () => {
  const [owner, sender, member, ...heroes] = await pages.registerUsers(...Array(9).fill(0));
  const { room_id: roomId } = await owner.callApi("POST", "/createRoom", {
    name: "Group",
    initial_state: [{ type: "m.room.encryption", content: ENCRYPTION_CONTENT }],
  });
  for (const user of [...heroes, sender]) {
    await owner.callApi("POST", `/rooms/${roomId}/invite`, { user_id: user.id });
    await user.callApi("POST", `/join/${roomId}`, {});
  }
  const memberPage = await pages.openPage(member.serverUrl);
  memberPage.link.bytesPerSecond = 2_500_000;
  await submitLogin(memberPage, member.id, PASSWORD);
  await waitForDevices([owner], member, 1);
  await owner.callApi("POST", `/rooms/${roomId}/invite`, { user_id: member.id });
  await owner.sendText(roomId, "report");
  const senderPage = await logInOnLan(sender);
  await waitForDevices([owner], sender, 1);
  const roomEntry = senderPage.locator("#room-list .room", { hasText: "Group" });
  await roomEntry.waitFor();
  senderPage.link.setUp(false);
  await roomEntry.click();
  await sendText(senderPage, "secret text");

  await clickButton(memberPage, "Accept");
  await owner.waitForMembership(roomId, member, "join");
  await member.callApi("PUT", `/profile/${member.id}/displayname`, { displayname: "Renamed" });
  await sleep(MEMBER_LIST_DELAY_MILLIS);
  senderPage.link.setUp(true);
  await waitForEvent(senderPage, "secret text");
  await waitForEvent(memberPage, "secret text");
});

test("a logout in a split warns a user without an encrypted chat, and the sender learns of the loss", async (context) => {
  const users = await pages.registerUsers(0, 1);
  const page = await pages.openPage(users[1].serverUrl);
  page.link.bytesPerSecond = 2_500_000;
  await submitLogin(page, users[1].id, PASSWORD);
  await waitForDevices(users, users[1], 1);
  const senderPage = await logInOnLan(users[0]);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await startChat(senderPage, users[1].id, true);
  await sendText(senderPage, "secret order");
  await waitForEvent(senderPage, "secret order");
  assert.match(await logOut(page), /messages that have yet to arrive/);
  await submitLogin(page, users[1].id, PASSWORD);
  pages.cluster.runCommand("heal");
  await clickButton(page, "Accept");
  assert.match(await findMessage(page, "has no key").innerText(), /ask the sender to write it again/);
  await findMessage(senderPage, "secret order").getByText(`Cannot be read by ${users[1].id}`).waitFor();
});

test("a logout without a connection reaches the server later, and messages then wait for the next login", async () => {
  const { users, userPages } = await createChat();
  const [senderPage, page] = userPages;
  page.link.setUp(false);
  await logOut(page);
  await page.getByText("This device has forgotten your login").waitFor();
  await page.goto("about:blank");
  await sendText(senderPage, "secret early");
  await waitForEvent(senderPage, "secret early");

  page.link.setUp(true);
  await page.goto(page.link.url);
  await findMessage(senderPage, "secret early").getByText(`Cannot be read by ${users[1].id}`).waitFor();
  await sendText(senderPage, "secret late");
  await senderPage.getByText("Nobody else can decrypt this yet").waitFor();
  await submitLogin(page, users[1].id, PASSWORD);
  await selectRoom(page, getUserName(users[0]));
  await waitForEvent(page, "secret late");
});

test("a chat with a user who does not exist does not say that they must open Weft", async () => {
  const [user, remote] = await pages.registerUsers(0, 1);
  const page = await logInOnLan(user);
  await startChat(page, remote.id.replace("@", "@no"), true);
  await page.getByText("no such account").waitFor();
  await sendText(page, "secret");
  await findMessage(page, "secret").getByText("Not confirmed").waitFor();
  assert.doesNotMatch(await findMessage(page, "secret").innerText(), /must open Weft/);
});
