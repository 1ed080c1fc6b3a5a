# A wiped origin erased while it imported the bundle with the demotion

Found by independent testing of the operator's tools. A bundle's heads were recorded only for a room that the server already held, and the loss was detected only at the end of the import.
Each pack of a bundle now records the transfer, and the redaction waits for the writer's heads whether or not a loss is known.

See [the fix](new-member-transfer-erases-before-demotion.md) and its cost. Test: `InterruptedErasureTest`, scenario `WIPED_ORIGIN`.
