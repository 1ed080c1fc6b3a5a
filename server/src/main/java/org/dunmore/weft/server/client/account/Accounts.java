package org.dunmore.weft.server.client.account;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.migration.UndoLogMigration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The users of this server and their passwords. Failures are {@link MatrixException}s. */
public final class Accounts {
    private static final Logger LOG = LoggerFactory.getLogger(Accounts.class);
    private static final String OPERATOR_CLIENT_ID = "operator";

    /** A property of a password hash, so it follows that hash through merges and ends with it. */
    private static final String TEMPORARY = "temporary";

    /** A property of a password hash that was set after a wipe. Its value, {@link UnverifiedAccounts#findWipeMillis}, identifies that wipe. */
    private static final String WIPE_TIME = "wipe_ts";

    private static final Pattern LOCALPART = Pattern.compile("[a-z0-9._=/+-]+");

    private final ServerContext context;
    private final Devices devices;
    private final ReplicatedTable accounts;
    private final AccountRows accountRows;
    private final PasswordHasher hasher;
    private final CredentialCutoff cutoff;
    private final Map<String, AccountState> statesByUser = new TreeMap<>();
    private final Map<String, LegacyReactivation> reactivationsByUser = new HashMap<>();
    private final Set<String> lockedUserIds = new TreeSet<>();
    private final Set<String> temporaryPasswordUserIds = new TreeSet<>();
    private final UnverifiedAccounts unverifiedAccounts;
    private final ProvisionalAccounts provisionalAccounts;

    private Runnable deactivationListener = () -> {};

    public Accounts(ServerContext context, Devices devices) {
        this.context = context;
        this.devices = devices;
        accounts = new ReplicatedTable(context, Table.ACCOUNTS);
        accountRows = context.gateway().getReplicatedStore().getAccountRows();
        hasher = new PasswordHasher(context.eventLoop());
        cutoff = new CredentialCutoff(context);
        unverifiedAccounts = new UnverifiedAccounts(context);
        provisionalAccounts =
                new ProvisionalAccounts(context, userId -> getAccount(userId).has(AccountMerge.UNCONFIRMED));
        accounts.addSubstitutes((key, account) -> account.put("user_id", key[0]).put(AccountMerge.LOCKED, true));
        // The sender of a service has no row until it needs one, so that an empty disk writes none over a lost one.
        listServices()
                .forEach(service -> statesByUser.put(service.getSenderId(context.serverName()), AccountState.ACTIVE));
        accounts.forEachLocal(account -> {
            cacheAccount(account);
            accountRows.initializeSelection(account.get("user_id").stringValue(), AccountIds.getId(account));
        });
        migrateUndoLog();
        AccountRows.TABLES.forEach(
                table -> context.gateway().getReplicatedStore().addListener(table, this::handleReturnedRow));
        accounts.setResolver((preferred, other, authored) -> AccountMerge.mergeAccounts(
                preferred,
                other,
                authored,
                unverifiedAccounts.hasMark(preferred.get("user_id").stringValue())));
        accounts.addReturnListener(key -> handleReturnedAccount(key[0]));
        context.rooms().addReturnedEventListener(EventTypes.MEMBER, this::handleReturnedEvent);
        context.rooms().setEndedPositionFinder(this::findLastEndedPosition);
    }

    /** An account that is unconfirmed, or was added after a known loss, can share its rows with another holder. */
    private void migrateUndoLog() {
        ReplicatedStore store = context.gateway().getReplicatedStore();
        for (String userId : listUserIds()) {
            Long scopeId = provisionalAccounts.findScopeId(userId);
            if (scopeId != null
                    && (devices.isUnconfirmed(userId) || provisionalAccounts.followsLoss(userId))
                    && accountRows.getSelectedOwner(userId).equals(userId)) {
                storeAccount(AccountIds.assignNewId(getAccount(userId), context), null);
                UndoLogMigration.separateRows(store, userId, scopeId);
            }
        }
        UndoLogMigration.deleteEntries(store);
    }

    private void handleReturnedRow(byte[] key) {
        String owner = AccountRows.readOwner(key);
        String userId = AccountRows.getUserId(owner);
        if (!owner.equals(accountRows.getSelectedOwner(userId))
                && AccountIds.inheritsId(getAccount(userId), AccountRows.getAccountId(owner))) {
            accountRows.inheritRow(key);
        }
    }

