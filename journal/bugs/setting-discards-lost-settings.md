# One changed setting discarded the lost others

- **Found by** the tester of data losses.
- **How it showed.** After a restore in a split, a user muted a room, added a tag and set a display name. The heal deleted a keyword rule, another tag and the avatar. Lost account data got 404.
- **Cause.** Several settings share a row, and the row that this disk wrote won.
- **Fix.** `EditedFields` stores which push rules, tags, direct rooms, ignored users and profile fields this disk has changed. A merge applies only those to the returned row. Unknown account data, rules and devices get 503.
- **Test.** `LostSettingsTest`, `LossDifferentialTest`.
- **Cost.** 4 bytes for each changed setting until the log is complete. A merge can change the order of push rules. Refusing the writes was rejected, because a cut-off camp could not set a name for days.
