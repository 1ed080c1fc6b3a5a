package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/** The sender of an event, with its UTF-8 encoding. The events of one sender in a pack share an instance. */
public final class Sender {
    private final String userId;
    private byte @Nullable [] encoded;

    /** Encodes {@code userId} at the first use, which most reads of a row lack. Use the instance on one thread. */
    public Sender(String userId) {
        this.userId = userId;
    }

    public Sender(String userId, byte[] encoded) {
        this.userId = userId;
        this.encoded = encoded;
    }

    public String userId() {
        return userId;
    }

    public byte[] encoded() {
        if (encoded == null) {
            encoded = userId.getBytes(UTF_8);
        }
        return encoded;
    }
}
