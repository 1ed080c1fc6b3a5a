# Who gets the key of a waiting message

**Problem.** The web client chose a message's recipients when it sent it. A message that waited for its addressee's keys, or for a connection, went to a guest who was invited meanwhile. If only the guest had keys, the addressee never got it.

The outbox now stores the addressees with the message, and encrypts for those who are still members. Only the chosen options were built.

| Source of the addressees | Verdict |
|---|---|
| The server's members at the first attempt | A message that was written without a connection has its first attempt after the invite |
| The page's members alone | They are loaded lazily, and the sync lags: a message that follows an invite at once would omit the guest |
| The server's members at a stored sync token | A second list of members for each message, and the page keeps no token across a reload |
| The page's members and the end of its sync; the server's list if that is requested within 2 s | Chosen. It adds no request to a message. An open encrypted room loads its members once |

A message that waits for one member's keys would then have blocked every later message to the guest, so one with further addressees passes it. A restore reuses arrival indexes, so a guest who is invited just after one can count as an addressee of a message that waited across it. In an unencrypted room a guest still reads whatever reaches the server after their invite.

## A logout without a connection

The page deleted its keys and its access token, so nothing could end the login, and others encrypted for it without a warning.

| Option | Verdict |
|---|---|
| Keep the access token until the server answers | Whoever takes the phone has the login |
| Delete the device at the next login, with the password | Helps only if the user logs in again in that browser |
| Keep the token's hash, which the server accepts for a logout alone | Chosen. The server already stores it, so it needs no new state |

Messages that are sent before the browser reaches its server again stay unreadable, and their sender is told once it has. If it never does, the login is like that of a lost phone.
