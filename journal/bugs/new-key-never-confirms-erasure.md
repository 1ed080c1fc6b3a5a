# An origin with a new key did not confirm an erasure

Found by independent testing of earlier suspicions. A key without a chain in the room and without a joined user may not write an erasure event, so an origin that got a redaction together with its ban did nothing.

It now erases its own copy and keeps the proof. The redaction's own server asks a departed origin too, and any requester gets a proof that already exists. Letting such a key start a chain would have changed verdicts.
Test: `ContestedErasureTest.originWithNewKeyConfirmsRedactionThatArrivesWithItsBan`. Cost: a moderator's server dials departed origins, and mostly gets a refusal.
