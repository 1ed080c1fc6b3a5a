package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.POWER_LEVELS_ROLE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;

/**
 * Summarizes how the power levels of one replay differ. Most verdicts are the same under all of them, and a replay then
 * need not search the causal order for the one that an event reads. See journal/causal-resolution.md.
 *
 * <p>The summary <em>covers</em> a root event, and each event of the full conflicted set that replaced a covered one.
 */
final class ConflictedLevels {
    /** The bit of {@link ConflictedSet#flags} for covered events other than the root. */
    static final int COVERED = ConflictedSet.FIRST_REPLAY_FLAG;

    private final AuthGraph graph;
    private final ConflictedSet conflicts;
    private final WorkCounter work;

    /** The hashes of the IDs of the users whose level differs between two covered events. */
    private IntSet changedUsers = IntSet.of();

    private long maxChangedLevel;
    private int rootIndex;

    ConflictedLevels(AuthGraph graph, ConflictedSet conflicts, WorkCounter work) {
        this.graph = graph;
        this.conflicts = conflicts;
        this.work = work;
    }

    /** Sorts {@code levelsEvents}, the power levels events of the full conflicted set. {@code root} may be NONE. */
    void summarizeEvents(int root, IntArrayList levelsEvents) {
        rootIndex = root;
        changedUsers = new IntOpenHashSet();
        maxChangedLevel = Long.MIN_VALUE;
        Arrays.sort(levelsEvents.elements(), 0, levelsEvents.size());
        for (int i = 0; i < levelsEvents.size(); i++) {
            int index = levelsEvents.getInt(i);
            PowerLevels.UserChanges changes = graph.getPowerLevels(index).getUserChanges();
            if (changes != null && isCovered(graph.getAuthIndex(index, POWER_LEVELS_ROLE))) {
                conflicts.flags.setInt(index, conflicts.flags.getInt(index) | COVERED);
                maxChangedLevel = Math.max(maxChangedLevel, changes.maxLevel());
                for (int userIdHash : changes.userIdHashes()) {
                    changedUsers.add(userIdHash);
                }
                work.addOperations(changes.userIdHashes().length, 3);
            }
            work.finishStep(1, 200);
        }
    }

    boolean isCovered(int index) {
        return index == rootIndex ? index != NONE : conflicts.hasFlag(index, COVERED);
    }

    /** Returns true only if each covered event gives {@code event} the sender level and verdict that its own auth event does. */
    boolean isUnaffected(StateEvent event) {
        StateChange change = event.change;
        return isCovered(graph.getAuthIndex(event.index, POWER_LEVELS_ROLE))
                && !changedUsers.contains(event.getSender().hashCode())
                && !changedUsers.contains(change.target().stateKey().hashCode())
                && change.kind() != StateChange.Kind.SERVER_SEAL
                && (change.kind() != StateChange.Kind.POWER_LEVELS
                        || (isCovered(event.index) && maxChangedLevel < event.getSenderLevel()));
    }
}
