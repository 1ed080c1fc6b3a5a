package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.auth.AuthRules;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.MessageRestrictions;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/**
 * The accepted state events of a room and the edges to their auth events, in both directions.
 *
 * <p>Edge {@code index * ROLE_COUNT + role} leads from the event {@code index} to its auth event in that role.
 */
final class AuthGraph {
    static final int NONE = -1;
    static final int POWER_LEVELS_ROLE = 0;
    static final int SENDER_ROLE = 1;
    /** The target's member event unless the target is the sender, or the seal that a seal replaces. */
    static final int TARGET_ROLE = 2;

    static final int JOIN_RULES_ROLE = 3;
    static final int ROLE_COUNT = 4;

    /** Set in the stored timestamp of an event that is not a legacy event. */
    private static final long CAUSAL_FLAG = 1L << 62;

    final StateKeyTable keys;

    private final WorkCounter work;
    private final List<StateEvent> events = new ArrayList<>();
    private final IntArrayList keyIndexes = new IntArrayList();
    private final IntArrayList edgeTargets = new IntArrayList();

    /** For each event, the head of the linked list of the edges that lead to it, newest first. */
    private final IntArrayList firstInboundEdges = new IntArrayList();

    private final IntArrayList nextInboundEdges = new IntArrayList();

    /** By event index: the last {@link #updateAuthChain} call in which an added event cited the event. */
    private long[] updateStamps = new long[0];

    private long updateCount;

    /** Chooses what a replayed event reads. */
    interface AuthSelector {
        /** Returns the event, or NONE, that the event {@code index} reads for {@code keyIndex}, the key of {@code role}. */
        int selectAuthEvent(int index, int keyIndex, int role);
    }

    AuthGraph(StateKeyTable keys, WorkCounter work) {
        this.keys = keys;
        this.work = work;
    }

    int size() {
        return events.size();
    }

    /** Returns whether the room has a root that selects the ranked replay. */
    boolean isRanked() {
        return !events.isEmpty() && events.getFirst().change.kind().isRankedCreate();
    }

    StateEvent getEvent(int index) {
        return events.get(index);
    }

    @Nullable
    StateEvent findEvent(int index) {
        return index == NONE ? null : events.get(index);
    }

    // These two use elements(), because C1 does not inline getInt().
    int getKeyIndex(int index) {
        return keyIndexes.elements()[index];
    }

    int getAuthIndex(int index, int role) {
        return edgeTargets.elements()[index * ROLE_COUNT + role];
    }

    int getFirstInboundEdge(int index) {
        return firstInboundEdges.getInt(index);
    }

    int getNextInboundEdge(int edge) {
        return nextInboundEdges.getInt(edge);
    }

    /** Returns the levels that the power levels event {@code index} sets, or the room's defaults for NONE. */
    PowerLevels getPowerLevels(int index) {
        return events.isEmpty()
                ? PowerLevels.NONE
                : events.get(Math.max(index, 0)).change.powerLevels();
    }

    /** Applies the authorization rules to {@code event}, with the auth events that {@code selector} chooses. */
    boolean isAuthorized(StateEvent event, AuthSelector selector) {
        StateChange change = event.change;
        int levels = selector.selectAuthEvent(event.index, StateKeyTable.POWER_LEVELS_INDEX, POWER_LEVELS_ROLE);
        int joinRules = change.dependsOnJoinRule()
                ? selector.selectAuthEvent(event.index, StateKeyTable.JOIN_RULES_INDEX, JOIN_RULES_ROLE)
                : NONE;
        int sender = selector.selectAuthEvent(event.index, change.sender().index(), SENDER_ROLE);
        // The rules for a seal read no membership of its target.
        boolean readsTarget =
                !change.isSeal() && change.target().index() != change.sender().index();
        int target = readsTarget
                ? selector.selectAuthEvent(event.index, change.target().index(), TARGET_ROLE)
                : sender;

        // The event was accepted with its own auth events.
        if (levels == getAuthIndex(event.index, POWER_LEVELS_ROLE)
                && joinRules == getAuthIndex(event.index, JOIN_RULES_ROLE)
                && sender == getAuthIndex(event.index, SENDER_ROLE)
                && (!readsTarget || target == getAuthIndex(event.index, TARGET_ROLE))) {
            return true;
        }
        String violation = AuthRules.findStateViolation(
                change,
                getPowerLevels(levels),
                StateEvent.getJoinRule(findEvent(joinRules)),
                StateEvent.getMembershipOrNone(findEvent(sender)),
                StateEvent.getMembershipOrNone(findEvent(target)));
        return violation == null;
    }

    /** Appends {@code event} with the auth events that it selects from {@code stateBefore}. */
    StateEvent addEvent(
            Event event,
            int position,
            StateChange change,
            int frontierBefore,
            RoomState stateBefore,
            boolean isLegacy) {
        StateEvent replaced = stateBefore.getByKeyIndex(change.key().index());
        boolean citesReplaced = change.isSeal()
                || (change.membership() != Membership.NONE
                        && change.target().index() != change.sender().index());
        int[] authIndexes = {
            getIndex(stateBefore.getByKeyIndex(StateKeyTable.POWER_LEVELS_INDEX)),
            getIndex(stateBefore.getByKeyIndex(change.sender().index())),
            citesReplaced ? getIndex(replaced) : NONE,
            change.dependsOnJoinRule() ? getIndex(stateBefore.getByKeyIndex(StateKeyTable.JOIN_RULES_INDEX)) : NONE
        };
        return appendEvent(
                event.id(),
                position,
                event.timestamp() | (isLegacy ? 0 : CAUSAL_FLAG),
                change,
                frontierBefore,
                replaced,
                authIndexes);
    }

