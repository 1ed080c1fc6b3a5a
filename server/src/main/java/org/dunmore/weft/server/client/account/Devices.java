package org.dunmore.weft.server.client.account;

import static java.util.Objects.requireNonNull;

import java.security.SecureRandom;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.NewLogins;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Devices and their access tokens. A device has one token, of which the store holds only the hash.
 *
 * <p>A device is valid only while it has its account's login epoch. A change of the password and a logout of all devices
 * replace the epoch, and so also end the logins that a data loss has hidden from them.
 */
public final class Devices {
    /** A further login deletes the device with the oldest login. */
    public static final int MAX_DEVICES_PER_USER = 100;

    private static final String LOGIN_EPOCH = "login_epoch";
    private static final int LOGIN_EPOCH_BYTES = 8;

    /** Binds a login to the password of an account without an epoch, which data format 6 replaces without starting one. */
    private static final String PASSWORD_DIGEST = "password_digest";

    /** Device numbers identify transactions. They are random, so that a restored server repeats none. */
    static final long DEVICE_NUMBER_BOUND = 1L << 56;

    /** Follows a token's hash in the key of an empty row, if the user has ended that login by changing the password. */
    private static final String PASSWORD_CHANGED = "password_changed";

    private static final int MAX_CACHED_SESSIONS = 16_384;
    private static final int TOKEN_BYTES = 24;
    private static final int DEVICE_ID_BYTES = 6;

    private final ReplicatedTable devices;
    private final ReplicatedTable tokens;
    private final ReplicatedTable accounts;
    private final NewLogins newLogins;
    private final CredentialCutoff cutoff;
    private final RoomGateway gateway;
    private final ServerLogGate serverLog;
    private final SecureRandom random = new SecureRandom();
    private final Map<String, Session> sessionsByTokenHash = new LruMap<>(MAX_CACHED_SESSIONS);

    /** The users whose accounts are {@link AccountMerge#UNCONFIRMED}. */
    private final Set<String> unconfirmedUserIds = new TreeSet<>();

    private BiConsumer<String, String> deletionListener = (_, _) -> {};

    public Devices(ServerContext context) {
        gateway = context.gateway();
        serverLog = gateway.getServerLog();
        devices = new ReplicatedTable(context, Table.DEVICES, /* isRoomIndependent= */ true);
        tokens = new ReplicatedTable(context, Table.ACCESS_TOKENS);
        accounts = new ReplicatedTable(context, Table.ACCOUNTS);
        newLogins = new NewLogins(context);
        cutoff = new CredentialCutoff(context);
        cutoff.addReturnListener(sessionsByTokenHash::clear);
        devices.setResolver((preferred, _, _) -> preferred);
        for (ReplicatedTable table : List.of(devices, tokens, accounts)) {
            table.addReturnListener(_ -> sessionsByTokenHash.clear());
        }
    }

    /** Returns the epoch of an account or a device. Data format 6 or earlier stored none. */
    static String getLoginEpoch(ObjectNode row) {
        return row.path(LOGIN_EPOCH).stringValue("");
    }

    static void replaceLoginEpoch(ObjectNode account) {
        account.put(LOGIN_EPOCH, Secrets.createToken(LOGIN_EPOCH_BYTES));
    }

    /** See {@link CredentialCutoff}. */
    public void endEarlierCredentials() {
        cutoff.storeCutoff();
        sessionsByTokenHash.clear();
    }

    void setUnconfirmed(String userId, boolean isUnconfirmed) {
        if (isUnconfirmed) {
            unconfirmedUserIds.add(userId);
        } else {
            unconfirmedUserIds.remove(userId);
        }
    }

    /** Returns whether the user's logins must get no data until {@link Accounts#confirmHolder}. */
    public boolean isUnconfirmed(String userId) {
        return unconfirmedUserIds.contains(userId);
    }

    List<String> listUnconfirmedUserIds() {
        return List.copyOf(unconfirmedUserIds);
    }

