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

    /** What an entry takes from an event that it cites. */
    private record CitedEvent(ServerCertificate origin, int sequence, long timestamp, String sender) {}

    private final Room room;

    /** Indexed by reference. */
    private final List<CitedEvent> citedEvents = new ArrayList<>();

    private LivePackCodec(Room room) {
        this.room = room;
    }

    public static boolean isLivePack(byte[] bytes) {
        return bytes.length > 1 && bytes[0] > 0 && bytes[1] == MARKER;
    }

    /** Returns the live encoding of a valid columnar pack of {@code room}, or {@code bytes} if it has no shorter one. */
    public static byte[] shortenPack(byte[] bytes, Room room) {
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
            output.writeByte((int) (id.getPrefix() >>> Integer.SIZE)).writeInt((int) id.getPrefix());
        }
        pack.entries().forEach(entry -> codec.encodeEntry(entry, output));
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
                MAX_EXTERNAL_IDS,
                "external ID count",
                reader -> codec.addExternalEvent(
                        (long) reader.readByte() << Integer.SIZE | Integer.toUnsignedLong(reader.readInt())));
        List<Pack.Entry> entries = new ArrayList<>();
        while (entries.size() < bytes[0]) {
            entries.add(codec.decodeEntry(input));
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

    private EventId addExternalEvent(long idPrefix) {
        int position = room.findPositionByPrefix(idPrefix);
        if (position < 0) {
            throw new MalformedDataException("no event has the ID prefix " + Long.toHexString(idPrefix));
        }
        StoredEvent event = room.getEvent(position);
        citedEvents.add(new CitedEvent(
                room.getOrigin(event).getCertificate(), event.getSequence(), event.getTimestamp(), event.getSender()));
        return event.getId();
    }

    private void encodeEntry(Pack.Entry entry, ByteWriter output) {
        PackedBody body = entry.packedBody();
        int[] references = entry.references();
        CitedEvent previous = citedEvents.get(references[0]);
        String sender = body.sender().userId();
        String stateKey = body.stateKey();
        byte[] signature = entry.signature();
        byte[] codedText = NibbleCodec.encode(body.buffer(), body.textOffset(), body.textLength());
        int flags = body.form().getNumber()
                | (body.hasDefaultType() ? 0 : HAS_TYPE)
                | (stateKey == null ? 0 : HAS_STATE_KEY)
                | (signature == null ? 0 : HAS_SIGNATURE)
                | (sender.equals(previous.sender) ? 0 : HAS_SENDER)
                | (codedText.length < body.textLength() ? HAS_CODED_TEXT : 0);
        output.writeByte(flags).writeVarint(references[0]).writeVarint(references.length - 1);
        Arrays.sort(references, 1, references.length);
        for (int index = references.length - 1; index > 0; index--) {
            int bound = index == references.length - 1 ? citedEvents.size() : references[index + 1];
            output.writeVarint(bound - references[index] - 1);
        }
        output.writeSignedVarint(entry.timestamp() - citedEvents.getLast().timestamp);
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
        output.writeVarint(body.textLength());
        if ((flags & HAS_CODED_TEXT) != 0) {
            output.writeBytes(codedText);
        } else {
            body.writeText(output);
        }
        citedEvents.add(new CitedEvent(previous.origin, entry.sequence(), entry.timestamp(), sender));
    }

    private Pack.Entry decodeEntry(ByteReader input) {
        int flags = input.readVarint(2 * HAS_CODED_TEXT - 1, "entry flags");
        int previousReference = input.readVarint(citedEvents.size() - 1, "previous reference");
        CitedEvent previous = citedEvents.get(previousReference);
        int[] references = new int[1 + input.readVarint(Event.MAX_PARENTS, "parent count")];
        references[0] = previousReference;
        input.readDescendingIntegers(citedEvents.size(), references, 1, "parent distance");
        long timestamp = citedEvents.getLast().timestamp + input.readSignedVarlong();
        String serverName = previous.origin.name();
        String sender = (flags & HAS_SENDER) == 0
                ? previous.sender
                : "@" + input.readString(Identifiers.MAX_BYTES - 2 - serverName.length(), "localpart length") + ":"
                        + serverName;
        String type =
                (flags & HAS_TYPE) != 0 ? input.readString(Identifiers.MAX_BYTES, "type length") : EventTypes.MESSAGE;
        String stateKey =
                (flags & HAS_STATE_KEY) != 0 ? input.readString(Identifiers.MAX_BYTES, "state key length") : null;
        byte[] signature = (flags & HAS_SIGNATURE) != 0 ? input.readBytes(Ed25519.SIGNATURE_BYTES) : null;
        int length = input.readVarint(EventBody.MAX_CONTENT_BYTES, "content length");
        byte[] text = (flags & HAS_CODED_TEXT) != 0 ? NibbleCodec.decode(input, length) : input.readBytes(length);
        PackedBody body = new PackedBody(
                new Sender(sender), type, stateKey, ContentForm.fromNumber(flags & FORM_MASK), text, 0, length, null);
        citedEvents.add(new CitedEvent(previous.origin, previous.sequence + 1, timestamp, sender));
        return new Pack.Entry(
                Event.CURRENT_FORMAT,
                previous.origin.key(),
                previous.sequence + 1,
                references,
                timestamp,
                body,
                signature);
    }
}
