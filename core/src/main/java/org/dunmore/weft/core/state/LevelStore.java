package org.dunmore.weft.core.state;

import java.util.function.IntFunction;
import org.dunmore.weft.core.auth.LevelTable;
import org.dunmore.weft.core.auth.MessageRestrictions;
import org.dunmore.weft.core.auth.StateChangeParser;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.collection.SizedCache;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * Keeps the tables of a room's create and power levels events in the store, behind a cache that all rooms share. Only the
 * table of an uncommitted event stays in the heap. Methods ignore other state events.
 */
final class LevelStore {
    /** Covers the committed events only, so that a rollback leaves nothing in it. */
    final MessageRestrictions committedRestrictions = new MessageRestrictions();

    private final KeyValueStore store;
    private final int roomNumber;
    private final SizedCache<LevelTable> cache;
    private final IntFunction<EventBody> bodyLoader;
    private final WorkCounter work;
    private MessageRestrictions uncommittedRestrictions = new MessageRestrictions();

    LevelStore(
            KeyValueStore store,
            int roomNumber,
            SizedCache<LevelTable> cache,
            IntFunction<EventBody> bodyLoader,
            WorkCounter work) {
        this.store = store;
        this.roomNumber = roomNumber;
        this.cache = cache;
        this.bodyLoader = bodyLoader;
        this.work = work;
        byte[] restrictions = store.get(Table.LEVEL_TABLES.createKey(roomNumber));
        if (restrictions != null) {
            committedRestrictions.addEncoded(restrictions);
        }
    }

    /** Returns false only if all levels of the room permit {@code sender} a message of {@code type}. */
    boolean restrictsMessage(StateKey sender, String type) {
        return committedRestrictions.restrictsMessage(sender, type)
                || uncommittedRestrictions.restrictsMessage(sender, type);
    }

    void addEvent(StateEvent event) {
        if (event.change.kind().hasPowerLevels()) {
            uncommittedRestrictions.addLevels(event.change.powerLevels().getTable());
        }
    }

    void addLoadedEvent(StateEvent event) {
        if (event.change.kind().hasPowerLevels()) {
            event.change.powerLevels().setTableSource(() -> loadTable(event));
        }
    }

    void commitEvent(StateEvent event) {
        if (event.change.kind().hasPowerLevels()) {
            LevelTable table = event.change.powerLevels().getTable();
            store.put(Table.LEVEL_TABLES.createKey(roomNumber, event.index), table.getBytes());
            cache.put(roomNumber, event.index, table);
            addLoadedEvent(event);
        }
    }

    void commitRestrictions() {
        byte[] added = uncommittedRestrictions.encode();
        if (added.length > 0) {
            committedRestrictions.addEncoded(added);
            store.put(Table.LEVEL_TABLES.createKey(roomNumber), committedRestrictions.encode());
            discardRestrictions();
        }
    }

    void discardRestrictions() {
        uncommittedRestrictions = new MessageRestrictions();
    }

    private LevelTable loadTable(StateEvent event) {
        LevelTable table = cache.get(roomNumber, event.index);
        if (table == null) {
            byte[] stored = store.get(Table.LEVEL_TABLES.createKey(roomNumber, event.index));
            // Data formats up to 5 store no tables. A remnant keeps all that a table holds.
            table = stored != null
                    ? new LevelTable(stored)
                    : StateChangeParser.parseLevelTable(bodyLoader.apply(event.getPosition()));
            work.addOperations(table.getBytes().length + 2000L, stored != null ? 1 : 30);
            cache.put(roomNumber, event.index, table);
        }
        return table;
    }
}
