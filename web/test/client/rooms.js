import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, saveScreenshot, waitUntil } from "../fixture.js";
import { confirmAction, findMessage, findPerson, pages, selectRoom, sendText } from "../pages.js";

const MARKUP = '<img src=x onerror="window.isCompromised=true"><script>window.isCompromised=true</script>';

async function createRoom(page, name, address) {
  await page.getByLabel("Room name").fill(name);
  await page.getByLabel("Public address").fill(address);
  await clickButton(page, "Create");
  await page.getByRole("heading", { name }).waitFor();
  await clickButton(page, "All rooms");
}

test("a blank address makes a private room, and public rooms are found without a server's name", async () => {
  const [owner, neighbor, remote] = await pages.registerUsers(0, 0, 1);
  const page = await pages.logInUser(owner);
  await page.getByText("Create a room").click();
  await createRoom(page, "Secret", " ");
  await createRoom(page, "Hidden", "\u200f\u00a0");
  await createRoom(page, "Fuel depot", "#fuel");
  const { chunk } = await owner.callApi("GET", "/publicRooms");
  assert.deepEqual(
    chunk.map((room) => room.canonical_alias),
    [`#fuel:${pages.cluster.servers[0].name}`],
  );

  const neighborPage = await pages.logInUser(neighbor);
  await neighborPage.getByText("Join a room").click();
  await neighborPage.getByLabel("Room address").fill("water");
  await clickButton(neighborPage, "Join");
  await neighborPage.getByText("Nothing was found at this address.").waitFor();
  neighborPage.link.dropsResponses = true;
  await neighborPage.getByLabel("Room address").fill("fuel");
  await clickButton(neighborPage, "Join");
  await neighborPage.getByText("Joining: ").waitFor();
  await saveScreenshot(neighborPage, "joining");
  neighborPage.link.setUp(true);
  await neighborPage.getByRole("heading", { name: "Fuel depot" }).waitFor();

  const remotePage = await pages.logInUser(remote);
  await remotePage.getByText("Join a room").click();
  await remotePage.getByLabel("Find public rooms").fill("DEPOT");
  await clickButton(remotePage, "Search");
  await clickButton(remotePage.locator("#directory"), "Join");
  await remotePage.getByRole("heading", { name: "Fuel depot" }).waitFor();
});

test("two people share one direct room, and an invite can be withdrawn", async () => {
  const [first, second] = await pages.registerUsers(0, 1);
  const firstPage = await pages.logInUser(first);
  const secondPage = await pages.logInUser(second);
  await firstPage.getByText("Message a person").click();
  await firstPage.getByLabel("Person").fill(second.id.slice(1));
  await clickButton(firstPage, "Start chat");
  await sendText(firstPage, "hello");
  await secondPage.getByText(`Invite from ${first.id}`).waitFor();
  await saveScreenshot(secondPage, "invite");
  await clickButton(secondPage, "Accept");
  await clickButton(secondPage, "People");
  await clickButton(findPerson(secondPage, first), "Direct message");
  await clickButton(secondPage.getByRole("dialog"), "Start chat");
  await findMessage(secondPage, "hello").waitFor();
  assert.equal((await second.callApi("GET", "/joined_rooms")).joined_rooms.length, 1);

  const invitee = { id: "@nobody:mistyped.test" };
  await clickButton(firstPage, "People");
  await firstPage.getByLabel("Invite a person").fill(invitee.id);
  await clickButton(firstPage, "Invite");
  await findPerson(firstPage, invitee).getByText("no server of this name is known").waitFor();
  await confirmAction(findPerson(firstPage, invitee), "Withdraw invite");
  await findPerson(firstPage, invitee).waitFor({ state: "detached" });
});

