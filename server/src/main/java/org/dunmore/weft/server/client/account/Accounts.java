package org.dunmore.weft.server.client.account;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The users of this server and their passwords. Failures are {@link MatrixException}s. */
public final class Accounts {
    private static final Logger LOG = LoggerFactory.getLogger(Accounts.class);
    private static final String OPERATOR_CLIENT_ID = "operator";
    private static final Pattern LOCALPART = Pattern.compile("[a-z0-9._=/+-]+");
    private static final String DEACTIVATED = "deactivated";

    /** Marks a deactivation from a backup, which a lost reactivation may have followed. */
    private static final String UNCONFIRMED = "unconfirmed";

    /** Counts the reactivations that followed the end of all memberships. */
    private static final String REACTIVATION_COUNT = "reactivation_count";

    /** Marks an account whose memberships are those of a backup from before its reactivation. */
    private static final String STALE_MEMBERSHIPS = "stale_memberships";

    /** When a client registered the account. Absent once the operator has chosen the account's holder. */
    private static final String REGISTRATION_MILLIS = "registration_ts";

    private static final String DEACTIVATION_MILLIS = "deactivation_ts";

    /** Marks an account that a client registered although a lost account had its user ID. */
    private static final String LOCKED = "locked";

    private final ServerContext context;
    private final Devices devices;
    private final JsonTable accounts;
    private final PasswordHasher hasher;
    private final Set<String> deactivatedUserIds = new TreeSet<>();
    private final Set<String> unconfirmedUserIds = new TreeSet<>();

    /** The users whose registration or deactivation follows all lost events, whatever the timestamps are. */
    private final Set<String> changedAfterLossUserIds = new HashSet<>();

    private Runnable deactivationListener = () -> {};
    private Predicate<String> hasMembership = _ -> false;

    public Accounts(ServerContext context, Devices devices) {
        this.context = context;
        this.devices = devices;
        accounts = new JsonTable(context.store(), Table.ACCOUNTS);
        hasher = new PasswordHasher(context.eventLoop());
        boolean startedAsNew = context.gateway().getRecovery().hasStartedAsNew();
        accounts.forEach(account -> {
            if (startedAsNew) {
                changedAfterLossUserIds.add(account.get("user_id").stringValue());
            }
            if (account.has(DEACTIVATED)) {
                deactivatedUserIds.add(account.get("user_id").stringValue());
            }
            if (account.has(UNCONFIRMED)) {
                unconfirmedUserIds.add(account.get("user_id").stringValue());
            }
        });
        // The logins of a backup outlast copyDeactivations.
        deactivatedUserIds.forEach(userId -> devices.deleteAllDevices(userId, null));
        context.rooms().addReturnedEventListener(EventTypes.MEMBER, (_, event) -> handleReturnedEvent(event));
    }

    /** Deactivates in the store of a stopped server, {@code target}, the users who are deactivated in {@code source}. */
    public static void copyDeactivations(KeyValueStore source, KeyValueStore target) {
        JsonTable targetAccounts = new JsonTable(target, Table.ACCOUNTS);
        new JsonTable(source, Table.ACCOUNTS).forEach(account -> {
            if (account.has(DEACTIVATED)) {
                targetAccounts.put(account, account.get("user_id").stringValue());
            }
        });
    }

    /** Keeps the deactivations in the store of a stopped server from ending memberships until they are repeated. */
    public static void markDeactivationsUnconfirmed(KeyValueStore store) {
        JsonTable accounts = new JsonTable(store, Table.ACCOUNTS);
        for (ObjectNode account : accounts.list()) {
            if (account.has(DEACTIVATED)) {
                accounts.put(
                        account.put(UNCONFIRMED, true), account.get("user_id").stringValue());
            }
        }
    }

