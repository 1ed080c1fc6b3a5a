package org.dunmore.weft.server.client.account;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.gateway.InviteInbox;
import org.dunmore.weft.federation.recovery.RecoveryGate;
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
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The users of this server and their passwords. Failures are {@link MatrixException}s. */
public final class Accounts {
    private static final Logger LOG = LoggerFactory.getLogger(Accounts.class);
    private static final String OPERATOR_CLIENT_ID = "operator";
    private static final Pattern LOCALPART = Pattern.compile("[a-z0-9._=/+-]+");

    private static final int LOSS_CHECK_MILLIS = 500;
    private static final String LOSS_COUNTER_NAME = "loss_ts";

    /** Bounds {@link #UNMARKED_EVENT_IDS}. The return of a further such event locks its account. */
    private static final int MAX_UNMARKED_EVENT_COUNT = 1024;

    /** When a client registered the account. Absent once the operator has chosen the account's holder. */
    private static final String REGISTRATION_MILLIS = "registration_ts";

    /** Repeats that time in a member event whose timestamp precedes it, because the clock has stepped back. */
    private static final String REGISTRATION_CONTENT_KEY = "org.dunmore.weft.registration_ts";

    /** Set if the registration may follow a data loss. Every later own member event then repeats that time. */
    private static final String MARKS_EVENTS = "marks_events";

    /** The own member events that the account wrote before {@link #MARKS_EVENTS} was set. */
    private static final String UNMARKED_EVENT_IDS = "unmarked_event_ids";

    /** Marks a password that data format 6 or later has set, so one that is newer than that of any format 5 backup. */
    private static final String PASSWORD_FORMAT = "password_format";

    /** Marks an account that a client registered although a lost account had its user ID. */
    private static final String LOCKED = "locked";

    /** When the account was created. Absent after a deactivation, and if an earlier release created it. */
    private static final String CREATION_MILLIS = "creation_ts";

    /** When a deactivated account was last deactivated. Absent if an earlier release did that. */
    private static final String DEACTIVATION_MILLIS = "deactivation_ts";

    private final ServerContext context;
    private final Devices devices;
    private final JsonTable accounts;
    private final PasswordHasher hasher;
    private final Map<String, Deactivations> deactivationsByUser = new TreeMap<>();

    /** When this server last began to suspect a data loss, or 0. */
    private final Counter lastLossMillis;

    /** The users whose registration or deactivation follows all lost events, whatever the timestamps are. */
    private final Set<String> changedAfterLossUserIds = new HashSet<>();

    private final Set<String> deactivatedSinceStartUserIds = new HashSet<>();

    private Runnable deactivationListener = () -> {};
    private Consumer<String> reactivationListener = _ -> {};
    private Predicate<String> hasMembership = _ -> false;

    public Accounts(ServerContext context, Devices devices) {
        this.context = context;
        this.devices = devices;
        accounts = new JsonTable(context.store(), Table.ACCOUNTS);
        hasher = new PasswordHasher(context.eventLoop());
        lastLossMillis = new Counter(context.store(), LOSS_COUNTER_NAME);
        boolean startedAsNew = context.gateway().getRecovery().hasStartedAsNew();
        accounts.forEach(account -> {
            if (startedAsNew) {
                changedAfterLossUserIds.add(account.get("user_id").stringValue());
            }
            cacheDeactivations(account);
        });
        // The restore of an earlier release kept the logins of the users whom it deactivated.
        listDeactivatedUserIds().forEach(userId -> devices.deleteAllDevices(userId, null));
        context.rooms().addReturnedEventListener(EventTypes.MEMBER, (_, event) -> handleReturnedEvent(event));
        recordSuspectedLoss(startedAsNew);
    }

