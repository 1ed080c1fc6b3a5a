# The redaction of a seal receipt revives a lifted seal

- **Found by** a tester of the fixes, on real servers.
- **How it shows.** If a `seal_receipt` in a replacement is redacted, a lifted seal returns at the next restart, and hides its user's messages.
- **Cause.** The list of the events that clients cannot redact omitted that type, and an erasure removes its mark.
- **Fix.** `UpgradeRecords` names all four record types. Clients get 403 for their redaction, and an origin signs no proof for one that another server has redacted.
- **Test.** `UpgradeSealTest.clientCannotRedactASealReceipt` and `QuarantineTest.originErasesARecordOfAnUpgradeOnlyIfItHasOtherContent`.
- **Cost.** `weft erase` lists such a redacted record as unconfirmed for good.