    /** Makes the accounts, logins and registration tokens of a stopped server, {@code target}, those of {@code source}. */
    public static void copyCredentials(KeyValueStore source, KeyValueStore target) {
        JsonTable targetAccounts = new JsonTable(target, Table.ACCOUNTS);
        List<ObjectNode> reactivatedAccounts = new JsonTable(source, Table.ACCOUNTS)
                .list().stream()
                        .filter(account -> getReactivationCount(account)
                                > getReactivationCount(targetAccounts.find(
                                        account.get("user_id").stringValue())))
                        .toList();
        for (Table table : List.of(Table.ACCOUNTS, Table.DEVICES, Table.ACCESS_TOKENS, Table.REGISTRATION_TOKENS)) {
            List<byte[]> keys = new ArrayList<>();
            target.scanPrefix(table.createKey(), (key, _) -> keys.add(key));
            keys.forEach(target::delete);
            source.copyPrefix(table.createKey(), target);
        }
        reactivatedAccounts.forEach(account -> targetAccounts.put(
                account.put(STALE_MEMBERSHIPS, true), account.get("user_id").stringValue()));
        // A device's number identifies its transactions, so none may be issued twice.
        new Counter(target, Devices.COUNTER_NAME).raiseValue(new Counter(source, Devices.COUNTER_NAME).getValue());
    }

    private static int getReactivationCount(@Nullable ObjectNode account) {
        return account == null ? 0 : account.path(REACTIVATION_COUNT).asInt(0);
    }

    /** Returns, once after a restore, the users whose stored memberships all ended before a later reactivation. */
    public List<String> takeUsersWithStaleMemberships() {
        List<String> userIds = new ArrayList<>();
        for (ObjectNode account : accounts.list()) {
            if (account.remove(STALE_MEMBERSHIPS) != null) {
                userIds.add(account.get("user_id").stringValue());
                accounts.put(account, userIds.getLast());
            }
        }
        return userIds;
    }

    /** Creates an account for the operator, even one that stored history names, and returns the user ID. */
    public CompletableFuture<String> createUser(String localpart, String password) {
        String userId = toUserId(localpart);
        requireUnused(userId);
        return hashPassword(OPERATOR_CLIENT_ID, password).thenApply(passwordHash -> {
            insertUser(createAccount(userId), passwordHash);
            return userId;
        });
    }

    /** Sets a password for the operator, ends a lock, and logs out all devices of the user. It works on a full disk. */
    public CompletableFuture<Void> resetPassword(String localpart, String password) {
        String userId = getExistingUserId(localpart);
        return hashPassword(OPERATOR_CLIENT_ID, password).thenAccept(passwordHash -> {
            if (deactivatedUserIds.contains(userId)) {
                throw new MatrixException(
                        403,
                        "M_USER_DEACTIVATED",
                        "user " + userId + " is deactivated; \"weft user reactivate\" undoes that");
            }
            storeAccount(createAccount(userId), passwordHash);
            devices.deleteAllDevices(userId, null);
        });
    }

    /** Deletes the password and all logins, keeps the user ID reserved, and returns it. It works on a full disk. */
    public String deactivateUser(String localpart) {
        String userId = getExistingUserId(localpart);
        accounts.put(
                createAccount(userId)
                        .put(DEACTIVATED, true)
                        .put(DEACTIVATION_MILLIS, context.time().getWallMillis()),
                userId);
        changedAfterLossUserIds.add(userId);
        deactivatedUserIds.add(userId);
        unconfirmedUserIds.remove(userId);
        devices.deleteAllDevices(userId, null);
        deactivationListener.run();
        return userId;
    }

    public CompletableFuture<Void> reactivateUser(String localpart, String password) {
        String userId = getExistingUserId(localpart);
        return hashPassword(OPERATOR_CLIENT_ID, password).thenAccept(passwordHash -> {
            if (!deactivatedUserIds.contains(userId)) {
                throw MatrixException.createInvalidParameterError("user " + userId + " is not deactivated");
            }
            if (!unconfirmedUserIds.contains(userId) && hasMembership.test(userId)) {
                ClientErrors.requireStorage(context);
                deactivationListener.run();
                throw new MatrixException(
                        409, "M_UNKNOWN", "user " + userId + " has not yet left all rooms; repeat the command later");
            }
            if (!hasMembership.test(userId)) {
                ObjectNode account = createAccount(userId);
                accounts.put(account.put(REACTIVATION_COUNT, getReactivationCount(account) + 1), userId);
            }
            deactivatedUserIds.remove(userId);
            storeAccount(createAccount(userId), passwordHash);
        });
    }

