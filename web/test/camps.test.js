import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { assertCiphertext, readOpenRoomId, waitForDevices, waitForEvent } from "./encrypted-chats.js";
import { clickButton, PASSWORD, saveScreenshot, submitLogin, waitUntil } from "./fixture.js";
import { findMessage, pages, sendText, startChat } from "./pages.js";

const HUB_INDEXES = [0, 1, 2, 3];
const NORTH = 4;
const SOUTH = 5;
/** The names of the servers make it a home of both camps. */
const HOSTILE_HOME = 3;
const MAX_ROUND_COUNT = 3;
const REPEATED_CONTACT_MILLIS = 20_000;

pages.serverCount = 6;
pages.clusterOptions = [
  ...["hub=0-3", `north=${NORTH}`, `south=${SOUTH}`].flatMap((site) => ["--site", site]),
  ...["--hostile", `${HOSTILE_HOME}=withhold`],
];

/** Connects at most one camp to the hub. */
function setOnlineCamp(camp) {
  const offlineCamps = [NORTH, SOUTH].filter((index) => index !== camp).map(String);
  pages.cluster.runCommand("cut", [...HUB_INDEXES, camp ?? []].flat().join(), ...offlineCamps);
}

function fetchAdminPath(index, path) {
  const { admin_url: url, admin_token: token } = pages.cluster.servers[index];
  return fetch(`${url}/_weft/admin/v1${path}`, { headers: { authorization: `Bearer ${token}` } });
}

async function fetchMailboxStatus(index) {
  return (await (await fetchAdminPath(index, "/status")).json()).mailbox;
}

async function waitForHomes(camp) {
  await waitUntil(`server ${camp} has two homes`, async () => (await fetchMailboxStatus(camp)).homes.length >= 2);
  const { homes } = await fetchMailboxStatus(camp);
  return HUB_INDEXES.filter((index) => homes.includes(pages.cluster.servers[index].name));
}

/**
 * Ends the contact of `sender` once an honest home has batches, and connects the other camp until it shows `locator`. The hostile
 * home confirms batches too, so a contact may have ended before the honest one had all of them.
 */
async function deliverBatches(sender, locator) {
  const receiver = sender === NORTH ? SOUTH : NORTH;
  const honestIndexes = HUB_INDEXES.filter((index) => index !== HOSTILE_HOME);
  for (let count = 0; count < MAX_ROUND_COUNT && !(await locator.isVisible()); count++) {
    if (count > 0) {
      setOnlineCamp(sender);
      await sleep(REPEATED_CONTACT_MILLIS);
    } else {
      await waitUntil(`an honest home holds batches for server ${receiver}`, async () => {
        const statuses = await Promise.all(honestIndexes.map(fetchMailboxStatus));
        return statuses.some(({ held }) => pages.cluster.servers[receiver].name in held);
      });
    }
    setOnlineCamp(receiver);
    await locator
      .waitFor({ timeout: REPEATED_CONTACT_MILLIS })
      .catch(() => console.log(`round ${count} did not suffice`));
  }
  assert.ok(await locator.isVisible(), `server ${receiver} lacks ${locator} after ${MAX_ROUND_COUNT} rounds`);
}

/** The page creates the keys of a login that it has made itself. */
async function logInWithKeys(user) {
  const page = await pages.openPage(user.serverUrl);
  page.link.bytesPerSecond = 2_500_000;
  await submitLogin(page, user.id, PASSWORD);
  return page;
}

function waitForLabel(page, text, label) {
  return findMessage(page, text).getByText(label).waitFor();
}

test("camps that are never online together start an encrypted chat, beside a hostile home and a wiped one", async () => {
  const { cluster } = pages;
  const startMillis = Date.now();
  const printStep = (name) => console.log(`${name} at ${Date.now() - startMillis} ms`);
  const [hubUser] = await pages.registerUsers(HOSTILE_HOME);
  writeFileSync(join(cluster.directory, `servers/${HOSTILE_HOME}/start-attacks`), await hubUser.createRoom("Hub"));
  setOnlineCamp(undefined);
  const [northUser, southUser] = await pages.registerUsers(NORTH, SOUTH);
  const [northPage, southPage] = await Promise.all([northUser, southUser].map(logInWithKeys));
  await waitForDevices([southUser], southUser, 1);

  setOnlineCamp(SOUTH);
  const southHomes = await waitForHomes(SOUTH);
  assert.ok(southHomes.includes(HOSTILE_HOME), `the southern homes are ${southHomes}`);
  await waitUntil("an honest home has the southern keys", async () => {
    const { pending_destinations: names } = await fetchMailboxStatus(SOUTH);
    return southHomes.some((index) => !names.includes(cluster.servers[index].name));
  });
  printStep("south has published its keys");

  setOnlineCamp(NORTH);
  const northHomes = await waitForHomes(NORTH);
  assert.ok(northHomes.includes(HOSTILE_HOME), `the northern homes are ${northHomes}`);
  await waitForDevices([northUser], southUser, 1);
  await startChat(northPage, southUser.id, true);
  await sendText(northPage, "secret one");
  await waitForEvent(northPage, "secret one");
  const roomId = await readOpenRoomId(northPage);
  await northPage.getByText("left at the hub until their server connects").waitFor();
  printStep("the invite is at the hub");

  await deliverBatches(NORTH, southPage.getByRole("button", { name: "Accept" }));
  await clickButton(southPage, "Accept");
  await waitForEvent(southPage, "secret one");
  await sendText(southPage, "secret two");
  await waitForLabel(southPage, "secret two", "Saved; left at the hub");
  await saveScreenshot(southPage, "left-at-the-hub");
  printStep("the answer is at the hub");

  await deliverBatches(SOUTH, findMessage(northPage, "secret two"));
  await waitForLabel(northPage, "secret one", "Delivered");
  await sendText(northPage, "secret three");
  await waitForLabel(northPage, "secret three", "Saved; left at the hub");
  assert.doesNotMatch(await findMessage(southPage, "secret two").innerText(), /Delivered/);
  printStep("the third message is at the hub");

  // Only the hostile home still holds the third message.
  setOnlineCamp(undefined);
  const wipedHomes = [...new Set([...northHomes, ...southHomes])].filter((index) => index !== HOSTILE_HOME);
  cluster.runCommand("kill", wipedHomes.join());
  for (const index of wipedHomes) rmSync(cluster.servers[index].data_directory, { recursive: true });
  cluster.runCommand("start", wipedHomes.join());
  setOnlineCamp(NORTH);
  await deliverBatches(NORTH, findMessage(southPage, "secret three"));
  printStep("the third message has arrived");
  assert.doesNotMatch(await findMessage(northPage, "secret three").innerText(), /Delivered/);
  setOnlineCamp(NORTH);
  await waitForLabel(northPage, "secret three", "Delivered");
  printStep("the third message is delivered");

  await assertCiphertext(southUser, roomId, 3);
  assert.equal((await fetchAdminPath(NORTH, `/rooms/${roomId}`)).status, 200);
  for (const index of HUB_INDEXES) assert.equal((await fetchAdminPath(index, `/rooms/${roomId}`)).status, 404);
});