    /** Polls until a data loss is suspected, and then stores what must outlast the recovery and a restart. */
    private void recordSuspectedLoss(boolean startedAsNew) {
        if (!context.gateway().getRecovery().isLossSuspected()) {
            var _ = context.eventLoop()
                    .schedule(() -> recordSuspectedLoss(startedAsNew), LOSS_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
        lastLossMillis.raiseValue(context.time().getWallMillis());
        if (startedAsNew) {
            markAccountsOnSuspectedLoss();
        }
    }

    /** Once a server that started as new suspects a wipe, its accounts must follow the lost events after a restart too. */
    private void markAccountsOnSuspectedLoss() {
        accounts.list().stream()
                .filter(account -> account.has(REGISTRATION_MILLIS) && !account.has(MARKS_EVENTS))
                .forEach(this::markAccount);
    }

    private void markAccount(ObjectNode account) {
        String userId = account.get("user_id").stringValue();
        ArrayNode eventIds = account.putArray(UNMARKED_EVENT_IDS);
        for (Room room : context.rooms().getRooms()) {
            for (StateEvent event = room.getCurrentState().get(EventTypes.MEMBER, userId);
                    event != null && eventIds.size() < MAX_UNMARKED_EVENT_COUNT;
                    event = event.getReplacedEvent()) {
                if (event.getSender().equals(userId)) {
                    eventIds.add(event.getId().toString());
                }
            }
        }
        storeAccount(account.put(MARKS_EVENTS, true), null);
    }

    /**
     * Merges the deactivations of the diverged data {@code source} into {@code target}, the store of a stopped server. Either
     * may be the older one, so no account gets a password of {@code source}.
     *
     * @return the users whose deactivation is unconfirmed because {@code target} lacked it
     */
    public static List<String> copyDeactivations(
            KeyValueStore source, KeyValueStore target, Supplier<RoomRegistry> targetRooms) {
        JsonTable targetAccounts = new JsonTable(target, Table.ACCOUNTS);
        Devices targetDevices = new Devices(target);
        List<String> unconfirmedUserIds = new ArrayList<>();
        RoomRegistry rooms = null;
        for (ObjectNode sourceAccount : new JsonTable(source, Table.ACCOUNTS).list()) {
            Deactivations copied = Deactivations.readFrom(sourceAccount);
            if (copied == null) {
                continue;
            }
            String userId = sourceAccount.get("user_id").stringValue();
            ObjectNode account = targetAccounts.find(userId);
            Deactivations known = Deactivations.readFrom(account);
            Deactivations merged =
                    Deactivations.mergeDiverged(known, copied, isCreatedAfterDeactivation(account, sourceAccount));
            if (merged.isActive()) {
                targetAccounts.put(merged.writeTo(Objects.requireNonNull(account)), userId);
                continue;
            }
            if (merged.isUnconfirmed() && (known == null || known.isActive())) {
                // The joins in target may follow a deactivation of source without listing its ID.
                rooms = rooms == null ? targetRooms.get() : rooms;
                for (Room room : rooms.getRooms()) {
                    merged = merged.appendKeptEvents(listEventsToKeep(room, userId, known, merged));
                }
            }
            if (merged.isUnconfirmed() && (known == null || !known.includesIds(copied))) {
                unconfirmedUserIds.add(userId);
            }
            targetAccounts.put(copyField(DEACTIVATION_MILLIS, sourceAccount, createAccount(userId, merged)), userId);
            targetDevices.deleteAllDevices(userId, null);
        }
        endInvites(unconfirmedUserIds, target, targetRooms, target);
        return unconfirmedUserIds;
    }

    private static boolean isCreatedAfterDeactivation(@Nullable ObjectNode account, ObjectNode deactivatedAccount) {
        return account != null
                && account.path(CREATION_MILLIS).longValue(Long.MIN_VALUE)
                        > deactivatedAccount.path(DEACTIVATION_MILLIS).longValue(Long.MAX_VALUE);
    }

    /** Copies the field {@code name} if {@code source} has it, and returns {@code target}. */
    private static ObjectNode copyField(String name, ObjectNode source, ObjectNode target) {
        return source.has(name) ? target.set(name, source.get(name)) : target;
    }

    /**
     * Ends in {@code target}, the store of a stopped server, the invites of {@code userIds} that are pending in {@code source}.
     * No record shows which holder of such an account they are for.
     */
    public static void endInvites(
            List<String> userIds, KeyValueStore source, Supplier<RoomRegistry> sourceRooms, KeyValueStore target) {
        if (userIds.isEmpty()) {
            return;
        }
        JsonTable targetAccounts = new JsonTable(target, Table.ACCOUNTS);
        RoomRegistry rooms = sourceRooms.get();
        for (String userId : userIds) {
            List<EventId> eventIds = new ArrayList<>(InviteInbox.listInviteIds(source, userId));
            for (Room room : rooms.getRooms()) {
                StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
                if (member != null && member.getMembership() == Membership.INVITE) {
                    eventIds.add(member.getId());
                }
            }
            ObjectNode account = Objects.requireNonNull(targetAccounts.find(userId));
            Deactivations known = Objects.requireNonNull(Deactivations.readFrom(account));
            targetAccounts.put(known.appendEndedEvents(eventIds).writeTo(account), userId);
        }
    }

    /**
     * Keeps in {@code target}, the store of a stopped server, the memberships of the users who are active in {@code source}.
     * Data that does not continue {@code target} may lack a deactivation, so its joins cannot list that ID. A join that
     * {@code target} itself holds is not such a join.
     */
    public static void keepCurrentMemberships(
            KeyValueStore source,
            Supplier<RoomRegistry> sourceRooms,
            KeyValueStore target,
            Supplier<RoomRegistry> targetRooms) {
        JsonTable sourceAccounts = new JsonTable(source, Table.ACCOUNTS);
        JsonTable targetAccounts = new JsonTable(target, Table.ACCOUNTS);
        RoomRegistry rooms = null;
        RoomRegistry restoredRooms = null;
        for (ObjectNode account : targetAccounts.list()) {
            String userId = account.get("user_id").stringValue();
            Deactivations known = Deactivations.readFrom(account);
            ObjectNode other = sourceAccounts.find(userId);
            if (known == null || other == null || other.has(Deactivations.DEACTIVATED)) {
                continue;
            }
            rooms = rooms == null ? sourceRooms.get() : rooms;
            Deactivations copied = Deactivations.readFrom(other);
            List<EventId> eventIds = new ArrayList<>();
            for (Room room : rooms.getRooms()) {
                for (EventId eventId : listEventsToKeep(room, userId, copied, known)) {
                    restoredRooms = restoredRooms == null ? targetRooms.get() : restoredRooms;
                    Room restoredRoom = restoredRooms.findRoom(room.getId());
                    if (restoredRoom == null || restoredRoom.findPosition(eventId) < 0) {
                        eventIds.add(eventId);
                    }
                }
            }
            if (!eventIds.isEmpty()) {
                targetAccounts.put(known.appendKeptEvents(eventIds).writeTo(account), userId);
            }
        }
    }

    /** Lists the user's latest consecutive joins or knocks that {@code known} ends and {@code copied} does not. */
    private static List<EventId> listEventsToKeep(
            Room room, String userId, @Nullable Deactivations copied, Deactivations known) {
        List<EventId> eventIds = new ArrayList<>();
        for (StateEvent event = room.getCurrentState().get(EventTypes.MEMBER, userId);
                event != null
                        && (event.getMembership() == Membership.JOIN || event.getMembership() == Membership.KNOCK);
                event = event.getReplacedEvent()) {
            EventBody body = room.getEvent(event.getPosition()).getBody();
            if (known.endsMembership(event.getId(), body, event.getTimestamp())
                    && (copied == null || !copied.endsMembership(event.getId(), body, event.getTimestamp()))) {
                eventIds.add(event.getId());
            }
        }
        return eventIds;
    }

    /** Records in the store of a stopped server that a lost reactivation may have followed each deactivation. */
    public static void markDeactivationsUnconfirmed(KeyValueStore store) {
        JsonTable accounts = new JsonTable(store, Table.ACCOUNTS);
        for (ObjectNode account : accounts.list()) {
            if (account.has(Deactivations.DEACTIVATED)) {
                accounts.put(
                        account.put(Deactivations.UNCONFIRMED, true),
                        account.get("user_id").stringValue());
            }
        }
    }

    /** Clears {@link #MARKS_EVENTS} in a restored store, because later data may have written a holder's events without it. */
    public static void clearEventMarking(KeyValueStore store) {
        JsonTable accounts = new JsonTable(store, Table.ACCOUNTS);
        for (ObjectNode account : accounts.list()) {
            if (account.remove(MARKS_EVENTS) != null) {
                accounts.put(account, account.get("user_id").stringValue());
            }
        }
    }

    /** Makes the accounts, logins and registration tokens of a stopped server, {@code target}, those of {@code source}. */
    public static void copyCredentials(KeyValueStore source, KeyValueStore target) {
        for (Table table : List.of(Table.ACCOUNTS, Table.DEVICES, Table.ACCESS_TOKENS, Table.REGISTRATION_TOKENS)) {
            List<byte[]> keys = new ArrayList<>();
            target.scanPrefix(table.createKey(), (key, _) -> keys.add(key));
            keys.forEach(target::delete);
            source.copyPrefix(table.createKey(), target);
        }
        // A device's number identifies its transactions, so none may be issued twice.
        new Counter(target, Devices.COUNTER_NAME).raiseValue(new Counter(source, Devices.COUNTER_NAME).getValue());
    }

    /** Returns whether {@code source} has each account of {@code target}, and has counted at least as many logins. */
    public static boolean includesAccountsAndLogins(KeyValueStore source, KeyValueStore target) {
        JsonTable sourceAccounts = new JsonTable(source, Table.ACCOUNTS);
        return countAddedLogins(source, target) >= 0
                && new JsonTable(target, Table.ACCOUNTS)
                        .list().stream()
                                .allMatch(account -> sourceAccounts.contains(
                                        account.get("user_id").stringValue()));
    }

    /** Returns whether {@code source} has a device that {@code target} has counted but lacks, which no continuation has. */
    public static boolean hasDeletedDevice(KeyValueStore source, KeyValueStore target) {
        long lastNumber = new Counter(target, Devices.COUNTER_NAME).getValue();
        // A token's row has only the user, the device ID and the device number, so a further login leaves it equal.
        Set<ObjectNode> targetDevices = new HashSet<>(new JsonTable(target, Table.ACCESS_TOKENS).list());
        return new JsonTable(source, Table.ACCESS_TOKENS)
                .list().stream()
                        .anyMatch(token -> token.path("number").longValue(Long.MAX_VALUE) <= lastNumber
                                && !targetDevices.contains(token));
    }

    private static long countAddedLogins(KeyValueStore source, KeyValueStore target) {
        return new Counter(source, Devices.COUNTER_NAME).getValue()
                - new Counter(target, Devices.COUNTER_NAME).getValue();
    }

    /**
     * Returns whether the accounts and logins in {@code source} show that it is no older than {@code target}, a store of the
     * same run. No account is ever deleted, and only a login, which raises the device counter, adds an access token.
     */
    public static boolean hasCurrentCredentials(KeyValueStore source, KeyValueStore target) {
        JsonTable sourceAccounts = new JsonTable(source, Table.ACCOUNTS);
        List<ObjectNode> targetAccounts = new JsonTable(target, Table.ACCOUNTS).list();
        boolean hasCurrentPasswords = true;
        for (ObjectNode account : targetAccounts) {
            ObjectNode other = sourceAccounts.find(account.get("user_id").stringValue());
            if (other == null || (account.has(Deactivations.DEACTIVATED) && Deactivations.readFrom(other) == null)) {
                return false;
            }
            hasCurrentPasswords &= other.has(PASSWORD_FORMAT)
                    || Deactivations.hasIds(other)
                    || Objects.equals(account.get("argon2id"), other.get("argon2id"));
        }
        long addedLoginCount = countAddedLogins(source, target);
        if (addedLoginCount != 0) {
            return addedLoginCount > 0;
        }
        int endedLoginCount = new JsonTable(target, Table.ACCESS_TOKENS).list().size()
                - new JsonTable(source, Table.ACCESS_TOKENS).list().size();
        if (endedLoginCount != 0) {
            return endedLoginCount > 0;
        }
        // A registration token that only target has counts as deleted, because a revived one would grant access.
        return sourceAccounts.list().size() > targetAccounts.size()
                || (hasCurrentPasswords
                        && RegistrationTokens.readLegacyTokens(target)
                                .containsAll(RegistrationTokens.readLegacyTokens(source)));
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
            if (isDeactivated(userId)) {
                throw new MatrixException(
                        403,
                        "M_USER_DEACTIVATED",
                        "user " + userId + " is deactivated; \"weft user reactivate\" undoes that");
            }
            ObjectNode account = Objects.requireNonNull(accounts.find(userId));
            storeAccount(copyField(CREATION_MILLIS, account, createAccount(userId)), passwordHash);
            devices.deleteAllDevices(userId, null);
        });
    }

