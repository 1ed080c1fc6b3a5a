package org.dunmore.weft.server.client.userdata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.Counter;
import org.dunmore.weft.server.client.common.EditedFields;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.client.common.NewLogins;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Private settings of users, global and for each room, and the room tags that are stored among them. */
public final class AccountData {
    static final String FULLY_READ_TYPE = "m.fully_read";

    static final String TAG_TYPE = "m.tag";
    static final String DIRECT_TYPE = "m.direct";
    static final String GLOBAL_SCOPE = "";
    private static final String IGNORE_LIST_TYPE = "m.ignored_user_list";
    /** The types from which a user's {@link PushRules} are built. */
    private static final List<String> PUSH_RULE_TYPES = List.of(PushRules.EVENT_TYPE, IGNORE_LIST_TYPE);

    private static final int MAX_ENTRIES_PER_USER = 4096;
    private static final int MAX_CONTENT_BYTES = 32 << 10;
    private static final int MAX_PUSH_RULE_BYTES = 96 << 10;
    private static final int MAX_CACHED_RULE_SETS = 4096;
    /** An initial sync holds all of a user's entries in the heap. */
    private static final int MAX_BYTES_PER_USER = 1 << 20;

    private static final int MAX_CACHED_USERS = 16_384;

    private final ReplicatedStore store;
    private final ReplicatedTable entries;
    private final EditedFields edits;
    private final NewLogins newLogins;

    /** The stream position of each entry. It is not replicated, because the stream belongs to one disk. */
    private final JsonTable positions;

    private final Counter stream;
    private final BiConsumer<String, @Nullable RoomId> changeListener;
    /** Lets a sync skip the store if the user changed nothing. */
    private final Map<String, Usage> usagesByUser = new LruMap<>(MAX_CACHED_USERS);

    private final Map<String, PushRules> pushRulesByUser = new LruMap<>(MAX_CACHED_RULE_SETS);

    /** The greatest stream position of a user's entries, and what they take of the limits. */
    private record Usage(long latestPosition, int entryCount, int byteCount) {
        /** The server writes a read marker and empty tags for each room, and no request deletes them. */
        static Usage measureEntry(@Nullable ObjectNode entry) {
            if (entry == null || entry.get("type").stringValue().equals(FULLY_READ_TYPE)) {
                return new Usage(0, 0, 0);
            }
            boolean isEmptyTags = entry.get("type").stringValue().equals(TAG_TYPE) && !hasTags(entry);
            return new Usage(0, isEmptyTags ? 0 : 1, renderEvent(entry).length);
        }
    }

    /** {@code stream} stamps each change, and {@code changeListener} then receives the user ID and the room, if any. */
    public AccountData(ServerContext context, Counter stream, BiConsumer<String, @Nullable RoomId> changeListener) {
        store = context.gateway().getReplicatedStore();
        entries = new ReplicatedTable(context, Table.ACCOUNT_DATA, /* isRoomIndependent= */ true);
        positions = new JsonTable(store, Table.ACCOUNT_DATA_POSITIONS);
        edits = new EditedFields(context, Table.ACCOUNT_DATA);
        newLogins = new NewLogins(context);
        store.addResolver(
                Table.ACCOUNT_DATA,
                key -> SettingsMap.findMap(JsonTable.decodeKey(key)[2]) != null,
                this::mergeEntries);
        entries.addReturnListener(key -> {
            usagesByUser.remove(key[0]);
            publishChange(key[0], key[1], key[2], stream.incrementAndGet());
        });
        this.stream = stream;
        this.changeListener = changeListener;
    }

    /** A result that exceeds the limit of an entry leaves the preferred version. */
    private byte @Nullable [] mergeEntries(Conflict conflict) {
        byte[] preferred = conflict.preferred();
        byte[] other = conflict.other();
        if (preferred == null || other == null || !conflict.authored()) {
            return preferred;
        }
        String[] key = JsonTable.decodeKey(conflict.key());
        SettingsMap map = Objects.requireNonNull(SettingsMap.findMap(key[2]));
        ObjectNode entry = JsonTable.decodeValue(preferred);
        ObjectNode content = entry.withObjectProperty("content");
        ObjectNode otherContent = JsonTable.decodeValue(other).withObjectProperty("content");
        ObjectNode merged = map.replaceSettings(
                content, edits.mergeFields(map.readSettings(content), map.readSettings(otherContent), conflict));
        return JsonFields.serializeValue(merged).length > getMaxContentBytes(key[2])
                ? preferred
                : JsonFields.serializeValue(entry.set("content", merged));
    }

