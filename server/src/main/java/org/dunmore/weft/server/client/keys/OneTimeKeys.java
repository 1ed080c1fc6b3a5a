package org.dunmore.weft.server.client.keys;

import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The unclaimed one-time keys of local devices. They are never replicated, and none is issued twice.
 *
 * <p>No server can prove that its disk was not rolled back, so a key is valid only in the run that received it. The exception
 * is a device without a fallback key, which would be unreachable until its next upload. Its keys outlast a restart, unless a
 * loss is suspected or the server log returns a later claim.
 */
final class OneTimeKeys {
    static final int MAX_KEYS_PER_DEVICE = 200;

    /** A client repeats an upload whose response was lost, with keys that may have been claimed since. */
    private static final int MAX_CLAIMED_HASHES = 100;

    private static final int HASH_BYTES = 6;
    private static final String KEYS = "keys";
    private static final String RUN_ID = "run_id";
    private static final String CLAIMED_HASHES = "hashes";
    private static final String LAST_CLAIM = "last_claim";
    private static final String CLAIM_COUNTS = "claim_counts";

    private final ServerContext context;
    private final LocalKeys localKeys;
    private final long runId;
    private final JsonTable pools;
    private final ReplicatedTable claims;
    private Consumer<String> changeListener = _ -> {};

    OneTimeKeys(ServerContext context, LocalKeys localKeys, long runId) {
        this.context = context;
        this.localKeys = localKeys;
        this.runId = runId;
        pools = new JsonTable(context.store(), Table.ONE_TIME_KEYS);
        claims = new ReplicatedTable(context, Table.KEY_CLAIMS);
        claims.addReturnListener(key -> changeListener.accept(key[0]));
        if (context.gateway().getRecovery().isLossSuspected()) {
            context.store().streamKeys(Table.ONE_TIME_KEYS.createKey()).forEach(context.store()::delete);
        }
    }

    /** Sets the callback for each user whose counts may have changed. */
    void setChangeListener(Consumer<String> listener) {
        changeListener = listener;
    }

    /** Returns the number of keys by algorithm. */
    ObjectNode countKeys(DeviceAddress device) {
        // The schema of matrix-nio requires both properties.
        ObjectNode counts = JsonFields.createObject().put("curve25519", 0).put("signed_curve25519", 0);
        readKeys(device).propertyNames().stream()
                .map(UserKeys::getAlgorithm)
                .forEach(algorithm ->
                        counts.put(algorithm, counts.path(algorithm).intValue(0) + 1));
        return counts;
    }

    /** Drops the oldest keys beyond the limit, as clients do with the private keys. */
    void addKeys(DeviceAddress device, ObjectNode keysById) {
        ObjectNode keys = readKeys(device);
        List<String> claimedHashes = listClaimedHashes(device);
        keysById.forEachEntry((keyId, key) -> {
            if (!claimedHashes.contains(hashKey(key))) {
                keys.set(keyId, key);
            }
        });
        keys.remove(keys.propertyNames().stream()
                .limit(Math.max(0, keys.size() - MAX_KEYS_PER_DEVICE))
                .toList());
        writeKeys(device, keys, JsonFields.createObject());
    }

    /**
     * Returns an object with the oldest one-time key, which it deletes, or else with the fallback key. Another server gets no
     * one-time key once it has claimed more since the device's last upload than remain.
     */
    @Nullable
    ObjectNode claimKey(DeviceAddress device, String algorithm, String serverName) {
        ObjectNode keys = readKeys(device);
        ObjectNode claimed = UserKeys.selectKey(keys, algorithm);
        ObjectNode claimCounts = Objects.requireNonNullElseGet(pools.find(device.toKey()), JsonFields::createObject)
                .withObjectProperty(CLAIM_COUNTS);
        int claimCount = claimCounts.path(serverName).intValue(0);
        if (claimed == null
                || (claimCount > keys.size() && !serverName.equals(context.serverName()))
                || !context.commitGate().isStorageAvailable()) {
            return UserKeys.selectKey(localKeys.getFallbackKeys(device), algorithm);
        }
        ObjectNode row = JsonFields.createObject();
        ArrayNode hashes =
                row.putArray(CLAIMED_HASHES).add(hashKey(claimed.iterator().next()));
        listClaimedHashes(device).stream().limit(MAX_CLAIMED_HASHES - 1).forEach(hashes::add);
        claims.put(row, device.toKey());
        writeKeys(device, keys.remove(claimed.propertyNames()), claimCounts.put(serverName, claimCount + 1));
        return claimed;
    }

    void deleteKeys(DeviceAddress device) {
        pools.delete(device.toKey());
        claims.delete(device.toKey());
        changeListener.accept(device.userId());
    }

    private ObjectNode readKeys(DeviceAddress device) {
        ObjectNode pool = pools.find(device.toKey());
        return pool != null && isValid(device, pool) ? pool.withObjectProperty(KEYS) : JsonFields.createObject();
    }

    private boolean isValid(DeviceAddress device, ObjectNode pool) {
        return localKeys.findDeviceKeys(device) != null
                && pool.get(LAST_CLAIM).stringValue().equals(getLastClaim(device))
                && (pool.get(RUN_ID).longValue() == runId
                        || (localKeys.getFallbackKeys(device).isEmpty()
                                && !context.gateway().getRecovery().isLossSuspected()));
    }

    private void writeKeys(DeviceAddress device, ObjectNode keys, ObjectNode claimCounts) {
        pools.put(
                JsonFields.createObject()
                        .put(RUN_ID, runId)
                        .put(LAST_CLAIM, getLastClaim(device))
                        .set(KEYS, keys)
                        .set(CLAIM_COUNTS, claimCounts),
                device.toKey());
        changeListener.accept(device.userId());
    }

    private String getLastClaim(DeviceAddress device) {
        return listClaimedHashes(device).stream().findFirst().orElse("");
    }

    /** Returns the hashes of the last claimed keys, newest first. */
    private List<String> listClaimedHashes(DeviceAddress device) {
        ObjectNode row = claims.findLocal(device.toKey());
        return row == null ? List.of() : new JsonFields(row).getStrings(CLAIMED_HASHES);
    }

    private static String hashKey(JsonNode key) {
        byte[] hash = Sha256.hash(JsonFields.serializeValue(key.isObject() ? key.path("key") : key));
        return Base64.getEncoder().encodeToString(Arrays.copyOf(hash, HASH_BYTES));
    }
}
