package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;

import java.util.BitSet;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.jspecify.annotations.Nullable;

/** The live events of a region in the lineage of the winning power levels, at one point of a sweep. */
final class LevelLineage {
    private final AuthGraph graph;
    private final ReplayRegion region;
    private final LevelCache levelCache;
    private final WinningLineage lineage;
    private final WorkCounter work;

    // By the length of a prefix of the lineage's indexes: its newest live event, and the newest that is also admitted.
    private final int[] liveIndexes;
    private final int[] admittedIndexes;

    /** @param admitted the slots of the effective events and of the round's batch */
    LevelLineage(
            AuthGraph graph,
            ReplayRegion region,
            Verdicts verdicts,
            BitSet admitted,
            WinningLineage lineage,
            WorkCounter work) {
        this.graph = graph;
        this.region = region;
        this.lineage = lineage;
        this.work = work;
        levelCache = region.cache.levels;
        liveIndexes = new int[lineage.indexes.length + 1];
        admittedIndexes = new int[liveIndexes.length];
        liveIndexes[0] = NONE;
        admittedIndexes[0] = NONE;
        for (int offset = 0; offset < lineage.indexes.length; offset++) {
            int index = lineage.indexes[offset];
            int slot = region.findSlot(index);
            boolean isLive = !verdicts.canceled.get(slot) || offset == lineage.indexes.length - 1;
            liveIndexes[offset + 1] = isLive ? index : liveIndexes[offset];
            admittedIndexes[offset + 1] = isLive && admitted.get(slot) ? index : admittedIndexes[offset];
        }
    }

    /** Returns the winning levels that do not follow the event of {@code slot}, or null if it knows them or its sender wrote them. */
    @Nullable
    WinningLevels findWinningLevels(int slot) {
        int prefixLength = lineage.indexes.length - lineage.countDescendants(slot);
        int admitted = admittedIndexes[prefixLength];
        if (admitted == NONE) {
            return null;
        }
        ReplayEvent event = region.getEvent(slot);
        int shared = lineage.findSharedLevels(event.levelsIndex);
        return shared >= admitted || region.cache.getEvent(admitted).senderIndex == event.senderIndex
                ? null
                : new WinningLevels(event, admitted, liveIndexes[prefixLength], shared);
    }

    /** The power levels <i>A</i>, <i>V</i> and <i>S</i> of docs/spec/resolution.md for one event, as indexes. */
    final class WinningLevels {
        private final ReplayEvent replayed;
        private final StateEvent event;
        private final int admittedLevels;
        private final int newestLevels;
        private final int sharedLevels;

        // The sender's level.
        private final long admittedLevel;
        private final long newestLevel;

        private WinningLevels(ReplayEvent replayed, int admittedLevels, int newestLevels, int sharedLevels) {
            this.replayed = replayed;
            this.admittedLevels = admittedLevels;
            this.newestLevels = newestLevels;
            this.sharedLevels = sharedLevels;
            event = replayed.event;
            admittedLevel = levelCache.getUserLevel(admittedLevels, replayed.senderIndex);
            newestLevel = levelCache.getUserLevel(newestLevels, replayed.senderIndex);
        }

        long getSenderLevel() {
            return Math.max(admittedLevel, newestLevel);
        }

        /** Returns whether the winning branch itself lowered the sender, or promoted the target, so that no witness is needed. */
        boolean restrictsEvent(long rank) {
            return (getSenderLevel() < levelCache.getUserLevel(sharedLevels, replayed.senderIndex)
                            && !hasOnlyLostEntry())
                    || (replayed.hasTarget && promotesTarget(rank));
        }

        boolean forbidsEvent() {
            return !replayed.isOwnMembership
                    && isForbiddenBy(admittedLevels, admittedLevel)
                    && isForbiddenBy(newestLevels, newestLevel);
        }

        /** A lower {@code users_default} does not cover a sender who has an entry. */
        private boolean hasOnlyLostEntry() {
            String sender = event.getSender();
            work.addOperations(1, 300);
            return !graph.getPowerLevels(sharedLevels).listsUser(sender)
                    && event.getLevelsBefore().listsUser(sender)
                    && !graph.getPowerLevels(admittedLevels).listsUser(sender);
        }

        private boolean promotesTarget(long level) {
            return !exceedsTarget(level, admittedLevels) && exceedsTarget(level, sharedLevels);
        }

        private boolean isForbiddenBy(int levels, long senderLevel) {
            return senderLevel < region.cache.getUses(replayed).need()
                    || senderLevel < levelCache.getThreshold(levels, replayed)
                    || (sharedLevels != replayed.levelsIndex
                            && replayed.hasTarget
                            && !exceedsTarget(senderLevel, sharedLevels)
                            && !exceedsTarget(senderLevel, levels));
        }

        private boolean exceedsTarget(long level, int levelsIndex) {
            if (event.change.kind() != StateChange.Kind.SERVER_SEAL) {
                return level
                        > levelCache.getUserLevel(
                                levelsIndex, event.change.target().index());
            }
            PowerLevels levels = graph.getPowerLevels(levelsIndex);
            work.addOperations(levels.getTable().getBytes().length, 1);
            return levels.exceedsServer(level, event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
        }
    }
}
