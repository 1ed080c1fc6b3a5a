package org.dunmore.weft.federation.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.ContentForm;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.event.Sender;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a small {@link Pack} relative to the events that it cites, which both ends of a stream hold
 * (docs/spec/protocol.md). It keeps no state between packs. An ID's prefix can name another event at the receiver, so a live
 * pack that fails a check is no proof of a fault.
 */
public final class LivePackCodec {
    private static final int MAX_EVENTS = 128;
    private static final int MAX_EXTERNAL_IDS = 192;

    /** Follows the event count. In the columnar encoding it would declare an empty first column, which is invalid. */
    private static final int MARKER = 0;

    // Bits of an entry's flags. The content form is in the two lowest bits.
    private static final int FORM_MASK = 3;
    private static final int HAS_TYPE = 4;
    private static final int HAS_STATE_KEY = 8;
    private static final int HAS_SIGNATURE = 16;
    private static final int HAS_SENDER = 32;
    private static final int HAS_CODED_TEXT = 64;

    /** Takes the place of the content form. The type is {@code m.room.encrypted}, and the text is under {@link CiphertextCodec}. */
    private static final int BINARY_TEXT = 3;

    /** The limit on the events of an origin's chain among which an entry names its base. */
    private static final int MAX_BASE_DISTANCE = 32;

    /** The limit on the rows that the bases of one pack make the receiver read. */
    private static final int MAX_BASE_READ_COUNT = 256;

    /** The receiver may have evicted an older base, which would cost a resynchronization. */
    private static final long MAX_BASE_AGE_MILLIS = 86_400_000;

    /** What an entry takes from an event that it cites, or from an earlier event of that event's chain. */
    private sealed interface CitedEvent {
        ServerCertificate origin();

        int sequence();

        long timestamp();

        String sender();

        /** Returns the body if it can be a base, which is an encrypted content that this server holds whole. */
        @Nullable
        PackedBody findBaseBody();
    }

    private record LoggedEvent(ServerCertificate origin, StoredEvent row) implements CitedEvent {
        @Override
        public int sequence() {
            return row.getSequence();
        }

        @Override
        public long timestamp() {
            return row.getTimestamp();
        }

        @Override
        public String sender() {
            return row.getSender();
        }

        @Override
        public @Nullable PackedBody findBaseBody() {
            return row.isEvicted() || !row.getType().equals(EventTypes.ENCRYPTED)
                    ? null
                    : filterEncrypted(row.getLocalPackedBody());
        }
    }

    private record PackedEvent(
            ServerCertificate origin, int sequence, long timestamp, PackedBody body, CitedEvent previous)
            implements CitedEvent {
        PackedEvent(CitedEvent previous, long timestamp, PackedBody body) {
            this(previous.origin(), previous.sequence() + 1, timestamp, body, previous);
        }

        @Override
        public String sender() {
            return body.sender().userId();
        }

        @Override
        public @Nullable PackedBody findBaseBody() {
            return filterEncrypted(body);
        }
    }

    /** An earlier content of an entry's sender, {@code distance} events before the entry in their origin's chain. */
    private record Base(int distance, PackedBody body) {}

    private final Room room;
    private int baseReadCount;

    /** Indexed by reference. */
    private final List<CitedEvent> citedEvents = new ArrayList<>();

    private LivePackCodec(Room room) {
        this.room = room;
    }

    public static boolean isLivePack(byte[] bytes) {
        return bytes.length > 1 && bytes[0] > 0 && bytes[1] == MARKER;
    }

    /**
     * Returns the live encoding of a valid columnar pack of {@code room}, or {@code bytes} if it has no shorter one.
     *
     * @param acceptsBinary whether the receiver has {@link CiphertextCodec#FEATURE}
     */
    public static byte[] shortenPack(byte[] bytes, Room room, boolean acceptsBinary) {
        if (bytes.length > PackChunk.MAX_BYTES || PackCodec.readEventCount(bytes) >= MAX_EVENTS) {
            return bytes;
        }
        Pack pack = PackCodec.decode(bytes);
        if (pack.externalIds().size() > MAX_EXTERNAL_IDS
                || !pack.entries().stream().allMatch(LivePackCodec::canEncode)) {
            return bytes;
        }
        LivePackCodec codec = new LivePackCodec(room);
        ByteWriter output = new ByteWriter(bytes.length);
        output.writeVarint(pack.entries().size())
                .writeByte(MARKER)
                .writeVarint(pack.externalIds().size());
        for (EventId id : pack.externalIds()) {
            if (!codec.addExternalEvent(id.getPrefix()).equals(id)) {
                return bytes;
            }
            writePrefix(id, output);
        }
        pack.entries().forEach(entry -> codec.encodeEntry(entry, acceptsBinary, output));
        return output.size() < bytes.length ? output.toByteArray() : bytes;
    }

