# Erasing a repair turned it into a new ban

**Found by** independent testing of the core, which redacted the second ban notice and restarted its server.

**Cause.** The marker was a content property, which erasure removes. The index then took the repair for an original revocation that no unban follows.

**Fix.** The marker is the revocation's ID as whitespace before the first kept property. Remnants copy that byte for byte, and the event ID covers it, so event format 2 is unchanged.
The property stays as a label for clients.

**Rejected.** A kept property: a member event has none that can hold an ID, because authorization rejects `join_authorised_via_users_server`. Refusing to erase repairs: an operator or a
hostile origin still can, and copied power levels may hold text. Recognizing repairs by their shape: a moderator's own second ban or unban has the same.

**Test.** `RepairAfterHealTest`. `RevocationRepairPropertyTest` now ends by erasing all repairs and restarting, after which no server may write.

**Cost.** 256 bytes for each repair.