    /** Deletes the password and all logins, keeps the user ID reserved, and returns it. It works on a full disk. */
    public String deactivateUser(String localpart) {
        String userId = getExistingUserId(localpart);
        ObjectNode account = createAccount(userId, Deactivations.appendDeactivation(deactivationsByUser.get(userId)));
        storeAccount(account.put(DEACTIVATION_MILLIS, context.time().getWallMillis()), null);
        recordLossCutoff(userId);
        changedAfterLossUserIds.add(userId);
        deactivatedSinceStartUserIds.add(userId);
        devices.deleteAllDevices(userId, null);
        deactivationListener.run();
        return userId;
    }

    public CompletableFuture<Void> reactivateUser(String localpart, String password) {
        String userId = getExistingUserId(localpart);
        return hashPassword(OPERATOR_CLIENT_ID, password).thenAccept(passwordHash -> {
            if (!isDeactivated(userId)) {
                throw MatrixException.createInvalidParameterError("user " + userId + " is not deactivated");
            }
            if (isDeactivationConfirmed(userId) && hasMembership.test(userId)) {
                ClientErrors.requireStorage(context);
                deactivationListener.run();
                throw new MatrixException(
                        409, "M_UNKNOWN", "user " + userId + " has not yet left all rooms; repeat the command later");
            }
            if (isDeactivationConfirmed(userId)) {
                reactivationListener.accept(userId);
                recordLossCutoff(userId);
            }
            Deactivations deactivations = Objects.requireNonNull(deactivationsByUser.get(userId));
            storeAccount(createAccount(userId, deactivations.appendReactivation()), passwordHash);
            // Hides the ended invites whose declines wait for a recovery, before the first login.
            deactivationListener.run();
        });
    }

