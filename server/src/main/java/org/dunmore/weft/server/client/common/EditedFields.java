package org.dunmore.weft.server.client.common;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import tools.jackson.databind.node.ObjectNode;

/**
 * The fields that this disk has changed in the rows of one replicated table while a later version of those rows could still
 * return. A merge applies only these changes to the returned version, so that one setting does not discard the lost others.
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
    private final ServerLogGate serverLog;
    private final JsonTable rows;

    public EditedFields(ServerContext context, Table table) {
        store = context.store();
        serverLog = context.gateway().getServerLog();
        rows = new JsonTable(store, table);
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

    /** Records that a user has set or deleted the fields {@code names} of the row {@code key}, even if to their present values. */
    public void recordEdits(Collection<String> names, String... key) {
        if (serverLog.mayRowsReturn()) {
            SequencedSet<Integer> hashes = readHashes(key);
            names.forEach(name -> hashes.addLast(name.hashCode()));
            ByteWriter value = new ByteWriter();
            hashes.reversed().stream()
                    .limit(MAX_FIELD_COUNT)
                    .toList()
                    .reversed()
                    .forEach(value::writeInt);
            store.put(createKey(key), value.toByteArray());
        }
    }

    /**
     * Returns the fields of {@code other} with the edits of {@code preferred}, whose new fields come first. Without recorded
     * edits, as after an undetected rollback, each field of {@code preferred} counts as edited, and none as deleted.
     */
    public ObjectNode mergeFields(ObjectNode preferred, ObjectNode other, String... key) {
        SequencedSet<Integer> hashes = readHashes(key);
        Predicate<String> isEdited = hasEdits(key) ? name -> hashes.contains(name.hashCode()) : preferred::has;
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

    private SequencedSet<Integer> readHashes(String... key) {
        SequencedSet<Integer> hashes = new LinkedHashSet<>();
        ByteReader in = new ByteReader(Objects.requireNonNullElse(store.get(createKey(key)), new byte[0]));
        while (in.getRemaining() > 0) {
            hashes.add(in.readInt());
        }
        return hashes;
    }

    private byte[] createKey(String... key) {
        return new ByteWriter()
                .writeBytes(KEY_PREFIX)
                .writeBytes(rows.encodeKey(key))
                .toByteArray();
    }
}
