# Reactions, alerts and badges in the web client

The page could show other clients' replies, edits, reactions and locations, but send none, and it alerted nobody. Only the chosen option of each row was built.

| Question | Rejected | Chosen |
|---|---|---|
| Where do reactions come from? | Folding the window's reaction events into their messages. It misses those beyond the window's end, and 200 reactions fill the window with events that have no row, so pagination cannot advance | They leave the window. One `/relations` request for each message that comes onto the screen, none for a live one |
| How is a notification shown? | `new Notification`, which browsers on phones refuse | A service worker without a fetch handler. The content security policy gains one named policy that yields only its address. Without HTTPS: a tone and the title |
| What does it say? | The message's text: a locked screen shows it, and a redaction does not reach it | The room and the count |
| How does the list learn of splits? | `/status` for each room, or one response for all: about 300 kB for each poll of a user in 3,000 split rooms | One request for the up to 50 entries on the screen |
| Is an alias in another letter case the same? | Resolving it silently: both can exist, and lead to different rooms | The error suggests it, with a button |
| Which typed coordinates are accepted? | Whole degrees: French `9,03` would be read as 9° N, 3° E | Each angle needs a fraction |

Headless Chromium never hides a page, so the test of alerts overrides `document.hidden`. No real phone was tested, nor a tap on a notification.