    public void setDeactivationListener(Runnable listener) {
        deactivationListener = listener;
    }

    /** Sets the callback that runs before a confirmed deactivation ends, and calls {@link #recordEndedEvents}. */
    public void setReactivationListener(Consumer<String> listener) {
        reactivationListener = listener;
    }

    /** Sets the test for whether a user has a room or an invite left, which prevents a reactivation. */
    public void setMembershipPredicate(Predicate<String> predicate) {
        hasMembership = predicate;
    }

    public List<String> listDeactivatedUserIds() {
        return deactivationsByUser.keySet().stream().filter(this::isDeactivated).toList();
    }

    /** Returns the deactivated and the reactivated users. */
    public List<String> listUsersWithDeactivations() {
        return List.copyOf(deactivationsByUser.keySet());
    }

    public boolean isDeactivated(String userId) {
        Deactivations deactivations = deactivationsByUser.get(userId);
        return deactivations != null && !deactivations.isActive();
    }

    public boolean isReactivated(String userId) {
        Deactivations deactivations = deactivationsByUser.get(userId);
        return deactivations != null && deactivations.isActive();
    }

    /** Returns whether the user is deactivated, and no reactivation may be lost. */
    public boolean isDeactivationConfirmed(String userId) {
        Deactivations deactivations = deactivationsByUser.get(userId);
        return deactivations != null && deactivations.isConfirmed();
    }

