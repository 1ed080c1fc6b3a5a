package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.collection.PagedIntArray;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/** The origins, branches and tips of a room. Stored at checkpoints; the rows after the last one are replayed. */
public final class Chains {
    /** The store records the first event of each branch in each window of this many positions. */
    private static final int SAMPLE_WINDOW = 1024;

    /** The window in a large append, where the samples of 75 origins would be most of the store's writes. */
    static final int BULK_SAMPLE_WINDOW = 4096;

    private static final int MIN_TIP_FILTER_LENGTH = 16;
    private static final int MAX_TIP_FILTER_LENGTH = 256;

    private final KeyValueStore store;
    private final int roomNumber;
    private final List<Origin> origins = new ArrayList<>();
    private final Map<ServerKey, Origin> originsByKey = new HashMap<>(0);
    private final PagedIntArray branchRecords;
    private final Int2ObjectLinkedOpenHashMap<Branch> tipsByPosition = new Int2ObjectLinkedOpenHashMap<>(0);

    /** The number of tips by the low bits of their positions. Most parents are no tips, and this saves their look-up. */
    private int[] tipCounts = new int[MIN_TIP_FILTER_LENGTH];

    private final BitSet modifiedBranches = new BitSet();

    Chains(KeyValueStore store, int roomNumber, PageCache pages) {
        branchRecords = new PagedIntArray(pages);
        this.store = store;
        this.roomNumber = roomNumber;
        store.scanPrefix(Table.ORIGINS.createKey(roomNumber), (_, value) -> {
            addOrigin(ServerCertificate.readTrusted(new ByteReader(value)));
            return true;
        });
        store.scanPrefix(Table.BRANCHES.createKey(roomNumber), (_, value) -> {
            Branch.readRecord(branchRecords, new ByteReader(value));
            Branch branch = getBranch(getBranchCount() - 1);
            branch.origin.branchIndexes.add(branch.index);
            return true;
        });
        for (Branch branch : getBranchesByHeadPosition()) {
            recordHead(branch);
        }
    }

    public List<Origin> getOrigins() {
        return Collections.unmodifiableList(origins);
    }

    public @Nullable Origin findOrigin(ServerKey key) {
        return originsByKey.get(key);
    }

    public int getBranchCount() {
        return Branch.countRecords(branchRecords);
    }

    public Branch getBranch(int index) {
        return origins.get(Branch.getOriginIndex(branchRecords, index)).getBranch(index);
    }

    /** Returns the branches whose head no event cites, by ascending position. */
    public Collection<Branch> getTips() {
        return Collections.unmodifiableCollection(tipsByPosition.values());
    }

    /**
     * Returns the position of an event of {@code branch} whose sequence is at most {@code sequence} and which lies less
     * than {@link #BULK_SAMPLE_WINDOW} positions before the event with that sequence; or of the branch's first event.
     */
    public int findSamplePosition(Branch branch, int sequence) {
        if (sequence >= branch.getHeadSequence()) {
            return branch.getHeadPosition();
        }
        if (sequence <= branch.getFirstSequence()) {
            return branch.getFirstPosition();
        }
        Integer position = store.findLast(
                Table.BRANCH_INDEX.createKey(roomNumber, branch.index),
                Table.BRANCH_INDEX.createKey(roomNumber, branch.index, sequence + 1),
                (_, value) -> new ByteReader(value).readVarint());
        return position == null ? branch.getFirstPosition() : position;
    }

    List<Branch> getBranchesByHeadPosition() {
        long[] sortKeys = new long[getBranchCount()];
        Arrays.setAll(sortKeys, index -> (long) getBranch(index).getHeadPosition() << Integer.SIZE | index);
        Arrays.sort(sortKeys);
        return Arrays.stream(sortKeys)
                .mapToObj(sortKey -> getBranch((int) sortKey))
                .toList();
    }

