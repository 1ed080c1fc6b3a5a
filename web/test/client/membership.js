import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, waitUntil } from "../fixture.js";
import { confirmAction, findMessage, findPerson, pages, selectRoom } from "../pages.js";

function changeMembership(sender, roomId, action, target) {
  return sender.callApi("POST", `/rooms/${roomId}/${action}`, { user_id: target.id });
}

async function setLevel(owner, roomId, user, level) {
  const path = `/rooms/${roomId}/state/m.room.power_levels`;
  const levels = await owner.callApi("GET", path);
  await owner.callApi("PUT", path, { ...levels, users: { ...levels.users, [user.id]: level } });
}

async function promoteUser(owner, roomId, user) {
  await setLevel(owner, roomId, user, 50);
  await waitUntil(`${user.id} is a moderator on their server`, async () => {
    return (await user.callApi("GET", `/rooms/${roomId}/state/m.room.power_levels`)).users[user.id] === 50;
  });
}

for (const [serverIndex, location] of ["the same server", "another server"].entries()) {
  test(`an unban ends the notice of the ban for a user of ${location}`, async () => {
    const [owner, user] = await pages.registerUsers(0, serverIndex);
    const roomId = await owner.createRoom("Unban", user);
    const page = await pages.openRoom(user, "Unban");
    await changeMembership(owner, roomId, "ban", user);
    await page.locator("#removal").getByText("banned you").waitFor();
    await changeMembership(owner, roomId, "unban", user);
    await page.getByText("Your ban from Unban is lifted").waitFor();
    const laterPage = await pages.openRoom(user, "Unban");
    await laterPage.getByText("Your ban from Unban is lifted").waitFor();
  });

  test(`a withdrawn invite disappears for a user of ${location}`, async () => {
    const [owner, user] = await pages.registerUsers(0, serverIndex);
    const roomId = await owner.createRoom("Withdrawn");
    await changeMembership(owner, roomId, "invite", user);
    const page = await pages.logInUser(user);
    await page.getByText("Invite from").waitFor();
    await changeMembership(owner, roomId, "kick", user);
    await page.getByText("You are in no room yet.").waitFor();
    await page.reload();
    await page.getByText("You are in no room yet.").waitFor();
  });
}

test("a heal that cancels a ban and an invite says so, and keeps the invitee's draft", async (context) => {
  const [owner, member, moderator, invitee] = await pages.registerUsers(0, 0, 1, 1);
  const roomId = await owner.createRoom("Canceled", member, moderator);
  await owner.callApi("PUT", `/rooms/${roomId}/state/m.room.join_rules`, { join_rule: "invite" });
  await changeMembership(owner, roomId, "ban", { id: "@former:elsewhere.test" });
  await changeMembership(owner, roomId, "unban", { id: "@former:elsewhere.test" });
  await promoteUser(owner, roomId, moderator);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await changeMembership(owner, roomId, "ban", moderator);
  await changeMembership(moderator, roomId, "ban", member);
  await changeMembership(moderator, roomId, "invite", invitee);
  await invitee.callApi("POST", `/join/${roomId}`, {});
  const inviteePage = await pages.openRoom(invitee, "Canceled");
  await inviteePage.locator("#draft").fill("half a report");
  const openPage = await pages.openRoom(owner, "Canceled");
  pages.cluster.runCommand("heal");

  const checkNotices = async (page) => {
    await page
      .locator(".notice", { hasText: `banned ${member.id}` })
      .getByText("Canceled by")
      .waitFor();
    assert.equal(await page.getByText("Canceled by").count(), 1);
  };
  await checkNotices(openPage);
  await checkNotices(await pages.openRoom(owner, "Canceled"));
  await inviteePage.locator("#removal", { hasText: "half a report" }).getByText("canceled your membership").waitFor();
  await inviteePage.reload();
  await inviteePage.waitForResponse(/since=/);
  await inviteePage.locator("#removal", { hasText: "half a report" }).getByText("canceled your membership").waitFor();
  await clickButton(inviteePage, "Remove from my list");
  await inviteePage.locator("#room-list").getByText("Canceled").waitFor({ state: "detached" });
  await selectRoom(inviteePage, "Server notices");
  await inviteePage.getByText("Your join was canceled").waitFor();
  assert.equal(await inviteePage.locator("#room-list .room").count(), 1);
});

