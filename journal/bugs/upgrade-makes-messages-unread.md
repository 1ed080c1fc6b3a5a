# An upgrade made read messages unread

- **Found by:** an independent review of the client fixes.
- **Symptom:** Messages that a user's reply had marked as read counted again after the upgrade if that reply had been erased.
- **Cause:** An erased message without a record marked nothing, and data format 5 stored no record for the main timeline.
- **Fix:** The first start stores each room's length. Below it, an erased message without a record marks messages as read, as before. The record of an erasure now holds the flag `keeps_unread`. Recording only flagged messages was rejected, because one that returns erased after a restore would hide unread messages.
- **Test:** `UnreadCountTest.upgradeKeepsTheEffectOfErasedAndUnerasedMessages`.
- **Cost:** One key for each room at the upgrade, and a trailing byte in each record. Earlier releases ignore both.
