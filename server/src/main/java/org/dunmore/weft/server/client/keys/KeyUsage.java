package org.dunmore.weft.server.client.keys;

import java.util.Locale;

/** The three cross-signing keys of a user. */
enum KeyUsage {
    MASTER,
    SELF_SIGNING,
    /** Only its owner may read this key and its signatures. */
    USER_SIGNING;

    String getJsonValue() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getPropertyName() {
        return getJsonValue() + "_key";
    }
}
