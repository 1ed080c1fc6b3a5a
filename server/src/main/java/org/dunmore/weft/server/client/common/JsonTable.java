package org.dunmore.weft.server.client.common;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** JSON objects in one table of the store, under keys that are sequences of strings. */
public final class JsonTable {
    private final KeyValueStore store;
    private final Table table;

    public JsonTable(KeyValueStore store, Table table) {
        this.store = store;
        this.table = table;
    }

    public @Nullable ObjectNode find(String... key) {
        byte[] value = store.get(encodeKey(key));
        return value == null ? null : decodeValue(value);
    }

    public boolean contains(String... key) {
        return store.get(encodeKey(key)) != null;
    }

    public void put(ObjectNode value, String... key) {
        store.put(encodeKey(key), JsonFields.serializeValue(value));
    }

    public void delete(String... key) {
        store.delete(encodeKey(key));
    }

    /** Returns the values whose keys start with the strings of {@code keyPrefix}. */
    public List<ObjectNode> list(String... keyPrefix) {
        List<ObjectNode> values = new ArrayList<>();
        forEach(values::add, keyPrefix);
        return values;
    }

    /** Visits the values of {@link #list} one at a time. {@code visitor} must not write to the store. */
    public void forEach(Consumer<ObjectNode> visitor, String... keyPrefix) {
        store.scanPrefix(encodeKey(keyPrefix), (_, value) -> {
            visitor.accept(decodeValue(value));
            return true;
        });
    }

    /** Throws {@link MatrixException} if {@code maxCount} keys already start with {@code keyPrefix}. */
    public void requireCountBelow(int maxCount, String description, String... keyPrefix) {
        int[] count = {0};
        store.scanPrefix(encodeKey(keyPrefix), (_, _) -> ++count[0] < maxCount);
        if (count[0] >= maxCount) {
            throw MatrixException.createTooLargeError("the limit of " + maxCount + " " + description + " is reached");
        }
    }

    /** Registers a callback for the key of each row that the server log has changed or deleted. */
    public void addReturnListener(ReplicatedStore log, Consumer<String[]> listener) {
        log.addListener(table, key -> listener.accept(decodeKey(key)));
    }

    /** See {@link org.dunmore.weft.core.serverlog.WithheldRows#addSubstitutes}. A destroyed value is passed as an empty object. */
    public void addSubstitutes(ReplicatedStore log, BiFunction<String[], ObjectNode, ObjectNode> factory) {
        log.getWithheldRows()
                .addSubstitutes(
                        table,
                        (key, value) -> JsonFields.serializeValue(factory.apply(
                                decodeKey(key), value == null ? JsonFields.createObject() : decodeValue(value))));
    }

    /** Returns whether the row may be outdated after damage, so that the table has a substitute or nothing. */
    public boolean isWithheld(ReplicatedStore log, String... key) {
        return log.getWithheldRows().containsKey(encodeKey(key));
    }

    /** Lets a deletion win over a concurrent value, and {@code merger} decide between two values. */
    public void setResolver(ReplicatedStore log, Merger merger) {
        log.setResolver(table, conflict -> {
            byte[] preferred = conflict.preferred();
            byte[] other = conflict.other();
            return (preferred == null || other == null)
                    ? null
                    : JsonFields.serializeValue(
                            merger.mergeValues(decodeValue(preferred), decodeValue(other), conflict.authored()));
        });
    }

    /** Merges the two values of a {@link Conflict}. */
    @FunctionalInterface
    public interface Merger {
        ObjectNode mergeValues(ObjectNode preferred, ObjectNode other, boolean authored);
    }

    public static String[] decodeKey(byte[] key) {
        ByteReader reader = new ByteReader(key, 1, key.length);
        List<String> parts = new ArrayList<>();
        while (reader.getRemaining() > 0) {
            parts.add(reader.readTrustedString());
        }
        return parts.toArray(String[]::new);
    }

    public byte[] encodeKey(String... parts) {
        ByteWriter key = table.startKey();
        for (String part : parts) {
            key.writeString(part);
        }
        return key.toByteArray();
    }

    public static ObjectNode decodeValue(byte[] value) {
        return (ObjectNode) Json.MAPPER.readTree(value);
    }
}
