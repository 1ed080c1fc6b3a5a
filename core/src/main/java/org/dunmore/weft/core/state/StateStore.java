package org.dunmore.weft.core.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * Provides the state of every frontier.
 *
 * <p>A state is the state of its frontier's base (see {@link FrontierCache}) plus a delta. The delta of a frontier with
 * several elements is stored once a state event follows it. So a state that left the cache is rebuilt without resolving
 * its history again.
 */
final class StateStore implements FrontierStates {
    private static final int MAX_CACHED_STATES = 1024;
    private static final int MAX_RESOLVED_STATES = 256;

    /** Limits the temporary heap of a rebuild. */
    private static final int MAX_DELTAS_PER_BATCH = 16_384;

    private final KeyValueStore store;
    private final int roomNumber;
    private final AuthGraph graph;
    private final FrontierTable table;
    private final Supplier<StateResolver> resolverFactory;
    private final StateCaches caches;
    private final WorkCounter work;
    private final FrontierCache<RoomState> states;

    /** The results of resolutions. A pack's events must not evict them, because they may have no delta. */
    private final FrontierCache<RoomState> resolvedStates;

    private final Int2ObjectLinkedOpenHashMap<byte[]> uncommittedDeltas = new Int2ObjectLinkedOpenHashMap<>(0);

    /** The frontiers that precede a state event. Those that are not singletons have a delta. */
    private final BitSet followedFrontiers = new BitSet();

    // Both are null until a frontier needs them.
    private @Nullable StateResolver resolver;
    private @Nullable ResolutionSlicer slicer;

    StateStore(
            KeyValueStore store,
            int roomNumber,
            AuthGraph graph,
            FrontierTable table,
            Supplier<StateResolver> resolverFactory,
            StateCaches caches,
            WorkCounter work) {
        this.caches = caches;
        this.store = store;
        this.roomNumber = roomNumber;
        this.graph = graph;
        this.table = table;
        this.resolverFactory = resolverFactory;
        this.work = work;
        // A state that shares nothing takes under 6 bytes a key and 3 bits an event.
        IntSupplier maxStateBytes = () -> 6 * Math.min(graph.keys.size(), graph.size()) + graph.size() / 3;
        states = new FrontierCache<>(graph, table, MAX_CACHED_STATES, maxStateBytes, RoomState.EMPTY);
        resolvedStates = new FrontierCache<>(graph, table, MAX_RESOLVED_STATES, maxStateBytes, RoomState.EMPTY);
    }

    @Override
    public RoomState getState(int frontier) {
        RoomState state = findCachedState(frontier);
        if (state == null && isRebuildable(frontier)) {
            state = states.getOrRebuild(frontier, this::applyDeltas);
        } else if (state == null) {
            state = slicer != null && slicer.isResolving(frontier) ? slicer.runSlice(frontier, Long.MAX_VALUE) : null;
            state = state != null ? state : getResolver().resolveFrontier(frontier, this::getStateAfter);
            resolvedStates.put(frontier, state);
        }
        return state;
    }

    @Override
    public boolean prepareState(int frontier, long workBudget) {
        Coroutine.Factory coroutines = caches.coroutines;
        if (coroutines == null || isResolved(frontier)) {
            return true;
        }
        if (slicer == null) {
            slicer = new ResolutionSlicer(resolverFactory.get(), this::getStateAfter, work, coroutines);
        }
        RoomState state = slicer.runSlice(frontier, workBudget);
        if (state != null) {
            resolvedStates.put(frontier, state);
        }
        return state != null;
    }

    @Override
    public boolean prepareEvent(int frontier, int keyIndex, long workBudget) {
        return isResolved(frontier)
                || findUnconflictedEvent(frontier, keyIndex) != null
                || prepareState(frontier, workBudget);
    }

    private boolean isResolved(int frontier) {
        return isRebuildable(frontier) || findCachedState(frontier) != null;
    }

    private @Nullable RoomState findCachedState(int frontier) {
        RoomState state = states.get(frontier);
        return state != null ? state : resolvedStates.get(frontier);
    }

    private StateResolver getResolver() {
        if (resolver == null) {
            resolver = resolverFactory.get();
        }
        return resolver;
    }

    /** Returns the event for {@code keyIndex} in the state of {@code frontier}. Resolves only if it is conflicted. */
    @Override
    public @Nullable StateEvent getEvent(int frontier, int keyIndex) {
        RoomState state = findCachedState(frontier);
        if (state == null && !FrontierTable.isSingleton(frontier)) {
            StateEvent event = findUnconflictedEvent(frontier, keyIndex);
            if (event != null) {
                return event;
            }
        }
        return (state == null ? getState(frontier) : state).getByKeyIndex(keyIndex);
    }

    @Override
    public boolean isUnconflicted(int frontier, StateEvent event) {
        return event.equals(findUnconflictedEvent(frontier, graph.getKeyIndex(event.index)));
    }

    private @Nullable StateEvent findUnconflictedEvent(int frontier, int keyIndex) {
        if (table.isWide(frontier)) {
            return null;
        }
        int[] elements = table.getListedElements(frontier);
        if (StateResolver.requiresFullReplay(table, frontier, elements)) {
            return null;
        }
        work.addOperations(elements.length, 20);
        RoomState base = getStateAfter(elements[0]);
        StateEvent event = base.getByKeyIndex(keyIndex);
        PersistentBitSet.DifferenceCollector disputed = null;
        for (int i = 1; i < elements.length; i++) {
            RoomState other = getStateAfter(elements[i]);
            if (event == null || !other.eventIndexes.contains(event.index)) {
                return null;
            }
            if (!other.marks.equals(base.marks)) {
                disputed = disputed == null ? base.marks.canceled().collectDifferences() : disputed;
                disputed.addSet(other.marks.canceled());
            }
        }
        return disputed != null && hasEventOfKey(disputed.toList(), keyIndex) ? null : event;
    }

