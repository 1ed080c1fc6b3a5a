package org.dunmore.weft.federation.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.codec.Utf8;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.ContentForm;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.event.Sender;
import org.dunmore.weft.core.graph.Pack;

/** The columnar encoding of a {@link Pack} (docs/spec/protocol.md). */
public final class PackCodec {
    /**
     * The space for a content hash and a proof on every event, and for the proofs' certificates. They add no weight, so
     * that a pack which was valid stays valid after any erasures.
     */
    private static final int MAX_ERASURE_BYTES = Pack.MAX_EVENTS * 104 + 64 * ServerCertificate.MAX_BYTES;

    /** The limit on an encoded pack, and on the sum of its uncompressed columns. */
    public static final int MAX_BYTES = Pack.MAX_WEIGHT + MAX_ERASURE_BYTES + 1024;

    static final Compression COMPRESSION = new Compression(3, 192);
    static final Compression RECOMPRESSION = new Compression(7, 192);

    // Bits of an entry's flags. The content form is in the two lowest bits.
    private static final int FORM_MASK = 3;
    private static final int ERASED_FORM = 3;
    private static final int HAS_TYPE = 4;
    private static final int HAS_STATE_KEY = 8;
    private static final int HAS_SIGNATURE = 16;
    private static final int HAS_SEQUENCE = 32;
    private static final int CURRENT_FORMAT = 64;

    // Columns. Each is one block, so that zstd fits its entropy tables to one kind of value.
    private static final int BINARY = 0;
    private static final int STRINGS = 1;
    private static final int FLAGS = 2;
    private static final int AUTHORS = 3;
    private static final int TIMESTAMPS = 4;
    private static final int LINKS = 5;
    static final int LENGTHS = 6;
    private static final int CONTENTS = 7;
    private static final int COLUMN_COUNT = 8;

    private PackCodec() {}

    public static byte[] encode(Pack pack) {
        return new Encoder(pack).encodePack();
    }

    /** Throws {@link MalformedDataException} unless {@code bytes} is an ordinary or dense pack within the limits. */
    public static Pack decode(byte[] bytes) {
        return new Decoder(bytes).decodePack();
    }

    /**
     * Returns a valid encoded pack up to 5% shorter, which takes 3 µs an event. A second call changes nothing, so a
     * transfer can resume from a relay.
     */
    public static byte[] recompress(byte[] bytes) {
        ByteReader input = new ByteReader(bytes);
        ByteWriter output = new ByteWriter(bytes.length).writeVarint(input.readVarint());
        for (int column = 0; column < COLUMN_COUNT; column++) {
            int blockOffset = input.getOffset();
            byte[] block = Compression.readBlock(input, MAX_BYTES);
            int formerLength = input.getOffset() - blockOffset;
            ByteWriter dense = new ByteWriter();
            RECOMPRESSION.writeBlock(block, 0, block.length, dense);
            // In random text the higher level finds more matches that cost more than they save.
            if (dense.size() < formerLength) {
                output.writeBytes(dense.getBuffer(), 0, dense.size());
            } else {
                output.writeBytes(bytes, blockOffset, formerLength);
            }
        }
        return output.toByteArray();
    }

    /** Returns the event count from the first bytes of an encoded pack. */
    public static int readEventCount(byte[] prefix) {
        return readEventCount(new ByteReader(prefix, DensePacks.isDense(prefix) ? 1 : 0, prefix.length));
    }

    /** Returns the IDs that a columnar or dense {@code pack} cites outside itself, without decoding its events. */
    public static List<EventId> readExternalIds(byte[] pack) {
        ByteReader input = new ByteReader(pack, DensePacks.isDense(pack) ? 1 : 0, pack.length);
        int eventCount = readEventCount(input);
        return readExternalIds(new ByteReader(Compression.readBlock(input, MAX_BYTES)), eventCount);
    }

    private static List<EventId> readExternalIds(ByteReader binaryColumn, int eventCount) {
        return binaryColumn.readList(eventCount * (Event.MAX_PARENTS + 1), "external ID count", EventId::read);
    }

