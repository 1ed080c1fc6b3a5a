package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.util.Arrays;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;

/** The canonical encoding of events and its well-formedness rules (docs/spec/protocol.md). Not thread-safe. */
public final class EventCodec {
    private static final byte[] SIGNATURE_CONTEXT = "weft event v1\0".getBytes(UTF_8);
    private static final byte[] DEFAULT_TYPE = EventTypes.MESSAGE.getBytes(UTF_8);
    private static final int NO_REFERENCE = -1;
    private static final String PREVIOUS_RULE = "previous must be absent exactly at sequence 1";

    private final Sha256 sha256 = new Sha256();
    private final IdSorter sorter = new IdSorter();
    private final ByteWriter scratch = new ByteWriter(1024);
    private final byte[] digest = new byte[Sha256.BYTES];
    private long parsedByteCount;

    /** Returns the bytes that an origin signs for the event {@code id}. */
    public static byte[] getSignedBytes(EventId id) {
        return new ByteWriter()
                .writeBytes(SIGNATURE_CONTEXT)
                .writeBytes(id.toBytes())
                .toByteArray();
    }

    /** Creates an event of {@link Event#CURRENT_FORMAT}. */
    public Event createEvent(
            EventId roomReference,
            ServerKey origin,
            int sequence,
            EventId previous,
            EventId[] parents,
            long timestamp,
            EventBody body) {
        return createEvent(Event.CURRENT_FORMAT, roomReference, origin, sequence, previous, parents, timestamp, body);
    }

    /**
     * Creates an event and computes its ID. Sorts {@code parents} in place.
     *
     * @throws MalformedDataException if a field breaks a rule that needs no other event to check
     */
    public Event createEvent(
            int format,
            EventId roomReference,
            ServerKey origin,
            int sequence,
            EventId previous,
            EventId[] parents,
            long timestamp,
            EventBody body) {
        Arrays.sort(parents);
        writeEvent(format, roomReference, origin, sequence, previous, parents, timestamp, body);
        return new Event(hashScratch(), format, roomReference, origin, sequence, previous, parents, timestamp, body);
    }

    /**
     * Like {@link #createEvent}, but only stores the ID in {@code ids} at {@code targetIndex}.
     *
     * @param references the indexes in {@code ids} of all cited events; if {@code sequence} is above 1, the first is
     *     {@code previous}
     */
    public void computeId(
            int format,
            EventId roomReference,
            ServerKey origin,
            int sequence,
            IdTable ids,
            int targetIndex,
            int[] references,
            long timestamp,
            PackedBody body) {
        writeFields(format, roomReference, origin, sequence, ids, references, timestamp, body);
        sha256.hashInto(digest, scratch.getBuffer(), 0, scratch.size());
        ids.setBytes(targetIndex, digest);
    }

    public byte[] encode(Event event) {
        writeEvent(
                event.format(),
                event.roomReference(),
                event.origin(),
                event.sequence(),
                event.previous(),
                event.parents(),
                event.timestamp(),
                event.body());
        return scratch.toByteArray();
    }

    /** Returns how many bytes of content were parsed for remnants since the last call. */
    public long takeParsedByteCount() {
        long count = parsedByteCount;
        parsedByteCount = 0;
        return count;
    }