    public void setDeactivationListener(Runnable listener) {
        deactivationListener = listener;
    }

    /** Sets the test for whether a user has a room or an invite left, which prevents a reactivation. */
    public void setMembershipPredicate(Predicate<String> predicate) {
        hasMembership = predicate;
    }

    public List<String> listDeactivatedUserIds() {
        return List.copyOf(deactivatedUserIds);
    }

    /** Returns the deactivated users who must leave their rooms. A leave cannot be undone, so a doubtful case is omitted. */
    public List<String> listConfirmedDeactivations() {
        return deactivatedUserIds.stream().filter(this::isDeactivationConfirmed).toList();
    }

    public boolean isDeactivationConfirmed(String userId) {
        return deactivatedUserIds.contains(userId) && !unconfirmedUserIds.contains(userId);
    }

    public boolean isLocked(String userId) {
        ObjectNode account = accounts.find(userId);
        return account != null && account.has(LOCKED);
    }

    public boolean isActive(String userId) {
        return !deactivatedUserIds.contains(userId) && hasUser(userId);
    }

    public List<String> listUserIds() {
        return accounts.list().stream()
                .map(account -> account.get("user_id").stringValue())
                .sorted()
                .toList();
    }

    public boolean hasUser(String userId) {
        return accounts.contains(userId);
    }

    public static boolean hasValidLocalpart(String userId) {
        return Identifiers.isUserId(userId)
                && LOCALPART.matcher(userId.substring(1, userId.indexOf(':'))).matches();
    }

    String toUserId(String localpart) {
        String lowerCase = localpart.toLowerCase(Locale.ROOT);
        String userId = "@" + lowerCase + ":" + context.serverName();
        if (!LOCALPART.matcher(lowerCase).matches() || !Identifiers.isUserId(userId)) {
            throw new MatrixException(
                    400,
                    "M_INVALID_USERNAME",
                    "username must consist of a-z, 0-9 and ._=/+-, and the user ID must not exceed 255 bytes");
        }
        return userId;
    }

    /** Refuses a user ID that has an account, or whose rooms and rights a new account would inherit. */
    void requireRegistrable(String userId) {
        requireUnused(userId);
        if (context.rooms().getRooms().stream().anyMatch(room -> isReservedByRoom(userId, room))) {
            throw new MatrixException(
                    400, "M_USER_IN_USE", "stored history names " + userId + ", so only the operator can create it");
        }
    }

