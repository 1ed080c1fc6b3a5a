package org.dunmore.weft.server.client.keys;

import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.server.client.common.JsonFields;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The public keys of one user, as the user's devices signed them.
 *
 * @param object has {@code master_key} and {@code self_signing_key} if they exist, and by device ID the objects {@code
 *     device_keys} and {@code fallback_keys}
 */
record UserKeys(ObjectNode object) {
    static final String DEVICE_KEYS = "device_keys";
    static final String FALLBACK_KEYS = "fallback_keys";
    static final List<KeyUsage> PUBLIC_USAGES = List.of(KeyUsage.MASTER, KeyUsage.SELF_SIGNING);

    private static final List<String> DEVICE_SECTIONS = List.of(DEVICE_KEYS, FALLBACK_KEYS);

    byte[] toBody() {
        return object.isEmpty() ? new byte[0] : JsonFields.serializeValue(object);
    }

    /** Returns a patch with these devices and cross-signing keys. One that does not exist is null in it. */
    UserKeys selectPatch(List<String> deviceIds, List<String> crossSigningNames) {
        ObjectNode patch = JsonFields.createObject();
        DEVICE_SECTIONS.forEach(section -> deviceIds.forEach(deviceId -> patch.withObjectProperty(section)
                .set(deviceId, object.path(section).get(deviceId))));
        crossSigningNames.forEach(name -> patch.set(name, object.get(name)));
        return new UserKeys(patch);
    }

    /** Throws {@code MatrixException} if a section of either object is malformed. */
    void applyPatch(JsonFields patch) {
        patch.object()
                .forEachEntry((name, value) -> object.set(
                        name,
                        DEVICE_SECTIONS.contains(name)
                                ? new JsonFields(object)
                                        .getObjectOrEmpty(name)
                                        .object()
                                        .setAll(patch.getObject(name).object())
                                        .removeNulls()
                                : value));
        object.removeNulls();
    }

    /** Removes the keys of each device whose ID passes {@code filter}. */
    void removeDevices(Predicate<String> filter) {
        for (String section : DEVICE_SECTIONS) {
            if (object.get(section) instanceof ObjectNode keysByDevice) {
                keysByDevice.remove(
                        keysByDevice.propertyNames().stream().filter(filter).toList());
            }
        }
    }

    JsonNode getDeviceKeys() {
        return object.path(DEVICE_KEYS);
    }

    @Nullable
    ObjectNode findCrossSigningKey(KeyUsage usage) {
        return object.get(usage.getPropertyName()) instanceof ObjectNode key ? key : null;
    }

    /** Returns an object whose only property is the device's fallback key for {@code algorithm}. */
    @Nullable
    ObjectNode findFallbackKey(String deviceId, String algorithm) {
        return selectKey(object.path(FALLBACK_KEYS).path(deviceId), algorithm);
    }

    /** Returns an object with the first property of {@code keysById} that is a key for {@code algorithm}. */
    static @Nullable ObjectNode selectKey(JsonNode keysById, String algorithm) {
        return keysById.propertyNames().stream()
                .filter(keyId -> getAlgorithm(keyId).equals(algorithm))
                .findFirst()
                .map(keyId -> JsonFields.createObject().set(keyId, keysById.get(keyId)))
                .orElse(null);
    }

    /** Returns the text before the colon of {@code keyId}, or an empty string. */
    static String getAlgorithm(String keyId) {
        return keyId.substring(0, Math.max(0, keyId.indexOf(':')));
    }
}