    /** Throws {@link MalformedDataException} unless {@code bytes} is a live pack whose external events {@code room} holds. */
    public static Pack decode(byte[] bytes, Room room) {
        if (!isLivePack(bytes) || bytes.length > PackChunk.MAX_BYTES) {
            throw new MalformedDataException("live pack lacks its marker or exceeds " + PackChunk.MAX_BYTES + " bytes");
        }
        LivePackCodec codec = new LivePackCodec(room);
        ByteReader input = new ByteReader(bytes, 2, bytes.length);
        List<EventId> externalIds = input.readList(
                MAX_EXTERNAL_IDS, "external ID count", reader -> codec.addExternalEvent(readPrefix(reader)));
        List<Pack.Entry> entries = new ArrayList<>();
        int weight = 0;
        while (entries.size() < bytes[0]) {
            entries.add(codec.decodeEntry(input));
            weight += entries.getLast().getWeight();
            if (weight > Pack.MAX_WEIGHT) {
                throw new MalformedDataException("pack weight exceeds " + Pack.MAX_WEIGHT);
            }
        }
        input.requireEnd();
        return new Pack(externalIds, entries, List.of());
    }

    private static boolean canEncode(Pack.Entry entry) {
        return entry.format() == Event.CURRENT_FORMAT
                && entry.sequence() > 1
                && !entry.packedBody().isMerge()
                && entry.packedBody().erasure() == null;
    }

    static void writePrefix(EventId id, ByteWriter output) {
        output.writeByte((int) (id.getPrefix() >>> Integer.SIZE)).writeInt((int) id.getPrefix());
    }

    static long readPrefix(ByteReader input) {
        return (long) input.readByte() << Integer.SIZE | Integer.toUnsignedLong(input.readInt());
    }

    static StoredEvent getEventByPrefix(Room room, long idPrefix) {
        int position = room.findPositionByPrefix(idPrefix);
        if (position < 0) {
            throw new MalformedDataException("no event has the ID prefix " + Long.toHexString(idPrefix));
        }
        return room.getEvent(position);
    }

    private EventId addExternalEvent(long idPrefix) {
        StoredEvent event = getEventByPrefix(room, idPrefix);
        citedEvents.add(new LoggedEvent(room.getOrigin(event).getCertificate(), event));
        return event.getId();
    }

    private void encodeEntry(Pack.Entry entry, boolean acceptsBinary, ByteWriter output) {
        PackedBody body = entry.packedBody();
        int[] references = entry.references();
        CitedEvent previous = citedEvents.get(references[0]);
        String sender = body.sender().userId();
        String stateKey = body.stateKey();
        byte[] signature = entry.signature();
        boolean isBinary = acceptsBinary && filterEncrypted(body) != null;
        Base base = isBinary ? findBase(previous, sender, entry.timestamp()) : null;
        byte[] codedText = isBinary ? null : NibbleCodec.encode(body.buffer(), body.textOffset(), body.textLength());
        int flags = (isBinary ? BINARY_TEXT : body.form().getNumber())
                | (isBinary || body.hasDefaultType() ? 0 : HAS_TYPE)
                | (stateKey == null ? 0 : HAS_STATE_KEY)
                | (signature == null ? 0 : HAS_SIGNATURE)
                | (base != null || sender.equals(previous.sender()) ? 0 : HAS_SENDER)
                | (codedText != null && codedText.length < body.textLength() ? HAS_CODED_TEXT : 0);
        output.writeByte(flags).writeVarint(references[0]).writeVarint(references.length - 1);
        Arrays.sort(references, 1, references.length);
        for (int index = references.length - 1; index > 0; index--) {
            int bound = index == references.length - 1 ? citedEvents.size() : references[index + 1];
            output.writeVarint(bound - references[index] - 1);
        }
        output.writeSignedVarint(entry.timestamp() - citedEvents.getLast().timestamp());
        if (isBinary) {
            output.writeVarint(base == null ? 0 : base.distance);
        }
        if ((flags & HAS_SENDER) != 0) {
            output.writeString(sender.substring(1, sender.indexOf(':')));
        }
        if ((flags & HAS_TYPE) != 0) {
            output.writeString(body.type());
        }
        if (stateKey != null) {
            output.writeString(stateKey);
        }
        if (signature != null) {
            output.writeBytes(signature);
        }
        if (codedText == null) {
            createCodec(base).encodeText(body.buffer(), body.textOffset(), body.textLength(), output);
        } else if ((flags & HAS_CODED_TEXT) != 0) {
            output.writeVarint(body.textLength()).writeBytes(codedText);
        } else {
            body.writeText(output.writeVarint(body.textLength()));
        }
        citedEvents.add(new PackedEvent(previous, entry.timestamp(), body));
    }