    /** Returns whether the state of {@code room} names the user, other than as the target of other users' member events. */
    private static boolean isReservedByRoom(String userId, Room room) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        if (!room.getStateGraph().namesUser(userId)) {
            return levels.listsUser(userId);
        }
        List<StateEvent> memberEvents = Stream.iterate(
                        room.getCurrentState().get(EventTypes.MEMBER, userId),
                        Objects::nonNull,
                        StateEvent::getReplacedEvent)
                .toList();
        return memberEvents.isEmpty()
                || levels.getUserLevel(userId) > levels.getDefaultUserLevel()
                || memberEvents.stream().anyMatch(event -> event.getSender().equals(userId));
    }

    CompletableFuture<ObjectNode> hashPassword(String clientId, String password) {
        return hasher.hashPassword(clientId, password);
    }

    /** Creates an account for a client. Nobody can log in to it again if {@code passwordHash} is null. */
    void registerUser(String userId, @Nullable ObjectNode passwordHash) {
        insertUser(createAccount(userId).put(REGISTRATION_MILLIS, context.time().getWallMillis()), passwordHash);
        changedAfterLossUserIds.add(userId);
    }

    private void insertUser(ObjectNode account, @Nullable ObjectNode passwordHash) {
        requireUnused(account.get("user_id").stringValue());
        ClientErrors.requireStorage(context);
        storeAccount(account, passwordHash);
    }

    /** A lost member event from before a registration, or from after a deactivation, is that of another holder. */
    private void handleReturnedEvent(StoredEvent event) {
        String userId = event.getSender();
        ObjectNode account = accounts.find(userId);
        if (account == null || account.has(LOCKED)) {
            return;
        }
        boolean precedesChange = changedAfterLossUserIds.contains(userId);
        if (account.has(REGISTRATION_MILLIS)
                && (precedesChange
                        || event.getTimestamp()
                                < account.get(REGISTRATION_MILLIS).longValue())) {
            LOG.warn(
                    "locked {}: a lost account had this user ID, and its rooms are returning."
                            + " \"weft user reset-password\" gives them to their owner",
                    userId);
            accounts.put(account.put(LOCKED, true), userId);
            devices.deleteAllDevices(userId, null);
        } else if (isDeactivationConfirmed(userId)
                && !precedesChange
                && event.getTimestamp() > account.path(DEACTIVATION_MILLIS).longValue(0)
                && isJoin(event)) {
            LOG.warn(
                    "a join of the deactivated user {} has returned, so a reactivation may be lost."
                            + " Repeat \"weft user reactivate\" or \"weft user deactivate\"",
                    userId);
            accounts.put(account.put(UNCONFIRMED, true), userId);
            unconfirmedUserIds.add(userId);
        }
    }

    private static boolean isJoin(StoredEvent memberEvent) {
        ObjectNode content = Json.parseObject(memberEvent.getBody().content());
        return content != null && Membership.parse(content.path("membership").stringValue("")) == Membership.JOIN;
    }

    /** Fails if the password is replaced while the hash is computed, so that a user cannot undo an operator's reset. */
    CompletableFuture<Void> changePassword(String userId, String password) {
        JsonNode oldHash = findPasswordHash(userId);
        return hashPassword(userId, password).thenAccept(newHash -> {
            if (!Objects.equals(oldHash, findPasswordHash(userId))) {
                throw MatrixException.createForbiddenError("another request has changed the password");
            }
            storeAccount(Objects.requireNonNull(accounts.find(userId)), newHash);
        });
    }

    /** See {@link PasswordHasher#verifyPassword}. */
    CompletableFuture<Boolean> verifyPassword(
            String clientId, String userId, String password, Runnable admissionCheck) {
        JsonNode passwordHash = findPasswordHash(userId);

        // The password may be reset while the hash is computed.
        return hasher.verifyPassword(clientId, password, passwordHash, admissionCheck)
                .thenApply(matches -> {
                    if (matches && isLocked(userId)) {
                        throw MatrixException.createForbiddenError(
                                "the account is locked, because a lost account had its user ID; ask the server's operator");
                    }
                    return matches && Objects.equals(passwordHash, findPasswordHash(userId));
                });
    }

    private @Nullable JsonNode findPasswordHash(String userId) {
        ObjectNode account = accounts.find(userId);
        return account == null ? null : account.get("argon2id");
    }

    private void storeAccount(ObjectNode account, @Nullable ObjectNode passwordHash) {
        String userId = account.get("user_id").stringValue();
        accounts.put(passwordHash == null ? account : account.set("argon2id", passwordHash), userId);
    }

    /** Returns an account with only the fields that outlast a deactivation and a reset of the password. */
    private ObjectNode createAccount(String userId) {
        ObjectNode account = JsonFields.createObject().put("user_id", userId);
        int reactivationCount = getReactivationCount(accounts.find(userId));
        return reactivationCount == 0 ? account : account.put(REACTIVATION_COUNT, reactivationCount);
    }

    private String getExistingUserId(String localpart) {
        String userId = toUserId(localpart);
        if (!hasUser(userId)) {
            throw MatrixException.createNotFoundError("user " + userId + " does not exist");
        }
        return userId;
    }

    private void requireUnused(String userId) {
        if (hasUser(userId)) {
            throw new MatrixException(400, "M_USER_IN_USE", "user " + userId + " already exists");
        }
    }
}
