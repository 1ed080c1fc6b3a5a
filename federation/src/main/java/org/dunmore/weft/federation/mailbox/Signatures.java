package org.dunmore.weft.federation.mailbox;

import java.util.Arrays;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.wire.MailboxMessage.QueueId;
import org.jspecify.annotations.Nullable;

/** Signs and verifies the mailbox's data, which ends with its signature. */
final class Signatures {
    /** The names are signed. */
    enum Domain {
        RECORD,
        BATCH,
        RECEIPT
    }

    private final ServerIdentity identity;
    private final Directory directory;

    Signatures(ServerIdentity identity, Directory directory) {
        this.identity = identity;
        this.directory = directory;
    }

    byte[] appendSignature(Domain domain, ByteWriter fields) {
        return fields.writeBytes(identity.signingKey().sign(createInput(domain, fields.getBuffer(), fields.size())))
                .toByteArray();
    }

    /** Returns whether the current key of {@code signerName} has signed {@code bytes}. */
    boolean isSignedBy(String signerName, Domain domain, byte[] bytes) {
        ServerCertificate certificate = findCertificate(signerName);
        int length = bytes.length - Ed25519.SIGNATURE_BYTES;
        return certificate != null
                && length >= 0
                && Ed25519.verifySignature(
                        certificate.key(),
                        createInput(domain, bytes, length),
                        Arrays.copyOfRange(bytes, length, bytes.length));
    }

    /** Returns null if the server is unknown or its key is revoked. */
    @Nullable
    ServerCertificate findCertificate(String serverName) {
        ServerCertificate certificate = directory.findCertificate(serverName);
        return certificate != null && directory.isCurrent(certificate) ? certificate : null;
    }

    /** Adds the generations of the current keys of both ends. An unknown or revoked key counts as 0. */
    long sumGenerations(QueueId queueId) {
        return Stream.of(queueId.origin(), queueId.destination())
                .flatMap(name -> Stream.ofNullable(findCertificate(name)))
                .mapToLong(ServerCertificate::generation)
                .sum();
    }

    /** Returns a reader of the fields that precede the signature. */
    static ByteReader openFields(byte[] bytes) {
        return new ByteReader(bytes, 0, Math.max(0, bytes.length - Ed25519.SIGNATURE_BYTES));
    }

    private static byte[] createInput(Domain domain, byte[] bytes, int length) {
        return new ByteWriter()
                .writeAscii("weft mailbox v1 " + domain + "\0")
                .writeBytes(bytes, 0, length)
                .toByteArray();
    }
}
