package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;

/** The canonical encoding of events and its well-formedness rules (docs/protocol.md). Not thread-safe. */
public final class EventCodec {
    public static final int FORMAT_VERSION = 1;

    private static final byte[] SIGNATURE_CONTEXT = "weft event v1\0".getBytes(UTF_8);

    private final IdSorter sorter = new IdSorter();
    private final ByteWriter scratch = new ByteWriter(1024);

    /** Returns the bytes that an origin signs for the event {@code id}. */
    public static byte[] getSignedBytes(EventId id) {
        return new ByteWriter()
                .writeBytes(SIGNATURE_CONTEXT)
                .writeBytes(id.toBytes())
                .toByteArray();
    }

    /**
     * Creates an event and computes its ID. Sorts {@code parents} in place.
     *
     * @throws MalformedDataException if a field breaks a rule that needs no other event to check
     */
    public Event createEvent(
            EventId roomReference,
            ServerKey origin,
            int sequence,
            EventId previous,
            EventId[] parents,
            long timestamp,
            EventBody body) {
        requireRule(parents.length <= Event.MAX_PARENTS, "event has more than 64 parents");
        sorter.sortIds(parents);
        validateLinks(roomReference, sequence, previous, parents);
        validateBody(roomReference, body);
        requireRule(timestamp >= 0 && timestamp <= Event.MAX_TIMESTAMP, "timestamp is outside 0 to 2^53 - 1");
        writeFields(roomReference, origin, sequence, previous, parents, timestamp, body);
        EventId id = new EventId(Sha256.hash(scratch.getBuffer(), 0, scratch.size()));
        return new Event(id, roomReference, origin, sequence, previous, parents, timestamp, body);
    }

    public byte[] encode(Event event) {
        writeFields(
                event.roomReference(),
                event.origin(),
                event.sequence(),
                event.previous(),
                event.parents(),
                event.timestamp(),
                event.body());
        return scratch.toByteArray();
    }

    /** Decodes a canonical encoding, and checks {@code content} against its content hash. */
    public Event decode(byte[] encoded, byte[] content) {
        ByteReader reader = new ByteReader(encoded);
        requireRule(reader.readByte() == FORMAT_VERSION, "unsupported event format version");
        EventId roomReference = EventId.read(reader);
        ServerKey origin = ServerKey.read(reader);
        int sequence = reader.readVarint();
        EventId previous = EventId.read(reader);
        EventId[] parents = reader.readList(Event.MAX_PARENTS, "parent count", EventId::read)
                .toArray(EventId[]::new);
        String sender = reader.readString(Identifiers.MAX_BYTES, "sender length");
        String type = reader.readString(Identifiers.MAX_BYTES, "type length");
        String stateKey = reader.readBoolean() ? reader.readString(Identifiers.MAX_BYTES, "state key length") : null;
        Event event = createEvent(
                roomReference,
                origin,
                sequence,
                previous,
                parents,
                reader.readLong(),
                new EventBody(sender, type, stateKey, content));
        requireRule(Arrays.equals(encoded, scratch.toByteArray()), "encoding is not canonical or content hash differs");
        return event;
    }

    private void writeFields(
            EventId roomReference,
            ServerKey origin,
            int sequence,
            EventId previous,
            EventId[] parents,
            long timestamp,
            EventBody body) {
        scratch.clear();
        scratch.writeByte(FORMAT_VERSION);
        roomReference.write(scratch);
        origin.write(scratch);
        scratch.writeVarint(sequence);
        previous.write(scratch);
        scratch.writeVarint(parents.length);
        for (EventId parent : parents) {
            parent.write(scratch);
        }
        writeIdentifier(body.sender());
        writeIdentifier(body.type());
        String stateKey = body.stateKey();
        scratch.writeBoolean(stateKey != null);
        if (stateKey != null) {
            writeIdentifier(stateKey);
        }
        scratch.writeLong(timestamp).writeBytes(Sha256.hash(body.content(), 0, body.content().length));
    }

    private void writeIdentifier(String text) {
        int startSize = scratch.size();
        // The length of the longest identifier takes two bytes.
        requireRule(
                scratch.writeString(text).size() - startSize <= Identifiers.MAX_BYTES + 2,
                "sender, type or state key exceeds 255 bytes");
    }

    private static void validateLinks(EventId roomReference, int sequence, EventId previous, EventId[] parents) {
        requireRule(sequence >= 1, "sequence is below 1");
        requireRule((sequence == 1) == previous.equals(EventId.ZERO), "previous must be absent exactly at sequence 1");
        requireRule(
                roomReference.equals(EventId.ZERO) == (sequence == 1 && parents.length == 0),
                "room ID must be absent exactly in an event without parents");
        EventId lastParent = EventId.ZERO;
        for (EventId parent : parents) {
            if (parent.getLeadingWord() == lastParent.getLeadingWord()
                    || parent.getLeadingWord() == previous.getLeadingWord()) {
                requireRule(
                        !parent.equals(lastParent) && !parent.equals(previous),
                        "event cites a parent twice or cites zero");
            }
            lastParent = parent;
        }
    }

    private static void validateBody(EventId roomReference, EventBody body) {
        requireRule(body.content().length <= EventBody.MAX_CONTENT_BYTES, "content exceeds 65536 bytes");
        if (body.isMerge()) {
            requireRule(
                    body.type().isEmpty() && !body.isState() && body.content().length == 0,
                    "an event without a sender must have no type, state key or content");
        } else {
            requireRule(!body.type().isEmpty(), "type is empty");
        }
        if (roomReference.equals(EventId.ZERO)) {
            requireRule(
                    body.type().equals(EventTypes.CREATE) && "".equals(body.stateKey()),
                    "an event without parents must be m.room.create with an empty state key");
        }
    }
}