    static int readEventCount(ByteReader input) {
        return input.readVarint(Pack.MAX_EVENTS, "event count");
    }

    /** An origin in a pack, with its latest entry, which is the default {@code previous} of its next one. */
    private static final class OriginState {
        final ServerKey key;
        final int index;
        int lastReference = -1;
        int lastSequence;

        OriginState(ServerKey key, int index) {
            this.key = key;
            this.index = index;
        }
    }

    private record Author(OriginState origin, Sender sender, int index) {}

    private static final class Encoder {
        private final Pack pack;
        private final ByteWriter[] columns = new ByteWriter[COLUMN_COUNT];
        private final Map<ServerKey, OriginState> origins = new HashMap<>();
        private final Map<String, Author> latestAuthors = new HashMap<>();
        private final int[] distances = new int[Event.MAX_PARENTS + 1];
        private final List<ByteBuffer> proofCertificates = new ArrayList<>();
        private int authorCount;
        private long lastTimestamp;

        Encoder(Pack pack) {
            this.pack = pack;
            Arrays.setAll(
                    columns, column -> new ByteWriter(32 + pack.entries().size() * (column == CONTENTS ? 96 : 2)));
        }

        byte[] encodePack() {
            columns[BINARY].writeList(pack.externalIds(), EventId::write);
            columns[BINARY].writeList(pack.certificates(), (encoded, writer) -> writer.writeSizedBytes(encoded));
            int reference = pack.externalIds().size();
            for (Pack.Entry entry : pack.entries()) {
                encodeEntry(entry, reference++);
            }
            ByteWriter output = new ByteWriter(columns[BINARY].size() + columns[CONTENTS].size() + 64);
            output.writeVarint(pack.entries().size());
            for (ByteWriter column : columns) {
                COMPRESSION.writeBlock(column.getBuffer(), 0, column.size(), output);
            }
            return output.toByteArray();
        }

        private void encodeEntry(Pack.Entry entry, int reference) {
            PackedBody body = entry.packedBody();
            OriginState origin = encodeAuthor(entry.origin(), body.sender());
            int flags = body.form().getNumber() | encodeLinks(entry, origin, reference);
            columns[LENGTHS].writeVarint(body.textLength());
            body.writeText(columns[CONTENTS]);
            if (!body.hasDefaultType()) {
                flags |= HAS_TYPE;
                columns[STRINGS].writeString(body.type());
            }
            String stateKey = body.stateKey();
            if (stateKey != null) {
                flags |= HAS_STATE_KEY;
                columns[STRINGS].writeString(stateKey);
            }
            byte[] signature = entry.signature();
            if (signature != null) {
                flags |= HAS_SIGNATURE;
                columns[BINARY].writeBytes(signature);
            }
            if (body.erasure() != null) {
                flags |= ERASED_FORM;
                encodeErasure(body.erasure());
            }
            columns[FLAGS].writeByte(flags | (entry.format() == Event.CURRENT_FORMAT ? CURRENT_FORMAT : 0));
            columns[TIMESTAMPS].writeSignedVarint(entry.timestamp() - lastTimestamp);
            lastTimestamp = entry.timestamp();
        }

        private void encodeErasure(Erasure erasure) {
            ByteWriter binary = columns[BINARY].writeBytes(erasure.contentHash());
            ErasureProof proof = erasure.proof();
            if (proof == null) {
                binary.writeVarint(0);
                return;
            }
            int certificateIndex = proofCertificates.indexOf(ByteBuffer.wrap(proof.certificate()));
            if (certificateIndex >= 0) {
                binary.writeVarint(certificateIndex + 1);
            } else {
                proofCertificates.add(ByteBuffer.wrap(proof.certificate()));
                binary.writeVarint(proofCertificates.size()).writeSizedBytes(proof.certificate());
            }
            binary.writeBytes(proof.signature());
        }

