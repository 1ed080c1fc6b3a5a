# Errors and offers of the page name the wrong cause

Found by independent testing of the web client. Each came from a general text, or from a rule that the page had copied incompletely.

| Case | Was | Is |
|---|---|---|
| Inviting a member or a banned user | "No permission" | Their membership |
| Many wrong passwords | "Server is busy" | Too many attempts |
| Searching rooms in a split | "No room found" | The servers that were not asked, from `unreachable` in `/servers` |
| Sealing a server with a higher user | An offer that is refused | No offer |
| Leaving as the last promoted moderator | Advice without its button | That their rank cannot appoint another |

Tests: the last of `web/test/client/membership.js` and of `rooms.js`, and "a login form keeps its text …" in `account.js`. No cost.