    private static int getMaxContentBytes(String type) {
        return type.equals(PushRules.EVENT_TYPE) ? MAX_PUSH_RULE_BYTES : MAX_CONTENT_BYTES;
    }

    /** Throws a 503 while a setting that this disk lacks can still return. */
    void requireAllEntries() {
        entries.requireAllRows();
    }

    public void addRoutes(SessionRouter routes) {
        for (String prefix : List.of("/user/{userId}", "/user/{userId}/rooms/{roomId}")) {
            routes.addRoute("GET", prefix + "/account_data/{type}", this::getEntry);
            routes.addWriteRoute("PUT", prefix + "/account_data/{type}", this::putEntry);
        }
        String tagsPattern = "/user/{userId}/rooms/{roomId}/tags";
        routes.addRoute("GET", tagsPattern, (request, session) -> {
            String userId = SessionRouter.requireOwnUserId(request, session);
            entries.requireCurrentLists();
            return Response.fromJson(renderTags(entries.findLocal(userId, parseScope(request), TAG_TYPE)));
        });
        routes.addWriteRoute(
                "PUT",
                tagsPattern + "/{tag}",
                (request, session) -> updateTag(
                        request, session, JsonFields.parseBody(request).object()));
        routes.addWriteRoute("DELETE", tagsPattern + "/{tag}", (request, session) -> updateTag(request, session, null));
    }

    /** Returns the events that changed after {@code sincePosition}: the global ones if {@code room} is null. */
    public List<byte[]> renderEvents(String userId, @Nullable Room room, long sincePosition) {
        if (getUsage(userId).latestPosition <= sincePosition) {
            return List.of();
        }
        String scope = room == null ? GLOBAL_SCOPE : room.getId().toString();
        List<byte[]> events = new ArrayList<>();
        entries.forEachLocal(
                entry -> {
                    ObjectNode stamp =
                            positions.find(userId, scope, entry.get("type").stringValue());
                    if (getPosition(stamp != null ? stamp : entry) > sincePosition) {
                        events.add(renderEvent(expandEntry(userId, entry)));
                    }
                },
                userId,
                scope);
        return events;
    }

    public PushRules getPushRules(String userId) {
        return pushRulesByUser.computeIfAbsent(userId, _ -> {
            ObjectNode changes = readPushRuleChanges(userId);
            ObjectNode ignoreList = findContent(userId, GLOBAL_SCOPE, IGNORE_LIST_TYPE);
            if (changes.isEmpty() && ignoreList == null) {
                return PushRules.UNCHANGED;
            }
            Set<String> ignoredIds = new TreeSet<>(
                    ignoreList == null
                            ? Set.of()
                            : ignoreList.path("ignored_users").propertyNames());
            long streamPosition = PUSH_RULE_TYPES.stream()
                    .mapToLong(type -> getPosition(Objects.requireNonNullElseGet(
                            positions.find(userId, GLOBAL_SCOPE, type), JsonFields::createObject)))
                    .max()
                    .orElseThrow();
            return new PushRules(changes, ignoredIds, streamPosition);
        });
    }

    ObjectNode readPushRuleChanges(String userId) {
        return Objects.requireNonNullElseGet(
                findContent(userId, GLOBAL_SCOPE, PushRules.EVENT_TYPE), JsonFields::createObject);
    }

    /** Marks {@code roomId} as the user's room for server notices, as far as the quota permits. */
    public void tagNoticeRoom(String userId, RoomId roomId) {
        ObjectNode content = JsonFields.createObject();
        content.putObject("tags").putObject("m.server_notice");
        storeWithinQuota(userId, roomId.toString(), TAG_TYPE, content);
    }

    private void storeWithinQuota(String userId, String scope, String type, ObjectNode content) {
        try {
            storeEntry(userId, scope, type, content);
        } catch (MatrixException error) {
            LoggerFactory.getLogger(AccountData.class)
                    .warn("cannot store {} for {}: {}", type, userId, error.getMessage());
        }
    }