    /** Selects the data of {@code account}, and merges into it what it inherits. */
    private void selectData(ObjectNode account) {
        String userId = account.get("user_id").stringValue();
        accountRows.selectAccount(userId, AccountIds.getId(account));
        if (AccountIds.isInheriting(account)) {
            accountRows.listStoredIds(userId).stream()
                    .filter(accountId -> AccountIds.inheritsId(account, accountId))
                    .forEach(accountId -> accountRows.inheritRows(userId, accountId));
        }
    }

    private void handleReturnedAccount(String userId) {
        cacheAccount(getAccount(userId));
        selectData(getAccount(userId));
        if (statesByUser.get(userId) == AccountState.DEACTIVATED || reactivationsByUser.containsKey(userId)) {
            deactivationListener.run();
        }
    }

    private void cacheAccount(ObjectNode account) {
        String userId = account.get("user_id").stringValue();
        statesByUser.put(userId, AccountState.readFrom(account));
        reactivationsByUser.compute(userId, (_, _) -> LegacyReactivation.readFrom(account));
        if (account.path(AccountMerge.PASSWORD_HASH).has(TEMPORARY)) {
            temporaryPasswordUserIds.add(userId);
        } else {
            temporaryPasswordUserIds.remove(userId);
        }
        devices.setUnconfirmed(
                userId,
                account.has(AccountMerge.UNCONFIRMED)
                        && !account.has(AccountMerge.LOCKED)
                        && statesByUser.get(userId) == AccountState.ACTIVE);
        if (!account.has(AccountMerge.LOCKED) || statesByUser.get(userId) != AccountState.ACTIVE) {
            lockedUserIds.remove(userId);
        } else if (lockedUserIds.add(userId)) {
            LOG.warn(
                    "locked {}: after a data loss, its holder or its password is in doubt. \"weft user reset-password\" gives the account to its owner",
                    userId);
        }
    }

    /**
     * Creates an account for the operator, and returns the user ID. Once stored or returned data shows that this ID had a
     * holder, the account awaits {@link #confirmHolder}. After a data loss, the call also succeeds without a change for an
     * account that has returned with {@code password}.
     */
    public CompletableFuture<String> createUser(String localpart, String password) {
        return createUser(localpart, password, false);
    }

    /** If {@code isTemporary}, the user can write to rooms only after a change of the password. */
    public CompletableFuture<String> createUser(String localpart, String password, boolean isTemporary) {
        String userId = toUserId(localpart);
        if (hasUser(userId) && context.gateway().getRecovery().isLossSuspected()) {
            return verifyPassword(OPERATOR_CLIENT_ID, userId, password, () -> {})
                    .thenApply(matches -> {
                        if (!matches) {
                            requireUnused(userId);
                        }
                        return userId;
                    });
        }
        requireUnreserved(userId, null);
        requireUnused(userId);
        return hashPassword(OPERATOR_CLIENT_ID, password).thenApply(passwordHash -> {
            ObjectNode account = AccountMerge.addGrant(
                            AccountIds.assignNewId(createAccount(userId), context), devices.getLogId())
                    .put(AccountMerge.ADDED, true);
            if (!accountRows.listStoredIds(userId).isEmpty()
                    || context.rooms().getRooms().stream().anyMatch(room -> hasOwnMemberEvent(userId, room))) {
                account.put(AccountMerge.UNCONFIRMED, true);
            }
            insertUser(account, isTemporary ? passwordHash.put(TEMPORARY, true) : passwordHash);
            provisionalAccounts.recordCreation(userId);
            if (context.gateway().getRecovery().isLossSuspected()) {
                unverifiedAccounts.recordRegistration(userId);
            }
            return userId;
        });
    }

    /** Returns whether a known loss may have removed accounts that can still return. */
    public boolean isRecoveringAccounts() {
        return context.gateway().getRecovery().isLossSuspected()
                && context.gateway().getServerLog().mayRowsReturn();
    }

    /**
     * Records that the holder of an account from {@link #createUser} is the former holder of its user ID, and returns that ID.
     * The password and the logins stay. It may precede the return of the lost account.
     */
    public String confirmHolder(String localpart) {
        String userId = getExistingUserId(localpart);
        requireActive(userId);
        if (isLocked(userId)) {
            throw MatrixException.createForbiddenError(
                    "user " + userId + " is locked; \"weft user reset-password\" gives the account to its owner");
        }
        if (accounts.containsLocal(userId)) {
            storeAccount(
                    AccountIds.markInheriting(getAccount(userId))
                            .without(List.of(AccountMerge.ADDED, AccountMerge.UNCONFIRMED)),
                    null);
        }
        recordHolder(userId);
        return userId;
    }

    public ProvisionalAccounts getProvisionalAccounts() {
        return provisionalAccounts;
    }

