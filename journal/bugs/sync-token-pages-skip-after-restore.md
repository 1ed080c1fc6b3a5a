# A sync token as an upper end hid the events since the backup

- **Found by:** an independent review of the client fixes.
- **Symptom:** After a restore, `/messages` with `dir=b&from=` or `dir=f&to=`, and `/members?at=`, omitted what had returned from other servers.
- **Cause:** The token was lowered to the backup, which is safe only for a lower end.
- **Fix:** A rolled back token excludes nothing as an upper end. A token now also counts as rolled back, with `org.dunmore.weft.rolled_back`, if only the progress of a pending room was lost.
- **Test:** `RolledBackTokenTest.upperEndExcludesNoEventThatPrecededTheToken` and `lossOfOnlyAPendingRoomsProgressIsARollback`.
- **Cost:** Such pages can have events that follow the token.
