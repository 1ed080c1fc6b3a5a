package org.dunmore.weft.core.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** A set of a room's events that holds a prefix of each branch. Every causally closed set has this form. */
public final class EventSet {
    private final Room room;
    private int[] maxSequences;

    public EventSet(Room room) {
        this.room = room;
        maxSequences = new int[room.getChains().getBranchCount()];
    }

    /** Returns a set of the same events that changes independently. */
    public EventSet createCopy() {
        EventSet copy = new EventSet(room);
        copy.maxSequences = maxSequences.clone();
        return copy;
    }

    /** Removes the events after {@code sequence} from a branch that no other branch forks from. */
    public void truncateBranch(int branchIndex, int sequence) {
        if (getMaxSequence(branchIndex) > sequence) {
            maxSequences[branchIndex] = sequence;
        }
    }

    /**
     * Returns the events at {@code positions} and all their ancestors. The walk ends when it has settled every branch,
     * which after a heal can take a whole side of the split. So the pasts of state events are cached, and a walk stops
     * at each of those that it meets.
     */
    public static EventSet computeCausalPast(Room room, int... positions) {
        int lastPosition = IntStream.of(positions).max().orElse(-1);
        EventSet past = new EventSet(room);
        EventSet cachedPasts = new EventSet(room);
        List<Branch> branches = room.getChains().getBranchesByHeadPosition();
        BitSet citedDistances = new BitSet();
        BitSet reachedBranches = new BitSet();
        IntStream.of(positions).forEach(start -> citedDistances.set(lastPosition - start));
        int visitCount = 0;
        for (int distance = citedDistances.nextSetBit(0);
                distance >= 0;
                distance = citedDistances.nextSetBit(distance + 1)) {
            StoredEvent event = room.getEvent(lastPosition - distance);
            reachedBranches.set(event.getBranchIndex());
            if (cachedPasts.contains(event)) {
                continue;
            }
            int[] cached = event.isState() ? room.getPastCache().get(room.getNumber(), event.getPosition()) : null;
            if (cached != null) {
                cachedPasts.addPrefixes(cached);
                past.addPrefixes(cached);
                continue;
            }
            past.add(event);
            for (int parentPosition : event.getParentPositions()) {
                citedDistances.set(lastPosition - parentPosition);
            }
            if (++visitCount >= 16
                    && Integer.bitCount(visitCount) <= 2
                    && past.settleBranches(branches, reachedBranches, event.getPosition())) {
                break;
            }
        }
        if (positions.length == 1 && room.getEvent(lastPosition).isState()) {
            room.getPastCache().put(room.getNumber(), lastPosition, past.maxSequences.clone());
        }
        return past;
    }

    /** Returns the events below {@code endPosition}. It reads at most {@link Chains#BULK_SAMPLE_WINDOW} rows. */
    public static EventSet computeLogPrefix(Room room, int endPosition) {
        EventSet prefix = new EventSet(room);
        Chains chains = room.getChains();
        for (int index = 0; index < chains.getBranchCount(); index++) {
            Branch branch = chains.getBranch(index);
            int lowSequence = branch.getFirstPosition() < endPosition ? branch.getFirstSequence() : 0;
            for (int highSequence = lowSequence == 0 ? 0 : branch.getHeadSequence(); lowSequence < highSequence; ) {
                int middleSequence = (lowSequence + highSequence + 1) >>> 1;
                if (chains.findSamplePosition(branch, middleSequence) < endPosition) {
                    lowSequence = middleSequence;
                } else {
                    highSequence = middleSequence - 1;
                }
            }
            prefix.maxSequences[index] = lowSequence;
        }
        // A branch's first event from endPosition on is a sample, unless it lies in this window.
        int scanEndPosition = Math.min(room.getLength(), endPosition + Chains.BULK_SAMPLE_WINDOW);
        for (int position = endPosition; position < scanEndPosition; position++) {
            StoredEvent event = room.getEvent(position);
            prefix.truncateBranch(event.getBranchIndex(), event.getSequence() - 1);
        }
        return prefix;
    }

    /** Returns whether no row below {@code position} can add to this causal past. */
    private boolean settleBranches(List<Branch> branchesByHeadPosition, BitSet reachedBranches, int position) {
        addCitedBranches(branchesByHeadPosition);
        return branchesByHeadPosition.stream()
                .allMatch(branch -> reachedBranches.get(branch.index)
                        || containsHead(branch)
                        || branch.getFirstPosition() >= position);
    }

    private void addPrefixes(int[] sequencesByBranch) {
        for (int index = 0; index < sequencesByBranch.length; index++) {
            addPrefix(index, sequencesByBranch[index]);
        }
    }