    /** Returns the session of the access token with {@code tokenHash}, or throws {@link MatrixException}. */
    Session getSession(String tokenHash) {
        Session session = getLoginSession(tokenHash);
        if (isUnconfirmed(session.userId())) {
            throw ClientErrors.createCatchingUpError(
                    "this user ID had a holder before a data loss; ask the server's operator to run \"weft user confirm\"");
        }
        return session;
    }

    /** Like {@link #getSession}, but also for a user who {@link #isUnconfirmed}. */
    Session getLoginSession(String tokenHash) {
        Session session = sessionsByTokenHash.computeIfAbsent(tokenHash, this::loadSession);
        requireKnownCredentials(session.userId());
        return session;
    }

    /** Throws a 503 unless {@link #hasKnownCredentials}. */
    void requireKnownCredentials(String userId) {
        if (!hasKnownCredentials(userId)) {
            throw ClientErrors.createCatchingUpError(
                    "logins", "retry later; the server's operator must run \"weft key recover\"");
        }
    }

    /** Returns false if a locked log may revoke credentials of {@code userId}. A grant under the current key follows that log. */
    public boolean hasKnownCredentials(String userId) {
        if (!serverLog.awaitsRecoveryKey()) {
            return true;
        }
        ObjectNode account = accounts.findLocal(userId);
        return account != null && account.path(AccountMerge.GRANT_LOG_ID).longValue(0) == getLogId();
    }

    long getLogId() {
        return gateway.getReplicatedStore().getCipher().getLogId();
    }

    private Session loadSession(String tokenHash) {
        if (tokens.containsLocal(tokenHash, PASSWORD_CHANGED)) {
            throw new MatrixException(401, "M_UNKNOWN_TOKEN", "a change of the password has ended this login")
                    .withFlag("org.dunmore.weft.password_changed");
        }
        if (serverLog.mayBeRolledBack() && !tokens.containsLocal(tokenHash) && !tokens.hasDeletion(tokenHash)) {
            throw createLostLoginError();
        }
        ObjectNode token = getSessionRow(tokens, tokenHash);
        String userId = token.get("user_id").stringValue();
        String deviceId = token.get("device_id").stringValue();
        ObjectNode device = getSessionRow(devices, userId, deviceId);
        if (!device.get("token_hash").stringValue().equals(tokenHash)
                || !isValid(device, getSessionRow(accounts, userId))) {
            // The token can return before the later version of its device or account.
            throw createTokenError(true);
        }
        return new Session(userId, deviceId, token.get("number").longValue(), tokenHash, null);
    }

    private ObjectNode getSessionRow(ReplicatedTable table, String... key) {
        ObjectNode row = table.findLocal(key);
        if (row == null) {
            throw createTokenError(!table.hasDeletion(key));
        }
        return row;
    }

    /** A client discards its session and its local data after a 401, so a login that can still return gets a 503. */
    private MatrixException createTokenError(boolean mayResultFromLoss) {
        return mayResultFromLoss && serverLog.mayRowsReturn()
                ? createLostLoginError()
                : new MatrixException(401, "M_UNKNOWN_TOKEN", "the access token is not valid");
    }

    private static MatrixException createLostLoginError() {
        return ClientErrors.createCatchingUpError("logins", "retry later, or log in again");
    }

    private boolean isValid(ObjectNode device, @Nullable ObjectNode account) {
        return account != null
                && cutoff.isValid(device)
                && AccountState.readFrom(account) == AccountState.ACTIVE
                && !account.has(AccountMerge.LOCKED)
                && getLoginEpoch(account).equals(getLoginEpoch(device))
                && (account.has(LOGIN_EPOCH)
                        || !device.has(PASSWORD_DIGEST)
                        || device.get(PASSWORD_DIGEST).stringValue().equals(getPasswordDigest(account)));
    }

    private static String getPasswordDigest(ObjectNode account) {
        return Secrets.hashToken(account.path(AccountMerge.PASSWORD_HASH).toString());
    }