        private OriginState encodeAuthor(ServerKey key, Sender sender) {
            Author author = latestAuthors.get(sender.userId());
            if (author != null && author.origin.key.equals(key)) {
                columns[AUTHORS].writeVarint(author.index + 1);
                return author.origin;
            }
            columns[AUTHORS].writeVarint(0);
            OriginState origin = origins.get(key);
            columns[AUTHORS].writeVarint(origin == null ? 0 : origin.index + 1);
            if (origin == null) {
                origin = new OriginState(key, origins.size());
                origins.put(key, origin);
                key.write(columns[BINARY]);
            }
            columns[STRINGS].writeSizedBytes(sender.encoded());
            latestAuthors.put(sender.userId(), new Author(origin, sender, authorCount++));
            return origin;
        }

        private int encodeLinks(Pack.Entry entry, OriginState origin, int reference) {
            int[] references = entry.references();
            int firstParent = entry.sequence() > 1 ? 1 : 0;
            boolean implicit = firstParent == 1
                    && references[0] == origin.lastReference
                    && entry.sequence() == origin.lastSequence + 1;
            ByteWriter links = columns[LINKS];
            if (!implicit) {
                links.writeVarint(entry.sequence());
                if (firstParent == 1) {
                    links.writeVarint(references[0]);
                }
            }
            origin.lastReference = reference;
            origin.lastSequence = entry.sequence();

            int parentCount = references.length - firstParent;
            int[] sorted = parentCount <= distances.length ? distances : new int[parentCount];
            for (int i = 0; i < parentCount; i++) {
                sorted[i] = reference - references[firstParent + i];
            }
            Arrays.sort(sorted, 0, parentCount);
            links.writeVarint(parentCount);
            for (int i = 0; i < parentCount; i++) {
                links.writeVarint(sorted[i] - (i == 0 ? 0 : sorted[i - 1]) - 1);
            }
            return implicit ? 0 : HAS_SEQUENCE;
        }
    }

    private static final class Decoder {
        private final int eventCount;
        private final ByteReader[] columns = new ByteReader[COLUMN_COUNT];
        private final Pack.TextBlock textBlock;
        private final List<OriginState> origins = new ArrayList<>();
        private final List<Author> authors = new ArrayList<>();
        private final List<byte[]> proofCertificates = new ArrayList<>();
        private long lastTimestamp;

        Decoder(byte[] receivedBytes) {
            boolean isDense = DensePacks.isDense(receivedBytes);
            byte[] bytes = isDense ? DensePacks.expandPack(receivedBytes) : receivedBytes;
            ByteReader input = new ByteReader(bytes);
            eventCount = readEventCount(input);
            if (eventCount == 0) {
                throw new MalformedDataException("pack has no events");
            }
            int remainingBytes = MAX_BYTES;
            int blockOffset = 0;
            for (int column = 0; column < COLUMN_COUNT; column++) {
                blockOffset = input.getOffset();
                columns[column] = new ByteReader(Compression.readBlock(input, remainingBytes));
                remainingBytes -= columns[column].getRemaining();
            }
            input.requireEnd();
            int textBytes = columns[CONTENTS].getRemaining();
            textBlock = new Pack.TextBlock(
                    bytes, blockOffset, textBytes, isDense ? DensePacks.getExpansionCost(receivedBytes, textBytes) : 0);
        }

