# A retry is duplicated after the tag's holders and then its server have lost their disks

- **Found by** the tester of the operator's tools.
- **How it showed.** With two servers, the peer was wiped and recovered, and then the sender's server. A retry created a second event. Two wipes of the sender's server alone do not cause it.
- **Cause.** A [tag](../../docs/reference/recovery.md#retried-sends) is sent once, to one or two holders. Its server then deletes it, and a holder's own log does not contain it.
- **Not fixed, and not attempted.** To send tags again, a server must keep the delivered ones and learn of a holder's loss, which needs a new table or message.
- **Test**, expected to fail: `LostTransactionTagTest.tagSurvivesAWipeOfItsHolderAndALaterRestore`.
