package org.dunmore.weft.federation.mailbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * A server's signed statement of one user's public keys. A higher version replaces a lower one.
 *
 * @param subject a user ID, with {@link #PATCH_PREFIX} in a patch; or a server name, in a {@link LossNotice}
 * @param version the generation of the signing key, followed by {@link #COUNTER_BITS} bits of a counter
 */
record DeviceRecord(String subject, long version, byte[] signedBytes) {
    /** A patch has only the keys that a possibly outdated disk has changed. It applies to a record of a lower version. */
    static final String PATCH_PREFIX = "+";

    private static final int COUNTER_BITS = 44;

    /** Steps are random, so that a restored disk is unlikely to repeat a version with another body. */
    private static final int MAX_VERSION_STEP = 4096;

    private static final Compression COMPRESSION = new Compression(3, 256);

    /** The counter starts at the time, so that a disk that has lost {@code previousVersion} usually exceeds it at once. */
    static DeviceRecord signRecord(
            NodeContext context,
            Signatures signatures,
            String subject,
            long previousVersion,
            byte[] body,
            boolean isListed) {
        long generation = context.identity().certificate().generation();
        long version = 1
                + context.scheduler().drawRandom(MAX_VERSION_STEP)
                + Math.max(
                        previousVersion,
                        (generation << COUNTER_BITS)
                                + Math.clamp(context.scheduler().getWallMillis(), 0, 1L << (COUNTER_BITS - 1)));
        ByteWriter fields = new ByteWriter().writeString(subject).writeVarint(version);
        COMPRESSION.writeBlock(body, 0, body.length, fields);
        if (!isListed) {
            fields.writeBoolean(true);
        }
        return new DeviceRecord(subject, version, signatures.appendSignature(Signatures.Domain.RECORD, fields));
    }

    static DeviceRecord parseRecord(byte[] signedBytes) {
        ByteReader reader = Signatures.openFields(signedBytes);
        return new DeviceRecord(
                reader.readString(Identifiers.MAX_BYTES, "subject length"), reader.readVarlong(), signedBytes);
    }

    static long computeId(String subject) {
        return ByteReader.getLong(Sha256.hash(subject.getBytes(UTF_8)), 0) >>> (Long.SIZE - IdRange.ID_BITS);
    }

    /** Returns the IDs of the record and the patch of {@code owner}. */
    static Stream<Long> streamIds(String owner) {
        return Stream.of(computeId(owner), computeId(PATCH_PREFIX + owner));
    }

    boolean isOfUser() {
        return Identifiers.isUserId(getOwner());
    }

    /** Returns the user ID or the server name. */
    String getOwner() {
        return subject.startsWith(PATCH_PREFIX) ? subject.substring(PATCH_PREFIX.length()) : subject;
    }

    String getOrigin() {
        return isOfUser() ? Identifiers.getServerName(getOwner()) : subject;
    }

    boolean hasGeneration(@Nullable ServerCertificate certificate) {
        return certificate != null && version >>> COUNTER_BITS == certificate.generation();
    }

    /** Returns false if the origin has excluded the record from gossip. A malformed body is not a reason to refuse a record. */
    boolean isListed() {
        try {
            ByteReader reader = openBody();
            Compression.skipBlock(reader);
            return reader.getRemaining() == 0 || !reader.readBoolean();
        } catch (MalformedDataException _) {
            return true;
        }
    }

    /** Throws {@code MalformedDataException} if the body does not decompress. */
    byte[] readBody() {
        return Compression.readBlock(openBody(), MailboxGateway.MAX_BODY_BYTES);
    }

    private ByteReader openBody() {
        ByteReader reader = Signatures.openFields(signedBytes);
        reader.readSection();
        reader.readVarlong();
        return reader;
    }
}