        Pack decodePack() {
            List<EventId> externalIds = readExternalIds(columns[BINARY], eventCount);
            List<byte[]> certificates = columns[BINARY].readList(
                    eventCount,
                    "certificate count",
                    reader -> reader.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"));
            List<Pack.Entry> entries = new ArrayList<>(eventCount);
            int weight = 0;
            for (int index = 0; index < eventCount; index++) {
                Pack.Entry entry = decodeEntry(externalIds.size() + index);
                entries.add(entry);
                weight += entry.getWeight();
                if (weight > Pack.MAX_WEIGHT) {
                    throw new MalformedDataException("pack weight exceeds " + Pack.MAX_WEIGHT);
                }
            }
            for (ByteReader column : columns) {
                column.requireEnd();
            }
            return new Pack(externalIds, entries, certificates, textBlock);
        }

        private Pack.Entry decodeEntry(int reference) {
            int flags = columns[FLAGS].readVarint(2 * CURRENT_FORMAT - 1, "entry flags");
            Author author = decodeAuthor();
            OriginState origin = author.origin;
            int sequence = origin.lastSequence + 1;
            int previous = origin.lastReference;
            if ((flags & HAS_SEQUENCE) != 0) {
                sequence = columns[LINKS].readVarint();
                previous = sequence > 1 ? columns[LINKS].readVarint(reference - 1, "previous reference") : -1;
            }
            if (sequence < 1) {
                throw new MalformedDataException("sequence is outside 1 to 2^31 - 1");
            }
            origin.lastReference = reference;
            origin.lastSequence = sequence;
            int[] references = decodeReferences(previous, reference);
            String type = (flags & HAS_TYPE) != 0 ? readIdentifier("type length") : EventTypes.MESSAGE;
            String stateKey = (flags & HAS_STATE_KEY) != 0 ? readIdentifier("state key length") : null;
            byte[] signature = (flags & HAS_SIGNATURE) != 0 ? columns[BINARY].readBytes(Ed25519.SIGNATURE_BYTES) : null;
            lastTimestamp += columns[TIMESTAMPS].readSignedVarlong();
            Erasure erasure = (flags & FORM_MASK) == ERASED_FORM ? decodeErasure() : null;
            ContentForm form = erasure != null ? ContentForm.VERBATIM : ContentForm.fromNumber(flags & FORM_MASK);
            ByteReader contents = columns[CONTENTS];
            int length = columns[LENGTHS].readVarint(EventBody.MAX_CONTENT_BYTES, "content length");
            PackedBody body = new PackedBody(
                    author.sender, type, stateKey, form, contents.getBuffer(), contents.skip(length), length, erasure);
            int format = (flags & CURRENT_FORMAT) != 0 ? Event.CURRENT_FORMAT : Event.LEGACY_FORMAT;
            return new Pack.Entry(format, origin.key, sequence, references, lastTimestamp, body, signature);
        }

        private Erasure decodeErasure() {
            ByteReader binary = columns[BINARY];
            byte[] contentHash = binary.readBytes(Sha256.BYTES);
            int signerNumber = binary.readVarint(proofCertificates.size() + 1, "signer number");
            if (signerNumber > proofCertificates.size()) {
                proofCertificates.add(binary.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"));
            }
            return new Erasure(
                    contentHash,
                    signerNumber == 0
                            ? null
                            : new ErasureProof(
                                    binary.readBytes(Ed25519.SIGNATURE_BYTES),
                                    proofCertificates.get(signerNumber - 1)));
        }

        private Author decodeAuthor() {
            int authorNumber = columns[AUTHORS].readVarint(authors.size(), "author number");
            if (authorNumber > 0) {
                return authors.get(authorNumber - 1);
            }
            int originNumber = columns[AUTHORS].readVarint(origins.size(), "origin number");
            if (originNumber == 0) {
                origins.add(new OriginState(ServerKey.read(columns[BINARY]), origins.size()));
            }
            OriginState origin = originNumber == 0 ? origins.getLast() : origins.get(originNumber - 1);
            byte[] sender = columns[STRINGS].readSizedBytes(Identifiers.MAX_BYTES, "sender length");
            authors.add(new Author(origin, new Sender(Utf8.decodeField(sender, "sender"), sender), authors.size()));
            return authors.getLast();
        }

        private int[] decodeReferences(int previous, int reference) {
            int firstParent = previous >= 0 ? 1 : 0;
            int[] references = new int[firstParent + columns[LINKS].readVarint(Event.MAX_PARENTS, "parent count")];
            if (firstParent == 1) {
                references[0] = previous;
            }
            columns[LINKS].readDescendingIntegers(reference, references, firstParent, "parent distance");
            return references;
        }

        private String readIdentifier(String fieldName) {
            return columns[STRINGS].readString(Identifiers.MAX_BYTES, fieldName);
        }
    }
}
