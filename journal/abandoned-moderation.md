# Bans and redactions behind a final gap

Another server's event behind a gap that no server can fill binds only the rebuilt server. No fix was found.

| Option | Fault |
|---|---|
| Send the event to the members | Its ID covers the destroyed ancestors, so nobody can derive the state that authorized it |
| Repeat it as a local moderator | It acts in the name of a user who has decided nothing, and the server may have no moderator. Unlike the [repair of a duplicate](bugs/returned-original-undoes-later-state.md), it would outlast a late member's unban, or demotion of the moderator |
| Erase the redacted text as its origin | It covers only local messages, and destroys a text although the destroyed page may have demoted the moderator |

`FinalGapTest.abandonedRedactionHoldsOnAServerThatJoinsLater` shows it.
