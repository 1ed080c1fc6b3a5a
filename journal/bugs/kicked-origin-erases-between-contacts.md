# A kicked origin erased between two contacts of one transfer

Found by independent testing of the core, on an intermittent link. A source states no backlog and no heads to a server that it regards as removed. The origin, still joined in its own state,
found no missing head in the empty list and ended the transfer. An empty list now ends a transfer only once the origin holds a removal, and is never evidence for a redaction.

See [the fix](new-member-transfer-erases-before-demotion.md) and its cost. Test: `InterruptedErasureTest`, scenario `KICKED_ORIGIN`.
