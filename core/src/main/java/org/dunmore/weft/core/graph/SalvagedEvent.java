package org.dunmore.weft.core.graph;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.jspecify.annotations.Nullable;

/**
 * An event from another store, in a form that depends on nothing in that store.
 *
 * @param event cites {@link EventId#ZERO} in place of each parent whose row was unreadable
 * @param certificate that of the origin if the event starts its chain, and otherwise empty
 * @param replacedId the latest earlier event of that log with the same type and state key, or {@link EventId#ZERO}
 * @param isAccepted the event's verdict in that log, or false for an abandoned event that a merge would have canceled
 * @param stub null unless an archive holds the content and the signature, so that {@code event} does not match its ID
 * @param isAbandoned whether no server has returned an ancestor, and no copy could be sent. {@code replacedId} is then the last
 *     event with the same type and state key that the room had at that time
 */
public record SalvagedEvent(
        Event event,
        byte @Nullable [] signature,
        byte[] certificate,
        EventId replacedId,
        boolean isAccepted,
        @Nullable Stub stub,
        boolean isAbandoned) {
    private static final int ACCEPTED_FLAG = 1;
    private static final int STUB_FLAG = 2;
    private static final int ABANDONED_FLAG = 4;

    /** Locates an entry of a {@link HistoryChunk}. {@code offset} is relative to the chunk's first event. */
    public record Stub(byte[] chunkKey, int offset) {}

    public static SalvagedEvent read(ByteReader in) {
        Event event = new Event(
                EventId.read(in),
                in.readByte(),
                EventId.read(in),
                ServerKey.read(in),
                in.readVarint(),
                EventId.read(in),
                in.readList(Event.MAX_PARENTS, "parent count", EventId::read).toArray(EventId[]::new),
                in.readLong(),
                new EventBody(
                        in.readTrustedString(),
                        in.readTrustedString(),
                        in.readBoolean() ? in.readTrustedString() : null,
                        in.readBytes(in.readVarint()),
                        in.readBoolean() ? Erasure.read(in) : null));
        byte[] signature = in.readBytes(in.readVarint());
        byte[] certificate = in.readBytes(in.readVarint());
        EventId replacedId = EventId.read(in);
        int flags = in.readByte();
        return new SalvagedEvent(
                event,
                signature.length == 0 ? null : signature,
                certificate,
                replacedId,
                (flags & ACCEPTED_FLAG) != 0,
                (flags & STUB_FLAG) != 0 ? new Stub(in.readBytes(Sha256.BYTES), in.readVarint()) : null,
                (flags & ABANDONED_FLAG) != 0);
    }

    /** Returns whether the fields of {@code event} hash to the ID that it states. */
    public static boolean matchesId(Event event, EventCodec codec) {
        try {
            return Arrays.equals(Sha256.hash(codec.encode(event)), event.id().toBytes());
        } catch (MalformedDataException _) {
            return false;
        }
    }

    public static EventBody replaceSender(EventBody body, String sender) {
        return new EventBody(sender, body.type(), body.stateKey(), body.content(), body.erasure());
    }

    /** Returns whether no readable row named the sender, so that the event does not match its ID. */
    public boolean lacksSender() {
        EventBody body = event.body();
        if (!body.isMerge() || body.type().equals(EventBody.MERGE.type())) {
            return false;
        }
        // An erasure event has no sender, but a user can send an event of that type.
        return !body.type().equals(EventTypes.ERASURE)
                || body.isState()
                || (!event.getCitedIds().contains(EventId.ZERO) && !matchesId(event, new EventCodec()));
    }

    public SalvagedEvent replaceEvent(Event replacement) {
        return new SalvagedEvent(replacement, signature, certificate, replacedId, isAccepted, stub, isAbandoned);
    }

    public SalvagedEvent markAbandoned(EventId lastIdOfKey, boolean isCanceled) {
        return new SalvagedEvent(event, signature, certificate, lastIdOfKey, isAccepted && !isCanceled, stub, true);
    }

    /** Returns this event with the content and the signature of {@code entry}. An erased event stays erased. */
    public SalvagedEvent resolveStub(HistoryChunk.Entry entry) {
        EventBody body = new EventBody(event.body().sender(), event.body().type(), null, entry.content());
        Erasure erasure = event.body().erasure();
        return new SalvagedEvent(
                event.replaceBody(erasure == null ? body : body.eraseContent(erasure.proof())),
                entry.signature().length == 0 ? null : entry.signature(),
                certificate,
                replacedId,
                isAccepted,
                null,
                isAbandoned);
    }

    public void write(ByteWriter out) {
        event.id().write(out);
        event.roomReference().write(out.writeByte(event.format()));
        event.origin().write(out);
        event.previous().write(out.writeVarint(event.sequence()));
        out.writeList(List.of(event.parents()), EventId::write).writeLong(event.timestamp());
        EventBody body = event.body();
        out.writeString(body.sender()).writeString(body.type()).writeBoolean(body.isState());
        Optional.ofNullable(body.stateKey()).ifPresent(out::writeString);
        out.writeSizedBytes(body.content()).writeBoolean(body.erasure() != null);
        Optional.ofNullable(body.erasure()).ifPresent(erasure -> erasure.write(out));
        out.writeSizedBytes(signature == null ? new byte[0] : signature).writeSizedBytes(certificate);
        replacedId.write(out);
        out.writeByte(
                (isAccepted ? ACCEPTED_FLAG : 0) | (stub != null ? STUB_FLAG : 0) | (isAbandoned ? ABANDONED_FLAG : 0));
        if (stub != null) {
            out.writeBytes(stub.chunkKey).writeVarint(stub.offset);
        }
    }
}