    private boolean hasEventOfKey(IntArrayList indexes, int keyIndex) {
        work.addOperations(indexes.size() + graph.size() / 64, 5);
        return indexes.intStream().anyMatch(index -> graph.getKeyIndex(index) == keyIndex);
    }

    /** Records the state after the new {@code event}, and the delta of the state before it. */
    @Override
    public void addEvent(StateEvent event, EventBody body, RoomState stateBefore) {
        int frontier = event.frontierBefore;
        if (!isRebuildable(frontier)) {
            RoomState base = getStateAfter(table.getNewestElement(frontier));
            IntArrayList toggled = base.eventIndexes
                    .collectDifferences()
                    .addSet(stateBefore.eventIndexes)
                    .toList();
            ByteWriter delta = new ByteWriter();
            if (graph.isRanked()) {
                ByteWriter marks = new ByteWriter();
                writeAscending(base.marks.listDifferences(stateBefore.marks), marks);
                delta.writeSizedBytes(marks.toByteArray());
            }
            writeAscending(toggled, delta);
            uncommittedDeltas.put(frontier, delta.toByteArray());
            followedFrontiers.set(frontier);
            states.put(frontier, stateBefore);
        }
        IntArrayList toggled = new IntArrayList(2);
        int singleton = FrontierTable.getSingleton(event.index);
        visitDelta(singleton, toggled::add);
        states.put(singleton, stateBefore.toggleEvents(toggled, graph));
    }

    /** Notes that the delta before the loaded {@code event} is in the store. */
    @Override
    public void addLoadedEvent(StateEvent event) {
        followedFrontiers.set(event.frontierBefore);
    }

    @Override
    public void commit() {
        uncommittedDeltas.forEach((frontier, delta) -> store.put(createDeltaKey(frontier), delta));
        uncommittedDeltas.clear();
    }

    @Override
    public void rollback(IntPredicate isRemovedFrontier) {
        uncommittedDeltas.keySet().forEach(followedFrontiers::clear);
        uncommittedDeltas.clear();
        states.removeIf(isRemovedFrontier);
        resolvedStates.removeIf(isRemovedFrontier);
    }

    @Override
    public void cancelPreparation() {
        if (slicer != null) {
            slicer.cancelResolution();
        }
    }

    private RoomState getStateAfter(int eventIndex) {
        return getState(FrontierTable.getSingleton(eventIndex));
    }

    private boolean isRebuildable(int frontier) {
        return frontier == StateGraph.EMPTY_FRONTIER
                || FrontierTable.isSingleton(frontier)
                || followedFrontiers.get(frontier);
    }

    /** {@code frontiers} is a chain of bases, newest first. */
    private RoomState applyDeltas(RoomState base, IntList frontiers) {
        RoomState state = base;
        for (int end = frontiers.size(); end > 0; end -= MAX_DELTAS_PER_BATCH) {
            state = applyDeltaBatch(state, frontiers.subList(Math.max(0, end - MAX_DELTAS_PER_BATCH), end));
        }
        return state;
    }

    private RoomState applyDeltaBatch(RoomState base, IntList frontiers) {
        IntOpenHashSet toggled = new IntOpenHashSet();
        IntConsumer toggleEvent = index -> {
            work.addOperations(1, 40);
            if (!toggled.add(index)) {
                toggled.remove(index);
            }
        };
        frontiers.forEach(frontier -> visitDelta(frontier, toggleEvent));
        IntArrayList eventIndexes = new IntArrayList(toggled.size());
        IntArrayList markNumbers = new IntArrayList();
        toggled.forEach(
                (IntConsumer) value -> (value < 0 ? markNumbers : eventIndexes).add(value < 0 ? ~value : value));
        return base.toggleEvents(eventIndexes, graph).replaceMarks(base.marks.toggleMarks(markNumbers));
    }

    /**
     * Visits the events that are in exactly one of the states of {@code frontier} and of its base, and the complements of
     * the {@linkplain EventMarks#listDifferences mark numbers} that are.
     */
    private void visitDelta(int frontier, IntConsumer visitor) {
        if (FrontierTable.isSingleton(frontier)) {
            int index = FrontierTable.getSingletonElement(frontier);
            visitor.accept(index);
            if (graph.getReplacedIndex(index) != AuthGraph.NONE) {
                visitor.accept(graph.getReplacedIndex(index));
            }
            return;
        }
        byte[] delta = uncommittedDeltas.get(frontier);
        if (delta == null) {
            work.addOperations(1, 2000);
            delta = requireNonNull(store.get(createDeltaKey(frontier)), "a committed state delta is missing");
        }
        ByteReader reader = new ByteReader(delta);
        if (graph.isRanked()) {
            readAscending(reader.readSection(), markNumber -> visitor.accept(~markNumber));
        }
        readAscending(reader, visitor);
    }

    private static void writeAscending(IntArrayList values, ByteWriter writer) {
        for (int i = 0; i < values.size(); i++) {
            writer.writeVarint(values.getInt(i) - (i == 0 ? 0 : values.getInt(i - 1)));
        }
    }

    private static void readAscending(ByteReader reader, IntConsumer visitor) {
        int value = 0;
        while (reader.getRemaining() > 0) {
            value += reader.readVarint();
            visitor.accept(value);
        }
    }

    private byte[] createDeltaKey(int frontier) {
        return Table.STATE_DELTAS.createKey(roomNumber, frontier);
    }
}
