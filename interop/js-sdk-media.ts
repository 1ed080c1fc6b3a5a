// Sends a file with matrix-js-sdk, or downloads it and its thumbnail. Prints the URI, or their types and hashes, as JSON.
// Arguments: the server's URL, a user ID, an access token, and either a room ID and a PNG file or an mxc URI.
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { createClient } from "matrix-js-sdk";

// The SDK logs through the console, and standard output carries the result.
console.log = console.debug = console.info = console.warn = () => {};

const [baseUrl = "", userId = "", accessToken = "", target = "", path] = process.argv.slice(2);
const client = createClient({ baseUrl, userId, accessToken });

async function fetchMedia(sidePixels?: number): Promise<{ type: string | null; sha256: string }> {
  const url = client.mxcUrlToHttp(target, sidePixels, sidePixels, sidePixels ? "crop" : undefined, false, true, true);
  const response = await fetch(url ?? "", { headers: { authorization: `Bearer ${accessToken}` } });
  if (!response.ok) throw new Error(`${url}: status ${response.status}: ${await response.text()}`);
  const hash = createHash("sha256").update(Buffer.from(await response.arrayBuffer()));
  return { type: response.headers.get("content-type"), sha256: hash.digest("hex") };
}

async function sendImage(content: Buffer): Promise<string> {
  const { "m.upload.size": maxBytes = 0 } = await client.getMediaConfig();
  if (content.length > maxBytes) throw new Error(`the file exceeds m.upload.size = ${maxBytes}`);
  const { content_uri: uri } = await client.uploadContent(new Uint8Array(content), {
    name: "map.png",
    type: "image/png",
  });
  await client.sendImageMessage(target, uri, { mimetype: "image/png", size: content.length }, "map.png");
  return uri;
}

const result = path
  ? await sendImage(readFileSync(path))
  : { file: await fetchMedia(), thumbnail: await fetchMedia(96) };
process.stdout.write(JSON.stringify(result), () => process.exit(0));
