# In org.dunmore.weft.2, an unrelated merge or a restart undid a ban

- **Found by** the enumeration for org.dunmore.weft.3.
- **How it showed.** After a heal of four sides, a ban held on the servers that had appended it, and not on those that had resolved it. They disagreed for good on the user's messages.
- **Cause.** An event that follows all others is appended without a check, but the inherited level of step 5 can cancel it.
- **Fix.** A server checks its own kicks, bans and changes of levels in that version, and refuses one that resolution would cancel. Without such an event, the state is a function of the events.
- **Test.** `InheritedLevelTest`.
- **Cost.** A check for each such event. The user gets 403, and needs a higher user or an upgrade.

## What stays

A server of 0.4.0, or a hostile one, still writes such an event (`RegisterAppendTest`, expected to fail). No rule for it keeps every stored verdict, because servers of 0.4.0 store opposite verdicts for one event.
Each candidate also changes verdicts on which all of them agree:

| Rule | Verdicts that change |
|---|---|
| Always resolve | Those after a chain without a merge or a restart, where every server has the event valid. A server that joins later would reject what a promoted user wrote there |
| Keep the event valid | Those after a merge that changes a threshold, where every server has it canceled. It would reject what the banned user wrote there |
| Append at a single tip, and resolve at each merge | Those after a merge that no running server resolves again, such as that of a topic |
