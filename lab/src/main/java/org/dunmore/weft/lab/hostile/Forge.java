package org.dunmore.weft.lab.hostile;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.wire.PackCodec;

/** Sends one invalid pack on each subscription, of each {@link Kind} in turn. Every forged text has {@link #MARKER}. */
final class Forge implements Attack {
    static final String MARKER = "forged";
    private static final int PARENT_COUNT = 5000;
    private static final int ZSTD_BLOCK_BYTES = 128 << 10;
    private static final int BOMB_BYTES = 64 << 20;

    enum Kind {
        /** An event of another origin, signed with this server's key. */
        WRONG_SIGNATURE,
        /** Another origin's event with new content and its original signature. */
        ALTERED_CONTENT,
        /** An event that was signed for another room. */
        CROSS_ROOM,
        /** This server's own event, with another server's user as the sender. */
        FOREIGN_SENDER,
        /** An unsigned event of another origin, cited by a signed event of this server. */
        UNCOVERED,
        TOO_MANY_PARENTS,
        /** A zstd frame of 64 MiB, with its true length. */
        COMPRESSION_BOMB,
        /** The same frame, declared as the largest permitted block. */
        UNDERSTATED_COMPRESSION_BOMB
    }

    private final AttackContext context;
    private final List<byte[]> packs;
    private final Map<String, Integer> packIndexes = new HashMap<>();
    private final Map<PeerConnection, Integer> attackedStreamIds = new HashMap<>();

    Forge(AttackContext context) {
        this.context = context;
        packs = Stream.of(Kind.values()).map(this::createPack).toList();
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        peer.provokeSubscription(context);
        int streamId = peer.getStreamId(context.room);
        if (peer.isSubscribed(context.room)
                && !peer.isChunking()
                && !Objects.equals(attackedStreamIds.put(peer, streamId), streamId)) {
            int index = packIndexes.merge(peer.serverName, packIndexes.size(), (last, _) -> last + 1);
            peer.sendPack(context.room, packs.get(index % packs.size()), 0);
        }
    }

    byte[] createPack(Kind kind) {
        StoredEvent storedForeign = findForeignEvent();
        Event foreign = context.room.rebuildEvent(storedForeign);
        EventBody foreignBody = AttackContext.createMessage(foreign.body().sender(), MARKER);
        EventBody ownBody = AttackContext.createMessage(context.userId, MARKER);
        Event forged = context.createSuccessor(foreign, List.of(), foreignBody);
        return switch (kind) {
            case WRONG_SIGNATURE -> context.encodeChain(List.of(forged));
            case ALTERED_CONTENT -> {
                EventBody body = foreign.body();
                Event altered = copyEvent(
                        foreign,
                        foreign.parents(),
                        new EventBody(body.sender(), body.type(), body.stateKey(), foreignBody.content()));
                yield AttackContext.encodePack(
                        List.of(altered), Map.of(altered.id(), requireNonNull(storedForeign.getSignature())));
            }
            case CROSS_ROOM -> {
                Event own = context.createSuccessor(context.baseEvent, List.of(), ownBody);
                yield context.encodeChain(List.of(new EventCodec()
                        .createEvent(
                                context.drawEventId(),
                                own.origin(),
                                own.sequence(),
                                own.previous(),
                                own.parents(),
                                own.timestamp(),
                                ownBody)));
            }
            case FOREIGN_SENDER ->
                context.encodeChain(List.of(context.createSuccessor(context.baseEvent, List.of(), foreignBody)));
            case UNCOVERED ->
                context.encodeChain(
                        List.of(forged, context.createSuccessor(context.baseEvent, List.of(forged.id()), ownBody)));
            case TOO_MANY_PARENTS -> {
                Event own = context.createSuccessor(context.baseEvent, List.of(), ownBody);
                EventId[] parents = context.drawEventIds(PARENT_COUNT).toArray(EventId[]::new);
                yield context.encodeChain(List.of(copyEvent(own, parents, ownBody)));
            }
            case COMPRESSION_BOMB -> createBomb(BOMB_BYTES);
            case UNDERSTATED_COMPRESSION_BOMB -> createBomb(PackCodec.MAX_BYTES);
        };
    }

    /** Returns the latest signed event of another server's user. */
    private StoredEvent findForeignEvent() {
        for (int position = context.room.getLength() - 1; ; position--) {
            StoredEvent event = context.room.getEvent(position);
            if (event.getSignature() != null
                    && !event.isMerge()
                    && !context.room.getOrigin(event).equals(context.getOwnOrigin())) {
                return event;
            }
        }
    }

    /** Replaces fields without the checks of {@link EventCodec}. A pack does not carry the ID, which stays. */
    private static Event copyEvent(Event event, EventId[] parents, EventBody body) {
        return new Event(
                event.id(),
                event.format(),
                event.roomReference(),
                event.origin(),
                event.sequence(),
                event.previous(),
                parents,
                event.timestamp(),
                body);
    }

    private static byte[] createBomb(int declaredBytes) {
        // One frame with no declared size and a window of one block. Each block repeats a zero byte (RFC 8878, 3.1.1).
        ByteWriter frame = new ByteWriter().writeInt(0x28B52FFD).writeByte(0).writeByte(0x38);
        for (int remainingCount = BOMB_BYTES / ZSTD_BLOCK_BYTES; remainingCount > 0; remainingCount--) {
            int header = ZSTD_BLOCK_BYTES << 3 | 2 | (remainingCount == 1 ? 1 : 0);
            frame.writeInt(Integer.reverseBytes(header));
        }
        return new ByteWriter()
                .writeVarint(1)
                .writeVarint(2L * declaredBytes + 1)
                .writeSizedBytes(frame.toByteArray())
                .toByteArray();
    }
}
