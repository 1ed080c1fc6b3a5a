# A slow disk strands a confirmed message

Found by independent testing of heals. After a disk stall of 15 s, confirmed messages whose only path was a lazy link never left their server.

**Cause.** The server announced events that it could not send before their sync. Its neighbor suspended it for withholding and forgot the announcement, which a silent room never repeats.
Random runs have no sync above 450 ms, and `HonestSourceTest` even used the early announcement as its fixture.

**Fix.** A server announces only what it may send. A suspension keeps the peer's last announcement. For any other loss, connected servers
[compare digests](../../docs/internals/dissemination.md#silent-rooms) of their silent rooms, and announce those that differ again.

**Tried.** Announcing the tips of the last sync at once raised the announcements of `BusyServerTest` past its limit. An announcement now first waits up to 250 ms for the disk.
Digests on every connection raised the traffic of the audits after `heal-150` by 30%, so a connection without a link is compared only after 150 s.

**Tests.** `LostAnnouncementTest`.

**Cost.** One optional message of 65 bytes after the silent rooms of a connection change, and none while they are equal. A peer that announces an event and never delivers it is
tried again after each suspension. A receiver of d310361 still forgets an announcement when it suspends a peer for another cause.
