package org.dunmore.weft.federation.compression;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.ShortIds;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Head;
import org.jspecify.annotations.Nullable;

/** Replaces the tips and heads that one WAN connection sends by {@link ShortIds}, with a salt that only its ends know. */
public final class IdShortener {
    public static final String FEATURE = "short-ids";

    private final Connection connection;
    private @Nullable Long salt;

    public IdShortener(Connection connection) {
        this.connection = connection;
    }

    public List<EventId> shortenTips(List<EventId> tips, NodeContext context) {
        return isEnabled() ? tips.stream().map(tip -> shortenId(tip, context)).toList() : tips;
    }

    public List<Head> shortenHeads(List<Head> heads, NodeContext context) {
        if (!isEnabled()) {
            return heads;
        }
        return heads.stream()
                .map(head -> new Head(head.origin(), head.sequence(), shortenId(head.id(), context), head.exact()))
                .toList();
    }

    /** Takes the salt of a received {@code reference} if it is the lesser, so that both ends name an event by the same bytes. */
    public void adoptSalt(EventId reference) {
        if (ShortIds.isShortId(reference) && (salt == null || ShortIds.getSalt(reference) < salt)) {
            salt = ShortIds.getSalt(reference);
        }
    }

    private boolean isEnabled() {
        return connection.getPeer().isOverWan() && connection.assumeFeature(FEATURE);
    }

    private EventId shortenId(EventId id, NodeContext context) {
        if (salt == null) {
            // Peers see outputs of the scheduler's generator, and could predict it.
            byte[] input = new ByteWriter()
                    .writeAscii("weft short ID salt")
                    .writeString(connection.getPeer().getName())
                    .writeLong(context.scheduler().getWallMillis())
                    .toByteArray();
            salt = ByteReader.getLong(
                    Sha256.hash(context.identity().signingKey().sign(input)), 0);
        }
        return ShortIds.shortenId(id, salt);
    }
}
