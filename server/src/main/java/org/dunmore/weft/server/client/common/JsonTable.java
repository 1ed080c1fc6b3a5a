package org.dunmore.weft.server.client.common;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** JSON objects in one table of the store, under keys that are sequences of strings. A table of the server log needs a {@link ReplicatedTable}. */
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
