package org.dunmore.weft.server.client.keys;

import java.util.Map;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** Stores the identity, one-time and fallback keys that a device uploads. */
final class KeyUploadEndpoint {
    private static final int MAX_PREKEY_BYTES = 768;

    private final Devices devices;
    private final LocalKeys localKeys;
    private final OneTimeKeys oneTimeKeys;

    KeyUploadEndpoint(Devices devices, LocalKeys localKeys, OneTimeKeys oneTimeKeys) {
        this.devices = devices;
        this.localKeys = localKeys;
        this.oneTimeKeys = oneTimeKeys;
    }

    Response uploadKeys(Request request, Session session) {
        DeviceAddress device = DeviceAddress.fromSession(session);
        JsonFields body = JsonFields.parseBody(request);
        JsonFields identity = body.findObject(UserKeys.DEVICE_KEYS);
        ObjectNode newOneTimeKeys = parsePrekeys(body, "one_time_keys");
        ObjectNode fallbackKeys = parsePrekeys(body, "org.matrix.msc2732.fallback_keys")
                .setAll(parsePrekeys(body, UserKeys.FALLBACK_KEYS));
        JsonFields.requireSize(UserKeys.FALLBACK_KEYS, JsonFields.serializeValue(fallbackKeys), MAX_PREKEY_BYTES);

        if (identity != null) {
            storeIdentity(session, validateIdentity(device, identity, LocalKeys.MAX_KEY_BYTES));
        } else if (localKeys.findDeviceKeys(device) == null && !(newOneTimeKeys.isEmpty() && fallbackKeys.isEmpty())) {
            throw devices.handleMissingDeviceKeys(session);
        }
        if (!fallbackKeys.isEmpty()) {
            localKeys.setFallbackKeys(device, fallbackKeys);
        }
        if (!newOneTimeKeys.isEmpty()) {
            oneTimeKeys.addKeys(device, newOneTimeKeys);
        }
        return Response.fromJson(Map.of("one_time_key_counts", oneTimeKeys.countKeys(device)));
    }

    static ObjectNode validateIdentity(DeviceAddress device, JsonFields identity, int maxBytes) {
        if (!identity.getString("device_id").equals(device.deviceId())) {
            throw MatrixException.createInvalidParameterError("device_keys.device_id must be " + device.deviceId());
        }
        var _ = identity.requireProperty("algorithms")
                .requireProperty(SignedJson.SIGNATURES)
                .getStrings("algorithms");
        return SignedJson.validateObject(UserKeys.DEVICE_KEYS, identity, device.userId(), maxBytes);
    }

    private void storeIdentity(Session session, ObjectNode identity) {
        DeviceAddress device = DeviceAddress.fromSession(session);
        ObjectNode stored = localKeys.findDeviceKeys(device);
        if (stored == null || !stored.get("keys").equals(identity.get("keys"))) {
            oneTimeKeys.deleteKeys(device);
            localKeys.createDeviceKeys(session, identity);
            return;
        }
        if (SignedJson.getSignedPart(stored).equals(SignedJson.getSignedPart(identity))) {
            ObjectNode selfSigningKeys = localKeys.getPublicKeys(session.userId(), KeyUsage.SELF_SIGNING);
            SignedJson.openSignatures(identity, session.userId())
                    .setAll(SignedJson.selectValidSignatures(stored, session.userId(), selfSigningKeys));
        }
        localKeys.updateDeviceKeys(device, identity);
    }

    /** Returns the one-time or fallback keys in the property {@code name}, by key ID. */
    static ObjectNode parsePrekeys(JsonFields body, String name) {
        JsonFields keys = body.getObjectOrEmpty(name);
        if (keys.object().size() > OneTimeKeys.MAX_KEYS_PER_DEVICE) {
            throw MatrixException.createTooLargeError(
                    name + " has " + keys.object().size() + " keys; the limit is " + OneTimeKeys.MAX_KEYS_PER_DEVICE);
        }
        keys.object().forEachEntry((keyId, key) -> {
            if (UserKeys.getAlgorithm(JsonFields.requireMaxBytes("a key ID", keyId, Identifiers.MAX_BYTES))
                    .isEmpty()) {
                throw MatrixException.createInvalidParameterError(
                        "key ID " + keyId + " in " + name + " must have the form algorithm:name");
            }
            if (!key.isString()) {
                var _ = keys.getObject(keyId).getString("key");
            }
            SignedJson.requireLimits("key " + keyId, key, MAX_PREKEY_BYTES);
        });
        return keys.object();
    }
}
