# A joined server hides the late messages of a restored member

- **Found by** the operations tester.
- **How it shows.** A member is restored on a new disk in a split, and its messages reuse sequences. A lifetime later another server joins. After the heal it hides those messages from their arrival on, while the others show them. They return if the policy ends.
- **Cause.** The [expiry of a join](../retention.md#what-expired-in-another-log) is a sequence for each origin, and a timestamp one lifetime before the join. It names no branch, so it covers the fork. The row in the server log has the same bounds.
- **Open.** Two fixes were considered and not implemented, because each can show expired messages:
  - The timestamp of the origin's last expired event as the bound. Timestamps can decrease along a chain, so one clock step would show all earlier messages. The exact maximum needs a scan of the whole history.
  - An exemption for each branch that arrives later. After a rebuild the expired branches arrive later too, and the row does not say which it meant. It would have to name their heads, which is a new format.
- **Test.** `ExpiryPositionTest.newServerShowsALateMessageThatReusesAnExpiredSequence`, expected to fail.
