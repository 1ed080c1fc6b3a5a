# A sealed member blocked the operator's upgrade

- **Found by** a tester of the upgrade and bridge fixes. A regression of [the refusal of sealed upgraders](sealed-upgrader-loses-seal.md).
- **How it showed.** `weft room upgrade` got 403 if the highest local member was sealed, although another one could upgrade. A dry run named the sealed user.
- **Cause.** The choice of the upgrader ignored seals.
- **Fix.** It skips sealed members.
- **Test.** `UpgradeSealTest.operatorUpgradesInTheNameOfAnUnsealedMember`.