test("a canceled join is reported after a withdrawal, to a former member, and on a page that was closed", async (context) => {
  const [owner, member, withdrawn, former, absent] = await pages.registerUsers(0, 1, 1, 1, 1);
  const [resident] = await pages.registerUsers(1);
  const roomId = await owner.createRoom("Joins", member, resident, former);
  await former.callApi("POST", `/rooms/${roomId}/leave`, {});
  await owner.waitForMembership(roomId, former, "leave");
  await owner.callApi("PUT", `/rooms/${roomId}/state/m.room.join_rules`, { join_rule: "invite" });
  await changeMembership(owner, roomId, "invite", withdrawn);
  await promoteUser(owner, roomId, member);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await changeMembership(owner, roomId, "kick", withdrawn);
  await changeMembership(owner, roomId, "ban", member);
  for (const user of [former, absent]) await changeMembership(member, roomId, "invite", user);
  const joinRoom = async (user) => {
    await user.callApi("POST", `/join/${roomId}`, {});
    return pages.openRoom(user, "Joins");
  };
  const openPages = [await joinRoom(withdrawn), await joinRoom(former)];
  const closedPage = await joinRoom(absent);
  await closedPage.goto("about:blank");
  pages.cluster.runCommand("heal");

  for (const page of openPages) {
    await page.locator("#removal").getByText("canceled your membership").waitFor();
    await page.reload();
    await page.waitForRequest(/since=/);
    await page.locator("#removal").getByText("canceled your membership").waitFor();
  }
  await closedPage.goBack();
  await closedPage.locator("#removal").getByText("no longer lists you").waitFor();
});

