# Mentions without `m.mentions` were neither highlighted nor pushed

- **Found by** the connector tester.
- **How it showed.** In a room set to mentions only, a display name, a user name and `@room` from a bridge or an older client notified nobody.
- **Cause.** The predefined rules lacked the three that every announced version of Matrix has, and the index of unread messages never read a plain text.
- **Fix.** The rules are added. `LocalNames` finds the words of local users' names in a content without parsing it, and only those events and users are evaluated. The display name is that at the event, so stored blocks stay valid.
- **Test.** `NameMentionTest`.
- **Cost.** Counting unread messages and scanning for pushes now read every text. Stored blocks are built again after the upgrade, so unread texts with a name become highlights. An evicted text has no name when its block is built again.
