# An origin erased during the import of a new member's bundle

Found by independent testing of the operator's tools, with a truncated file and with a slow medium. The stored transfer was ignored, because the writer's join was the bundle's last event.

See [the fix](new-member-transfer-erases-before-demotion.md) and its cost. Test: `InterruptedErasureTest`, scenario `NEW_COURIER`.
