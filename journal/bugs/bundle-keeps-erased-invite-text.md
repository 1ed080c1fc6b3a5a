# Bundles left an erased topic in a pending invite

Found by independent testing of the operator's tools. An invite that a bundle had carried still counted as pending, so an erasure caused no update, and the old receipt then marked it delivered.

An erasure now flags a pending invite, and an update follows it, in the same bundle. A bundle can no longer add text to a stored invite, so a late one brings nothing back.
Test: `BundleCommandTest.anErasedTopicLeavesAnInviteThatABundleCarried`. Cost: a second byte in an outbox entry, which earlier releases ignore. An update in a bundle blanks a name that has changed since the invite.
