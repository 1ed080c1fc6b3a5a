package org.dunmore.weft.server.client.common;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.dunmore.weft.core.serverlog.AccountRows;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * JSON objects in a table of the server log. After a data loss a row that this disk lacks may exist, so each read says how
 * it treats that case. A read {@code OrRetry} throws a 503, and so must precede its task's writes. A {@code Local} read
 * answers from this disk, and suits only work that must go on in a split, and that denies, deletes and moves nothing.
 * A key of a user's own data starts with the user ID, and names the row of that user's selected account ({@link AccountRows}).
 */
public final class ReplicatedTable {
    private final Table table;

    private final JsonTable rows;
    private final ReplicatedStore store;
    private final ServerLogGate serverLog;
    private final boolean isRoomIndependent;

    /** Merges the two values of a {@link Conflict}. */
    @FunctionalInterface
    public interface Merger {
        ObjectNode mergeValues(ObjectNode preferred, ObjectNode other, boolean authored);
    }

    public ReplicatedTable(ServerContext context, Table table) {
        this(context, table, /* isRoomIndependent= */ false);
    }

    /** With {@code isRoomIndependent}, the rows mean the same without the rooms, so a client's read does not wait for those. */
    public ReplicatedTable(ServerContext context, Table table, boolean isRoomIndependent) {
        this.table = table;
        this.isRoomIndependent = isRoomIndependent;

        store = context.gateway().getReplicatedStore();
        serverLog = context.gateway().getServerLog();
        rows = new JsonTable(store, table);
    }

    /** Returns whether a replica may hold the row, and this disk has neither it nor a record of its deletion. */
    public boolean isUnknown(String... key) {
        return serverLog.mayLackRows() && !rows.contains(selectRow(key)) && !hasDeletion(key);
    }

    /** Like {@link #isUnknown}, but by {@link ServerLogGate#mayRowsReturn}, for a decision that cannot be undone. */
    public boolean mayReturn(String... key) {
        return serverLog.mayRowsReturn() && !rows.contains(selectRow(key)) && !hasDeletion(key);
    }

    public boolean hasDeletion(String... key) {
        return store.hasDeletion(encodeKey(key));
    }

    /** Returns null if the row does not exist. Throws {@link MatrixException} if it {@link #isUnknown}. */
    public @Nullable ObjectNode findOrRetry(String... key) {
        ObjectNode row = rows.find(selectRow(key));
        if (row == null && isUnknown(key) && !isCompleteWithoutRooms()) {
            throw createRetryError();
        }
        return row;
    }

    /** Returns the values whose keys start with {@code keyPrefix}. Throws {@link MatrixException} if more may exist. */
    public List<ObjectNode> listOrRetry(String... keyPrefix) {
        requireAllRows();
        return rows.list(selectRow(keyPrefix));
    }

    /** Throws {@link MatrixException} if rows may be absent or outdated. Call it before denying a part of a row. */
    public void requireAllRows() {
        if (serverLog.mayLackRows()) {
            throw createRetryError();
        }
    }

    /** Throws {@link MatrixException} if {@link ServerLogGate#hasOutdatedLists}. Call it before sending a whole list to a client. */
    public void requireCurrentLists() {
        if (serverLog.hasOutdatedLists() && !isCompleteWithoutRooms()) {
            throw createRetryError();
        }
    }

    private boolean isCompleteWithoutRooms() {
        return isRoomIndependent && !serverLog.mayLackAccountRows();
    }

    public @Nullable ObjectNode findLocal(String... key) {
        return rows.find(selectRow(key));
    }

    public boolean containsLocal(String... key) {
        return rows.contains(selectRow(key));
    }

    public List<ObjectNode> listLocal(String... keyPrefix) {
        return rows.list(selectRow(keyPrefix));
    }

    /** See {@link JsonTable#forEach}. */
    public void forEachLocal(Consumer<ObjectNode> visitor, String... keyPrefix) {
        rows.forEach(visitor, selectRow(keyPrefix));
    }

    public void put(ObjectNode value, String... key) {
        rows.put(value, selectRow(key));
    }

    public void delete(String... key) {
        rows.delete(selectRow(key));
    }

    /** See {@link JsonTable#requireCountBelow}. */
    public void requireCountBelow(int maxCount, String description, String... keyPrefix) {
        rows.requireCountBelow(maxCount, description, selectRow(keyPrefix));
    }

    /** Registers a callback for the key of each row that the server log has changed or deleted. */
    public void addReturnListener(Consumer<String[]> listener) {
        store.addListener(table, encodedKey -> {
            String[] storedKey = JsonTable.decodeKey(encodedKey);
            String[] key = storedKey.clone();
            if (hasOwner(key)) {
                key[0] = AccountRows.getUserId(key[0]);
            }
            if (Arrays.equals(selectRow(key), storedKey)) {
                listener.accept(key);
            }
        });
    }

    /** See {@link org.dunmore.weft.core.serverlog.WithheldRows#addSubstitutes}. A destroyed value is passed as an empty object. */
    public void addSubstitutes(BiFunction<String[], ObjectNode, ObjectNode> factory) {
        store.getWithheldRows()
                .addSubstitutes(
                        table,
                        (key, value) -> JsonFields.serializeValue(factory.apply(
                                JsonTable.decodeKey(key),
                                value == null ? JsonFields.createObject() : JsonTable.decodeValue(value))));
    }

    /** Returns whether the row may be outdated after damage, so that the table has a substitute or nothing. */
    public boolean isWithheld(String... key) {
        return store.getWithheldRows().containsKey(encodeKey(key));
    }

    /** Lets a deletion win over a concurrent value, and {@code merger} decide between two values. */
    public void setResolver(Merger merger) {
        store.setResolver(table, conflict -> {
            byte[] preferred = conflict.preferred();
            byte[] other = conflict.other();
            return (preferred == null || other == null)
                    ? null
                    : JsonFields.serializeValue(merger.mergeValues(
                            JsonTable.decodeValue(preferred), JsonTable.decodeValue(other), conflict.authored()));
        });
    }

    /** Returns the stored key of the row {@code key}. */
    byte[] encodeKey(String... key) {
        return rows.encodeKey(selectRow(key));
    }

    private String[] selectRow(String... key) {
        if (!hasOwner(key)) {
            return key;
        }
        String[] storedKey = key.clone();
        storedKey[0] = store.getAccountRows().getSelectedOwner(key[0]);
        return storedKey;
    }

    private boolean hasOwner(String... key) {
        return key.length > 0 && AccountRows.TABLES.contains(table);
    }

    private static MatrixException createRetryError() {
        return ClientErrors.createCatchingUpError("records", "retry later");
    }
}