    /** Returns whether a deactivation of {@code userId} ends the join, invite or knock with these properties. */
    public boolean isMembershipEnded(String userId, EventId eventId, EventBody body, long timestamp) {
        Deactivations deactivations = deactivationsByUser.get(userId);
        return deactivations != null && deactivations.endsMembership(eventId, body, timestamp);
    }

    /** Returns whether a restore has kept a join that {@code member} continues, as a change of the profile does. */
    public boolean continuesKeptJoin(StateEvent member) {
        Deactivations deactivations = deactivationsByUser.get(member.getStateKey());
        return deactivations != null && deactivations.continuesKeptJoin(member);
    }

    /** Returns whether {@code body} is an own member event of {@code userId} that follows the last deactivation. */
    public boolean listsLastDeactivation(String userId, EventBody body) {
        Deactivations deactivations = deactivationsByUser.get(userId);
        return deactivations != null && deactivations.isOrderKnown(body) && deactivations.isListedIn(body);
    }

    /** Records that the member events {@code eventIds} stay ended after a reactivation of {@code userId}. */
    public void recordEndedEvents(String userId, Collection<EventId> eventIds) {
        updateDeactivations(userId, known -> known.appendEndedEvents(eventIds));
    }

    /** Lowers a loss cutoff that is in the future after a backward clock step, because it would end new memberships. */
    public void clampLossCutoff(String userId) {
        Deactivations deactivations = deactivationsByUser.get(userId);
        long now = context.time().getWallMillis();
        if (deactivations != null && deactivations.lossCutoffMillis() > now) {
            updateDeactivations(userId, known -> known.replaceLossCutoff(now));
        }
    }

