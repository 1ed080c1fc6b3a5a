# After a wipe, an invite that the client listed never ended

Found by independent testing of the clients. It is the bug of [client-keeps-withdrawn-invite-after-restore.md](client-keeps-withdrawn-invite-after-restore.md), which has the cause, the fix, the test and what remains.

**Cost.** That of the same fix.