test("hostile text stays text and stays inside its message", async () => {
  const [reader, writer] = await pages.registerUsers(0, 1);
  const roomId = await writer.createRoom(`Hostile ${MARKUP}`, reader);
  const page = await pages.openRoom(reader, "Hostile");
  await writer.callApi("PUT", `/profile/${writer.id}/displayname`, { displayname: `\u2069\u202e${MARKUP}` });
  const virtualNode = { type: "img", props: { src: "x" }, constructor: null };
  for (const body of [virtualNode, { toString: 1 }, 5, null, ["x"]])
    await writer.sendContent(roomId, { msgtype: "m.text", body });
  await writer.sendText(roomId, "W".repeat(20_000));
  await writer.sendText(roomId, `Z${"\u0301\u0323".repeat(400)} \u202egnp.exe`);
  await writer.sendContent(roomId, {
    msgtype: "m.text",
    body: MARKUP,
    format: "org.matrix.custom.html",
    formatted_body: MARKUP,
  });

  await page.locator("#timeline .text").getByText(MARKUP, { exact: true }).waitFor();
  await saveScreenshot(page, "hostile");
  assert.equal(await page.locator("body img, body script").count(), 0);
  assert.equal(await page.evaluate(() => window.isCompromised), undefined);
  for (const selector of ["html", "#timeline-scroller"]) {
    assert.ok(
      await page.locator(selector).evaluate((element) => element.scrollWidth <= 360),
      `${selector} is wider than the phone`,
    );
  }
  const insertMarkup = page.evaluate((markup) => document.body.insertAdjacentHTML("beforeend", markup), MARKUP);
  await assert.rejects(insertMarkup, /TrustedHTML/);
});

test("a retry after a lost response opens the room that the first request created", async () => {
  const [user] = await pages.registerUsers(0);
  const countRooms = async () => (await user.callApi("GET", "/joined_rooms")).joined_rooms.length;
  const page = await pages.logInUser(user);
  await page.getByText("Create a room").click();
  await page.getByLabel("Room name").fill("Retried");
  await page.getByLabel("Public address").fill("retried");
  page.link.dropsResponses = true;
  await clickButton(page, "Create");
  await waitUntil("the room exists", async () => (await countRooms()) === 1);
  page.link.setUp(false);
  await page.locator("form").getByText("No connection").waitFor();
  page.link.setUp(true);
  await clickButton(page, "Create");
  await page.getByRole("heading", { name: "Retried" }).waitFor();
  assert.equal(await countRooms(), 1);
});

test("a double tap or a double click declines one of several invites", async () => {
  const [owner, user] = await pages.registerUsers(0, 0);
  for (const name of ["A", "B", "C"]) await owner.callApi("POST", "/createRoom", { name, invite: [user.id] });
  const page = await pages.logInUser(user);
  const buttons = page.getByRole("button", { name: "Decline" });
  const box = await buttons.first().boundingBox();
  const point = { x: box.x + box.width / 2, y: box.y + box.height / 2 };
  const devTools = await page.context().newCDPSession(page);
  // Explicit timestamps make it a double tap, however long the machine takes to remove the first invite.
  const sendTap = async (timestamp) => {
    await devTools.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [point], timestamp });
    await devTools.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [], timestamp });
  };
  const startSeconds = Date.now() / 1000;
  await sendTap(startSeconds);
  await buttons.nth(2).waitFor({ state: "detached" });
  await sendTap(startSeconds + 0.4);
  await page.mouse.move(point.x, point.y);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await owner.callApi("POST", "/createRoom", { name: "D", invite: [user.id] });
  await page.getByText("D", { exact: true }).waitFor();
  assert.deepEqual(await page.locator("#room-list bdi").allTextContents(), ["B", "C", "D"]);
});

test("a search for rooms in a split names the server that it could not ask", async (context) => {
  const [user, remote] = await pages.registerUsers(0, 1);
  await user.createRoom("Shared", remote);
  const page = await pages.openRoom(user, "Shared");
  context.after(() => pages.cluster.runCommand("heal"));
  pages.cluster.runCommand("cut", "0", "1");
  await sendText(page, "anyone there?");
  await page.locator("#unreachable-summary").waitFor();
  await waitUntil("the server has recorded the outage", async () => {
    const headers = { authorization: `Bearer ${user.accessToken}` };
    const response = await fetch(`${user.serverUrl}/_weft/client/v1/servers`, { headers });
    return (await response.json()).servers.length === 0;
  });
  await clickButton(page, "All rooms");
  await page.getByText("Join a room").click();
  await page.getByLabel("Find public rooms").fill("no such name");
  await clickButton(page, "Search");
  await page.getByText(`No answer from ${pages.cluster.servers[1].name}`).waitFor();
  assert.equal(await page.getByText("No room found").count(), 0);
});