    private Pack.Entry decodeEntry(ByteReader input) {
        int flags = input.readVarint(2 * HAS_CODED_TEXT - 1, "entry flags");
        int previousReference = input.readVarint(citedEvents.size() - 1, "previous reference");
        CitedEvent previous = citedEvents.get(previousReference);
        int[] references = new int[1 + input.readVarint(Event.MAX_PARENTS, "parent count")];
        references[0] = previousReference;
        input.readDescendingIntegers(citedEvents.size(), references, 1, "parent distance");
        long timestamp = citedEvents.getLast().timestamp() + input.readSignedVarlong();
        boolean isBinary = (flags & FORM_MASK) == BINARY_TEXT;
        Base base = isBinary ? loadBase(previous, input.readVarint(MAX_BASE_DISTANCE, "base distance")) : null;
        String serverName = previous.origin().name();
        String defaultSender =
                base == null ? previous.sender() : base.body.sender().userId();
        String sender = (flags & HAS_SENDER) == 0
                ? defaultSender
                : "@" + input.readString(Identifiers.MAX_BYTES - 2 - serverName.length(), "localpart length") + ":"
                        + serverName;
        String defaultType = isBinary ? EventTypes.ENCRYPTED : EventTypes.MESSAGE;
        String type = (flags & HAS_TYPE) != 0 ? input.readString(Identifiers.MAX_BYTES, "type length") : defaultType;
        String stateKey =
                (flags & HAS_STATE_KEY) != 0 ? input.readString(Identifiers.MAX_BYTES, "state key length") : null;
        byte[] signature = (flags & HAS_SIGNATURE) != 0 ? input.readBytes(Ed25519.SIGNATURE_BYTES) : null;
        byte[] text = isBinary ? readBinaryText(input, base) : readText(input, flags);
        ContentForm form = isBinary ? ContentForm.VERBATIM : ContentForm.fromNumber(flags & FORM_MASK);
        PackedBody body = new PackedBody(new Sender(sender), type, stateKey, form, text, 0, text.length, null);
        citedEvents.add(new PackedEvent(previous, timestamp, body));
        return new Pack.Entry(
                Event.CURRENT_FORMAT,
                previous.origin().key(),
                previous.sequence() + 1,
                references,
                timestamp,
                body,
                signature);
    }

    private static byte[] readText(ByteReader input, int flags) {
        int length = input.readVarint(EventBody.MAX_CONTENT_BYTES, "content length");
        return (flags & HAS_CODED_TEXT) != 0 ? NibbleCodec.decode(input, length) : input.readBytes(length);
    }

    private static byte[] readBinaryText(ByteReader input, @Nullable Base base) {
        ByteWriter text = new ByteWriter();
        createCodec(base).decodeText(input, text);
        return text.toByteArray();
    }

    private static CiphertextCodec createCodec(@Nullable Base base) {
        return base == null
                ? CiphertextCodec.WITHOUT_BASE
                : new CiphertextCodec(base.body.buffer(), base.body.textOffset(), base.body.textLength());
    }

    private static @Nullable PackedBody filterEncrypted(PackedBody body) {
        return body.type().equals(EventTypes.ENCRYPTED) && body.form() == ContentForm.VERBATIM && body.erasure() == null
                ? body
                : null;
    }

    /** Returns the last encrypted content of {@code sender} in the chain that ends at {@code previous}, within the limits. */
    private @Nullable Base findBase(CitedEvent previous, String sender, long timestamp) {
        CitedEvent event = previous;
        for (int distance = 1; event != null && timestamp - event.timestamp() < MAX_BASE_AGE_MILLIS; distance++) {
            PackedBody body = event.sender().equals(sender) ? event.findBaseBody() : null;
            if (body != null) {
                return new Base(distance, body);
            }
            event = distance < MAX_BASE_DISTANCE ? findPrevious(event) : null;
        }
        return null;
    }

    /** Returns null for the {@code distance} 0. */
    private @Nullable Base loadBase(CitedEvent previous, int distance) {
        if (distance == 0) {
            return null;
        }
        CitedEvent event = previous;
        for (int count = 1; count < distance && event != null; count++) {
            event = findPrevious(event);
        }
        PackedBody body = event == null ? null : event.findBaseBody();
        if (body == null) {
            throw new MalformedDataException("no encrypted content is stored at the base distance " + distance);
        }
        return new Base(distance, body);
    }

    /** Returns null at the start of the chain, and after {@link #MAX_BASE_READ_COUNT} rows. */
    private @Nullable CitedEvent findPrevious(CitedEvent event) {
        return switch (event) {
            case PackedEvent packed -> packed.previous;
            case LoggedEvent(ServerCertificate origin, StoredEvent row) ->
                row.getSequence() > 1 && baseReadCount++ < MAX_BASE_READ_COUNT
                        ? new LoggedEvent(origin, room.getEvent(row.getParentPositions()[0]))
                        : null;
        };
    }
}
