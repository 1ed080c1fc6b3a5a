package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The statement of an invitee's server that its user has declined the invite {@code inviteId} (docs/spec/invites.md). */
public record Decline(EventId inviteId, byte[] signature, byte[] certificate) {
    private static final byte[] SIGNATURE_CONTEXT = "weft decline v2\0".getBytes(UTF_8);

    /** Release 0.4.0 signs only the invite's ID. Such a signature is valid, but never made, because it fits any room and user. */
    private static final byte[] LEGACY_SIGNATURE_CONTEXT = "weft decline v1\0".getBytes(UTF_8);

    /** The content property of an erasure event that holds an encoded decline, in base64. */
    private static final String PROPERTY = "decline";

    public static Decline signDecline(ServerIdentity signer, RoomId roomId, String userId, EventId inviteId) {
        return new Decline(
                inviteId,
                signer.signingKey().sign(getSignedBytes(roomId, userId, inviteId)),
                signer.certificate().encoded());
    }

    public static Decline read(ByteReader reader) {
        return new Decline(
                EventId.read(reader),
                reader.readBytes(Ed25519.SIGNATURE_BYTES),
                reader.readSizedBytes(ServerCertificate.MAX_BYTES, "certificate length"));
    }

    /** Returns the unverified decline in the erasure event {@code body}. Malformed content has none. */
    public static @Nullable Decline parseBody(EventBody body) {
        ObjectNode content = Json.parseObject(body.content());
        if (content == null || !content.has(PROPERTY)) {
            return null;
        }
        try {
            return read(new ByteReader(
                    Base64.getDecoder().decode(content.get(PROPERTY).stringValue(""))));
        } catch (MalformedDataException | IllegalArgumentException _) {
            return null;
        }
    }

    public ByteWriter write(ByteWriter writer) {
        return writer.writeBytes(inviteId.toBytes()).writeBytes(signature).writeSizedBytes(certificate);
    }

    /** Returns an erasure event, because earlier releases accept no other event with content and without a sender. */
    public EventBody createBody() {
        return new EventBody(
                "",
                EventTypes.ERASURE,
                null,
                Json.MAPPER.writeValueAsBytes(
                        Map.of(PROPERTY, write(new ByteWriter()).toByteArray())));
    }

    /** Returns whether a certified key of the server of {@code userId} has signed this for that user and {@code roomId}. */
    public boolean isSignedFor(RoomId roomId, String userId, TrustRoot trustRoot) {
        try {
            ServerCertificate signer = trustRoot.verifyCertificate(certificate);
            return Identifiers.isUserOfServer(userId, signer.name())
                    && Stream.of(getSignedBytes(roomId, userId, inviteId), getLegacySignedBytes())
                            .anyMatch(bytes -> Ed25519.verifySignature(signer.key(), bytes, signature));
        } catch (MalformedDataException _) {
            return false;
        }
    }

    private static byte[] getSignedBytes(RoomId roomId, String userId, EventId inviteId) {
        return new ByteWriter()
                .writeBytes(SIGNATURE_CONTEXT)
                .writeBytes(roomId.createEventId().toBytes())
                .writeBytes(inviteId.toBytes())
                .writeString(userId)
                .toByteArray();
    }

    private byte[] getLegacySignedBytes() {
        return new ByteWriter()
                .writeBytes(LEGACY_SIGNATURE_CONTEXT)
                .writeBytes(inviteId.toBytes())
                .toByteArray();
    }
}