    private StateEvent appendEvent(
            EventId id,
            int position,
            long storedTimestamp,
            StateChange change,
            int frontierBefore,
            @Nullable StateEvent replaced,
            int[] authIndexes) {
        StateEvent event = new StateEvent(
                size(),
                id,
                position,
                storedTimestamp & ~CAUSAL_FLAG,
                (storedTimestamp & CAUSAL_FLAG) == 0,
                change,
                frontierBefore,
                replaced,
                getPowerLevels(authIndexes[POWER_LEVELS_ROLE]));
        for (int authIndex : authIndexes) {
            nextInboundEdges.add(authIndex == NONE ? NONE : firstInboundEdges.set(authIndex, edgeTargets.size()));
            edgeTargets.add(authIndex);
        }
        firstInboundEdges.add(NONE);
        keyIndexes.add(change.key().index());
        events.add(event);
        return event;
    }

    static int getIndex(@Nullable StateEvent event) {
        return event == null ? NONE : event.index;
    }

    /** Removes the events whose index is {@code size} or greater. */
    void truncate(int size) {
        for (int edge = edgeTargets.size() - 1; edge >= size * ROLE_COUNT; edge--) {
            if (edgeTargets.getInt(edge) != NONE) {
                firstInboundEdges.set(edgeTargets.getInt(edge), nextInboundEdges.getInt(edge));
            }
        }
        events.subList(size, events.size()).clear();
        keyIndexes.size(size);
        firstInboundEdges.size(size);
        edgeTargets.size(size * ROLE_COUNT);
        nextInboundEdges.size(size * ROLE_COUNT);
    }

    /**
     * Returns the full auth chain of the state {@code stateIndexes}, from the chain of a state that lacks {@code added}
     * and holds {@code removed}. Modifies {@code added}.
     */
    PersistentBitSet updateAuthChain(
            PersistentBitSet oldChain, PersistentBitSet stateIndexes, IntArrayList added, IntArrayList removed) {
        PersistentBitSet.Editor chain = oldChain.edit();
        work.addOperations(added.size() + removed.size() + 10L, 40);
        // The auth events of added events stay in the chain, which spares most searches of inbound edges below.
        updateStamps = LongArrays.grow(updateStamps, size());
        updateCount++;
        for (int i = 0; i < added.size(); i++) {
            int index = added.getInt(i);
            if (chain.add(index)) {
                work.addOperations(1, 30);
            }
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = getAuthIndex(index, role);
                if (authIndex != NONE && updateStamps[authIndex] != updateCount) {
                    updateStamps[authIndex] = updateCount;
                    if (!chain.contains(authIndex)) {
                        added.add(authIndex);
                    }
                }
            }
        }
        // Descending order decides every citing event before its auth events, so each event is examined once.
        IntHeapPriorityQueue candidates = new IntHeapPriorityQueue(IntComparators.OPPOSITE_COMPARATOR);
        for (int i = 0; i < removed.size(); i++) {
            if (updateStamps[removed.getInt(i)] != updateCount) {
                candidates.enqueue(removed.getInt(i));
            }
        }
        int previous = NONE;
        while (!candidates.isEmpty()) {
            int index = candidates.dequeueInt();
            if (index != previous && !isCitedFrom(index, chain)) {
                chain.flip(index);
                for (int role = 0; role < ROLE_COUNT; role++) {
                    int authIndex = getAuthIndex(index, role);
                    if (authIndex != NONE
                            && updateStamps[authIndex] != updateCount
                            && !stateIndexes.contains(authIndex)) {
                        candidates.enqueue(authIndex);
                    }
                }
            }
            previous = index;
        }
        return chain.build();
    }

    private boolean isCitedFrom(int index, PersistentBitSet.Editor chain) {
        for (int edge = getFirstInboundEdge(index); edge != NONE; edge = getNextInboundEdge(edge)) {
            work.addOperations(1, 5);
            if (chain.contains(edge / ROLE_COUNT)) {
                return true;
            }
        }
        return false;
    }

    /** Writes the events from {@code startIndex} on. */
    void writeEvents(int startIndex, ByteWriter writer) {
        writer.writeList(events.subList(startIndex, size()), (event, _) -> {
            for (int role = 0; role < ROLE_COUNT; role++) {
                writer.writeVarint(getAuthIndex(event.index, role) + 1L);
            }
            event.getId().write(writer);
            writer.writeVarint(event.getPosition())
                    .writeLong(event.getTimestamp() | (event.isLegacy ? 0 : CAUSAL_FLAG));
            event.change.write(writer);
            writer.writeVarint(event.frontierBefore).writeVarint(getIndex(event.replaced) + 1L);
        });
    }

    /** Appends the events that {@link #writeEvents} wrote. */
    void readEvents(ByteReader reader, MessageRestrictions restrictions) {
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            readEvent(reader, restrictions);
        }
    }

    private void readEvent(ByteReader reader, MessageRestrictions restrictions) {
        int[] authIndexes = new int[ROLE_COUNT];
        for (int role = 0; role < ROLE_COUNT; role++) {
            authIndexes[role] = reader.readVarint() - 1;
        }
        appendEvent(
                EventId.read(reader),
                reader.readVarint(),
                reader.readLong(),
                StateChange.read(reader, keys, getPowerLevels(authIndexes[POWER_LEVELS_ROLE]), restrictions),
                reader.readVarint(),
                findEvent(reader.readVarint() - 1),
                authIndexes);
    }
}
