package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The identity, fallback and cross-signing keys of this server's users. All are in the server log. */
final class LocalKeys {
    static final int MAX_KEY_BYTES = 1536;

    /** A client keeps only its last two fallback keys, and a server beyond a split may still hand out the older one. */
    private static final long FALLBACK_ROTATION_MILLIS = Duration.ofDays(7).toMillis();

    private static final String DEVICE_NUMBER = "number";
    private static final String FALLBACK_TIMESTAMP = "fallback_ts";

    private static final String CHANGED_DEVICES = "devices";
    private static final String CHANGED_CROSS_SIGNING_KEYS = "cross_signing_keys";
    private static final int MAX_DELETIONS_PER_PATCH = 100;

    private final ServerContext context;
    private final Devices devices;
    private final ReplicatedTable deviceRows;
    private final ReplicatedTable crossSigningKeys;

    /** By user, the names of the keys that have changed since the last published record. */
    private final JsonTable changedNames;

    private Consumer<String> changeListener = _ -> {};

    LocalKeys(ServerContext context, Devices devices) {
        this.context = context;
        this.devices = devices;
        deviceRows = new ReplicatedTable(context, Table.DEVICE_KEYS);
        crossSigningKeys = new ReplicatedTable(context, Table.CROSS_SIGNING_KEYS);
        changedNames = new JsonTable(context.store(), Table.KEY_CHANGES);
        for (Table table : List.of(Table.DEVICE_KEYS, Table.CROSS_SIGNING_KEYS, Table.DEVICES, Table.ACCOUNTS)) {
            new ReplicatedTable(context, table).addReturnListener(key -> changeListener.accept(key[0]));
        }
    }

    /** Registers a callback for each user whose {@link #getUserKeys} may have changed. */
    void addChangeListener(Consumer<String> listener) {
        changeListener = changeListener.andThen(listener);
    }

    /** Returns the users who have any row. */
    List<String> listUserIds() {
        return Stream.of(Table.DEVICE_KEYS, Table.CROSS_SIGNING_KEYS)
                .flatMap(table -> context.store().streamKeys(table.createKey()))
                .map(key -> AccountRows.getUserId(AccountRows.readOwner(key)))
                .distinct()
                .toList();
    }

    UserKeys getUserKeys(String userId) {
        ObjectNode keys = JsonFields.createObject();
        for (ObjectNode row : deviceRows.listLocal(userId)) {
            String deviceId = row.get(UserKeys.DEVICE_KEYS).get("device_id").stringValue();
            if (isCurrent(new DeviceAddress(userId, deviceId), row)) {
                row.retain(UserKeys.DEVICE_KEYS, UserKeys.FALLBACK_KEYS)
                        .forEachEntry(
                                (name, value) -> keys.withObjectProperty(name).set(deviceId, value));
            }
        }
        for (KeyUsage usage : UserKeys.PUBLIC_USAGES) {
            ObjectNode key = findCrossSigningKey(userId, usage);
            if (key != null) {
                keys.set(usage.getPropertyName(), key);
            }
        }
        return new UserKeys(keys);
    }

    /** Removes from {@code keys}, which may come from an outdated record, the devices whose logout this disk knows. */
    void removeLoggedOutDevices(String userId, UserKeys keys) {
        keys.removeDevices(deviceId -> devices.isLoggedOut(userId, deviceId));
    }

    UserKeys createPatch(String userId) {
        JsonFields names = readChangedNames(userId);
        return getUserKeys(userId)
                .selectPatch(names.getStrings(CHANGED_DEVICES), names.getStrings(CHANGED_CROSS_SIGNING_KEYS));
    }

    void clearPatch(String userId) {
        if (changedNames.contains(userId)) {
            changedNames.delete(userId);
        }
    }

    @Nullable
    ObjectNode findDeviceKeys(DeviceAddress device) {
        ObjectNode row = findRow(device);
        return row == null ? null : row.withObjectProperty(UserKeys.DEVICE_KEYS);
    }

    /** Stores a new identity of the session's device, without a fallback key. */
    void createDeviceKeys(Session session, ObjectNode keys) {
        putRow(
                DeviceAddress.fromSession(session),
                JsonFields.createObject()
                        .put(DEVICE_NUMBER, session.deviceNumber())
                        .set(UserKeys.DEVICE_KEYS, keys));
    }

