# The copy of a seal revealed the messages that another seal had hidden

- **Found by** the core tester.
- **How it showed.** A user was sealed in a replacement, and in the old room later or in a split. After the copy, the hidden messages were shown again.
- **Cause.** The copy replaced the seal in force, and had the void messages in its past. A redaction of a copied seal's reason replaced it too.
- **Fix.** No copy replaces a moderator's seal in force with another seal. An `org.dunmore.weft.seal_receipt` carries the copy's mark instead.
  Writing nothing would not do: a later lift would be concurrent with the old room's seal, and lose to it.
- **Test.** `UpgradeSealTest`.
- **Cost.** One more state event type. The replacement keeps the first seal's reason. A server of 0.4.0 still writes the copy.
