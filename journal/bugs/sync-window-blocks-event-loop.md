# A filtered window blocked the event loop for 12 to 15 s

Found by independent testing of the clients, with 8,192 events of 63,000 bytes and an initial `/sync` whose filter omits them.

**Cause.** A window is read in one task, and only the events that the filter accepted counted toward its size. The tests of limits used small events.

**Fix.** A scan tests the type and sender in the row before it reads the content. What it must read and then omits counts toward a limit of 1 MiB, for windows and for pages of `/sync`.
A limit in bytes gives the same response on every run, which a deadline would not. The same mistake was in three other places:

- `MessageIndex` builds a block in steps of 1 MiB of content.
- `/context` applies the content part of its filter while it streams the state.
- A seal's sweep reads no content.

**Test.** `LargeEventTest` counts the large events that one task reads.

**Cost.** A window with `contains_url`, or behind large void events, can be shorter. It is then `limited`, and `prev_batch` leads to the rest.
