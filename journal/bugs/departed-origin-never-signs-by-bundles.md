# A departed origin that only bundles reached never confirmed an erasure

A known issue. The origin signs once the requester holds all its power events, but a bundle for a removed server stated only the removal as its heads. A power event that was concurrent with
the removal was in the past of none.

`OfflinePackExport` now adds those heads of the recipient's last bundle that the writer holds. The recipient stated them itself, so it learns no new ID.
Test: `ContestedErasureTest.departedOriginWithConcurrentPowerEventSignsByBundles`.

Cost: about 70 bytes for each origin of the room. If the recipient was restored before the writer learned of it, the import can report those events as missing, and the recipient then signs for that room only after 7 days.
