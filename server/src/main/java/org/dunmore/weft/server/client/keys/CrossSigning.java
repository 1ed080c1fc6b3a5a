package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.LoginEndpoints;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The upload of cross-signing keys, and of signatures on devices and master keys. */
final class CrossSigning {
    private static final int MAX_SIGNED_USERS = 4096;
    private static final int MAX_KEYS_PER_REQUEST = 256;

    private final LocalKeys localKeys;
    private final LoginEndpoints logins;
    private final DeviceListChanges changes;

    /** By signer and signed user, that user's master key with only the signer's signature. */
    private final ReplicatedTable signedMasterKeys;

    CrossSigning(ServerContext context, LocalKeys localKeys, LoginEndpoints logins, DeviceListChanges changes) {
        this.localKeys = localKeys;
        this.logins = logins;
        this.changes = changes;
        signedMasterKeys = new ReplicatedTable(context, Table.SIGNED_MASTER_KEYS);
    }

    /** Only a change of existing or lost keys needs the password. */
    CompletableFuture<Response> uploadKeys(Request request, Session session) {
        JsonFields body = JsonFields.parseBody(request);
        String userId = session.userId();
        Map<KeyUsage, ObjectNode> changedKeys = new EnumMap<>(KeyUsage.class);
        for (KeyUsage usage : KeyUsage.values()) {
            JsonFields fields = body.findObject(usage.getPropertyName());
            ObjectNode key = fields == null ? null : validateKey(userId, usage, fields, LocalKeys.MAX_KEY_BYTES);
            if (key != null && !hasSameContent(localKeys.findCrossSigningKey(userId, usage), key)) {
                changedKeys.put(usage, key);
            }
        }
        Supplier<CompletableFuture<Void>> action = () -> {
            storeKeys(userId, changedKeys);
            return CompletableFuture.completedFuture(null);
        };
        return changedKeys.isEmpty() || !localKeys.mayHaveMasterKey(userId)
                ? action.get().thenApply(_ -> Response.EMPTY_OBJECT)
                : logins.runAfterPasswordCheck(body, session, action);
    }

    static ObjectNode validateKey(String userId, KeyUsage usage, JsonFields key, int maxBytes) {
        if (!key.getStrings("usage").contains(usage.getJsonValue())
                || key.getObject("keys").object().size() != 1) {
            throw MatrixException.createInvalidParameterError(
                    usage.getPropertyName() + " must have the usage " + usage.getJsonValue() + " and exactly one key");
        }
        return SignedJson.validateObject(usage.getPropertyName(), key, userId, maxBytes);
    }

    /** A new master key also deletes the keys that the old one signed. */
    private void storeKeys(String userId, Map<KeyUsage, ObjectNode> keys) {
        ObjectNode newMasterKey = keys.get(KeyUsage.MASTER);
        JsonNode masterKeys =
                newMasterKey != null ? newMasterKey.get("keys") : localKeys.getPublicKeys(userId, KeyUsage.MASTER);
        keys.forEach((usage, key) -> {
            if (usage != KeyUsage.MASTER) {
                var _ = requireSignatures(key, userId, masterKeys);
            }
        });
        for (KeyUsage usage : KeyUsage.values()) {
            if (newMasterKey != null || keys.containsKey(usage)) {
                localKeys.setCrossSigningKey(userId, usage, keys.get(usage));
            }
        }
    }

    /** {@code keyFinder} returns the keys of any user, or null if they are unknown. */
    Response uploadSignatures(Request request, Session session, Function<String, @Nullable UserKeys> keyFinder) {
        JsonFields body = JsonFields.parseBody(request);
        if (body.object().propertyNames().stream()
                        .mapToInt(userId -> body.getObject(userId).object().size())
                        .sum()
                > MAX_KEYS_PER_REQUEST) {
            throw MatrixException.createTooLargeError("the request has over " + MAX_KEYS_PER_REQUEST + " keys");
        }
        ObjectNode failures = JsonFields.createObject();
        for (String userId : body.object().propertyNames()) {
            JsonFields keys = body.getObject(userId);
            for (String keyName : keys.object().propertyNames()) {
                try {
                    ObjectNode key = keys.getObject(keyName).object();
                    if (userId.equals(session.userId())) {
                        signOwnKey(userId, keyName, key);
                    } else {
                        signMasterKey(session.userId(), userId, keyFinder.apply(userId), key);
                    }
                } catch (MatrixException e) {
                    failures.withObjectProperty(userId)
                            .putObject(keyName)
                            .put("errcode", e.getErrorCode())
                            .put("error", e.getMessage());
                }
            }
        }
        return Response.fromJson(Map.of("failures", failures));
    }

