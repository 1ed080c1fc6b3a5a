# A key replacement in a split kept a lost phone in other servers' lists

- **Found by** the tester of the operator's tools.
- **How it showed.** In a split a user replaced a lost phone, and the operator then replaced the server's key. Bundles carried the messages, but the other server listed only the lost phone.
- **Cause.** Nobody accepts a record of the old key. The new key signed only patches until a replica had ruled out a rollback, and the changes before the restart were no patch.
- **Fix.** A disk that has replaced its log signs whole records once its comparison of rooms has ended without a sign of a loss. No replica can contradict it, because the old log is never read.
- **Test.** `MailboxTest.keysThatChangedInASplitCrossInABundleAfterAReplacementOfTheKey`.
- **Cost.** After an undetected rollback and a new key, the old devices are published in the split, where they were published at the heal before.