    /** Throws what {@link #createUser} would for these values, unless the cause is an existing account. Returns the user ID. */
    public String validateUser(String localpart, String password) {
        String userId = toUserId(localpart);
        requireUnreserved(userId, null);
        PasswordHasher.requireMinimumLength(password);
        return userId;
    }

    public boolean hasTemporaryPassword(String userId) {
        return temporaryPasswordUserIds.contains(userId);
    }

    /**
     * Sets a password for the operator, ends a lock, and logs out all devices of the user. An unconfirmed account goes to
     * its former holder, with that holder's data. It works on a full disk.
     */
    public CompletableFuture<Void> resetPassword(String localpart, String password) {
        return activateUser(getExistingUserId(localpart), AccountState.ACTIVE, password);
    }

    /** Ends a suspension and sets a password. Unlike {@link #resetPassword}, it does not name the holder of the user ID, so a lock stays. */
    public CompletableFuture<Void> reactivateUser(String localpart, String password) {
        return activateUser(getExistingUserId(localpart), AccountState.SUSPENDED, password);
    }

    private CompletableFuture<Void> activateUser(String userId, AccountState expectedState, String password) {
        return hashPassword(OPERATOR_CLIENT_ID, password).thenAccept(passwordHash -> {
            ObjectNode account = getAccount(userId);
            AccountState state = AccountState.readFrom(account);
            if (state != expectedState) {
                throw state.createError(userId);
            }
            ObjectNode granted = AccountMerge.addGrant(account.deepCopy(), devices.getLogId());
            if (state == AccountState.SUSPENDED) {
                granted.setAll(account.retain(AccountMerge.ADDED, AccountMerge.UNCONFIRMED, AccountMerge.LOCKED));
                // The grant would otherwise let an unverified registration replace a lost account.
                if (unverifiedAccounts.hasMark(userId)) {
                    granted.put(AccountMerge.ADDED, true);
                }
            } else {
                if (AccountIds.hasPredecessor(account)) {
                    AccountIds.discardId(granted, context);
                }
                if (account.has(AccountMerge.LOCKED)
                        || AccountIds.hasPredecessor(account)
                        || provisionalAccounts.mayHolderReturn()) {
                    AccountIds.markInheriting(granted);
                }
                recordHolder(userId);
            }
            storeAccount(granted, passwordHash);
            devices.deleteAllDevices(userId);
        });
    }

    /** Records that the operator has named the holder of {@code userId}. */
    private void recordHolder(String userId) {
        provisionalAccounts.removeAccount(userId);
        unverifiedAccounts.removeUser(userId);
    }

    /** Makes the account {@link AccountState#SUSPENDED}, and returns the user ID. It works on a full disk. */
    public String suspendUser(String localpart) {
        String userId = getExistingUserId(localpart);
        if (statesByUser.get(userId) == AccountState.DEACTIVATED) {
            throw AccountState.DEACTIVATED.createError(userId);
        }
        restrictUser(userId, AccountState.SUSPENDED);
        return userId;
    }

    /** Makes the account {@link AccountState#DEACTIVATED}, and returns the user ID. It works on a full disk. */
    public String deactivateUser(String localpart) {
        String userId = getExistingUserId(localpart);
        restrictUser(userId, AccountState.DEACTIVATED);
        deactivationListener.run();
        return userId;
    }

    private void restrictUser(String userId, AccountState state) {
        storeAccount(state.writeTo(getAccount(userId)), null);
        devices.deleteAllDevices(userId);
    }

    public void setDeactivationListener(Runnable listener) {
        deactivationListener = listener;
    }

    /** Returns the users for whom {@link #isMembershipEnded} can hold. */
    public List<String> listUsersWithEndedMemberships() {
        return Stream.concat(listUserIds(AccountState.DEACTIVATED).stream(), reactivationsByUser.keySet().stream())
                .distinct()
                .toList();
    }

    private int findLastEndedPosition(Room room, String userId) {
        LegacyReactivation reactivation = reactivationsByUser.get(userId);
        return reactivation == null ? -1 : reactivation.findLastEndedPosition(room, userId);
    }

    /** Returns whether a deactivation of {@code userId} has ended the join, invite or knock {@code eventId}. */
    public boolean isMembershipEnded(String userId, EventId eventId) {
        LegacyReactivation reactivation = reactivationsByUser.get(userId);
        return statesByUser.get(userId) == AccountState.DEACTIVATED
                || (reactivation != null && reactivation.endedEventIds().contains(eventId.toString()));
    }