    /** Returns whether signatures on this set's own events cover those of them that {@code held} lacks. */
    public boolean isProvableTo(EventSet held) {
        EventSet covered = new EventSet(room);
        int startPosition = held.findFirstGapBound();
        for (int position = room.getLength() - 1; position >= startPosition; position--) {
            StoredEvent event = room.getEvent(position);
            if (contains(event) && !held.contains(event) && !covered.contains(event)) {
                if (!event.hasSignature() && room.findSignature(event) == null) {
                    return false;
                }
                covered.add(event);
            }
        }
        return true;
    }

    public boolean contains(StoredEvent event) {
        return event.getSequence() <= getMaxSequence(event.getBranchIndex());
    }

    /** Adds {@code event} and the earlier events of its chain. */
    public void add(StoredEvent event) {
        addPrefix(event.getBranchIndex(), event.getSequence());
    }

    /** Adds a branch's chain up to {@code sequence}, which may lie beyond the branch's present head. */
    public void addPrefix(int branchIndex, int sequence) {
        int index = branchIndex;
        int maxSequence = sequence;
        while (index != Branch.NONE && getMaxSequence(index) < maxSequence) {
            if (index >= maxSequences.length) {
                maxSequences = Arrays.copyOf(maxSequences, index + 1 + index / 4);
            }
            maxSequences[index] = maxSequence;
            Branch branch = room.getChains().getBranch(index);
            index = branch.getParentIndex();
            maxSequence = branch.getFirstSequence() - 1;
        }
    }

    /** Adds the ancestors of this set's events below {@code endPosition}, and returns how many rows it read. */
    public int addAncestors(int endPosition) {
        int startPosition = findFirstGapBound();
        BitSet citedOffsets = new BitSet();
        for (int position = endPosition - 1; position >= startPosition; position--) {
            StoredEvent event = room.getEvent(position);
            if (citedOffsets.get(position - startPosition) || contains(event)) {
                add(event);
                for (int parentPosition : event.getParentPositions()) {
                    if (parentPosition >= startPosition) {
                        citedOffsets.set(parentPosition - startPosition);
                    }
                }
            }
        }
        return Math.max(0, endPosition - startPosition);
    }

    /** Adds each branch whose head was first cited by an event of this set, transitively. */
    public void addCitedBranches() {
        addCitedBranches(room.getChains().getBranchesByHeadPosition());
    }

    private void addCitedBranches(List<Branch> branchesByHeadPosition) {
        for (Branch branch : branchesByHeadPosition.reversed()) {
            if (!branch.isTip() && branch.getCitingSequence() <= getMaxSequence(branch.getCitingIndex())) {
                addPrefix(branch.index, branch.getHeadSequence());
            }
        }
    }

    /** Returns a position below which this set holds every event; the room's length if it holds them all. */
    public int findFirstGapBound() {
        Chains chains = room.getChains();
        int bound = room.getLength();
        for (int index = 0; index < chains.getBranchCount(); index++) {
            Branch branch = chains.getBranch(index);
            if (!containsHead(branch) && branch.getFirstPosition() < bound) {
                bound = Math.min(bound, chains.findSamplePosition(branch, getMaxSequence(index) + 1));
            }
        }
        return bound;
    }

    /** Returns how many of the room's events this set lacks. */
    public int countMissing() {
        Chains chains = room.getChains();
        int count = 0;
        for (int index = 0; index < chains.getBranchCount(); index++) {
            Branch branch = chains.getBranch(index);
            count += Math.max(
                    0, branch.getHeadSequence() - Math.max(getMaxSequence(index), branch.getFirstSequence() - 1));
        }
        return count;
    }

    /** Returns how many events of {@code other} this set lacks. */
    public int countMissing(EventSet other) {
        Chains chains = room.getChains();
        int count = 0;
        for (int index = 0; index < chains.getBranchCount(); index++) {
            int heldSequence =
                    Math.max(getMaxSequence(index), chains.getBranch(index).getFirstSequence() - 1);
            count += Math.max(0, other.getMaxSequence(index) - heldSequence);
        }
        return count;
    }

    private boolean containsHead(Branch branch) {
        return getMaxSequence(branch.index) >= branch.getHeadSequence();
    }

    /** Returns the highest sequence of {@code origin} in this set, or 0. */
    public int findMaxSequence(Origin origin) {
        return origin.getBranches().stream()
                .mapToInt(branch -> getMaxSequence(branch.index))
                .max()
                .orElse(0);
    }

    public int getMaxSequence(int branchIndex) {
        return branchIndex < maxSequences.length ? maxSequences[branchIndex] : 0;
    }
}
