package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/** A server's signed statement about itself, which every server stores (docs/spec/reports.md). */
public record Report(Id id, int generation, long version, byte[] body, byte[] signature) {
    public static final int MAX_BODY_BYTES = 16_384;

    private static final byte[] SIGNATURE_CONTEXT = "weft report v1\0".getBytes(UTF_8);

    /** Each kind is exchanged separately. The ordinals are sent and stored. */
    public enum Kind {
        STATUS(1),
        USERS(1024);

        private final int maxPartCount;

        Kind(int maxPartCount) {
            this.maxPartCount = maxPartCount;
        }

        public int getMaxPartCount() {
            return maxPartCount;
        }

        @SuppressWarnings("EnumOrdinal")
        public ByteWriter write(ByteWriter writer) {
            return writer.writeByte(ordinal());
        }
    }

    /** Names one part of the report of the server whose name has the hash {@code originHash}. */
    public record Id(long originHash, int partIndex) {
        static Id read(Kind kind, ByteReader reader) {
            return new Id(reader.readLong(), reader.readVarint(kind.maxPartCount - 1, "part index"));
        }

        public ByteWriter write(ByteWriter writer) {
            return writer.writeLong(originHash).writeVarint(partIndex);
        }
    }

    /** Describes a report without its body. */
    public record Header(Id id, int generation, long version, int bodyHash, int bodyLength) {
        /** The hash breaks the tie if a restored server signs a version twice. */
        private static final Comparator<Header> ORDER = Comparator.comparingInt(Header::generation)
                .thenComparingLong(Header::version)
                .thenComparingInt(Header::bodyHash);

        static Header read(Kind kind, ByteReader reader) {
            return new Header(
                    Id.read(kind, reader),
                    reader.readVarint(),
                    reader.readVarlong(),
                    reader.readInt(),
                    reader.readVarint(MAX_BODY_BYTES, "body length"));
        }

        void write(ByteWriter writer) {
            id.write(writer)
                    .writeVarint(generation)
                    .writeVarint(version)
                    .writeInt(bodyHash)
                    .writeVarint(bodyLength);
        }

        public boolean supersedesHeader(@Nullable Header other) {
            return other == null || ORDER.compare(this, other) > 0;
        }
    }

    public static Report createSigned(Kind kind, Id id, long version, byte[] body, ServerIdentity identity) {
        Report unsigned = new Report(id, identity.certificate().generation(), version, body, new byte[0]);
        return new Report(
                id, unsigned.generation, version, body, identity.signingKey().sign(unsigned.getSignedBytes(kind)));
    }

    public static Report read(Kind kind, ByteReader reader) {
        return new Report(
                Id.read(kind, reader),
                reader.readVarint(),
                reader.readVarlong(),
                reader.readSizedBytes(MAX_BODY_BYTES, "body length"),
                reader.readBytes(Ed25519.SIGNATURE_BYTES));
    }

    public ByteWriter write(ByteWriter writer) {
        return writeFields(writer).writeBytes(signature);
    }

    public Header computeHeader() {
        return new Header(id, generation, version, ByteReader.getInt(Sha256.hash(body), 0), body.length);
    }

    public boolean isSignedBy(Kind kind, ServerKey key) {
        return Ed25519.verifySignature(key, getSignedBytes(kind), signature);
    }

    private ByteWriter writeFields(ByteWriter writer) {
        return id.write(writer).writeVarint(generation).writeVarint(version).writeSizedBytes(body);
    }

    private byte[] getSignedBytes(Kind kind) {
        return writeFields(kind.write(new ByteWriter().writeBytes(SIGNATURE_CONTEXT)))
                .toByteArray();
    }
}
