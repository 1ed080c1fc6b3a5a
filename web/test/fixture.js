import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const PASSWORD = "correct horse";
export const PHONE = { viewport: { width: 360, height: 720 }, isMobile: true, hasTouch: true };
export const DESKTOP = { viewport: { width: 1100, height: 720 } };
export const TIMEOUT_MILLIS = 60_000;
/** Unlike a loopback address, this name is no secure context, like a server on a LAN without HTTPS. */
export const INSECURE_HOST = "camp.test";

const ROOT_DIRECTORY = join(import.meta.dirname, "../..");
export const WEFT_COMMAND = join(ROOT_DIRECTORY, "weft");
const SCREENSHOT_DIRECTORY = join(ROOT_DIRECTORY, "build/screenshots");

/** Real server processes behind a firewall that the test controls. */
export class Cluster {
  constructor(serverCount, options = []) {
    this.directory = mkdtempSync(join(tmpdir(), "weft-web-"));
    this.runCommand("up", "--servers", String(serverCount), ...options);
    this.servers = JSON.parse(readFileSync(join(this.directory, "cluster.json"), "utf8")).servers;
  }

  runCommand(...commandArguments) {
    execFileSync(WEFT_COMMAND, ["cluster", ...commandArguments, "--dir", this.directory]);
  }

  runOperatorCommand(serverIndex, ...commandArguments) {
    const configPath = join(this.directory, `servers/${serverIndex}/weft.toml`);
    return execFileSync(WEFT_COMMAND, [...commandArguments, "--config", configPath], { encoding: "utf8" });
  }

  /** Returns the path of a new backup. */
  createBackup(serverIndex) {
    const backupPath = join(mkdtempSync(join(this.directory, "backup-")), "backup");
    this.runOperatorCommand(serverIndex, "backup", backupPath);
    return backupPath;
  }

  /** Kills a server, deletes its data, and starts it from a backup. */
  restoreServer(serverIndex, backupPath) {
    this.runCommand("kill", String(serverIndex));
    rmSync(this.servers[serverIndex].data_directory, { recursive: true });
    this.runOperatorCommand(serverIndex, "restore", backupPath);
    this.runCommand("start", String(serverIndex));
  }

  removeCluster() {
    this.runCommand("down");
    rmSync(this.directory, { recursive: true });
  }

  registerUser(serverIndex, username) {
    return this.startSession(serverIndex, "/register", { username, auth: { type: "m.login.dummy" } });
  }

  logInUser(serverIndex, user) {
    return this.startSession(serverIndex, "/login", {
      type: "m.login.password",
      identifier: { type: "m.id.user", user },
    });
  }

  async startSession(serverIndex, path, fields) {
    const user = new ApiUser(this.servers[serverIndex].client_url);
    const login = await user.callApi("POST", path, { ...fields, password: PASSWORD });
    return Object.assign(user, { id: login.user_id, deviceId: login.device_id, accessToken: login.access_token });
  }
}

/** A user who acts through the client API, without a browser. */
class ApiUser {
  transactionCount = 0;
  /** The version of the rooms that this user creates; undefined for the server's default. */
  roomVersion;

  constructor(serverUrl) {
    this.serverUrl = serverUrl;
  }

  async callApi(method, path, body, prefix = "/_matrix/client/v3") {
    const response = await fetch(`${this.serverUrl}${prefix}${path.replaceAll("#", "%23")}`, {
      method,
      headers: { authorization: `Bearer ${this.accessToken}` },
      body: JSON.stringify(body),
    });
    const result = await response.json();
    if (!response.ok) throw new Error(`${method} ${path}: ${response.status} ${JSON.stringify(result)}`);
    return result;
  }

  /** Uploads `body` with neither a name nor a specific type, and returns its URI. */
  async uploadMedia(body) {
    const response = await fetch(`${this.serverUrl}/_matrix/media/v3/upload`, {
      method: "POST",
      headers: { authorization: `Bearer ${this.accessToken}`, "content-type": "application/octet-stream" },
      body,
    });
    return (await response.json()).content_uri;
  }

  fetchMedia(uri) {
    return fetch(uri.replace("mxc://", `${this.serverUrl}/_matrix/client/v1/media/download/`), {
      headers: { authorization: `Bearer ${this.accessToken}` },
    });
  }

