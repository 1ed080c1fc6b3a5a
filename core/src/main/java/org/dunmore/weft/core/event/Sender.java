package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The sender of an event, with its UTF-8 encoding. The events of one sender in a pack share an instance. */
public record Sender(String userId, byte[] encoded) {
    public Sender(String userId) {
        this(userId, userId.getBytes(UTF_8));
    }
}