    /**
     * Gives {@code successorId} the user's tags and push rules of {@code roomId}, and its entries in {@code m.direct}, as far as the quota permits.
     * The tags of {@code successorId}, even if empty, record the copy in the server log.
     *
     * @param mayBeCopied whether a data loss can have removed the caller's record of an earlier copy
     * @return false if {@code mayBeCopied} is true and the copy is recorded
     */
    public boolean copyRoomSettings(String userId, RoomId roomId, RoomId successorId, boolean mayBeCopied) {
        ObjectNode successorTags = entries.findLocal(userId, successorId.toString(), TAG_TYPE);
        if (mayBeCopied && successorTags != null) {
            return false;
        }
        ObjectNode tags = entries.findLocal(userId, roomId.toString(), TAG_TYPE);
        ObjectNode direct = entries.findLocal(userId, GLOBAL_SCOPE, DIRECT_TYPE);
        ObjectNode ruleChanges = readPushRuleChanges(userId);
        if (PushRules.copyRoomRules(ruleChanges, roomId.toString(), successorId.toString())) {
            storeWithinQuota(userId, GLOBAL_SCOPE, PushRules.EVENT_TYPE, ruleChanges);
        }
        if (direct != null) {
            ObjectNode content = direct.withObjectProperty("content").deepCopy();
            for (JsonNode value : content) {
                List<String> roomIds =
                        value.valueStream().map(id -> id.stringValue("")).toList();
                if (value instanceof ArrayNode array
                        && roomIds.contains(roomId.toString())
                        && !roomIds.contains(successorId.toString())) {
                    array.add(successorId.toString());
                }
            }
            if (!content.equals(direct.get("content"))) {
                storeWithinQuota(userId, GLOBAL_SCOPE, DIRECT_TYPE, content);
            }
        }
        // An earlier move of a chain can finish after the one that has recorded empty tags.
        if (successorTags == null || (hasTags(tags) && !hasTags(successorTags))) {
            storeWithinQuota(
                    userId,
                    successorId.toString(),
                    TAG_TYPE,
                    tags != null ? tags.withObjectProperty("content") : renderTags(null));
        }
        return true;
    }

    private static boolean hasTags(@Nullable ObjectNode entry) {
        return !renderTags(entry).path("tags").isEmpty();
    }

    @Nullable
    ObjectNode findContent(String userId, String scope, String type) {
        ObjectNode entry = entries.findLocal(userId, scope, type);
        return entry == null ? null : entry.withObjectProperty("content");
    }

    /** {@code editedNames} are settings of a {@link SettingsMap} that the user has chosen, even if they are unchanged on this disk. */
    void storeEntry(String userId, String scope, String type, ObjectNode content, String... editedNames) {
        JsonFields.requireSize("the account data", JsonFields.serializeValue(content), getMaxContentBytes(type));
        ObjectNode replaced = entries.findLocal(userId, scope, type);
        ObjectNode entry = JsonFields.createObject().put("type", type).set("content", content);
        Usage usage = getUsage(userId);
        Usage added = Usage.measureEntry(entry);
        Usage removed = Usage.measureEntry(replaced);
        int entryCount = usage.entryCount + added.entryCount - removed.entryCount;
        int byteCount = usage.byteCount + added.byteCount - removed.byteCount;
        if (entryCount > usage.entryCount && entryCount > MAX_ENTRIES_PER_USER) {
            throw MatrixException.createTooLargeError(
                    "the limit of " + MAX_ENTRIES_PER_USER + " account data events for a user is reached");
        }
        if (byteCount > usage.byteCount && byteCount > MAX_BYTES_PER_USER) {
            throw MatrixException.createTooLargeError(
                    "the user's account data would have " + byteCount + " bytes; the limit is " + MAX_BYTES_PER_USER);
        }
        SettingsMap map = SettingsMap.findMap(type);
        if (map != null) {
            ObjectNode before = replaced == null ? JsonFields.createObject() : replaced.withObjectProperty("content");
            List<String> names = new ArrayList<>(List.of(editedNames));
            names.addAll(EditedFields.listChangedNames(map.readSettings(before), map.readSettings(content)));
            edits.recordEdits(names, userId, scope, type);
        }
        long position = stream.incrementAndGet();
        if (type.equals(FULLY_READ_TYPE)) {
            store.runDeferrableWrites(() -> entries.put(entry, userId, scope, type));
        } else {
            entries.put(entry, userId, scope, type);
        }
        usagesByUser.put(userId, new Usage(position, entryCount, byteCount));
        publishChange(userId, scope, type, position);
    }

    private void publishChange(String userId, String scope, String type, long position) {
        positions.put(JsonFields.createObject().put("position", position), userId, scope, type);
        if (PUSH_RULE_TYPES.contains(type)) {
            pushRulesByUser.remove(userId);
        }
        changeListener.accept(userId, scope.equals(GLOBAL_SCOPE) ? null : RoomId.parse(scope));
    }