    /** Issues a token, which replaces that of an existing device, and returns the body of a login response. */
    ObjectNode logIn(String userId, DeviceOptions options) {
        String deviceId = Objects.requireNonNullElseGet(options.deviceId(), () -> Secrets.createToken(DEVICE_ID_BYTES));
        List<ObjectNode> existing = devices.listLocal(userId);
        long loginNumber =
                1 + existing.stream().mapToLong(Devices::getLoginNumber).max().orElse(0);
        ObjectNode device = devices.findLocal(userId, deviceId);
        ObjectNode account = requireNonNull(accounts.findLocal(userId));
        if (device != null && isValid(device, account)) {
            revokeToken(device);
        } else {
            // A merge ends a login without deleting its keys, messages and pushers, which the new login must not
            // inherit.
            if (device != null) {
                deleteDevice(userId, deviceId);
            } else {
                deleteOldestDeviceIfFull(userId, existing);
            }
            // A client that names its device may continue a lost login.
            if (options.deviceId() == null) {
                newLogins.recordDevice(userId, deviceId);
            }
            device = JsonFields.createObject()
                    .put("device_id", deviceId)
                    .put("number", random.nextLong(DEVICE_NUMBER_BOUND))
                    .put("display_name", options.displayName());
        }
        String accessToken = Secrets.createToken(TOKEN_BYTES);
        String tokenHash = Secrets.hashToken(accessToken);
        cutoff.addStamp(device).put(LOGIN_EPOCH, getLoginEpoch(account));
        if (!account.has(LOGIN_EPOCH)) {
            device.put(PASSWORD_DIGEST, getPasswordDigest(account));
        }
        devices.put(device.put("token_hash", tokenHash).put("login_number", loginNumber), userId, deviceId);
        ObjectNode identity = JsonFields.createObject().put("user_id", userId).put("device_id", deviceId);
        tokens.put(identity.deepCopy().set("number", device.get("number")), tokenHash);
        return identity.put("access_token", accessToken);
    }

    /** Returns the devices in the form of the Matrix API. */
    List<ObjectNode> listDevices(String userId) {
        devices.requireCurrentLists();
        return listValidDevices(userId).stream().map(Devices::renderDevice).toList();
    }

    /** Sets the callback for the user ID and the device ID of each device that this server deletes. */
    public void addDeletionListener(BiConsumer<String, String> listener) {
        deletionListener = deletionListener.andThen(listener);
    }

    /** Registers a callback for each user of whom the server log has changed the account or a device. */
    public void addReturnListener(Consumer<String> listener) {
        for (ReplicatedTable table : List.of(devices, accounts)) {
            table.addReturnListener(key -> listener.accept(key[0]));
        }
    }

    public List<String> listDeviceIds(String userId) {
        return listValidDevices(userId).stream()
                .map(device -> device.get("device_id").stringValue())
                .toList();
    }

    /** Returns {@link Session#deviceNumber}, or null unless the device is logged in. */
    public @Nullable Long findDeviceNumber(String userId, String deviceId) {
        ObjectNode device = devices.findLocal(userId, deviceId);
        return device != null && isValid(device, accounts.findLocal(userId))
                ? device.get("number").longValue()
                : null;
    }

    /** Returns whether the server log can still return this device. */
    public boolean mayLackDevice(String userId, String deviceId) {
        return devices.isUnknown(userId, deviceId);
    }

    /** Like {@link #mayLackDevice}, but also true while a server that is no known replica can return the device, or a rollback can hide it. */
    public boolean mayDeviceReturn(String userId, String deviceId) {
        return devices.mayReturn(userId, deviceId)
                || (serverLog.mayBeRolledBack()
                        && !devices.containsLocal(userId, deviceId)
                        && !devices.hasDeletion(userId, deviceId));
    }

    /** Returns whether this disk records the end of the device's login, as opposed to knowing nothing of it. */
    public boolean isLoggedOut(String userId, String deviceId) {
        ObjectNode device = devices.findLocal(userId, deviceId);
        ObjectNode account = accounts.findLocal(userId);
        if (device == null) {
            return devices.hasDeletion(userId, deviceId)
                    || (account != null && AccountState.readFrom(account) != AccountState.ACTIVE);
        }
        return account != null && !isValid(device, account);
    }