    /** A lost invite can arrive after the recovery, which fetches no room in which this server has only an invite. */
    private void recordLossCutoff(String userId) {
        RecoveryGate recovery = context.gateway().getRecovery();
        long now = context.time().getWallMillis();
        long lossMillis = recovery.isLossSuspected() || recovery.mayLackEvents(null) ? now : lastLossMillis.getValue();
        if (lossMillis > 0) {
            updateDeactivations(
                    userId,
                    known -> known.replaceLossCutoff(Math.min(now, Math.max(lossMillis, known.lossCutoffMillis()))));
        }
    }

    private void updateDeactivations(String userId, UnaryOperator<Deactivations> update) {
        Deactivations deactivations = update.apply(Objects.requireNonNull(deactivationsByUser.get(userId)));
        storeAccount(deactivations.writeTo(Objects.requireNonNull(accounts.find(userId))), null);
    }

    /** Returns {@code body}, with the fields that order a user's own member event after the account's last change. */
    public EventBody addOrderFields(EventBody body) {
        ObjectNode account = isOwnMemberEvent(body) ? accounts.find(body.sender()) : null;
        if (account == null) {
            return body;
        }
        clampLossCutoff(body.sender());
        ObjectNode fields = JsonFields.createObject();
        Deactivations deactivations = deactivationsByUser.get(body.sender());
        if (deactivations != null && deactivations.isActive()) {
            deactivations.addIdsTo(fields);
        }
        if (account.has(REGISTRATION_MILLIS)
                && (account.has(MARKS_EVENTS)
                        || context.time().getWallMillis()
                                < account.get(REGISTRATION_MILLIS).longValue())) {
            fields.set(REGISTRATION_CONTENT_KEY, account.get(REGISTRATION_MILLIS));
        }
        ObjectNode content = fields.isEmpty() ? null : Json.parseObject(body.content());
        if (content == null) {
            return body;
        }
        byte[] encodedContent = JsonFields.serializeValue(content.setAll(fields));
        JsonFields.requireSize("the event's content", encodedContent, EventBody.MAX_CONTENT_BYTES);
        return new EventBody(body.sender(), body.type(), body.stateKey(), encodedContent);
    }

    public boolean isLocked(String userId) {
        ObjectNode account = accounts.find(userId);
        return account != null && account.has(LOCKED);
    }

