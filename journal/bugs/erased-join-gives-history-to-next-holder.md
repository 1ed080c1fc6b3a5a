# An erased earlier join gave an account's next holder its history

Found by independent testing of the operator's tools. With the visibility `joined`, the next holder read the messages between a redacted join and a later profile change.

- **Cause.** An erased join lists no deactivation, and a reactivation records only each room's last join.
- **Fix.** An erased member event is ended if a later one in its chain of replaced events is. Recording every join instead would displace invites from the 4,096 recorded events.
- **Test.** `ReactivationTest.erasedEarlierJoinGivesNoHistoryToTheNextHolder`.
- **Cost.** A walk over the user's later member events, for an erased one of a reactivated user.