    private Response getEntry(Request request, Session session) {
        ObjectNode entry = entries.findOrRetry(
                SessionRouter.requireOwnUserId(request, session),
                parseScope(request),
                request.getPathParameter("type"));
        if (entry == null) {
            throw MatrixException.createNotFoundError("the user has no account data of this type");
        }
        return Response.fromJson(expandEntry(session.userId(), entry).get("content"));
    }

    private Response putEntry(Request request, Session session) {
        String userId = SessionRouter.requireOwnUserId(request, session);
        String type = JsonFields.requireMaxBytes("type", request.getPathParameter("type"), Identifiers.MAX_BYTES);
        if (type.equals(FULLY_READ_TYPE) || type.equals(PushRules.EVENT_TYPE)) {
            throw new MatrixException(405, "M_BAD_JSON", "the server controls account data of type " + type);
        }
        ObjectNode content = JsonFields.parseBody(request).object();
        String scope = parseScope(request);
        if (newLogins.containsDevice(userId, session.deviceId())) {
            storeEntry(userId, scope, type, content);
            return Response.EMPTY_OBJECT;
        }
        SettingsMap map = SettingsMap.findMap(type);
        ObjectNode before = Objects.requireNonNullElseGet(findContent(userId, scope, type), JsonFields::createObject);
        // A client that writes this disk's settings has removed those that only the lost version has, unless it repeats
        // an edit.
        boolean removesLostSettings = map != null
                && map.readSettings(content).equals(map.readSettings(before))
                && !edits.hasEdits(userId, scope, type);
        storeEntry(
                userId, scope, type, content, removesLostSettings ? EditedFields.ALL_FIELDS : EditedFields.WHOLE_VALUE);
        return Response.EMPTY_OBJECT;
    }

    private static ObjectNode renderTags(@Nullable ObjectNode entry) {
        JsonNode tags = entry != null && entry.get("content").get("tags") instanceof ObjectNode storedTags
                ? storedTags
                : JsonFields.createObject();
        return JsonFields.createObject().set("tags", tags);
    }

    private Response updateTag(Request request, Session session, @Nullable ObjectNode value) {
        String tag = JsonFields.requireMaxBytes("tag", request.getPathParameter("tag"), Identifiers.MAX_BYTES);
        if (value != null && value.hasNonNull("order") && !value.get("order").isNumber()) {
            throw MatrixException.createBadJsonError("order must be a number");
        }
        ObjectNode content = renderTags(
                entries.findLocal(SessionRouter.requireOwnUserId(request, session), parseScope(request), TAG_TYPE));
        if (value == null) {
            content.withObjectProperty("tags").remove(tag);
        } else {
            content.withObjectProperty("tags").set(tag, value);
        }
        storeEntry(session.userId(), parseScope(request), TAG_TYPE, content, tag);
        return Response.EMPTY_OBJECT;
    }

    private Usage getUsage(String userId) {
        return usagesByUser.computeIfAbsent(userId, _ -> {
            Usage[] usage = {
                new Usage(
                        positions.list(userId).stream()
                                .mapToLong(AccountData::getPosition)
                                .max()
                                .orElse(0),
                        0,
                        0)
            };
            entries.forEachLocal(
                    entry -> {
                        Usage added = Usage.measureEntry(entry);
                        usage[0] = new Usage(
                                Math.max(usage[0].latestPosition, getPosition(entry)),
                                usage[0].entryCount + added.entryCount,
                                usage[0].byteCount + added.byteCount);
                    },
                    userId);
            return usage[0];
        });
    }

    /** Replaces the stored changes of push rules with the whole rule set. */
    private static ObjectNode expandEntry(String userId, ObjectNode entry) {
        return entry.get("type").stringValue().equals(PushRules.EVENT_TYPE)
                ? entry.set(
                        "content",
                        JsonFields.createObject()
                                .set("global", PushRules.renderRuleSet(entry.withObjectProperty("content"), userId)))
                : entry;
    }

    private static byte[] renderEvent(ObjectNode entry) {
        return JsonFields.serializeValue(JsonFields.createObject().setAll(entry).retain("type", "content"));
    }

    /** Data format 6 or earlier stored the position in the entry. One that damage has removed counts as the first. */
    private static long getPosition(ObjectNode row) {
        return row.path("position").longValue(1);
    }

    private static String parseScope(Request request) {
        return request.findPathParameter("roomId") == null
                ? GLOBAL_SCOPE
                : RoomAccess.parseRoomId(request).toString();
    }
}
