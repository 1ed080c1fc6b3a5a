package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored events that a pack cites, in slices. It collects candidate positions in the order of the index and
 * confirms them in the order of the log, so it reads each bucket and each segment about once for the whole pack. Appends
 * between two slices are allowed.
 */
final class ReferenceResolver {
    // Costs are in units of about a microsecond.
    static final int SEGMENT_LOAD_COST = 50;
    private static final int SLICE_COST = 10_000;

    /** Bounds the work on the heap, which is not charged, in one slice. */
    private static final int MAX_REFERENCES_PER_SLICE = 4096;

    private final Room room;
    private final List<EventId> ids;
    private final @Nullable Origin[] likelyOrigins;
    private final int[] positions;
    private final int[] frontiersAfter;

    /** The references that no table in the heap has, each below its bucket. Sorted once all are probed. */
    private final LongArrayList unmatched = new LongArrayList();

    /** The references to confirm, each below its candidate position. Sorted once all are matched. */
    private final LongArrayList candidates = new LongArrayList();

    private int probedCount;
    private int confirmedCount;
    private long cost;

    /**
     * Each array is indexed like {@code ids}.
     *
     * @param likelyOrigins the origin of each event that an entry cites as {@code previous}
     * @param positions receives the position of each event
     * @param frontiersAfter receives the frontier after each event
     */
    ReferenceResolver(
            Room room, List<EventId> ids, @Nullable Origin[] likelyOrigins, int[] positions, int[] frontiersAfter) {
        this.room = room;
        this.ids = ids;
        this.likelyOrigins = likelyOrigins;
        this.positions = positions;
        this.frontiersAfter = frontiersAfter;
    }

    /** See {@link PackImport#resolveReferences}. */
    PackImport.Resolution runSlice() {
        long endCost = cost + SLICE_COST;
        for (int count = 0; confirmedCount < ids.size(); count++) {
            if (cost >= endCost || count >= MAX_REFERENCES_PER_SLICE) {
                return PackImport.Resolution.INCOMPLETE;
            }
            if (probedCount < ids.size()) {
                probeReference(probedCount);
            } else if (!(unmatched.isEmpty() ? confirmCandidate() : matchBucket())) {
                return PackImport.Resolution.MISSING_PARENTS;
            }
        }
        return PackImport.Resolution.COMPLETE;
    }

    /** Returns the work since the last call. */
    long takeCost() {
        long takenCost = cost;
        cost = 0;
        return takenCost;
    }

    private void probeReference(int reference) {
        EventId id = ids.get(reference);
        Origin origin = likelyOrigins[reference];
        int position = room.getIdIndex().findRecentCandidate(id);
        if (position < 0
                && origin != null
                && origin.getLatestBranch().getHeadId().equals(id)) {
            cost += IdIndex.LOOKUP_COST;
            position = origin.getLatestBranch().getHeadPosition();
        }
        if (position >= 0) {
            candidates.add(encodePair(position, reference));
        } else {
            unmatched.add(encodePair(IdIndex.getBucket(id), reference));
        }
        if (++probedCount == ids.size()) {
            unmatched.unstableSort(null);
        }
    }

    /** Finds candidates for the last bucket in {@link #unmatched}. Returns false if the room lacks one of the events. */
    private boolean matchBucket() {
        long bucket = unmatched.topLong() >>> Integer.SIZE;
        IntList references = new IntArrayList();
        while (!unmatched.isEmpty()
                && unmatched.topLong() >>> Integer.SIZE == bucket
                && references.size() < MAX_REFERENCES_PER_SLICE) {
            references.add((int) unmatched.popLong());
        }
        List<EventId> bucketIds = references.intStream().mapToObj(ids::get).toList();
        int[] bucketPositions = new int[bucketIds.size()];
        cost += room.getIdIndex().findStoredCandidates(bucketIds, bucketPositions);
        for (int index = 0; index < bucketPositions.length; index++) {
            // The event may have been appended since it was probed.
            int position = bucketPositions[index] >= 0
                    ? bucketPositions[index]
                    : room.getIdIndex().findRecentCandidate(bucketIds.get(index));
            if (position < 0) {
                return false;
            }
            candidates.add(encodePair(position, references.getInt(index)));
        }
        return true;
    }

    /** Reads the row of the next candidate. Returns false if the room lacks the event. */
    private boolean confirmCandidate() {
        if (confirmedCount == 0) {
            candidates.unstableSort(null);
        }
        long candidate = candidates.getLong(confirmedCount);
        int reference = (int) candidate;
        EventLog log = room.getLog();
        long startLoadCount = log.getLoadCount();
        StoredEvent event = log.getEvent((int) (candidate >>> Integer.SIZE));
        if (!event.getId().equals(ids.get(reference))) {
            cost += IdIndex.LOOKUP_COST;
            int position = room.findPosition(ids.get(reference));
            event = position < 0 ? null : log.getEvent(position);
        }
        cost += SEGMENT_LOAD_COST * (log.getLoadCount() - startLoadCount);
        if (event == null) {
            return false;
        }
        Origin origin = likelyOrigins[reference];
        if (origin != null && origin.getLatestBranch().getHeadPosition() != event.getPosition()) {
            // The verification and the commit, which have no slices, read the row again.
            log.retainRow(event.getPosition());
        }
        positions[reference] = event.getPosition();
        frontiersAfter[reference] = event.getFrontierAfter();
        confirmedCount++;
        return true;
    }

    private static long encodePair(int sortKey, int reference) {
        return (long) sortKey << Integer.SIZE | reference;
    }
}
