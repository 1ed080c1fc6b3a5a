package org.dunmore.weft.lab.simulator;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.dunmore.weft.core.collection.MemorySwapFile;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.MemoryStore;
import org.jspecify.annotations.Nullable;

/** A store whose unsynced writes a crash can lose. It keeps a prefix of whole tasks, as the real store does. */
final class SimulatedDisk implements KeyValueStore {
    private record Undo(long taskNumber, byte[] key, byte @Nullable [] oldValue) {}

    private final MemoryStore store;
    private final SimulatedCpu cpu;
    private final long pageCacheBytes;
    private final ArrayDeque<Undo> unsyncedWrites = new ArrayDeque<>();
    private long taskNumber;
    private long writeCount;

    SimulatedDisk(MemoryStore store, SimulatedCpu cpu, long pageCacheBytes) {
        this.pageCacheBytes = pageCacheBytes;
        this.cpu = cpu;
        this.store = store;
    }

    @Override
    public PageCache createPageCache() {
        return new PageCache(new MemorySwapFile(), pageCacheBytes, 0);
    }

    long getWriteCount() {
        return writeCount;
    }

    long getDurableWriteCount() {
        return writeCount - unsyncedWrites.size();
    }

    /** Ends an atomic batch of writes. */
    void finishTask() {
        taskNumber++;
    }

    void markDurable(long durableWriteCount) {
        while (getDurableWriteCount() < durableWriteCount) {
            unsyncedWrites.remove();
        }
    }

    /** Returns the content after a power loss at this moment: all synced writes, and a random prefix of the rest. */
    MemoryStore copyAfterCrash(RandomGenerator random) {
        MemoryStore copy = store.copy();
        if (!unsyncedWrites.isEmpty()) {
            long firstTask = unsyncedWrites.getFirst().taskNumber;
            long firstLostTask = random.nextBoolean() ? firstTask : random.nextLong(firstTask, taskNumber + 1);
            for (Undo undo : unsyncedWrites.reversed()) {
                if (undo.taskNumber < firstLostTask) {
                    break;
                } else if (undo.oldValue == null) {
                    copy.delete(undo.key);
                } else {
                    copy.put(undo.key, undo.oldValue);
                }
            }
        }
        return copy;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
        recordWrite(key);
        store.put(key, value);
        cpu.chargeStoredBytes(value.length);
    }

    @Override
    public void delete(byte[] key) {
        recordWrite(key);
        store.delete(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, Visitor visitor) {
        store.scan(startKey, endKey, visitor);
    }

    @Override
    public void scanBackward(byte[] startKey, byte[] endKey, Visitor visitor) {
        store.scanBackward(startKey, endKey, visitor);
    }

    private void recordWrite(byte[] key) {
        writeCount++;
        unsyncedWrites.add(new Undo(taskNumber, key, store.get(key)));
    }
}
