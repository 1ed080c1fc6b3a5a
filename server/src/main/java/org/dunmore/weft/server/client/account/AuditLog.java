package org.dunmore.weft.server.client.account;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** What users have done with their accounts, and what the operator has requested. An entry commits with its action. */
public final class AuditLog {
    /** It applies to each {@link Actor} alone, so that logins cannot displace the operator's entries. */
    private static final int MAX_ENTRY_COUNT = 50_000;

    private static final long FIRST_SWEEP_MINUTES = 10;
    private static final long SWEEP_INTERVAL_MINUTES = 60;

    private enum Actor {
        USER,
        OPERATOR
    }

    private final ServerContext context;

    /** The key is the zero-padded time, a number that orders the entries of one millisecond, and the {@link Actor}. */
    private final ReplicatedTable table;

    public AuditLog(ServerContext context) {
        this.context = context;
        table = new ReplicatedTable(context, Table.AUDIT_LOG);
    }

    public void startSweeps() {
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        () -> {
                            var _ = deleteOldEntries(MAX_ENTRY_COUNT);
                        },
                        FIRST_SWEEP_MINUTES,
                        SWEEP_INTERVAL_MINUTES,
                        TimeUnit.MINUTES);
    }

    /** Records {@code action} of the {@code user_id} in {@code details}, with its {@code device_id} if it has one. */
    void recordUserAction(Request request, String action, ObjectNode details) {
        var _ = addEntry(Actor.USER, request, action, details.deepCopy().retain("user_id", "device_id"));
    }

    /** Records a login or a registration, and returns its response with {@code body}. */
    Response recordLogin(Request request, String action, ObjectNode body) {
        recordUserAction(request, action, body);
        return Response.fromJson(body);
    }

    /** Records a request of the admin API. Returns the callback for its error message. */
    public Consumer<String> recordOperatorAction(Request request, ObjectNode details) {
        return addEntry(Actor.OPERATOR, request, request.getMethod() + " " + request.getRawPath(), details);
    }

    private Consumer<String> addEntry(Actor actor, Request request, String action, ObjectNode details) {
        long timestamp = context.time().getWallMillis();
        ObjectNode entry = JsonFields.createObject()
                .put("ts", timestamp)
                .put("address", request.getAddressId(context.config().client().trustedProxies()))
                .put("action", action)
                .setAll(details);
        String[] key = {formatTime(timestamp), "%016x".formatted(System.nanoTime()), actor.name()};
        table.put(entry, key);
        return error -> table.put(entry.put("error", error), key);
    }

    /** Returns the entries from {@code startMillis} on, the oldest first. It reads them lazily, and skips those deleted meanwhile. */
    public Iterable<ObjectNode> listEntries(long startMillis) {
        String startTime = formatTime(startMillis);
        return () -> context.store()
                .streamKeys(Table.AUDIT_LOG.createKey())
                .map(JsonTable::decodeKey)
                .filter(key -> key[0].compareTo(startTime) >= 0)
                .<ObjectNode>mapMulti((key, consumer) -> {
                    ObjectNode entry = table.findLocal(key);
                    if (entry != null) {
                        consumer.accept(entry);
                    }
                })
                .iterator();
    }

    /** Keeps the newest {@code maxCount} entries of each actor. */
    public CompletableFuture<Void> deleteOldEntries(int maxCount) {
        KeyValueStore store = context.store();
        Iterable<byte[]> keys =
                () -> store.streamKeys(Table.AUDIT_LOG.createKey()).iterator();
        Map<Actor, Integer> counts = new EnumMap<>(Actor.class);
        return SlicedLoop.runActions(context, keys, key -> counts.merge(readActor(key), 1, Integer::sum))
                .thenCompose(_ -> SlicedLoop.runActions(context, keys, key -> {
                    if (counts.merge(readActor(key), -1, Integer::sum) >= maxCount
                            && context.commitGate().isStorageAvailable()) {
                        store.delete(key);
                    }
                }));
    }

    private static Actor readActor(byte[] key) {
        return Actor.valueOf(JsonTable.decodeKey(key)[2]);
    }

    private static String formatTime(long timestamp) {
        return "%015d".formatted(timestamp);
    }
}
