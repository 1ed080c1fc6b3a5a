# One user's queries failed those of other users

- **Found by** a reading of the fix that added the windows.
- **How it showed.** Behind 40 unanswered requests for another server's directory, a second user's request got a 502. One user's key claims could take all 1,024 pending requests of the server.
- **Cause.** A window's waiting queries were one queue in the order of arrival, and key claims had no window.
- **Fix.** Each query names its user. Users take turns, and a full window admits one more query of a user who has none running. Key claims have a window for each user, and a user has at most 512 unanswered queries.
- **Test.** `RemoteDirectoryShareTest`, `QueryWindowsTest`.
- **Cost.** One user's claim for over 1,500 devices of one server takes more than one round trip.
