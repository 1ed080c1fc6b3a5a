# A repeated request created a second room or event after a restore

- **Found by** the audit tester, on real servers. `DataLossParityTest` showed the twins.
- **How it showed.** After a restore, a wipe or a rebuild, `/createRoom` with the same transaction ID created another room.
- **Cause.** The row was in `TRANSACTIONS`, which every loss dropped. Twins: a restore or a rebuild in a split also forgot the sends whose tags peers held, and a restore forgot received invites.
- **Fix.** `CREATED_ROOMS` is in the server log. A restore and a rebuild convert the latest 65,536 sends of each room to `SALVAGED_TRANSACTIONS`, and a restore merges `INVITE_REPORTS`.
- **Test.** `DataLossParityTest.answersOutlastTheLoss`.
- **Cost.** One record in the server log for each creation with a transaction ID. After a restore or a rebuild, one more read for each send.
