# The redaction of a receipt or a cancellation changed a verdict

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the tester of rights.
- **How it showed.** The user in whose name a server had written a change receipt redacted it, and a later demotion revived the refused ban. After the redaction of a cancellation, the revoked redaction applied again.
- **Cause.** The erasure removes the mark, which names the changes that a receipt covers.
- **Fix.** Clients get 403 for the redaction of such an event, unless it has other content. A second receipt was rejected, because it would follow the later decisions.
- **Test.** `UpgradeVerdictTest.clientCannotRedactAReceiptOrACancellation`.
- **Second fix.** An origin does not erase a record that a server of 0.4.0 or a hostile one has redacted: `QuarantineTest.originErasesARecordOfAnUpgradeOnlyIfItHasOtherContent`.
- **Open.** An operator who names the event, or a hostile origin, can still erase it: `UpgradeVerdictTest.erasureOfItsReceiptsRevivesNoRefusedBan`. A change of the redaction rules would not bind a server that has already erased the content.
