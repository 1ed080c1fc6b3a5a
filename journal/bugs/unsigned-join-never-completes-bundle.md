# A bundle lists a join that its writer cannot prove

Found by independent testing of the operator's tools. Every import exited with 1, and the recipient's recovery lasted until its timeout.
The cause and the fix are those of [restored-reopener-splits-room.md](restored-reopener-splits-room.md).

A bundle still lists a removal that its writer cannot prove. The recipient does lack that event, so a complete comparison would be a wrong answer.

**Test.** `RestoredReopenerTest.bundleForTheLastServerIsComplete`.

**Cost.** 64 bytes in a pack for each chain at a join that may reopen an empty room. No format changes.