    /** Appends {@code body} to {@code room}, with the mark of {@link UnverifiedAccounts} if it needs one. */
    public StoredEvent authorMarkedEvent(Room room, EventBody body) {
        LegacyReactivation reactivation = reactivationsByUser.get(body.sender());
        return unverifiedAccounts.authorMarkedEvent(
                room, reactivation == null ? body : reactivation.addDeactivationIds(body));
    }

    public boolean isLocked(String userId) {
        return lockedUserIds.contains(userId);
    }

    public List<String> listLockedUserIds() {
        return List.copyOf(lockedUserIds);
    }

    /** Returns the users whose accounts await {@link #confirmHolder}. */
    public List<String> listUnconfirmedUserIds() {
        return devices.listUnconfirmedUserIds();
    }

    /** Returns whether the account is locked or awaits {@link #confirmHolder}, so that nothing may be written in its name. */
    public boolean isHolderInDoubt(String userId) {
        return isLocked(userId) || devices.isUnconfirmed(userId);
    }

    /** Returns whether {@code userId} has an account that is not deactivated, and so can be a member of rooms. */
    public boolean canBeMember(String userId) {
        return statesByUser.getOrDefault(userId, AccountState.DEACTIVATED) != AccountState.DEACTIVATED;
    }

    /** Like {@link #canBeMember}, but also true for a user whom an application service can create when the invite reaches it. */
    public boolean canBeInvited(String userId) {
        return hasUser(userId)
                ? canBeMember(userId)
                : listServices().stream()
                        .anyMatch(service -> service.url() != null && service.ownsUser(userId, context.serverName()));
    }

    public List<String> listUserIds() {
        return List.copyOf(statesByUser.keySet());
    }

    public List<String> listUserIds(AccountState state) {
        return statesByUser.entrySet().stream()
                .filter(entry -> entry.getValue() == state)
                .map(Map.Entry::getKey)
                .toList();
    }

    public boolean hasUser(String userId) {
        return statesByUser.containsKey(userId);
    }

    /** Returns whether the server log can still return accounts. */
    public boolean mayLackUsers() {
        return context.gateway().getServerLog().mayLackRows();
    }

    /** Returns whether {@code userId} has no account on this disk, but the server log can still return one. */
    public boolean mayLackUser(String userId) {
        return !hasUser(userId) && accounts.isUnknown(userId);
    }

    /** Throws a 503 if {@link #mayLackUser}. */
    public void requireKnownUser(String userId) {
        if (mayLackUser(userId)) {
            throw ClientErrors.createCatchingUpError("accounts", "retry later");
        }
    }

    /** Returns whether a replica may hold a password of {@code userId} that this disk has lost with its account. */
    boolean isAbsentOrWithheld(String userId) {
        return !hasUser(userId) || accounts.isWithheld(userId);
    }

    public static boolean hasValidLocalpart(String userId) {
        return Identifiers.isUserId(userId)
                && LOCALPART.matcher(userId.substring(1, userId.indexOf(':'))).matches();
    }

    public String toUserId(String localpart) {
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
        requireUnreserved(userId, null);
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
        return room.getCurrentState().get(EventTypes.MEMBER, userId) == null
                || levels.getUserLevel(userId) > levels.getDefaultUserLevel()
                || hasOwnMemberEvent(userId, room);
    }

    private static boolean hasOwnMemberEvent(String userId, Room room) {
        return room.getStateGraph().namesUser(userId)
                && Stream.iterate(
                                room.getCurrentState().get(EventTypes.MEMBER, userId),
                                Objects::nonNull,
                                StateEvent::getReplacedEvent)
                        .anyMatch(event -> event.getSender().equals(userId));
    }

    CompletableFuture<ObjectNode> hashPassword(String clientId, String password) {
        return hasher.hashPassword(clientId, password).thenApply(passwordHash -> {
            cutoff.addStamp(passwordHash);
            Long wipeMillis = unverifiedAccounts.findWipeMillis();
            return wipeMillis == null ? passwordHash : passwordHash.put(WIPE_TIME, wipeMillis);
        });
    }

    /**
     * Throws a 503 if the password of {@code userId} has returned to an empty disk, and a replica that has not answered may
     * hold its replacement.
     */
    void requireCurrentPassword(String userId) {
        Long wipeMillis =
                context.gateway().getServerLog().mayLackAccountRows() ? unverifiedAccounts.findWipeMillis() : null;
        JsonNode passwordHash = findPasswordHash(userId);
        if (wipeMillis != null
                && passwordHash != null
                && passwordHash.path(WIPE_TIME).longValue(-1) != wipeMillis
                && !unverifiedAccounts.isBackupPassword(userId, passwordHash)) {
            throw ClientErrors.createCatchingUpError(
                    "passwords", "retry later, or ask the server's operator for a new password");
        }
    }

