# A departed server supplies files to a banned server

A recorded limit, which independent testing of earlier suspicions reproduced. An uploader left a room, another server's user was banned, and that server still got the file.

The uploader's server judged by its copy of the room, which ends at its departure. It now asks up to three members that it knows whether the requester was kicked or banned
(`RemovalChecks`). Those that have left too ask theirs. If none answers it supplies the file, as a member would that a split keeps from learning of the ban.

Rejected: asking whether the requester is still joined. A later member gets such a file only through a former one, so the file would be lost to the room. Refusing all requests
after a departure would lose it too.

Tests: `MediaTransferTest.serverThatHasLeftSuppliesNoServerThatWasBannedLater` and `serverThatHasLeftSuppliesAMemberWhileTheOthersAreDown`.

Cost: the new message `RemovalQuery`, and one round trip before a departed server's first reply. That takes 6 s if the members are down or run the previous release.
A former member can learn which other former members were removed.

Remaining: a departed server that knows no member but the requester has nobody to ask.
