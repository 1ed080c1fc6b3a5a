package org.dunmore.weft.server.moderation;

import org.dunmore.weft.core.auth.RoomVersion;

/** The {@link RevocationMerges} in a room of the newest version. */
class NewestVersionMergeTest extends RevocationMerges {
    NewestVersionMergeTest() {
        super(RoomVersion.WEFT_3);
    }
}
