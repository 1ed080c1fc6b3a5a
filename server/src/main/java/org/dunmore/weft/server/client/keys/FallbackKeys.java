package org.dunmore.weft.server.client.keys;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Reads replicated fallback keys during one pass over a claim. Consecutive devices of a user share one parsed record. */
final class FallbackKeys {
    private final RemoteKeys remoteKeys;
    private String userId = "";
    private @Nullable UserKeys userKeys;

    FallbackKeys(RemoteKeys remoteKeys) {
        this.remoteKeys = remoteKeys;
    }

    @Nullable
    ObjectNode findKey(DeviceAddress device, String algorithm) {
        if (!device.userId().equals(userId)) {
            userId = device.userId();
            userKeys = remoteKeys.findUserKeys(userId);
        }
        return userKeys == null ? null : userKeys.findFallbackKey(device.deviceId(), algorithm);
    }
}