    /**
     * Returns the error for an upload of one-time or fallback keys by a device without {@code device_keys}. It deletes only a
     * login of data format 6 or earlier: those releases discarded {@code device_keys}, and no client uploads them twice.
     */
    public MatrixException handleMissingDeviceKeys(Session session) {
        if (serverLog.mayRowsReturn()) {
            return ClientErrors.createCatchingUpError("device keys", "retry later, or include device_keys");
        }
        ObjectNode device = devices.findLocal(session.userId(), session.deviceId());
        if (device == null || device.has(LOGIN_EPOCH)) {
            return new MatrixException(
                    400,
                    "M_MISSING_PARAM",
                    "device " + session.deviceId()
                            + " has no device_keys; upload them before or with one_time_keys and fallback_keys");
        }
        deleteDevice(session.userId(), session.deviceId());
        return new MatrixException(
                401,
                "M_UNKNOWN_TOKEN",
                "the server has no device_keys of this device, because an earlier release discarded them; log in again");
    }

    public boolean hasDevice(String userId, String deviceId) {
        return devices.findLocal(userId, deviceId) != null;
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
        ObjectNode device = devices.findLocal(userId, deviceId);
        if (device != null) {
            revokeToken(device);
        }
        // An unknown device may be a lost one.
        if (deviceId.length() <= Identifiers.MAX_BYTES) {
            devices.delete(userId, deviceId);
            deletionListener.accept(userId, deviceId);
        }
    }

    void deleteAllDevices(String userId) {
        startLoginEpoch(userId, _ -> false);
    }

    /** Like {@link #startLoginEpoch}, and tells the ended logins the cause, so that their clients delete the user's data. */
    void endLoginsForPasswordChange(String userId, Predicate<String> keepsDevice) {
        listValidDevices(userId).stream()
                .filter(device -> !keepsDevice.test(device.get("device_id").stringValue()))
                .forEach(device -> tokens.put(
                        JsonFields.createObject(), device.get("token_hash").stringValue(), PASSWORD_CHANGED));
        startLoginEpoch(userId, keepsDevice);
    }

    /** Ends all logins of the user, including unknown ones, except on the valid devices whose ID passes {@code keepsDevice}. */
    private void startLoginEpoch(String userId, Predicate<String> keepsDevice) {
        List<ObjectNode> validDevices = listValidDevices(userId);
        ObjectNode account = requireNonNull(accounts.findLocal(userId));
        replaceLoginEpoch(account);
        accounts.put(account, userId);
        for (ObjectNode device : devices.listLocal(userId)) {
            String deviceId = device.get("device_id").stringValue();
            if (keepsDevice.test(deviceId) && validDevices.contains(device)) {
                devices.put(device.put(LOGIN_EPOCH, getLoginEpoch(account)), userId, deviceId);
            } else {
                deleteDevice(userId, deviceId);
            }
        }
    }

    private List<ObjectNode> listValidDevices(String userId) {
        ObjectNode account = accounts.findLocal(userId);
        return devices.listLocal(userId).stream()
                .filter(device -> isValid(device, account))
                .toList();
    }

    private static long getLoginNumber(ObjectNode device) {
        return device.path("login_number").longValue(0);
    }

    /** Data format 5 or earlier stored {@code login_ts} in place of {@code login_number}. */
    private void deleteOldestDeviceIfFull(String userId, List<ObjectNode> existing) {
        if (existing.size() >= MAX_DEVICES_PER_USER) {
            ObjectNode oldest = Collections.min(
                    existing,
                    Comparator.comparingLong(Devices::getLoginNumber)
                            .thenComparingLong(device -> device.path("login_ts").longValue(0)));
            deleteDevice(userId, oldest.get("device_id").stringValue());
        }
    }

    private ObjectNode getStoredDevice(String userId, String deviceId) {
        ObjectNode device = devices.findOrRetry(userId, deviceId);
        if (device == null || !isValid(device, accounts.findLocal(userId))) {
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