    public boolean isActive(String userId) {
        return !isDeactivated(userId) && hasUser(userId);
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
        ObjectNode account =
                createAccount(userId).put(REGISTRATION_MILLIS, context.time().getWallMillis());
        insertUser(
                context.gateway().getRecovery().mayLackEvents(null) ? account.put(MARKS_EVENTS, true) : account,
                passwordHash);
        changedAfterLossUserIds.add(userId);
    }

    private void insertUser(ObjectNode account, @Nullable ObjectNode passwordHash) {
        requireUnused(account.get("user_id").stringValue());
        ClientErrors.requireStorage(context);
        storeAccount(account.put(CREATION_MILLIS, context.time().getWallMillis()), passwordHash);
    }

    /** A lost member event from before a registration, or from after a deactivation, is that of another holder. */
    private void handleReturnedEvent(StoredEvent event) {
        String userId = event.getSender();
        ObjectNode account = accounts.find(userId);
        if (account == null || account.has(LOCKED) || !isOwnMemberEvent(event.getBody())) {
            return;
        }
        Deactivations deactivations = deactivationsByUser.get(userId);
        boolean precedesChange = changedAfterLossUserIds.contains(userId);
        if (account.has(REGISTRATION_MILLIS) && (precedesChange || precedesRegistration(event, account))) {
            LOG.warn(
                    "locked {}: a lost account had this user ID, and its rooms are returning."
                            + " \"weft user reset-password\" gives them to their owner",
                    userId);
            accounts.put(account.put(LOCKED, true), userId);
            devices.deleteAllDevices(userId, null);
        } else if (deactivations != null
                && deactivations.isConfirmed()
                && isJoin(event)
                && (deactivations.isOrderKnown(event.getBody())
                        ? deactivations.isListedIn(event.getBody())
                        : !precedesChange)) {
            LOG.warn(
                    "a join of the deactivated user {} has returned, so a reactivation may be lost."
                            + " Repeat \"weft user reactivate\" or \"weft user deactivate\"",
                    userId);
            storeAccount(account.put(Deactivations.UNCONFIRMED, true), null);
        } else if (deactivations != null && deactivatedSinceStartUserIds.contains(userId) && isJoin(event)) {
            // An erasure removes the IDs that order the join before the deactivation.
            recordEndedEvents(userId, List.of(event.getId()));
        }
    }

    private static boolean precedesRegistration(StoredEvent event, ObjectNode account) {
        long registrationMillis = account.get(REGISTRATION_MILLIS).longValue();
        return (event.getTimestamp() < registrationMillis || requiresMark(event, account))
                && Contents.parseContent(event.getBody())
                                .path(REGISTRATION_CONTENT_KEY)
                                .longValue(-1)
                        != registrationMillis;
    }

    private static boolean requiresMark(StoredEvent event, ObjectNode account) {
        return account.has(MARKS_EVENTS)
                && event.getBody().erasure() == null
                && account.path(UNMARKED_EVENT_IDS)
                        .valueStream()
                        .map(JsonNode::stringValue)
                        .noneMatch(event.getId().toString()::equals);
    }

    private static boolean isOwnMemberEvent(EventBody body) {
        return body.type().equals(EventTypes.MEMBER) && body.sender().equals(body.stateKey());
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
        accounts.put(
                passwordHash == null ? account : account.put(PASSWORD_FORMAT, 6).set("argon2id", passwordHash), userId);
        cacheDeactivations(account);
    }

    private void cacheDeactivations(ObjectNode account) {
        deactivationsByUser.compute(account.get("user_id").stringValue(), (_, _) -> Deactivations.readFrom(account));
    }

    /** Returns an account with only the fields that outlast a deactivation and a reset of the password. */
    private ObjectNode createAccount(String userId) {
        return createAccount(userId, deactivationsByUser.get(userId));
    }

    private static ObjectNode createAccount(String userId, @Nullable Deactivations deactivations) {
        ObjectNode account = JsonFields.createObject().put("user_id", userId);
        return deactivations == null ? account : deactivations.writeTo(account);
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
