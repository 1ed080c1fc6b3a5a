package org.dunmore.weft.server.client.account;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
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

    /** Bounds {@link #UNMARKED_EVENT_IDS}. The return of a further such event locks its account. */
    private static final int MAX_UNMARKED_EVENT_COUNT = 1024;

    /** When a client registered the account. Absent once the operator has chosen the account's holder. */
    private static final String REGISTRATION_MILLIS = "registration_ts";

    /** Repeats that time in a member event whose timestamp precedes it, because the clock has stepped back. */
    private static final String REGISTRATION_CONTENT_KEY = "org.dunmore.weft.registration_ts";

    /** Set if the registration may follow a data loss. Every later own member event then repeats that time. */
    static final String MARKS_EVENTS = "marks_events";

    /** The own member events that the account wrote before {@link #MARKS_EVENTS} was set. */
    private static final String UNMARKED_EVENT_IDS = "unmarked_event_ids";

    /** Marks a password that data format 6 or later has set, so one that is newer than that of any format 5 backup. */
    static final String PASSWORD_FORMAT = "password_format";

    /** Marks an account that a client registered although a lost account had its user ID. */
    private static final String LOCKED = "locked";

    /** The member events from before a reactivation by data format 6, which could give an account to another person. */
    private static final String ENDED_EVENT_IDS = "ended_event_ids";

    private final ServerContext context;
    private final Devices devices;
    private final JsonTable accounts;
    private final PasswordHasher hasher;
    private final Map<String, AccountState> statesByUser = new TreeMap<>();
    private final Map<String, Set<EventId>> endedEventIdsByUser = new HashMap<>();

    /** The users whose registration follows all lost events, whatever the timestamps are. */
    private final Set<String> registeredAfterLossUserIds = new HashSet<>();

    private Runnable deactivationListener = () -> {};

    public Accounts(ServerContext context, Devices devices) {
        this.context = context;
        this.devices = devices;
        accounts = new JsonTable(context.store(), Table.ACCOUNTS);
        hasher = new PasswordHasher(context.eventLoop());
        boolean startedAsNew = context.gateway().getRecovery().hasStartedAsNew();
        accounts.forEach(account -> {
            String userId = account.get("user_id").stringValue();
            statesByUser.put(userId, AccountState.readFrom(account));
            account.path(ENDED_EVENT_IDS)
                    .forEach(eventId -> endedEventIdsByUser
                            .computeIfAbsent(userId, _ -> new HashSet<>())
                            .add(EventId.parse(eventId.stringValue())));
        });
        // The restore of an earlier release kept the logins of the users whom it deactivated.
        listUserIds(AccountState.SUSPENDED).forEach(userId -> devices.deleteAllDevices(userId, null));
        context.rooms().addReturnedEventListener(EventTypes.MEMBER, (_, event) -> handleReturnedEvent(event));
        if (startedAsNew) {
            registeredAfterLossUserIds.addAll(statesByUser.keySet());
            markAccountsOnSuspectedLoss();
        }
    }

    /** Once a server that started as new suspects a wipe, its accounts must follow the lost events after a restart too. */
    private void markAccountsOnSuspectedLoss() {
        if (!context.gateway().getRecovery().isLossSuspected()) {
            var _ = context.eventLoop()
                    .schedule(this::markAccountsOnSuspectedLoss, LOSS_CHECK_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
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
        return activateUser(getExistingUserId(localpart), AccountState.ACTIVE, password);
    }

    /** Ends a suspension, and sets a password as {@link #resetPassword} does. */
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
            storeAccount(account.retain("user_id", ENDED_EVENT_IDS), passwordHash);
            devices.deleteAllDevices(userId, null);
        });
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
        devices.deleteAllDevices(userId, null);
    }

    public void setDeactivationListener(Runnable listener) {
        deactivationListener = listener;
    }

    /** Returns the users for whom {@link #isMembershipEnded} can hold. */
    public List<String> listUsersWithEndedMemberships() {
        return Stream.concat(listUserIds(AccountState.DEACTIVATED).stream(), endedEventIdsByUser.keySet().stream())
                .distinct()
                .toList();
    }

    /** Returns whether a deactivation of {@code userId} has ended the join, invite or knock {@code eventId}. */
    public boolean isMembershipEnded(String userId, EventId eventId) {
        return statesByUser.get(userId) == AccountState.DEACTIVATED
                || endedEventIdsByUser.getOrDefault(userId, Set.of()).contains(eventId);
    }

    /** Returns {@code body}, with the fields that order a user's own member event after the account's registration. */
    public EventBody addOrderFields(EventBody body) {
        ObjectNode account = isOwnMemberEvent(body) ? accounts.find(body.sender()) : null;
        if (account == null) {
            return body;
        }
        ObjectNode fields = JsonFields.createObject();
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

    /** Returns whether {@code userId} has an account that is not deactivated, and so can be a member of rooms. */
    public boolean canBeMember(String userId) {
        return statesByUser.getOrDefault(userId, AccountState.DEACTIVATED) != AccountState.DEACTIVATED;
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
        registeredAfterLossUserIds.add(userId);
    }

    private void insertUser(ObjectNode account, @Nullable ObjectNode passwordHash) {
        requireUnused(account.get("user_id").stringValue());
        ClientErrors.requireStorage(context);
        storeAccount(account, passwordHash);
    }

    /** A lost member event from before a registration is that of another holder. */
    private void handleReturnedEvent(StoredEvent event) {
        String userId = event.getSender();
        ObjectNode account = accounts.find(userId);
        if (account == null || account.has(LOCKED) || !isOwnMemberEvent(event.getBody())) {
            return;
        }
        if (account.has(REGISTRATION_MILLIS)
                && (registeredAfterLossUserIds.contains(userId) || precedesRegistration(event, account))) {
            LOG.warn(
                    "locked {}: a lost account had this user ID, and its rooms are returning."
                            + " \"weft user reset-password\" gives them to their owner",
                    userId);
            accounts.put(account.put(LOCKED, true), userId);
            devices.deleteAllDevices(userId, null);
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

    /** Fails if the password is replaced while the hash is computed, so that a user cannot undo an operator's reset. */
    CompletableFuture<Void> changePassword(String userId, String password) {
        JsonNode oldHash = findPasswordHash(userId);
        return hashPassword(userId, password).thenAccept(newHash -> {
            if (!Objects.equals(oldHash, findPasswordHash(userId))) {
                throw MatrixException.createForbiddenError("another request has changed the password");
            }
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
        statesByUser.put(userId, AccountState.readFrom(account));
    }

    private ObjectNode getAccount(String userId) {
        return Objects.requireNonNull(accounts.find(userId));
    }

    static ObjectNode createAccount(String userId) {
        return JsonFields.createObject().put("user_id", userId);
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