    /** Returns the branch that {@code row} extends or starts, and stores what a replay of the rows cannot derive. */
    Branch assignBranch(NewRow row, int[] parentPositions, int position, int appendedCount, EventLog log) {
        ServerCertificate certificate = row.certificate();
        Origin origin = originsByKey.get(certificate.key());
        if (origin == null) {
            origin = addOrigin(certificate);
            ByteWriter value = new ByteWriter();
            certificate.writeTrusted(value);
            store.put(Table.ORIGINS.createKey(roomNumber, origin.index), value.toByteArray());
        }
        int sequence = row.entry().sequence();
        Branch branch = findBranch(origin, sequence, parentPositions, position, log);
        int window = appendedCount >= BULK_SAMPLE_WINDOW / 2 ? BULK_SAMPLE_WINDOW : SAMPLE_WINDOW;
        // The windows are powers of two, so two positions are in one window if only lower bits differ.
        if ((branch.getHeadPosition() ^ position) >= window) {
            store.put(
                    Table.BRANCH_INDEX.createKey(roomNumber, branch.index, sequence),
                    new ByteWriter(10).writeVarint(position).toByteArray());
        }
        return branch;
    }

    void replayRow(StoredEvent event, EventLog log) {
        int[] parentPositions = event.getParentPositions();
        Origin origin = origins.get(event.getOriginIndex());
        Branch branch = findBranch(origin, event.getSequence(), parentPositions, event.getPosition(), log);
        extendBranch(branch, event.getSequence(), parentPositions, event.getPosition());
        publishHead(branch, event.getId());
    }

    /** Call {@link #publishHead} next, unless {@code branch} is extended again before the tips are read or stored. */
    void extendBranch(Branch branch, int sequence, int[] parentPositions, int position) {
        for (int parentPosition : parentPositions) {
            Branch cited = tipCounts[parentPosition & (tipCounts.length - 1)] == 0
                    ? null
                    : tipsByPosition.remove(parentPosition);
            if (cited != null) {
                tipCounts[parentPosition & (tipCounts.length - 1)]--;
                cited.markCited(branch, sequence);
                modifiedBranches.set(cited.index);
            }
        }
        branch.moveHead(sequence, position);
        branch.origin.latestBranch = branch;
    }

    /** Makes the event that just extended {@code branch} a tip. */
    void publishHead(Branch branch, EventId id) {
        branch.publishHead(id);
        modifiedBranches.set(branch.index);
        recordHead(branch);
    }

    void storeCheckpoint() {
        modifiedBranches.stream()
                .forEach(index -> store.put(
                        Table.BRANCHES.createKey(roomNumber, index),
                        getBranch(index).encode()));
        modifiedBranches.clear();
    }

    private Branch findBranch(Origin origin, int sequence, int[] parentPositions, int position, EventLog log) {
        int parentIndex = Branch.NONE;
        if (sequence > 1) {
            if (origin.getLatestBranch().getHeadPosition() == parentPositions[0]) {
                return origin.getLatestBranch();
            }
            parentIndex = log.getEvent(parentPositions[0]).getBranchIndex();
            if (getBranch(parentIndex).getHeadPosition() == parentPositions[0]) {
                return getBranch(parentIndex);
            }
        }
        Branch branch = Branch.createRecord(branchRecords, origin, parentIndex, sequence, position);
        origin.branchIndexes.add(branch.index);
        return branch;
    }

    private void recordHead(Branch branch) {
        branch.origin.latestBranch = branch;
        branch.origin.maxSequence = Math.max(branch.origin.maxSequence, branch.getHeadSequence());
        if (branch.isTip()) {
            tipsByPosition.put(branch.getHeadPosition(), branch);
            tipCounts[branch.getHeadPosition() & (tipCounts.length - 1)]++;
            if (tipsByPosition.size() > tipCounts.length / 4 && tipCounts.length < MAX_TIP_FILTER_LENGTH) {
                tipCounts = new int[MAX_TIP_FILTER_LENGTH];
                tipsByPosition.keySet().forEach(position -> tipCounts[position & (tipCounts.length - 1)]++);
            }
        }
    }

    private Origin addOrigin(ServerCertificate certificate) {
        Origin origin = new Origin(origins.size(), certificate, branchRecords);
        origins.add(origin);
        originsByKey.put(certificate.key(), origin);
        return origin;
    }
}