test("a search for rooms asks a server whose last contact failed", async () => {
  const [user, remote] = await pages.registerUsers(0, 1);
  await remote.callApi("POST", "/createRoom", { name: "Healed", visibility: "public" });
  const page = await pages.logInUser(user);
  const json = { servers: [], unreachable: [pages.cluster.servers[1].name] };
  await page.route("**/_weft/client/v1/servers", (route) => route.fulfill({ json }));
  await page.getByText("Join a room").click();
  await page.getByLabel("Find public rooms").fill("healed");
  await clickButton(page, "Search");
  await page.locator("#directory").getByText("Healed").waitFor();
  assert.equal(await page.getByText("No answer from").count(), 0);
});

test("a write at the storage quota deletes only the largest cached page of events", async () => {
  const [user] = await pages.registerUsers(0);
  const bodiesByName = { Small: "short report", Large: "long report ".repeat(4000), Open: "third report" };
  for (const [name, body] of Object.entries(bodiesByName)) await user.sendText(await user.createRoom(name), body);
  const page = await pages.logInUser(user);
  for (const name of Object.keys(bodiesByName)) {
    await selectRoom(page, name);
    await findMessage(page, "report").waitFor();
  }
  await page.evaluate(() => {
    dispatchEvent(new Event("pagehide"));
    for (let length = 1 << 23; length > 0; length >>= 1) {
      try {
        localStorage.setItem(`filler${length}`, "x".repeat(length));
      } catch {}
    }
  });
  page.link.setUp(false);

  await sendText(page, "unsent text");
  await findMessage(page, "unsent text").waitFor();
  await page.goto("about:blank");
  await page.goto(page.link.url);

  await page.locator("#room-list .room").first().waitFor();
  assert.equal(await page.locator("#room-list .room").count(), 3);
  await selectRoom(page, "Small");
  await findMessage(page, "short report").waitFor();
  await selectRoom(page, "Open");
  await findMessage(page, "unsent text").waitFor();
});

test("the writes of one task at the storage quota read the cache once", async () => {
  const [user] = await pages.registerUsers(0);
  for (const name of ["First", "Second", "Third"]) await user.createRoom(name);
  const page = await pages.logInUser(user);
  await page.goto("about:blank");
  await page.addInitScript((probeKey) => {
    const { getItem, setItem } = Storage.prototype;
    localStorage.setItem(probeKey, "{}");
    globalThis.storageCounts = { refusedWrites: 0, probeReads: 0 };
    const counts = { ...storageCounts };
    const countCall = (name) => {
      counts[name]++;
      queueMicrotask(() => {
        if (counts.refusedWrites > storageCounts.refusedWrites) Object.assign(storageCounts, counts);
        Object.assign(counts, { refusedWrites: 0, probeReads: 0 });
      });
    };
    Storage.prototype.getItem = function (key) {
      if (key === probeKey) countCall("probeReads");
      return getItem.call(this, key);
    };
    Storage.prototype.setItem = function (key, value) {
      if (!key.startsWith("weft.cachedEvents.")) return setItem.call(this, key, value);
      countCall("refusedWrites");
      throw new DOMException("the quota is exceeded", "QuotaExceededError");
    };
  }, `weft.cache.${user.id} probe`);
  await page.goto(page.link.url);

  await waitUntil("one task has written all rooms", () =>
    page.evaluate(() => {
      dispatchEvent(new Event("pagehide"));
      return storageCounts.refusedWrites >= 3;
    }),
  );

  assert.equal(await page.evaluate(() => storageCounts.probeReads), 1);
});

test("a long word is laid out in parts, and keeps its text", async () => {
  const [user] = await pages.registerUsers(0);
  const roomId = await user.createRoom("Words");
  const word = "\u0639\u064e\u{1f4a7}".repeat(1000);
  await user.sendText(roomId, `${word} https://camp.test/${word}`);
  await user.callApi("PUT", `/rooms/${roomId}/state/m.room.topic/`, { topic: word });

  const page = await pages.openRoom(user, "Words");

  assert.equal(await findMessage(page, "camp.test").locator(".text").innerText(), `${word} https://camp.test/${word}`);
  const texts = await page.evaluate(() => {
    const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
    const values = [];
    while (walker.nextNode()) values.push(walker.currentNode.data);
    return values;
  });
  assert.ok((await page.locator("#room-topic").boundingBox()).height < 40, "the topic has one line");
  assert.ok(Math.max(...texts.map((text) => text.length)) < 500);
  assert.ok(texts.every((text) => text.isWellFormed() && !/^\p{M}/u.test(text)));
});
