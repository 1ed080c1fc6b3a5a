# A wipe repeated finished moves

- **Found by** the rooms tester and the auditor.
- **How it showed.** A deleted mute rule returned, and a user who had left and was invited again was joined.
- **Cause.** Only a local row said that a user was moved.
- **Fix.** Any join, leave or decline of the user in the new room says so too. Replicating the row would have made each move wait for the server log.
- **Test.** `UpgradeMoveTest.dataLossRepeatsNoMove`.
- **Cost.** In a replacement of an earlier version, a user who joins by hand, and whose server restarts before it learns of the upgrade, gets no copy of their room settings.
