package org.dunmore.weft.server.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The runs whose writes a store holds, oldest first. A run lasts from one opening for writes to the next. Two histories
 * tell whether one store continues the other, which no clock or file name can.
 */
public record RunHistory(List<Run> runs) {
    /** A store no longer counts as the continuation of a backup whose run it has dropped. */
    private static final int MAX_RUN_COUNT = 10_000;

    /** The end of the run that is still writing. */
    private static final long OPEN_END = -1;

    /** How a store relates to a backup. */
    public enum Relation {
        /** It holds every write of the backup, and every later one. */
        CONTINUATION,
        /** It holds every write of the backup, but may have lost later ones. */
        PARTIAL_CONTINUATION,
        /** The backup holds every write of the store. */
        PREDECESSOR,
        /** Each holds writes that the other lacks. */
        DIVERGED
    }

    /**
     * One run.
     *
     * @param endSequenceNumber RocksDB's sequence number of the last write that the store holds of this run
     * @param followsLoss whether the store may have lacked confirmed writes of earlier runs at the start of this one
     */
    record Run(int index, String id, long endSequenceNumber, boolean followsLoss) {
        private void writeTo(KeyValueStore store) {
            store.put(
                    Table.RUNS.createKey(index),
                    new ByteWriter()
                            .writeString(id)
                            .writeLong(endSequenceNumber)
                            .writeBoolean(followsLoss)
                            .toByteArray());
        }
    }

    /**
     * Reads the history of a store whose last write has {@code sequenceNumber}. A store of format 5 or earlier counts as
     * one run, named by RocksDB's {@code databaseId}, which its backups share.
     */
    static RunHistory readFrom(KeyValueStore store, long sequenceNumber, String databaseId) {
        List<Run> runs = new ArrayList<>();
        store.scanPrefix(Table.RUNS.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(value);
            String id = reader.readTrustedString();
            long end = reader.readLong();
            return runs.add(new Run(
                    Table.getKeyPart(key, 0), id, end == OPEN_END ? sequenceNumber : end, reader.readBoolean()));
        });
        return new RunHistory(runs.isEmpty() ? List.of(new Run(0, databaseId, sequenceNumber, false)) : runs);
    }

    /** Returns whether {@code store} has a run without a stored end, which a finished backup does not. */
    static boolean hasOpenRun(KeyValueStore store) {
        return Boolean.TRUE.equals(
                store.findLast(Table.RUNS.createKey(0), Table.RUNS.createKey(Integer.MAX_VALUE), (_, value) -> {
                    ByteReader reader = new ByteReader(value);
                    reader.readTrustedString();
                    return reader.readLong() == OPEN_END;
                }));
    }

    /** Stores the end of the last run, so that later writes do not count as its own. */
    void endRun(KeyValueStore store) {
        runs.getLast().writeTo(store);
    }

    void startRun(KeyValueStore store, boolean followsLoss) {
        endRun(store);
        int index = runs.getLast().index + 1;
        new Run(index, UUID.randomUUID().toString(), OPEN_END, followsLoss).writeTo(store);
        if (runs.size() >= MAX_RUN_COUNT) {
            store.delete(Table.RUNS.createKey(findShortestRun().index));
        }
    }

    /**
     * Returns the oldest run with the fewest writes, so that failed starts and reloads displace no run that served. Only
     * the first run may be one that follows a loss, and the last one is never returned.
     */
    private Run findShortestRun() {
        Run shortest = runs.getFirst();
        long minWriteCount = shortest.endSequenceNumber;
        for (int index = 1; index < runs.size() - 1; index++) {
            Run run = runs.get(index);
            // The difference is negative if a restore has lowered the sequence numbers.
            long writeCount = run.endSequenceNumber - runs.get(index - 1).endSequenceNumber;
            if (!run.followsLoss && writeCount >= 0 && writeCount < minWriteCount) {
                shortest = run;
                minWriteCount = writeCount;
            }
        }
        return shortest;
    }

    /** Makes this the history of {@code store}, which has taken over the state that this history ends in. */
    public void replaceHistory(KeyValueStore store, boolean followedByLoss) {
        store.listKeys(Table.RUNS.createKey(0), Table.RUNS.createKey(Integer.MAX_VALUE), Integer.MAX_VALUE)
                .forEach(store::delete);
        runs.forEach(run -> run.writeTo(store));
        startRun(store, followedByLoss);
    }

    /** Returns how the store with this history relates to the one with {@code backup}. */
    public Relation compareWith(RunHistory backup) {
        int index = findCoveringRun(backup.runs.getLast());
        if (index < 0) {
            return backup.findCoveringRun(runs.getLast()) < 0 ? Relation.DIVERGED : Relation.PREDECESSOR;
        }
        // The run with index 0 is that of an earlier format, which recorded no losses.
        return runs.get(index).index == 0 || runs.stream().skip(index + 1L).anyMatch(Run::followsLoss)
                ? Relation.PARTIAL_CONTINUATION
                : Relation.CONTINUATION;
    }

    /** Returns the list index of the run that includes all writes of {@code other}, or -1. */
    private int findCoveringRun(Run other) {
        return IntStream.range(0, runs.size())
                .filter(index -> runs.get(index).id.equals(other.id)
                        && runs.get(index).endSequenceNumber >= other.endSequenceNumber)
                .findFirst()
                .orElse(-1);
    }
}
