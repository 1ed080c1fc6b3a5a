import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

/** A TCP proxy that stands for a phone's link to its server. Playwright's routing would disable the browser's cache. */
export class Link {
  bytesPerSecond = 125_000;
  delayMillis = 25;
  /** While true, requests reach the server and its responses are silently discarded. */
  dropsResponses = false;
  responseByteCount = 0;
  #isUp = true;
  #sockets = new Set();
  #server;
  #busyUntilMillis = { request: 0, response: 0 };

  async openLink(serverUrl, pageHost) {
    const { hostname, port } = new URL(serverUrl);
    this.#server = createServer({ noDelay: true }, (client) => {
      if (!this.#isUp) return client.destroy();
      const server = connect({ host: hostname, port, noDelay: true });
      this.#forwardBytes(client, server, "request");
      this.#forwardBytes(server, client, "response");
    });
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://${pageHost}:${this.#server.address().port}`;
    return this;
  }

  /** Resets all connections, and accepts new ones only if `isUp`. */
  setUp(isUp) {
    this.#isUp = isUp;
    this.dropsResponses = false;
    for (const socket of this.#sockets) socket.destroy();
  }

  closeLink() {
    this.setUp(false);
    this.#server.close();
  }

  async #forwardBytes(source, destination, direction) {
    this.#sockets.add(source);
    // A reset by either end is normal, and pipeline() then closes both sockets.
    await pipeline(source, (chunks) => this.#delayChunks(chunks, direction), destination).catch(() => {});
    this.#sockets.delete(source);
  }

  async *#delayChunks(chunks, direction) {
    for await (const chunk of chunks) {
      const startMillis = Math.max(performance.now(), this.#busyUntilMillis[direction]);
      this.#busyUntilMillis[direction] = startMillis + (1000 * chunk.length) / this.bytesPerSecond;
      await sleep(this.#busyUntilMillis[direction] + this.delayMillis - performance.now());
      if (direction === "response") this.responseByteCount += chunk.length;
      if (direction === "request" || !this.dropsResponses) yield chunk;
    }
  }
}
