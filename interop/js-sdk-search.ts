// Prints, as JSON, the messages and people that matrix-js-sdk finds.
// Arguments: the server's URL, a user ID, an access token and a search term.
import { createClient } from "matrix-js-sdk";

// The SDK logs through the console, and standard output carries the result.
console.log = console.debug = () => {};

const [baseUrl = "", userId = "", accessToken = "", term = ""] = process.argv.slice(2);
const client = createClient({ baseUrl, userId, accessToken });
const search = await client.searchRoomEvents({ term });
while (search.next_batch) await client.backPaginateRoomEventsSearch(search);
const bodies = search.results.map((result) => result.context.getEvent().getContent().body);
const userIds = (await client.searchUserDirectory({ term })).results.map((user) => user.user_id);
process.stdout.write(JSON.stringify({ bodies, userIds }), () => process.exit(0));
