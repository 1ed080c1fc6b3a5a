package org.dunmore.weft.core.register;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.collection.PersistentIntArray;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** Keeps one resolution of a room in the store, so that a restart resolves only the events that it lacks. */
public final class ResolutionStore {
    private static final int PAGE_LENGTH = 256;

    // The second part of a key. The third is the index of a page.
    private static final int FRONTIER_PART = 0;
    private static final int DECISIONS_PART = 1;
    private static final int WINNERS_PART = 2;

    private final KeyValueStore store;
    private final int roomNumber;
    private Resolution stored;

    /**
     * Loads the stored resolution, or takes {@code empty} if there is none.
     *
     * @param eventsSource returns the events of a frontier and their ancestors
     */
    public ResolutionStore(
            KeyValueStore store, int roomNumber, Resolution empty, IntFunction<PersistentBitSet> eventsSource) {
        this.store = store;
        this.roomNumber = roomNumber;
        stored = empty;
        byte[] frontier = store.get(Table.REGISTER_RESOLUTIONS.createKey(roomNumber, FRONTIER_PART));
        if (frontier != null) {
            ResolutionEditor editor = new ResolutionEditor(empty, eventsSource.apply(ByteReader.getInt(frontier, 0)));
            readPages(DECISIONS_PART, editor::setDecision);
            readPages(WINNERS_PART, editor::setWinner);
            stored = editor.buildResolution();
        }
    }

    public Resolution getResolution() {
        return stored;
    }

    /** Replaces the stored resolution with that of the committed {@code frontier}. Writes only the pages that differ. */
    public void saveResolution(int frontier, Resolution resolution) {
        IntSet decisionPages = new IntLinkedOpenHashSet();
        resolution.decisions.visitDifferences(
                stored.decisions, (operation, _, _) -> decisionPages.add(operation / PAGE_LENGTH));
        decisionPages.forEach(page -> writePage(DECISIONS_PART, page, resolution.decisions::get));
        IntSet winnerPages = new IntLinkedOpenHashSet();
        resolution.winners.visitDifferences(
                stored.winners, (register, _, _) -> winnerPages.add(register / PAGE_LENGTH));
        resolution
                .getLevels()
                .winners
                .visitDifferences(
                        stored.getLevels().winners,
                        (subject, _, _) -> winnerPages.add(RegisterField.VALUE.getRegister(subject) / PAGE_LENGTH));
        winnerPages.forEach(page -> writePage(WINNERS_PART, page, resolution::getWinner));
        store.put(
                Table.REGISTER_RESOLUTIONS.createKey(roomNumber, FRONTIER_PART),
                new ByteWriter().writeInt(frontier).toByteArray());
        stored = resolution;
    }

    private void writePage(int part, int page, IntUnaryOperator elements) {
        ByteWriter writer = new ByteWriter();
        for (int index = page * PAGE_LENGTH; index < (page + 1) * PAGE_LENGTH; index++) {
            writer.writeVarint(elements.applyAsInt(index) + 1L);
        }
        store.put(Table.REGISTER_RESOLUTIONS.createKey(roomNumber, part, page), writer.toByteArray());
    }

    private void readPages(int part, ElementConsumer consumer) {
        store.scanPrefix(Table.REGISTER_RESOLUTIONS.createKey(roomNumber, part), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            for (int index = Table.getKeyPart(key, 2) * PAGE_LENGTH; reader.getRemaining() > 0; index++) {
                int element = reader.readVarint() - 1;
                if (element != PersistentIntArray.ABSENT) {
                    consumer.acceptElement(index, element);
                }
            }
            return true;
        });
    }

    private interface ElementConsumer {
        void acceptElement(int index, int element);
    }
}
