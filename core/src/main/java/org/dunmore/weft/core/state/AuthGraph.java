package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.EventRecords.AUTH_INDEXES;
import static org.dunmore.weft.core.state.EventRecords.CAUSAL_FLAG;
import static org.dunmore.weft.core.state.EventRecords.FIRST_INBOUND_EDGE;
import static org.dunmore.weft.core.state.EventRecords.FRONTIER_BEFORE;
import static org.dunmore.weft.core.state.EventRecords.KEY_INDEX;
import static org.dunmore.weft.core.state.EventRecords.NEXT_INBOUND_EDGES;
import static org.dunmore.weft.core.state.EventRecords.REPLACED_INDEX;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import org.dunmore.weft.core.auth.AuthRules;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.MessageRestrictions;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.collection.PagedIntArray;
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

    final StateKeyTable keys;
    final FrontierBudget frontierBudget;

    private final PageCache pages;
    private final WorkCounter work;

    /** An event's inbound edges are a linked list, newest first. */
    private final EventRecords records;

    /** By event index, a long: the last {@link #updateAuthChain} call in which an added event cited the event. */
    private final PagedIntArray updateStamps;

    private long updateCount;

    /** Chooses what a replayed event reads. */
    interface AuthSelector {
        /** Returns the event, or NONE, that the event {@code index} reads for {@code keyIndex}, the key of {@code role}. */
        int selectAuthEvent(int index, int keyIndex, int role);
    }

    AuthGraph(StateKeyTable keys, EventRecords records, StateCaches caches, WorkCounter work) {
        this.keys = keys;
        this.records = records;
        pages = caches.pages;
        frontierBudget = caches.frontierBudget;
        this.work = work;
        updateStamps = createArray();
    }

    /** Returns an empty array for data that grows with the room's events or keys. */
    PagedIntArray createArray() {
        return new PagedIntArray(pages);
    }

    int size() {
        return records.getSize();
    }

    /** Returns whether the room has a root that selects the ranked replay. */
    boolean isRanked() {
        return records.isRanked();
    }

    StateEvent getEvent(int index) {
        return records.getEvent(index);
    }

    @Nullable
    StateEvent findEvent(int index) {
        return index == NONE ? null : getEvent(index);
    }

    byte getCategoryMask(int index) {
        return records.getCategoryMask(index);
    }

    EventId getId(int index) {
        return records.getId(index);
    }

    int getKeyIndex(int index) {
        return records.getField(index, KEY_INDEX);
    }

    int getFrontierBefore(int index) {
        return records.getField(index, FRONTIER_BEFORE);
    }

    int getReplacedIndex(int index) {
        return records.getField(index, REPLACED_INDEX);
    }

    /** Returns 0 for NONE. */
    int getLineageLength(int index) {
        return records.getLineageLength(index);
    }

    /** See {@link EventRecords#findInLineage}. */
    int findInLineage(int startIndex, int length) {
        return records.findInLineage(startIndex, length);
    }

    int getAuthIndex(int index, int role) {
        return records.getField(index, AUTH_INDEXES + role);
    }

    int getFirstInboundEdge(int index) {
        return records.getField(index, FIRST_INBOUND_EDGE);
    }

    int getNextInboundEdge(int edge) {
        return records.getField(edge / ROLE_COUNT, NEXT_INBOUND_EDGES + edge % ROLE_COUNT);
    }

    /** Returns the levels that the power levels event {@code index} sets, or the room's defaults for NONE. */
    PowerLevels getPowerLevels(int index) {
        return records.getPowerLevels(index);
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
        long storedTimestamp = event.timestamp() | (isLegacy ? 0 : CAUSAL_FLAG);
        addEdges(
                records.addRecord(event.id(), position, storedTimestamp, change, frontierBefore, getIndex(replaced)),
                authIndexes);
        return records.addUncommittedEvent(event.id(), change);
    }

    private void addEdges(int index, int[] authIndexes) {
        records.setField(index, FIRST_INBOUND_EDGE, NONE);
        for (int role = 0; role < ROLE_COUNT; role++) {
            int authIndex = authIndexes[role];
            records.setField(index, AUTH_INDEXES + role, authIndex);
            if (authIndex != NONE) {
                records.setField(index, NEXT_INBOUND_EDGES + role, getFirstInboundEdge(authIndex));
                records.setField(authIndex, FIRST_INBOUND_EDGE, index * ROLE_COUNT + role);
            }
        }
    }

    static int getIndex(@Nullable StateEvent event) {
        return event == null ? NONE : event.index;
    }

    /** Removes the events whose index is {@code size} or greater. */
    void truncate(int size) {
        for (int edge = size() * ROLE_COUNT - 1; edge >= size * ROLE_COUNT; edge--) {
            int authIndex = getAuthIndex(edge / ROLE_COUNT, edge % ROLE_COUNT);
            if (authIndex != NONE) {
                records.setField(authIndex, FIRST_INBOUND_EDGE, getNextInboundEdge(edge));
            }
        }
        records.truncate(size);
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
        updateStamps.ensureSize(2L * size());
        updateCount++;
        for (int i = 0; i < added.size(); i++) {
            int index = added.getInt(i);
            if (chain.add(index)) {
                work.addOperations(1, 30);
            }
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = getAuthIndex(index, role);
                if (authIndex != NONE && !hasCurrentStamp(authIndex)) {
                    updateStamps.setLong(2L * authIndex, updateCount);
                    if (!chain.contains(authIndex)) {
                        added.add(authIndex);
                    }
                }
            }
        }
        // Descending order decides every citing event before its auth events, so each event is examined once.
        IntHeapPriorityQueue candidates = new IntHeapPriorityQueue(IntComparators.OPPOSITE_COMPARATOR);
        for (int i = 0; i < removed.size(); i++) {
            if (!hasCurrentStamp(removed.getInt(i))) {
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
                    if (authIndex != NONE && !hasCurrentStamp(authIndex) && !stateIndexes.contains(authIndex)) {
                        candidates.enqueue(authIndex);
                    }
                }
            }
            previous = index;
        }
        return chain.build();
    }

    private boolean hasCurrentStamp(int index) {
        return updateStamps.getLong(2L * index) == updateCount;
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
        writer.writeVarint(size() - startIndex);
        for (int index = startIndex; index < size(); index++) {
            StateEvent event = getEvent(index);
            for (int role = 0; role < ROLE_COUNT; role++) {
                writer.writeVarint(getAuthIndex(event.index, role) + 1L);
            }
            event.getId().write(writer);
            writer.writeVarint(event.getPosition()).writeLong(records.getStoredTimestamp(index));
            event.change.write(writer);
            writer.writeVarint(event.frontierBefore).writeVarint(getReplacedIndex(index) + 1L);
        }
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
        int index = records.addRecord(
                EventId.read(reader),
                reader.readVarint(),
                reader.readLong(),
                StateChange.read(reader, keys, restrictions),
                reader.readVarint(),
                reader.readVarint() - 1);
        addEdges(index, authIndexes);
    }
}