  sendContent(roomId, content) {
    return this.callApi("PUT", `/rooms/${roomId}/send/m.room.message/${this.transactionCount++}`, content);
  }

  sendText(roomId, body) {
    return this.sendContent(roomId, { msgtype: "m.text", body });
  }

  sendEdit(roomId, original, body) {
    return this.sendContent(roomId, {
      msgtype: "m.text",
      body: `* ${body}`,
      "m.new_content": { msgtype: "m.text", body },
      "m.relates_to": { rel_type: "m.replace", event_id: original.event_id },
    });
  }

  /** Returns the number of readers of each of the room's last 50 messages, in history order. */
  async fetchReaderCounts(roomId) {
    const filter = JSON.stringify({ types: ["m.room.message", "m.room.encrypted"] });
    const { chunk } = await this.callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=50&filter=${filter}`);
    const indexes = chunk.reverse().map(({ unsigned }) => unsigned["org.dunmore.weft.arrival_index"]);
    const path = `/rooms/${roomId}/readers?indexes=${indexes}`;
    const readers = await this.callApi("GET", path, undefined, "/_weft/client/v1");
    return indexes.map((index) => readers[index]?.count ?? 0);
  }

  /** Sends "`prefix` 1." to "`prefix` `count`.", in order. */
  async sendNumbered(roomId, prefix, count) {
    for (let number = 1; number <= count; number++) await this.sendText(roomId, `${prefix} ${number}.`);
  }

  /** Creates a public room, joins `members` to it, and returns its ID once this user's server has their joins. */
  async createRoom(name, ...members) {
    const { room_id: roomId } = await this.callApi("POST", "/createRoom", {
      name,
      preset: "public_chat",
      room_version: this.roomVersion,
    });
    for (const member of members) {
      await member.callApi("POST", `/join/${roomId}?via=${this.id.split(":")[1]}`, {});
      await this.waitForMembership(roomId, member, "join");
    }
    return roomId;
  }

  async readMembership(roomId, user) {
    const { chunk } = await this.callApi("GET", `/rooms/${roomId}/members`);
    return chunk.find((event) => event.state_key === user.id)?.content.membership;
  }

  waitForMembership(roomId, user, membership) {
    return waitUntil(
      `${user.id} has membership ${membership}`,
      async () => (await this.readMembership(roomId, user)) === membership,
    );
  }

  waitForInvite(roomId) {
    return waitUntil(
      "the invite has arrived",
      async () => (await this.callApi("GET", "/sync")).rooms?.invite?.[roomId],
    );
  }

  async readBodies(roomId) {
    const { chunk } = await this.callApi("GET", `/rooms/${roomId}/messages?dir=b&limit=1000`);
    return chunk
      .map((event) => event.content.body)
      .filter(Boolean)
      .reverse();
  }
}

/** Starts the Chromium on PATH, which can reach only loopback addresses. */
export function launchBrowser() {
  return chromium.launch({
    executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--no-proxy-server",
      "--use-fake-device-for-media-stream",
      "--use-fake-ui-for-media-stream",
      `--host-resolver-rules=MAP ${INSECURE_HOST} 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.*`,
    ],
  });
}

export async function openStatusPage(browser, adminUrl, token) {
  const page = await browser.newPage({ ...PHONE, httpCredentials: { username: "", password: token } });
  page.setDefaultTimeout(TIMEOUT_MILLIS);
  await page.goto(adminUrl);
  return page;
}

export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

export async function submitLogin(page, user, password) {
  await page.getByLabel("User name").fill(user);
  await page.getByLabel("Password", { exact: true }).fill(password);
  await page.keyboard.press("Enter");
}

export async function saveScreenshot(page, name) {
  mkdirSync(SCREENSHOT_DIRECTORY, { recursive: true });
  await page.screenshot({ path: join(SCREENSHOT_DIRECTORY, `${name}.png`) });
}

export async function waitUntil(description, condition) {
  const deadline = Date.now() + TIMEOUT_MILLIS;
  while (!(await condition())) {
    if (Date.now() > deadline) throw new Error(`timeout while waiting until ${description}`);
    await sleep(100);
  }
}

/** Marks the last assertion of the test of an open bug. It fails once `runAssertion` passes, or throws another error. */
export function assertKnownFailure(runAssertion) {
  assert.throws(
    runAssertion,
    assert.AssertionError,
    "the assertion of a known issue passes; remove assertKnownFailure",
  );
}
