package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The statement of a server outside a room that its user asks for an invite (docs/spec/invites.md). {@code timestamp}
 * distinguishes the requests of one user, and an absent text is empty.
 */
public record Knock(RoomId roomId, String userId, long timestamp, String displayName, String reason) {
    public static final int MAX_TEXT_BYTES = 1024;
    private static final byte[] SIGNATURE_CONTEXT = "weft knock v1\0".getBytes(UTF_8);

    /** Returns the content of the state event that publishes this knock. */
    public ObjectNode signContent(ServerIdentity signer) {
        return Json.MAPPER
                .createObjectNode()
                .put("ts", timestamp)
                .put("displayname", displayName)
                .put("reason", reason)
                .put(
                        "signature",
                        Base64.getEncoder().encodeToString(signer.signingKey().sign(getSignedBytes())))
                .put(
                        "certificate",
                        Base64.getEncoder().encodeToString(signer.certificate().encoded()));
    }

    /** Returns null unless a certified key of the server of {@code userId} has signed {@code content} for that user and room. */
    public static @Nullable Knock verifyContent(RoomId roomId, String userId, JsonNode content, TrustRoot trustRoot) {
        Knock knock = new Knock(
                roomId,
                userId,
                content.path("ts").longValue(0),
                content.path("displayname").stringValue(""),
                content.path("reason").stringValue(""));
        try {
            ServerCertificate signer = trustRoot.verifyCertificate(decodeProperty(content, "certificate"));
            byte[] signature = decodeProperty(content, "signature");
            return Identifiers.isUserId(userId)
                            && Identifiers.isUserOfServer(userId, signer.name())
                            && knock.displayName.getBytes(UTF_8).length <= MAX_TEXT_BYTES
                            && knock.reason.getBytes(UTF_8).length <= MAX_TEXT_BYTES
                            && signature.length == Ed25519.SIGNATURE_BYTES
                            && Ed25519.verifySignature(signer.key(), knock.getSignedBytes(), signature)
                    ? knock
                    : null;
        } catch (MalformedDataException | IllegalArgumentException _) {
            return null;
        }
    }

    /** Returns the content of the member event as which clients see this knock. */
    public ObjectNode createMemberContent() {
        ObjectNode content = Json.MAPPER.createObjectNode().put("membership", "knock");
        return content.put("displayname", displayName.isEmpty() ? null : displayName)
                .put("reason", reason.isEmpty() ? null : reason)
                .removeNulls();
    }

    private static byte[] decodeProperty(JsonNode content, String name) {
        return Base64.getDecoder().decode(content.path(name).stringValue(""));
    }

    private byte[] getSignedBytes() {
        return new ByteWriter()
                .writeBytes(SIGNATURE_CONTEXT)
                .writeBytes(roomId.createEventId().toBytes())
                .writeString(userId)
                .writeLong(timestamp)
                .writeString(displayName)
                .writeString(reason)
                .toByteArray();
    }
}