    /** Creates an account for a client. Nobody can log in to it again if {@code passwordHash} is null. */
    void registerUser(String userId, @Nullable ObjectNode passwordHash) {
        insertUser(AccountIds.assignNewId(createAccount(userId), context), passwordHash);
        unverifiedAccounts.recordRegistration(userId);
    }

    /** The registration file names the holder of {@code userId}, so neither stored history nor a data loss puts that in doubt. */
    void registerServiceUser(ApplicationService service, String userId) {
        requireUnreserved(userId, service);
        insertUser(createAccount(userId), null);
    }

    /** Stores the row that a device needs. It ends the lock of an account without a password, whose holder is the service. */
    void prepareServiceLogin(String userId) {
        ObjectNode account = getAccount(userId);
        if (!accounts.containsLocal(userId) || (isLocked(userId) && !account.has(AccountMerge.PASSWORD_HASH))) {
            Devices.replaceLoginEpoch(account);
            storeAccount(account.without(AccountMerge.LOCKED), null);
        } else if (isLocked(userId)) {
            throw MatrixException.createForbiddenError("user " + userId + " is locked; ask the server's operator");
        }
    }

    void requireActive(String userId) {
        AccountState state = statesByUser.get(userId);
        if (state != AccountState.ACTIVE) {
            throw state == null
                    ? MatrixException.createForbiddenError("the user is not registered")
                    : state.createError(userId);
        }
    }

    private void requireUnreserved(String userId, @Nullable ApplicationService requester) {
        for (ApplicationService service : listServices()) {
            if (!service.equals(requester) && service.users().reservesId(userId)) {
                throw MatrixException.createExclusiveError("user " + userId + " is reserved for " + service);
            }
        }
    }

    private List<ApplicationService> listServices() {
        return context.config().client().applicationServices();
    }

    private void insertUser(ObjectNode account, @Nullable ObjectNode passwordHash) {
        requireUnused(account.get("user_id").stringValue());
        ClientErrors.requireStorage(context);
        Devices.replaceLoginEpoch(account);
        storeAccount(account, passwordHash);
    }

    private void handleReturnedEvent(Room room, StoredEvent event) {
        if (hasUser(event.getSender()) && unverifiedAccounts.isJoinOfOtherHolder(room, event)) {
            ObjectNode account = getAccount(event.getSender());
            if (account.has(AccountMerge.ADDED)) {
                storeAccount(account.put(AccountMerge.UNCONFIRMED, true), null);
            } else {
                storeAccount(AccountIds.markPredecessor(account).put(AccountMerge.LOCKED, true), null);
                devices.deleteAllDevices(event.getSender());
            }
        }
    }

    /** Also ends the logins whose device ID fails {@code keepsDevice}. Fails if the password is replaced while the hash is computed, so that a user cannot undo an operator's reset. */
    CompletableFuture<Void> changePassword(String userId, String password, Predicate<String> keepsDevice) {
        JsonNode oldHash = findPasswordHash(userId);
        return hashPassword(userId, password).thenAccept(newHash -> {
            if (!Objects.equals(oldHash, findPasswordHash(userId))) {
                throw MatrixException.createForbiddenError("another request has changed the password");
            }
            devices.endLoginsForPasswordChange(userId, keepsDevice);
            storeAccount(getAccount(userId), newHash);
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
                                "the account is locked, because a data loss has left its holder or password in doubt; ask the server's operator");
                    }
                    return matches && Objects.equals(passwordHash, findPasswordHash(userId));
                });
    }

    private @Nullable JsonNode findPasswordHash(String userId) {
        ObjectNode account = accounts.findLocal(userId);
        JsonNode passwordHash = account == null ? null : account.get(AccountMerge.PASSWORD_HASH);
        return passwordHash != null && cutoff.isValid(passwordHash) ? passwordHash : null;
    }

    private void storeAccount(ObjectNode account, @Nullable ObjectNode passwordHash) {
        String userId = account.get("user_id").stringValue();
        accounts.put(passwordHash == null ? account : account.set(AccountMerge.PASSWORD_HASH, passwordHash), userId);
        cacheAccount(account);
        selectData(account);
    }

    private ObjectNode getAccount(String userId) {
        return Objects.requireNonNullElseGet(accounts.findLocal(userId), () -> createAccount(userId));
    }

    private static ObjectNode createAccount(String userId) {
        return JsonFields.createObject().put("user_id", userId);
    }

    public String getExistingUserId(String localpart) {
        String userId = toUserId(localpart);
        requireKnownUser(userId);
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
