# An origin erased after its link to a new member broke

Found by independent testing of the operator's tools. The stored transfer was ignored, because the source's join was among the missing events.

See [the fix](new-member-transfer-erases-before-demotion.md) and its cost. Test: `InterruptedErasureTest`, scenario `NEW_COURIER`.
