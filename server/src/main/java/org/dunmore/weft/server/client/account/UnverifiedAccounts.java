package org.dunmore.weft.server.client.account;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The accounts that clients registered on this disk while it might have lost an account with the same user ID. The rooms of
 * that account can return before its record, or without it. Each own join of such an account therefore carries a random ID,
 * and a returned join without it is that of another person. A join whose content has no space for the ID follows one that has it.
 */
public final class UnverifiedAccounts {
    private static final String CONTENT_KEY = "org.dunmore.weft.registration_id";

    /** The key and the field of the row that marks every returned password as unverified. It is no user ID. */
    private static final String WIPE_KEY = "wipe_ts";

    private static final String RESTORE_TIME = "restore_ts";

    /** The field of a row whose key is {@link #WIPE_KEY} and a user ID. */
    private static final String PASSWORD_DIGEST = "password_digest";

    private static final int ID_BYTES = 8;
    private static final byte[] JOIN_CONTENT = "{\"membership\":\"join\"}".getBytes(UTF_8);

    private final ServerContext context;
    private final JsonTable marks;

    /** No event of these users can have been lost since their registration. */
    private final Set<String> registeredSinceStartUserIds = new HashSet<>();

    UnverifiedAccounts(ServerContext context) {
        this.context = context;
        marks = new JsonTable(context.store(), Table.UNVERIFIED_ACCOUNTS);
        DataLoss dataLoss = context.gateway().getRecovery().getStatus().dataLoss();
        if (dataLoss != null && dataLoss.cause() == DataLoss.Cause.EMPTY_DIRECTORY) {
            marks.put(JsonFields.createObject().put(WIPE_KEY, dataLoss.wallMillis()), WIPE_KEY);
        } else if (dataLoss != null && dataLoss.cause() == DataLoss.Cause.RESTORED_BACKUP) {
            exemptBackupPasswords(dataLoss.wallMillis());
        }
        context.gateway().getServerLog().addCompletionListener(this::deleteWipe);
    }

    /** Returns when this disk was found empty, until the server log is complete. Later damage and a restore keep it. */
    @Nullable
    Long findWipeMillis() {
        ObjectNode row = marks.find(WIPE_KEY);
        return row == null ? null : row.get(WIPE_KEY).longValue();
    }

    /** Returns whether {@code passwordHash} is the one of a backup that was restored since the wipe. */
    boolean isBackupPassword(String userId, JsonNode passwordHash) {
        ObjectNode row = marks.find(WIPE_KEY, userId);
        return row != null && row.get(PASSWORD_DIGEST).stringValue().equals(Secrets.hashToken(passwordHash.toString()));
    }

    /** The first start after a restore runs it before the rows of the replaced data are merged. */
    private void exemptBackupPasswords(long restoreMillis) {
        ObjectNode wipe = marks.find(WIPE_KEY);
        if (wipe == null || wipe.path(RESTORE_TIME).longValue(-1) == restoreMillis) {
            return;
        }
        deleteWipe();
        for (ObjectNode account : new ReplicatedTable(context, Table.ACCOUNTS).listLocal()) {
            String digest =
                    Secrets.hashToken(account.path(AccountMerge.PASSWORD_HASH).toString());
            marks.put(
                    JsonFields.createObject().put(PASSWORD_DIGEST, digest),
                    WIPE_KEY,
                    account.get("user_id").stringValue());
        }
        marks.put(wipe.put(RESTORE_TIME, restoreMillis), WIPE_KEY);
    }

    private void deleteWipe() {
        context.store().listKeys(marks.encodeKey(WIPE_KEY)).forEach(context.store()::delete);
    }

    /** Deletes the marks of a restored backup, because a later disk has written the same accounts' joins without them. */
    public static void deleteMarks(KeyValueStore store) {
        store.listKeys(Table.UNVERIFIED_ACCOUNTS.createKey()).forEach(store::delete);
    }

    void recordRegistration(String userId) {
        registeredSinceStartUserIds.add(userId);
        if (!context.gateway().getServerLog().isVerified()) {
            marks.put(JsonFields.createObject().put(CONTENT_KEY, Secrets.createToken(ID_BYTES)), userId);
        }
    }

    /** Returns whether the account of {@code userId} was created before a replica had verified this disk. */
    boolean hasMark(String userId) {
        return marks.contains(userId);
    }

    /** Records that the operator has chosen the holder of {@code userId}. */
    void removeUser(String userId) {
        registeredSinceStartUserIds.remove(userId);
        marks.delete(userId);
    }

    StoredEvent authorMarkedEvent(Room room, EventBody body) {
        ObjectNode mark = isOwnJoin(body) ? marks.find(body.sender()) : null;
        EventBody marked = mark == null ? body : tryAddMark(body, mark);
        if (marked == null && !isJoin(room.getCurrentState().get(EventTypes.MEMBER, body.sender()))) {
            authorMarkedEvent(room, new EventBody(body.sender(), body.type(), body.stateKey(), JOIN_CONTENT));
        }
        return context.rooms().authorEvent(room, marked == null ? body : marked);
    }

    /** Returns whether the lost {@code event} shows that its sender's ID had another holder. */
    boolean isJoinOfOtherHolder(Room room, StoredEvent event) {
        EventBody body = event.getBody();
        if (!isOwnJoin(body)) {
            return false;
        }
        ObjectNode mark = marks.find(body.sender());
        return registeredSinceStartUserIds.contains(body.sender())
                || (mark != null
                        && body.erasure() == null
                        && !mark.get(CONTENT_KEY)
                                .equals(Contents.parseContent(body).get(CONTENT_KEY))
                        && (tryAddMark(body, mark) != null || !replacesJoin(room, event)));
    }

    /** Returns null if the content of {@code body} has no space for {@code mark}. */
    private static @Nullable EventBody tryAddMark(EventBody body, ObjectNode mark) {
        byte[] content = JsonFields.serializeValue(
                requireNonNull(Json.parseObject(body.content())).setAll(mark));
        return content.length > EventBody.MAX_CONTENT_BYTES
                ? null
                : new EventBody(body.sender(), body.type(), body.stateKey(), content);
    }

    private static boolean replacesJoin(Room room, StoredEvent event) {
        StateEvent member = room.getStateGraph().getEventOfFrontier(event.getFrontierAfter());
        return isJoin(member.getReplacedEvent());
    }

    private static boolean isJoin(@Nullable StateEvent member) {
        return member != null && member.getMembership() == Membership.JOIN;
    }

    private static boolean isOwnJoin(EventBody body) {
        return body.type().equals(EventTypes.MEMBER)
                && body.sender().equals(body.stateKey())
                && Contents.parseContent(body)
                        .path("membership")
                        .stringValue("")
                        .equals("join");
    }
}