test("a kick is not shown as canceled if a seal hides its target's rejoin", async () => {
  const [owner, spammer] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Rejoin", spammer);
  await owner.callApi("PUT", `/rooms/${roomId}/state/org.dunmore.weft.seal/user:${spammer.id}`, { sealed: true });
  await changeMembership(owner, roomId, "kick", spammer);
  await spammer.callApi("POST", `/join/${roomId}`, {});
  await changeMembership(owner, roomId, "ban", spammer);
  const page = await pages.logInUser(owner);
  await Promise.all([page.waitForResponse(/\/event\//), selectRoom(page, "Rejoin")]);
  await page.getByText(`removed ${spammer.id}`).waitFor();
  assert.equal(await page.getByText("Canceled by").count(), 0);
});

test("the banner of an undelivered invite needs no member event of the invitee", async () => {
  const [owner, ...members] = await pages.registerUsers(0, 0, 0, 0, 0, 0, 0);
  const roomId = await owner.createRoom("Banner", ...members);
  await changeMembership(owner, roomId, "invite", { id: "@zero:mistyped.test" });
  await owner.sendText(roomId, "please come");
  const page = await pages.openRoom(owner, "Banner");
  await page.locator("#undelivered-invite", { hasText: "@zero:mistyped.test" }).waitFor();
});

test("an invite and a ban that the page has missed add no room to its list", async () => {
  const [owner, user] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Never seen");
  const page = await pages.logInUser(user);
  await page.getByText("You are in no room yet.").waitFor();
  page.link.setUp(false);
  for (const action of ["invite", "ban"]) await changeMembership(owner, roomId, action, user);
  await user.createRoom("Later");

  page.link.setUp(true);

  await page.locator("#room-list .room", { hasText: "Later" }).waitFor();
  assert.equal(await page.locator("#room-list .room").count(), 1);
});

const KICK_WITH_DRAFT = /removed you from.*half a report/s;
const UNBAN_WITH_DRAFT = /is lifted.*half a report/s;

test("a closed page reports a kick that an invite and its withdrawal have followed", async () => {
  const [owner, user] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Missed", user);
  const page = await pages.openRoom(user, "Missed");
  await page.locator("#draft").fill("half a report");
  await page.goto("about:blank");
  for (const action of ["kick", "invite", "kick"]) await changeMembership(owner, roomId, action, user);
  await page.goBack();
  assert.match(await page.locator("#removal").innerText(), KICK_WITH_DRAFT);
  await reloadAndSync(page);
  assert.match(await page.locator("#removal").innerText(), KICK_WITH_DRAFT);
});

for (const missesKick of [false, true]) {
  test(`a kick notice returns when a shown invite is withdrawn, with missesKick=${missesKick}`, async () => {
    const [owner, user] = await pages.registerUsers(0, 0);
    const roomId = await owner.createRoom("Reinvited", user);
    const page = await pages.openRoom(user, "Reinvited");
    await page.locator("#draft").fill("half a report");
    if (missesKick) await page.goto("about:blank");
    await changeMembership(owner, roomId, "kick", user);
    if (!missesKick) await page.locator("#removal").waitFor();
    await changeMembership(owner, roomId, "invite", user);
    if (missesKick) await page.goBack();
    await page.getByText("Invite from").waitFor();
    await reloadAndSync(page);
    await changeMembership(owner, roomId, "kick", user);
    const expectedNotice = missesKick ? /no longer lists you.*half a report/s : KICK_WITH_DRAFT;
    assert.match(await page.locator("#removal").innerText(), expectedNotice);
    await reloadAndSync(page);
    assert.match(await page.locator("#removal").innerText(), KICK_WITH_DRAFT);
  });
}

for (const missesBan of [false, true]) {
  test(`an unban notice keeps the draft after a withdrawn invite, with missesBan=${missesBan}`, async () => {
    const [owner, user] = await pages.registerUsers(0, 0);
    const roomId = await owner.createRoom("Unbanned", user);
    const page = await pages.openRoom(user, "Unbanned");
    await page.locator("#draft").fill("half a report");
    const steps = missesBan ? [["ban", "unban", "invite"], ["kick"]] : [["ban"], ["unban", "invite", "kick"]];
    for (const actions of steps) {
      await page.goto("about:blank");
      for (const action of actions) await changeMembership(owner, roomId, action, user);
      await Promise.all([page.waitForRequest(/since=/), page.goBack({ waitUntil: "commit" })]);
      await page.locator("#removal").or(page.getByText("Invite from")).first().waitFor();
    }
    await reloadAndSync(page);
    await page.locator("#removal", { hasText: UNBAN_WITH_DRAFT }).waitFor();
  });
}

/** Returns when the page has applied its initial sync. */
async function reloadAndSync(page) {
  await page.reload({ waitUntil: "commit" });
  await page.waitForRequest(/since=/);
}

const UNMERGED_LEVELS_VERSION = "org.dunmore.weft.1";

/** Runs `actions` on a moderator in a split, and returns the level of a user whom the other side has promoted. */
async function moderateDuringPromotion(context, roomName, actions) {
  const [owner, admin, moderator, remoteAdmin, promoted] = await pages.registerUsers(0, 0, 0, 1, 1);
  owner.roomVersion = UNMERGED_LEVELS_VERSION;
  const roomId = await owner.createRoom(roomName, admin, moderator, remoteAdmin, promoted);
  const path = `/rooms/${roomId}/state/m.room.power_levels`;
  const levels = await owner.callApi("GET", path);
  Object.assign(levels.users, { [admin.id]: 100, [remoteAdmin.id]: 100, [moderator.id]: 50 });
  await owner.callApi("PUT", path, levels);
  await waitUntil("the levels arrive", async () => (await remoteAdmin.callApi("GET", path)).users[moderator.id]);
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await promoteUser(remoteAdmin, roomId, promoted);
  await remoteAdmin.sendText(roomId, "promoted");
  const page = await pages.openRoom(admin, roomName);
  await page.locator("#unreachable-summary").waitFor();
  await clickButton(page, "People");
  for (const action of actions) await confirmAction(findPerson(page, moderator), action);
  pages.cluster.runCommand("heal");
  await waitUntil("the heal ends", async () => (await owner.readBodies(roomId)).includes("promoted"));
  return (await owner.callApi("GET", path)).users[promoted.id];
}

test("a ban and an unban of a moderator in a split keep the other side's promotion", async (context) => {
  assert.equal(await moderateDuringPromotion(context, "Split ban", ["Ban", "Unban"]), 50);
});

test("a kick of a moderator in a split keeps the other side's promotion", async (context) => {
  assert.equal(await moderateDuringPromotion(context, "Split kick", ["Kick"]), 50);
});

for (const [condition, statusFields] of Object.entries({
  "a split": { unreachable: [{ server: "camp.test", since_ts: 0 }] },
  "a catch-up": { pending_event_count: 10_000 },
  "a recovery": { recovering: true },
})) {
  test(`a kick demotes nobody if the page notices ${condition} while its dialog is open`, async () => {
    const [owner, moderator] = await pages.registerUsers(0, 0);
    owner.roomVersion = UNMERGED_LEVELS_VERSION;
    const roomId = await owner.createRoom("Open dialog", moderator);
    await promoteUser(owner, roomId, moderator);
    const page = await pages.openRoom(owner, "Open dialog");
    await clickButton(page, "People");
    await clickButton(findPerson(page, moderator), "Kick");
    const dialog = page.getByRole("dialog");
    await dialog.getByText("ends their moderator rights").waitFor();
    const status = await page.evaluate(
      ([path, token]) => fetch(path, { headers: { authorization: `Bearer ${token}` } }).then((body) => body.json()),
      [`/_weft/client/v1/rooms/${roomId}/status`, owner.accessToken],
    );
    await page.route(/\/rooms\/[^/]+\/status$/, (route) => route.fulfill({ json: { ...status, ...statusFields } }));
    await dialog.getByText("Demote them when all servers are reachable").waitFor();
    await clickButton(dialog, "Kick");
    await owner.waitForMembership(roomId, moderator, "leave");
    const { users } = await owner.callApi("GET", `/rooms/${roomId}/state/m.room.power_levels`);
    assert.equal(users[moderator.id], 50);
  });
}

for (const actions of [["ban", "unban"], ["kick"]]) {
  test(`an open page shows a ban that follows ${actions.join(" and ")}`, async () => {
    const [owner, user] = await pages.registerUsers(0, 0);
    const roomId = await owner.createRoom("Second ban", user);
    const page = await pages.openRoom(user, "Second ban");
    await page.goto("about:blank");
    for (const action of actions) await changeMembership(owner, roomId, action, user);
    // The first request for the ban waits, so that the test need not wait for the next one.
    let confirmBan;
    const banPromise = new Promise((resolve) => {
      confirmBan = resolve;
    });
    await page.route(/\/_weft\/.*\/ban$/, (route) => banPromise.then(() => route.continue()));
    await Promise.all([page.waitForRequest(/since=/), page.goBack({ waitUntil: "commit" })]);
    await page.locator("#removal", { hasText: /is lifted|removed you/ }).waitFor();
    await owner.callApi("POST", `/rooms/${roomId}/ban`, { user_id: user.id, reason: "second offense" });
    confirmBan();
    await page.locator("#removal", { hasText: /banned you.*second offense/s }).waitFor();
  });
}

test("the withdrawal of an invite kicks no user who has joined while its dialog is open", async () => {
  const [owner, invitee] = await pages.registerUsers(0, 0);
  const roomId = await owner.createRoom("Late join");
  await changeMembership(owner, roomId, "invite", invitee);
  const page = await pages.openRoom(owner, "Late join");
  await clickButton(page, "People");
  await clickButton(findPerson(page, invitee), "Withdraw invite");
  await invitee.callApi("POST", `/rooms/${roomId}/join`, {});
  await findPerson(page, invitee).getByText("Kick", { exact: true }).waitFor();
  const dialog = page.getByRole("dialog");
  await clickButton(dialog, "Withdraw invite");
  await dialog.getByText("already in the room").waitFor();
  assert.equal((await owner.callApi("GET", `/rooms/${roomId}/state/m.room.member/${invitee.id}`)).membership, "join");
});

test("a kick or an unban demotes a moderator, and one who has left can be demoted", async () => {
  const [owner, kicked, banned, leaver] = await pages.registerUsers(0, 0, 0, 0);
  const roomId = await owner.createRoom("Rights", kicked, banned, leaver);
  for (const user of [kicked, banned, leaver]) await promoteUser(owner, roomId, user);
  await leaver.callApi("POST", `/rooms/${roomId}/leave`, {});
  const page = await pages.openRoom(owner, "Rights");
  await clickButton(page, "Network");
  await page.locator("#unreachable-list").waitFor({ state: "attached" });
  await clickButton(page, "People");
  assert.match(await confirmAction(findPerson(page, kicked), "Kick"), /ends their moderator rights/);
  await confirmAction(findPerson(page, banned), "Ban");
  assert.match(await confirmAction(findPerson(page, banned), "Unban"), /ends their moderator rights/);
  await confirmAction(findPerson(page, leaver), "Demote");
  const { users } = await owner.callApi("GET", `/rooms/${roomId}/state/m.room.power_levels`);
  assert.deepEqual(Object.keys(users), [owner.id]);
});

test("the dialog of a removal says that former members may keep the message", async () => {
  const [owner] = await pages.registerUsers(0);
  await owner.sendText(await owner.createRoom("Copies"), "address");
  const page = await pages.openRoom(owner, "Copies");
  assert.match(await confirmAction(findMessage(page, "address"), "Remove"), /no longer in the room may keep/);
});

test("a moderator is told why an invite fails, and is offered only what the server permits", async () => {
  const [owner, member, moderator] = await pages.registerUsers(0, 0, 1);
  const roomId = await owner.createRoom("Causes", member, moderator);
  await changeMembership(owner, roomId, "ban", { id: "@spammer:elsewhere.test" });
  await promoteUser(owner, roomId, moderator);
  await owner.callApi("POST", `/rooms/${roomId}/leave`, {});
  const page = await pages.openRoom(moderator, "Causes");
  await page.getByText(`${owner.id} left`).waitFor();
  await clickButton(page, "People");
  for (const [userId, expectedText] of [
    [member.id, "already in the room"],
    ["@spammer:elsewhere.test", "must unban them first"],
  ]) {
    await page.getByLabel("Invite a person").fill(userId);
    await clickButton(page, "Invite");
    await page.getByText(expectedText).waitFor();
  }
  const findServer = (name) => page.locator("#server-list li", { hasText: name });
  await findServer("elsewhere.test").getByRole("button", { name: "Seal" }).waitFor();
  assert.deepEqual(await findServer(pages.cluster.servers[0].name).getByRole("button").allTextContents(), []);
  await clickButton(page, "Leave room");
  await page.getByText("your rank cannot appoint another").waitFor();
});
