# One power levels event for clients

## Problem

With registers, an event stores a delta, but Matrix clients write whole documents and have no conditional write. A difference from the current levels would undo each change that the client has not seen.
The server needs the *base*, the document that the client edited.

| Rule | Fails for |
|---|---|
| The nearest recent document | A deliberate reversal of the last change together with another edit: it looks like a stale document, so the demotion is dropped |
| What the server last sent to the device | A dialog or a script that keeps its copy while the sync continues; a restart |
| A revision property in the served content | Clients that parse the content into fixed fields and so drop the property |

Each covers the failures of another, so `LevelEdits` uses the third, then the second, then the first. These were compared by cases, not built separately.
matrix-js-sdk's `setPowerLevel`, a matrix-nio read and write, and the web client all return the revision (`interop/test_levels.py`, `web/test/client/upgrades.js`).

The revision alone has a fault of its own: a script that reads once, promotes and then demotes sends its base again, which would change nothing. So the device's last document is a possible base too.
One case stays ambiguous: removing an own change and adding another, without a new read, is the same request as two quick promotions in matrix-js-sdk. The server keeps both.

## Telling a user of a canceled change

| Option | Verdict |
|---|---|
| A property in `unsigned` | No ordinary client shows it |
| A synthetic message in the user's `/sync` | A window or a new login misses it, and a banned user gets no timeline |
| A message in the room | Everyone sees it, and nobody on the server may have the right to send it |
| A server notice | Chosen: it is stored, alerts the user, and works after a ban. It costs one small room for each affected user |

## Cost

Each delta is served as two full documents, so the rules limit a room's levels to 256 KiB. A read and a write from Python took 11, 15 and 40 ms with 30, 500 and 2,000 listed users, on a loaded machine.