    /** Replaces the object of a device that keeps its identity. */
    void updateDeviceKeys(DeviceAddress device, ObjectNode keys) {
        putRow(device, requireNonNull(findRow(device)).set(UserKeys.DEVICE_KEYS, keys));
    }

    void deleteDeviceKeys(DeviceAddress device) {
        if (deviceRows.containsLocal(device.toKey())) {
            deviceRows.delete(device.toKey());
            recordChange(device.userId(), CHANGED_DEVICES, device.deviceId());
        }
    }

    /** Returns the fallback keys by key ID. */
    ObjectNode getFallbackKeys(DeviceAddress device) {
        return Objects.requireNonNullElseGet(findRow(device), JsonFields::createObject)
                .withObjectProperty(UserKeys.FALLBACK_KEYS);
    }

    void setFallbackKeys(DeviceAddress device, ObjectNode keysById) {
        if (!keysById.equals(getFallbackKeys(device))) {
            putRow(
                    device,
                    requireNonNull(findRow(device))
                            .put(FALLBACK_TIMESTAMP, context.time().getWallMillis())
                            .set(UserKeys.FALLBACK_KEYS, keysById));
        }
    }

    /** Returns the algorithms whose fallback key the device should keep. Use by other servers is unknown, so age decides. */
    List<String> listFreshFallbackAlgorithms(DeviceAddress device) {
        ObjectNode row = findRow(device);
        return row == null
                        || context.time().getWallMillis()
                                        - row.path(FALLBACK_TIMESTAMP).longValue(0)
                                > FALLBACK_ROTATION_MILLIS
                ? List.of()
                : row.path(UserKeys.FALLBACK_KEYS).propertyNames().stream()
                        .map(UserKeys::getAlgorithm)
                        .toList();
    }

    @Nullable
    ObjectNode findCrossSigningKey(String userId, KeyUsage usage) {
        return crossSigningKeys.findLocal(userId, usage.getJsonValue());
    }

    /** Returns whether the user has a master key, or the server log can still return one. */
    boolean mayHaveMasterKey(String userId) {
        return findCrossSigningKey(userId, KeyUsage.MASTER) != null
                || crossSigningKeys.mayReturn(userId, KeyUsage.MASTER.getJsonValue());
    }

    /** Returns the property {@code keys} of a cross-signing key, or an empty object. */
    ObjectNode getPublicKeys(String userId, KeyUsage usage) {
        return Objects.requireNonNullElseGet(findCrossSigningKey(userId, usage), JsonFields::createObject)
                .withObjectProperty("keys");
    }

    /** Deletes the stored key if {@code key} is null. */
    void setCrossSigningKey(String userId, KeyUsage usage, @Nullable ObjectNode key) {
        if (key == null) {
            crossSigningKeys.delete(userId, usage.getJsonValue());
        } else {
            crossSigningKeys.put(key, userId, usage.getJsonValue());
        }
        recordChange(userId, CHANGED_CROSS_SIGNING_KEYS, usage.getPropertyName());
    }

    private @Nullable ObjectNode findRow(DeviceAddress device) {
        ObjectNode row = deviceRows.findLocal(device.toKey());
        return row != null && isCurrent(device, row) ? row : null;
    }

    /** A row can outlast its device in a merge of the server log, and a later login can reuse the device ID. */
    private boolean isCurrent(DeviceAddress device, ObjectNode row) {
        return Objects.equals(
                devices.findDeviceNumber(device.userId(), device.deviceId()),
                row.get(DEVICE_NUMBER).longValue());
    }

    private void putRow(DeviceAddress device, ObjectNode row) {
        deviceRows.put(row, device.toKey());
        recordChange(device.userId(), CHANGED_DEVICES, device.deviceId());
    }

    private void recordChange(String userId, String section, String name) {
        JsonFields row = readChangedNames(userId);
        List<String> previousNames = row.getStrings(section);
        ArrayNode names = row.object().putArray(section).add(name);
        previousNames.stream().filter(previous -> !previous.equals(name)).forEach(previous -> {
            if (names.size() < MAX_DELETIONS_PER_PATCH || deviceRows.containsLocal(userId, previous)) {
                names.add(previous);
            }
        });
        changedNames.put(row.object(), userId);
        changeListener.accept(userId);
    }

    private JsonFields readChangedNames(String userId) {
        return new JsonFields(Objects.requireNonNullElseGet(changedNames.find(userId), JsonFields::createObject));
    }
}
