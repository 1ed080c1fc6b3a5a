package org.dunmore.weft.server.client.keys;

import java.util.Base64;
import java.util.List;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.node.ObjectNode;

/** JSON objects with the {@code signatures} property of the Matrix specification. */
final class SignedJson {
    static final String SIGNATURES = "signatures";
    static final String KEY_ID_PREFIX = "ed25519:";

    /** A device record and the reply to a claim nest a key, and are limited to {@link Json#MAX_DEPTH} as a whole. */
    private static final int MAX_KEY_DEPTH = 16;

    private static final ObjectWriter CANONICAL_WRITER = Json.MAPPER
            .writer()
            .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .without(JsonWriteFeature.WRITE_HEX_UPPER_CASE);

    private SignedJson() {}

    /** Returns a copy of the properties that a signature covers. */
    static ObjectNode getSignedPart(ObjectNode object) {
        return object.deepCopy().remove(List.of(SIGNATURES, "unsigned"));
    }

    /** Returns the valid signatures of {@code signerId} on {@code object}, by key ID. {@code publicKeys} has the same keys. */
    static ObjectNode selectValidSignatures(ObjectNode object, String signerId, JsonNode publicKeys) {
        byte[] signedBytes = CANONICAL_WRITER.writeValueAsBytes(getSignedPart(object));
        ObjectNode signatures = JsonFields.createObject();
        object.path(SIGNATURES).path(signerId).forEachEntry((keyId, signature) -> {
            byte[] publicKey = decodeBase64(publicKeys.path(keyId));
            if (publicKey.length == ServerKey.BYTES
                    && Ed25519.verifySignature(new ServerKey(publicKey), signedBytes, decodeBase64(signature))) {
                signatures.set(keyId, signature);
            }
        });
        return signatures;
    }

    /** Returns the modifiable signatures of {@code signerId} in an object that passed {@link #validateObject}. */
    static ObjectNode openSignatures(ObjectNode object, String signerId) {
        return object.withObjectProperty(SIGNATURES).withObjectProperty(signerId);
    }

    /** Returns {@code key} without its unsigned data. Throws {@link MatrixException} unless it is a well-formed key of {@code userId}. */
    static ObjectNode validateObject(String name, JsonFields key, String userId, int maxBytes) {
        if (!key.getString("user_id").equals(userId)) {
            throw MatrixException.createInvalidParameterError(name + ".user_id must be " + userId);
        }
        requireStringValues(key.getObject("keys"));
        JsonFields signatures = key.getObjectOrEmpty(SIGNATURES);
        signatures.object().propertyNames().forEach(signerId -> requireStringValues(signatures.getObject(signerId)));
        key.object().remove("unsigned");
        requireLimits(name, key.object(), maxBytes);
        return key.object();
    }

    /** Throws {@link MatrixException} if {@code key} exceeds {@code maxBytes} or is nested too deeply. */
    static void requireLimits(String name, JsonNode key, int maxBytes) {
        JsonFields.requireSize(name, JsonFields.serializeValue(key), maxBytes);
        int depth = measureDepth(key);
        if (depth > MAX_KEY_DEPTH) {
            throw MatrixException.createBadJsonError(
                    name + " is " + depth + " levels deep; the limit is " + MAX_KEY_DEPTH);
        }
    }

    private static int measureDepth(JsonNode value) {
        return value.isContainer()
                ? 1
                        + value.valueStream()
                                .mapToInt(SignedJson::measureDepth)
                                .max()
                                .orElse(0)
                : 0;
    }

    private static void requireStringValues(JsonFields fields) {
        fields.object().propertyNames().forEach(fields::getString);
    }

    /** Returns no bytes for a value that is not base64. */
    private static byte[] decodeBase64(JsonNode value) {
        try {
            return Base64.getDecoder().decode(value.stringValue(""));
        } catch (IllegalArgumentException _) {
            return new byte[0];
        }
    }
}
