# Any complete bundle makes a wiped server deny its lost rooms

Found by independent testing of the operator's tools. After a bundle of a server that shared no room, a wiped server answered 403 instead of 503.

**Cause.** On a link, a peer says how long it has known the server. Nothing in a bundle took that role.

**Fix.** A server that started without peers suspects a loss when a bundle has a descriptor of it that this disk did not publish. The current descriptor is not
enough, because the wiped server's own bundle replaces it at the writer. So `Directory` stores each server's first descriptor when it replaces that, and a bundle carries the recipient's.
The server's own first descriptor keeps a change of its settings from counting as a wipe.

**Tests.** `BundleRecoveryTest`: `bundleOfAServerWithoutSharedRoomsEndsNoWait`, `newServerThatChangesItsDescriptorSuspectsNoLoss`.

**Cost.** The table `FIRST_DESCRIPTORS`, and one more directory record in a bundle. A writer that never knew the old disk gives no sign, as on a link.
