# A join waited for a member's archives although another member had all events

- **Found by** the list of known issues (DATA-9); a simulated run with 24 servers showed it.
- **How it showed.** A server joined through a member whose archives were unreachable, and failed after about two minutes.
- **Cause.** The member repeated its fetch without an answer. The joiner learns the other members only from the history that it waited for.
- **Fix.** After a failed fetch the member names the room's servers, itself included, as one with a full disk does. The joiner tries the others, and then that member again for 50 s.
- **Test.** `EvictedRoomJoinTest`.
- **Cost.** If no other member delivers, a join outlasts 50 s of the outage, against about 100 s. A joiner of an earlier release does not ask the member again, and its error names a full disk.
