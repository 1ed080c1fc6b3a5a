package org.dunmore.weft.server.client.account;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The accounts that clients registered on this disk while it might have lost an account with the same user ID. The rooms of
 * that account can return before its record, or without it. Each own join of such an account therefore carries a random ID,
 * and a returned join without it is that of another person.
 */
public final class UnverifiedAccounts {
    private static final String CONTENT_KEY = "org.dunmore.weft.registration_id";
    private static final int ID_BYTES = 8;

    private final ServerContext context;
    private final JsonTable marks;

    /** No event of these users can have been lost since their registration. */
    private final Set<String> registeredSinceStartUserIds = new HashSet<>();

    UnverifiedAccounts(ServerContext context) {
        this.context = context;
        marks = new JsonTable(context.store(), Table.UNVERIFIED_ACCOUNTS);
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

    /** Records that the operator has chosen the holder of {@code userId}. */
    void removeUser(String userId) {
        registeredSinceStartUserIds.remove(userId);
        marks.delete(userId);
    }

    EventBody addMark(EventBody body) {
        ObjectNode mark = isOwnJoin(body) ? marks.find(body.sender()) : null;
        if (mark == null) {
            return body;
        }
        byte[] content = JsonFields.serializeValue(
                requireNonNull(Json.parseObject(body.content())).setAll(mark));
        JsonFields.requireSize("the event's content", content, EventBody.MAX_CONTENT_BYTES);
        return new EventBody(body.sender(), body.type(), body.stateKey(), content);
    }

    /** Returns whether the lost event {@code body} shows that its sender's ID had another holder. */
    boolean isJoinOfOtherHolder(EventBody body) {
        if (!isOwnJoin(body)) {
            return false;
        }
        ObjectNode mark = marks.find(body.sender());
        return registeredSinceStartUserIds.contains(body.sender())
                || (mark != null
                        && body.erasure() == null
                        && !mark.get(CONTENT_KEY)
                                .equals(Contents.parseContent(body).get(CONTENT_KEY)));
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