    /** Adds the signature that {@code signerId} has made on {@code masterKey} of {@code userId}, if any. */
    void addPrivateSignature(String signerId, String userId, ObjectNode masterKey) {
        ObjectNode signedKey = signedMasterKeys.findLocal(signerId, userId);
        if (signedKey != null && hasSameContent(signedKey, masterKey)) {
            SignedJson.openSignatures(masterKey, signerId).setAll(SignedJson.openSignatures(signedKey, signerId));
        }
    }

    /** The self-signing key signs devices, and devices sign the master key. Signatures of former keys are dropped. */
    private void signOwnKey(String userId, String keyName, ObjectNode key) {
        DeviceAddress device = new DeviceAddress(userId, keyName);
        ObjectNode deviceKeys = localKeys.findDeviceKeys(device);
        ObjectNode stored = requireSameContent(
                deviceKeys != null ? deviceKeys : localKeys.findCrossSigningKey(userId, KeyUsage.MASTER), key);
        ObjectNode publicKeys = stored.withObjectProperty("keys").deepCopy();
        if (deviceKeys != null) {
            publicKeys.setAll(localKeys.getPublicKeys(userId, KeyUsage.SELF_SIGNING));
        } else {
            localKeys.getUserKeys(userId).getDeviceKeys().forEachEntry((deviceId, identity) -> {
                String keyId = SignedJson.KEY_ID_PREFIX + deviceId;
                publicKeys.set(keyId, identity.get("keys").get(keyId));
            });
        }
        SignedJson.openSignatures(stored, userId)
                .setAll(requireSignatures(key, userId, publicKeys))
                .retain(publicKeys.propertyNames());
        if (deviceKeys != null) {
            localKeys.updateDeviceKeys(device, stored);
        } else {
            localKeys.setCrossSigningKey(userId, KeyUsage.MASTER, stored);
        }
    }

    private void signMasterKey(String signerId, String userId, @Nullable UserKeys userKeys, ObjectNode key) {
        ObjectNode signedKey = SignedJson.getSignedPart(
                requireSameContent(userKeys == null ? null : userKeys.findCrossSigningKey(KeyUsage.MASTER), key));
        JsonFields.requireSize("the master key", JsonFields.serializeValue(signedKey), LocalKeys.MAX_KEY_BYTES);
        SignedJson.openSignatures(signedKey, signerId)
                .setAll(requireSignatures(key, signerId, localKeys.getPublicKeys(signerId, KeyUsage.USER_SIGNING)));
        if (!signedMasterKeys.containsLocal(signerId, userId)) {
            signedMasterKeys.requireCountBelow(MAX_SIGNED_USERS, "verified users", signerId);
        }
        signedMasterKeys.put(signedKey, signerId, userId);
        changes.reportUser(signerId, userId);
    }

    private static boolean hasSameContent(@Nullable ObjectNode stored, ObjectNode key) {
        return stored != null && SignedJson.getSignedPart(stored).equals(SignedJson.getSignedPart(key));
    }

    private static ObjectNode requireSameContent(@Nullable ObjectNode stored, ObjectNode key) {
        if (!hasSameContent(stored, key)) {
            throw MatrixException.createNotFoundError("the signed object equals no stored device key or master key");
        }
        return requireNonNull(stored);
    }

    private static ObjectNode requireSignatures(ObjectNode key, String signerId, JsonNode publicKeys) {
        ObjectNode signatures = SignedJson.selectValidSignatures(key, signerId, publicKeys);
        if (signatures.isEmpty()) {
            throw new MatrixException(
                    400,
                    "M_INVALID_SIGNATURE",
                    "the key has no valid signature by any of " + publicKeys.propertyNames());
        }
        return signatures;
    }
}