    /** Decodes a canonical encoding. That has no content, so the event's body is erased, without a proof. */
    public Event decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int format = reader.readByte();
        requireRule(
                format == Event.LEGACY_FORMAT || format == Event.CURRENT_FORMAT, "unsupported event format version");
        EventId roomReference = EventId.read(reader);
        ServerKey origin = ServerKey.read(reader);
        int sequence = reader.readVarint();
        EventId previous = EventId.read(reader);
        EventId[] parents = reader.readList(Event.MAX_PARENTS, "parent count", EventId::read)
                .toArray(EventId[]::new);
        String sender = reader.readString(Identifiers.MAX_BYTES, "sender length");
        String type = reader.readString(Identifiers.MAX_BYTES, "type length");
        String stateKey = reader.readBoolean() ? reader.readString(Identifiers.MAX_BYTES, "state key length") : null;
        long timestamp = reader.readLong();
        byte[] remnant = coversRemnant(format, type, stateKey != null)
                ? reader.readSizedBytes(EventBody.MAX_CONTENT_BYTES, "remnant length")
                : new byte[0];
        Erasure erasure = new Erasure(reader.readBytes(Sha256.BYTES), null);
        Event event = createEvent(
                format,
                roomReference,
                origin,
                sequence,
                previous,
                parents,
                timestamp,
                new EventBody(sender, type, stateKey, remnant, erasure));
        requireRule(Arrays.equals(encoded, scratch.toByteArray()), "encoding is not canonical");
        return event;
    }

    private EventId hashScratch() {
        return new EventId(Sha256.hash(scratch.getBuffer(), 0, scratch.size()));
    }

    private void writeEvent(
            int format,
            EventId roomReference,
            ServerKey origin,
            int sequence,
            EventId previous,
            EventId[] parents,
            long timestamp,
            EventBody body) {
        requireRule(sequence != 1 || previous.equals(EventId.ZERO), PREVIOUS_RULE);
        IdTable ids = new IdTable(Arrays.asList(parents), parents.length + 1);
        ids.setId(parents.length, previous);
        int[] references = new int[sequence > 1 ? ids.size() : parents.length];
        Arrays.setAll(references, index -> references.length - 1 - index);
        writeFields(format, roomReference, origin, sequence, ids, references, timestamp, PackedBody.fromBody(body));
    }

    /** Validates an event, and leaves its encoding in {@link #scratch}. */
    private void writeFields(
            int format,
            EventId roomReference,
            ServerKey origin,
            int sequence,
            IdTable ids,
            int[] references,
            long timestamp,
            PackedBody body) {
        int firstParent = sequence > 1 ? 1 : 0;
        int previous = sequence > 1 ? references[0] : NO_REFERENCE;
        boolean root = roomReference.equals(EventId.ZERO);
        requireRule(references.length - firstParent <= Event.MAX_PARENTS, "event has more than 64 parents");
        requireRule(sequence >= 1, "sequence is below 1");
        requireRule(sequence == 1 || !ids.isZero(previous), PREVIOUS_RULE);
        requireRule(root == (references.length == 0), "room ID must be absent exactly in an event without parents");
        validateBody(root, body);
        requireRule(timestamp >= 0 && timestamp <= Event.MAX_TIMESTAMP, "timestamp is outside 0 to 2^53 - 1");

        scratch.clear();
        body.writeContent(scratch);
        sha256.hashInto(digest, scratch.getBuffer(), 0, scratch.size());
        Erasure erasure = body.erasure();
        if (erasure != null) {
            requireRule(Arrays.equals(computeRemnant(body), scratch.toByteArray()), "erased content is not a remnant");
        }

        scratch.clear();
        scratch.writeByte(format);
        roomReference.write(scratch);
        origin.write(scratch);
        scratch.writeVarint(sequence);
        if (previous == NO_REFERENCE) {
            EventId.ZERO.write(scratch);
        } else {
            int offset = scratch.reserveBytes(EventId.BYTES);
            ids.copyId(previous, scratch.getBuffer(), offset);
        }
        writeParents(
                ids, sorter.sortReferences(ids, references, firstParent), references.length - firstParent, previous);
        writeIdentifier(body.sender().encoded());
        writeIdentifier(body.hasDefaultType() ? DEFAULT_TYPE : body.type().getBytes(UTF_8));
        String stateKey = body.stateKey();
        scratch.writeBoolean(stateKey != null);
        if (stateKey != null) {
            writeIdentifier(stateKey.getBytes(UTF_8));
        }
        scratch.writeLong(timestamp);
        if ((stateKey != null || !body.hasDefaultType()) && coversRemnant(format, body.type(), stateKey != null)) {
            scratch.writeSizedBytes(computeRemnant(body));
        }
        scratch.writeBytes(erasure == null ? digest : erasure.contentHash());
    }

    private static boolean coversRemnant(int format, String type, boolean isState) {
        return format != Event.LEGACY_FORMAT && Remnants.hasRemnant(type, isState);
    }

    private byte[] computeRemnant(PackedBody body) {
        parsedByteCount += body.getContentLength();
        return Remnants.computeRemnant(
                body.type(), body.isState(), body.toBody().content());
    }

    private void writeParents(IdTable ids, int[] sortedReferences, int count, int previous) {
        int offset = scratch.writeVarint(count).reserveBytes(count * EventId.BYTES);
        byte[] buffer = scratch.getBuffer();
        byte[] idBytes = ids.bytes;
        long[] leadingWords = ids.leadingWords;
        long previousWord = previous == NO_REFERENCE ? 0 : leadingWords[previous];
        long lastWord = 0;
        for (int index = 0; index < count; index++) {
            int parent = sortedReferences[index];
            long word = leadingWords[parent];
            if (word == lastWord || word == previousWord) {
                requireRule(
                        !ids.isZero(parent)
                                && (index == 0 || ids.compareIds(parent, sortedReferences[index - 1]) != 0)
                                && (previous == NO_REFERENCE || ids.compareIds(parent, previous) != 0),
                        "event cites a parent twice or cites zero");
            }
            System.arraycopy(idBytes, parent * EventId.BYTES, buffer, offset + index * EventId.BYTES, EventId.BYTES);
            lastWord = word;
        }
    }

    private void writeIdentifier(byte[] encoded) {
        requireRule(encoded.length <= Identifiers.MAX_BYTES, "sender, type or state key exceeds 255 bytes");
        scratch.writeSizedBytes(encoded);
    }

    private static void validateBody(boolean root, PackedBody body) {
        requireRule(body.getContentLength() <= EventBody.MAX_CONTENT_BYTES, "content exceeds 65536 bytes");
        if (body.isMerge()) {
            requireRule(
                    !body.isState()
                            && (body.type().isEmpty()
                                    ? body.getContentLength() == 0
                                    : body.type().equals(EventTypes.ERASURE)),
                    "an event without a sender must have no state key, and be an erasure event or have no type or content");
        } else {
            requireRule(!body.type().isEmpty(), "type is empty");
        }
        if (root) {
            requireRule(
                    body.type().equals(EventTypes.CREATE) && "".equals(body.stateKey()),
                    "an event without parents must be m.room.create with an empty state key");
        }
    }
}
