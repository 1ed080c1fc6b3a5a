import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, saveScreenshot } from "../fixture.js";
import { confirmAction, findMessage, findPerson, pages, sendText } from "../pages.js";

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
