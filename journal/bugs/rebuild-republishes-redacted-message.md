# A rebuild published a removed text again, and lifted a ban

- **Found by** the operator tester, on real servers.
- **How it showed.** Another server's moderator had redacted a local message and banned its author. Once the gap before them was final, the text had a new ID and the user could send.
- **Cause.** `EventReissuer` ignored the waiting redactions, seals and expiries, and the restrictions ended with the deletion of their events.
- **Fix.** It sends no redacted, sealed or expired message. A kicked or banned local user leaves in their own name. Abandoned events keep restricting on this server until the room gains an event with their type and state key.
  Copying a ban in the name of a local moderator was rejected: there may be none, and none has decided it. Keeping the events as waiting would have blocked erasures, upgrades and changes of levels for good.
- **Test.** `FinalGapTest`.
- **Cost.** Other servers never had these events, and do not enforce them. A redaction that would have had no effect also keeps its target from being sent again.
