package org.dunmore.weft.server.client.account;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Devices and their access tokens. A device has one token, of which the store holds only the hash. */
public final class Devices {
    /** A further login deletes the device with the oldest login. */
    static final int MAX_DEVICES_PER_USER = 100;

    static final String COUNTER_NAME = "device";

    private static final int MAX_CACHED_SESSIONS = 16_384;
    private static final int TOKEN_BYTES = 24;
    private static final int DEVICE_ID_BYTES = 6;

    private final JsonTable devices;
    private final JsonTable tokens;
    private final Counter deviceNumbers;
    private final Map<String, Session> sessionsByTokenHash = new LruMap<>(MAX_CACHED_SESSIONS);

    public Devices(ServerContext context) {
        this(context.store());
    }

    Devices(KeyValueStore store) {
        devices = new JsonTable(store, Table.DEVICES);
        tokens = new JsonTable(store, Table.ACCESS_TOKENS);
        deviceNumbers = new Counter(store, COUNTER_NAME);
    }

    /** Returns the session of the request's access token, or throws {@link MatrixException}. */
    Session authenticateRequest(Request request) {
        return getSession(request.getTokenHash(Secrets::hashToken));
    }

    /** Returns the session of the access token with {@code tokenHash}, or throws {@link MatrixException}. */
    Session getSession(String tokenHash) {
        return sessionsByTokenHash.computeIfAbsent(tokenHash, _ -> {
            ObjectNode token = tokens.find(tokenHash);
            if (token == null) {
                throw new MatrixException(401, "M_UNKNOWN_TOKEN", "the access token is not valid");
            }
            return new Session(
                    token.get("user_id").stringValue(),
                    token.get("device_id").stringValue(),
                    token.get("number").longValue(),
                    tokenHash);
        });
    }

    /** Issues a token, which replaces that of an existing device, and returns the body of a login response. */
    ObjectNode logIn(String userId, DeviceOptions options) {
        String deviceId = Objects.requireNonNullElseGet(options.deviceId(), () -> Secrets.createToken(DEVICE_ID_BYTES));
        long loginNumber = deviceNumbers.incrementAndGet();
        ObjectNode device = devices.find(userId, deviceId);
        if (device != null) {
            revokeToken(device);
        } else {
            deleteOldestDeviceIfFull(userId);
            device = JsonFields.createObject()
                    .put("device_id", deviceId)
                    .put("number", loginNumber)
                    .put("display_name", options.displayName());
        }
        String accessToken = Secrets.createToken(TOKEN_BYTES);
        String tokenHash = Secrets.hashToken(accessToken);
        devices.put(device.put("token_hash", tokenHash).put("login_number", loginNumber), userId, deviceId);
        ObjectNode identity = JsonFields.createObject().put("user_id", userId).put("device_id", deviceId);
        tokens.put(identity.deepCopy().set("number", device.get("number")), tokenHash);
        return identity.put("access_token", accessToken);
    }

    /** Returns the devices in the form of the Matrix API. */
    List<ObjectNode> listDevices(String userId) {
        return devices.list(userId).stream().map(Devices::renderDevice).toList();
    }

    boolean hasDevice(String userId, String deviceId) {
        return devices.find(userId, deviceId) != null;
    }

    ObjectNode getDevice(String userId, String deviceId) {
        return renderDevice(getStoredDevice(userId, deviceId));
    }

    /** Keeps the name if {@code displayName} is null. */
    void renameDevice(String userId, String deviceId, @Nullable String displayName) {
        ObjectNode device = getStoredDevice(userId, deviceId);
        if (displayName != null) {
            devices.put(device.put("display_name", displayName), userId, deviceId);
        }
    }

    void deleteDevice(String userId, String deviceId) {
        ObjectNode device = devices.find(userId, deviceId);
        if (device != null) {
            revokeToken(device);
            devices.delete(userId, deviceId);
        }
    }

    void deleteAllDevices(String userId, @Nullable String exceptDeviceId) {
        devices.list(userId).stream()
                .map(device -> device.get("device_id").stringValue())
                .filter(deviceId -> !deviceId.equals(exceptDeviceId))
                .forEach(deviceId -> deleteDevice(userId, deviceId));
    }

    /** Data format 5 or earlier stored {@code login_ts} in place of {@code login_number}. */
    private void deleteOldestDeviceIfFull(String userId) {
        List<ObjectNode> existing = devices.list(userId);
        if (existing.size() >= MAX_DEVICES_PER_USER) {
            ObjectNode oldest = Collections.min(
                    existing,
                    Comparator.comparingLong((ObjectNode device) ->
                                    device.path("login_number").longValue(0))
                            .thenComparingLong(device -> device.path("login_ts").longValue(0)));
            deleteDevice(userId, oldest.get("device_id").stringValue());
        }
    }

    private ObjectNode getStoredDevice(String userId, String deviceId) {
        ObjectNode device = devices.find(userId, deviceId);
        if (device == null) {
            throw MatrixException.createNotFoundError("the user has no device with this ID");
        }
        return device;
    }

    private void revokeToken(ObjectNode device) {
        String tokenHash = device.get("token_hash").stringValue();
        tokens.delete(tokenHash);
        sessionsByTokenHash.remove(tokenHash);
    }

    /** The schema of matrix-nio requires the optional properties, and accepts null. */
    private static ObjectNode renderDevice(ObjectNode device) {
        return device.retain("device_id", "display_name")
                .putNull("last_seen_ip")
                .putNull("last_seen_ts");
    }

    /** The device properties of a login or registration request. */
    record DeviceOptions(
            @Nullable String deviceId, @Nullable String displayName) {
        static DeviceOptions parse(JsonFields body) {
            String deviceId = body.findString("device_id", Identifiers.MAX_BYTES);
            return new DeviceOptions(
                    deviceId == null || deviceId.isEmpty() ? null : deviceId,
                    body.findString("initial_device_display_name", Identifiers.MAX_BYTES));
        }
    }
}
