package org.dunmore.weft.server.client.common;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.serverlog.Conflict;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.serverlog.RowWrite;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields that this disk has changed in the rows of one replicated table while a later version of those rows could still
 * return. A merge applies only these changes to the returned version, so that one setting does not discard the lost others.
 * Each edit names its write, because the returned version can descend from it if this disk is a snapshot.
 */
public final class EditedFields {
    /** The latest edits that are kept for a row. No row has more fields in practice. */
    private static final int MAX_FIELD_COUNT = 4096;

    /** The name that stands for every field of a row. */
    public static final String ALL_FIELDS = "\0*";

    /** The name that marks a row whose fields a client has sent together, as one value. */
    public static final String WHOLE_VALUE = "\0=";

    private static final byte[] KEY_PREFIX = Table.DATA_LOSS.createKey(5);

    private final KeyValueStore store;
    private final ReplicatedStore replicatedStore;
    private final ServerLogGate serverLog;
    private final ReplicatedTable rows;

    public EditedFields(ServerContext context, Table table) {
        store = context.store();
        replicatedStore = context.gateway().getReplicatedStore();
        serverLog = context.gateway().getServerLog();
        rows = new ReplicatedTable(context, table);
        serverLog.addCompletionListener(() -> {
            if (!serverLog.mayRowsReturn()) {
                store.listKeys(createKey()).forEach(store::delete);
            }
        });
    }

    /** Deletes the edits of a backup, which precede the loss that its restore repairs. */
    public static void deleteEdits(KeyValueStore restored) {
        restored.listKeys(KEY_PREFIX).forEach(restored::delete);
    }

    /** Copies the edits of the data that a restore replaces, whose rows it keeps. */
    public static void copyEdits(KeyValueStore replaced, KeyValueStore restored) {
        replaced.copyPrefix(KEY_PREFIX, restored);
    }

    public boolean hasEdits(String... key) {
        return store.get(createKey(key)) != null;
    }

    /** Returns the names whose values differ between the two objects. */
    public static List<String> listChangedNames(ObjectNode before, ObjectNode after) {
        return Stream.concat(before.propertyNames().stream(), after.propertyNames().stream())
                .filter(name -> !Objects.equals(before.get(name), after.get(name)))
                .toList();
    }

    /** Records that a user has set or deleted the fields {@code names} of the row {@code key}, even if to their present values. Call it before the row's write. */
    public void recordEdits(Collection<String> names, String... key) {
        if (serverLog.mayRowsReturn()) {
            SequencedMap<Integer, RowWrite> writesByHash = readEdits(createKey(key));
            RowWrite nextWrite = replicatedStore.getNextWrite(rows.encodeKey(key));
            names.forEach(name -> writesByHash.putLast(name.hashCode(), nextWrite));
            while (writesByHash.size() > MAX_FIELD_COUNT) {
                writesByHash.pollFirstEntry();
            }
            ByteWriter value = new ByteWriter();
            writesByHash.forEach((hash, write) ->
                    value.writeInt(hash).writeLong(write.writerId()).writeVarint(write.counter()));
            store.put(createKey(key), value.toByteArray());
        }
    }

    /**
     * Returns the fields of {@code other} with the edits of {@code preferred} that it lacks, whose new fields come first. Without recorded
     * edits, as after an undetected rollback, each field of {@code preferred} counts as edited, and none as deleted.
     */
    public ObjectNode mergeFields(ObjectNode preferred, ObjectNode other, Conflict conflict) {
        byte[] key = addKeyPrefix(conflict.key());
        Map<Integer, RowWrite> writesByHash = readEdits(key);
        writesByHash.values().removeIf(conflict.precedesOther());
        Set<Integer> hashes = writesByHash.keySet();
        Predicate<String> isEdited = store.get(key) != null ? name -> hashes.contains(name.hashCode()) : preferred::has;
        // A client that has sent a field of the lost version knew that version, and so has removed its other fields.
        boolean replacesOther = hashes.contains(WHOLE_VALUE.hashCode())
                && preferred.propertyNames().stream()
                        .anyMatch(name ->
                                isEdited.test(name) && preferred.get(name).equals(other.get(name)));
        if (replacesOther || hashes.contains(ALL_FIELDS.hashCode())) {
            return preferred;
        }
        ObjectNode merged = JsonFields.createObject();
        Stream.concat(
                        preferred.propertyNames().stream().filter(name -> !other.has(name)),
                        other.propertyNames().stream())
                .forEach(name -> {
                    ObjectNode source = isEdited.test(name) ? preferred : other;
                    if (source.has(name)) {
                        merged.set(name, source.get(name));
                    }
                });
        return merged;
    }

    private SequencedMap<Integer, RowWrite> readEdits(byte[] editsKey) {
        SequencedMap<Integer, RowWrite> writesByHash = new LinkedHashMap<>();
        ByteReader in = new ByteReader(Objects.requireNonNullElse(store.get(editsKey), new byte[0]));
        while (in.getRemaining() > 0) {
            writesByHash.put(in.readInt(), new RowWrite(in.readLong(), in.readVarlong()));
        }
        return writesByHash;
    }

    private byte[] createKey(String... key) {
        return addKeyPrefix(rows.encodeKey(key));
    }

    private static byte[] addKeyPrefix(byte[] rowKey) {
        return new ByteWriter().writeBytes(KEY_PREFIX).writeBytes(rowKey).toByteArray();
    }
}
