package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Derives the resolution of a frontier from that of any other, in slices.
 *
 * <p>It runs the queue of docs/spec/registers.md on the added operations only. All others keep their decisions, which take effect
 * at their ranks. Whenever a decision appears or disappears, the operations that read it at a later rank enter the queue again.
 */
public final class ResolutionUpdate {
    private final RegisterGraph graph;
    private final Operations operations;
    private final Resolution base;
    private final PersistentBitSet events;
    private final ResolutionEditor editor;

    /** The events that are in only one of the frontiers, and that have not been added or removed yet. */
    private final IntArrayList changedEvents;

    private final Deque<Notice> notices = new ArrayDeque<>();

    /** Writes of entries that may have begun or ceased to stand, which concerns those who read them as a target's level or a threshold. */
    private final Deque<Notice> changedBases = new ArrayDeque<>();

    private final PriorityQueue<Item> queue;
    private final IntSet queuedOperations = new IntOpenHashSet();
    private final Map<Integer, JoinClaims> claimsByJoin = new HashMap<>();

    /** By register. */
    private final Int2ObjectLinkedOpenHashMap<IntList> changedWrites = new Int2ObjectLinkedOpenHashMap<>();

    /** By list of readers: the index from which on they have had a notice with that effect. */
    private final Map<Effect, Int2IntMap> noticeStarts = new EnumMap<>(Effect.class);

    private final EarlierDecisions latestDecisions = new EarlierDecisions();
    private final Lineages lineages;
    private OperationCheck latestCheck;

    /** What a changed decision can do to its readers. */
    private enum Effect {
        RESTRICTS,
        RELAXES,
        ANY
    }

    /** Concerns the descendants of {@code write} that read it, and with {@code includesConcurrent} its concurrent readers. */
    private record Notice(int write, Effect effect, boolean includesConcurrent) {}

    /** The next {@code rank} of an operation. It differs from {@code ownRank} only if it is a confirmation. */
    private record Item(Rank rank, Rank ownRank) {}

    /** The decisions before a rank. */
    private final class EarlierDecisions implements Decisions {
        /** Null before the first item. */
        @Nullable
        Rank rank;

        @Override
        public boolean includesEvent(int event) {
            return events.contains(event);
        }

        @Override
        public OperationStatus getStatus(int operation) {
            int decision = editor.getDecision(operation);
            boolean isDecided = decision != Rank.NO_DECISION
                    && ((rank != null && rank.compareWithDecision(graph, operation, decision) > 0)
                            || operations.getKind(operation) == OperationKind.LEAVE);
            return isDecided ? Rank.getStatus(decision) : OperationStatus.UNDECIDED;
        }

        @Override
        public int getValidBits(int wordIndex) {
            return editor.getValidBits(wordIndex);
        }
    }

    /** {@code events} are the events of the new frontier and all their ancestors. */
    public ResolutionUpdate(Resolution base, PersistentBitSet events) {
        this.base = base;
        this.events = events;
        graph = base.graph;
        operations = graph.operations;
        editor = new ResolutionEditor(base, events);
        changedEvents = base.events.collectDifferences().addSet(events).toList();
        queue = new PriorityQueue<>((left, right) -> left.rank.compareWith(base.graph, right.rank));
        lineages = new Lineages(graph, latestDecisions);
        latestCheck = new OperationCheck(graph, latestDecisions, lineages, _ -> {});
    }

    public PersistentBitSet getEvents() {
        return events;
    }

    /** Does a small part of the work. Returns false if none was left. */
    public boolean runStep() {
        if (!changedEvents.isEmpty()) {
            toggleEvent(changedEvents.popInt());
        } else if (!notices.isEmpty()) {
            deliverNotice(notices.remove());
        } else if (!changedBases.isEmpty()) {
            notifyBaseReaders(changedBases.removeLast());
        } else if (!queue.isEmpty()) {
            examineItem(queue.remove());
        } else if (!changedWrites.isEmpty()) {
            editor.selectWinner(changedWrites.lastIntKey(), changedWrites.removeLast());
        } else {
            return false;
        }
        return true;
    }

    /** Must be called once, after {@link #runStep} has returned false. */
    public Resolution buildResolution() {
        return editor.buildResolution();
    }

    private void toggleEvent(int event) {
        for (int operation = operations.getFirstOperation(event);
                operation < operations.getFirstOperation(event + 1);
                operation++) {
            reconsiderClaimedJoin(operation);
            if (operations.getKind(operation) == OperationKind.LEAVE) {
                reportValidityChange(operation, Effect.ANY);
            } else if (events.contains(event)) {
                editor.setDecision(operation, Rank.NO_DECISION);
                startOperation(operation);
            } else {
                if (base.getStatus(operation).canBeRival()) {
                    reportValidityChange(operation, Effect.RELAXES);
                }
                editor.setDecision(operation, Rank.VALID_DECISION);
            }
        }
    }

    private void startOperation(int operation) {
        queueNextItem(Rank.createRank(graph, operation, Rank.INITIAL_SOURCE, false), null);
    }

    private void reconsiderOperation(int operation) {
        if (base.events.contains(operations.getEvent(operation)) && queuedOperations.add(operation)) {
            startOperation(operation);
        }
    }

    private void reconsiderClaimedJoin(int operation) {
        int join = operations.findClaimedJoin(operation);
        if (join != NONE
                && !queuedOperations.contains(join)
                && editor.includesOperation(join)
                && latestDecisions.getStatus(join) == OperationStatus.UNDECIDED
                && operations.getInitialLevel(operation)
                        >= Rank.getLevel(operations, join, Rank.getSource(editor.getDecision(join)))) {
            reconsiderOperation(join);
        }
    }

    /** Queues the earliest of {@code ownRank} and the possible confirmations after {@code lastRank}. */
    private void queueNextItem(Rank ownRank, @Nullable Rank lastRank) {
        graph.steps.addSteps(8);
        int operation = ownRank.operation();
        Rank rank = ownRank;
        if (operations.getKind(operation) == OperationKind.JOIN) {
            int confirmer = findHighestConfirmer(
                    operation, write -> lastRank == null || operations.getValue(write) < lastRank.level());
            Rank confirmation = confirmer == NONE ? ownRank : Rank.createRank(graph, operation, confirmer, true);
            rank = confirmation.compareWith(graph, ownRank) <= 0 ? confirmation : ownRank;
            rank = operations.getNextClaim(operation) == NONE
                    ? rank
                    : getClaims(operation).selectEarlierRank(rank);
        }
        queue.add(new Item(rank, ownRank));
        if (rank.compareWithDecision(graph, operation, editor.getDecision(operation)) > 0) {
            retractDecision(operation);
        }
    }

    private JoinClaims getClaims(int join) {
        return claimsByJoin.computeIfAbsent(join, _ -> new JoinClaims(graph, join));
    }

    private int findHighestConfirmer(int join, IntPredicate filter) {
        int highest = NONE;
        for (int write = operations.getNextConfirmer(join); write != NONE; write = operations.getNextConfirmer(write)) {
            graph.steps.addSteps(1);
            if ((highest == NONE || operations.getValue(write) > operations.getValue(highest))
                    && editor.includesOperation(write)
                    && filter.test(write)) {
                highest = write;
            }
        }
        return highest;
    }

    private void examineItem(Item item) {
        Rank rank = item.rank;
        int operation = rank.operation();
        EarlierDecisions decisions = advanceToRank(rank);
        OperationCheck check = decisions.equals(latestDecisions)
                ? latestCheck
                : new OperationCheck(graph, decisions, new Lineages(graph, decisions), _ -> {});
        if (rank.isConfirmation()) {
            int confirmer = findHighestConfirmer(
                    operation,
                    write -> rank.sharesJoinPhase(Rank.createRank(graph, operation, write, true))
                            && decisions.getStatus(write) == OperationStatus.VALID);
            if (confirmer == NONE && !getClaims(operation).examineClaims(rank, check, editor::includesOperation)) {
                queueNextItem(item.ownRank, rank);
                return;
            }
        }
        // An operation that is canceled with this level is canceled with any lower one.
        OperationStatus status = check.checkOperation(operation, rank.level(), true);
        boolean isCanceled = status == OperationStatus.CANCELED
                && (!graph.hasCorrections || check.checkOperation(operation, rank.level()) == OperationStatus.CANCELED);
        int source = rank.isConfirmation() || isCanceled
                ? rank.source()
                : check.createReadings(operation).findLevelSource(operations.getSender(operation), rank);
        if (source != rank.source()) {
            // A promotion that its sender's lower level forbids must not stay undecided, or its target would act on it.
            Rank nextRank = Rank.createRank(graph, operation, source, false);
            status = check.checkOperation(operation, nextRank.level());
            if (status != OperationStatus.CANCELED) {
                queueNextItem(nextRank, rank);
                return;
            }
        }
        if (status == OperationStatus.VALID) {
            status = check.checkInheritedLevels(operation, rank.level());
        }
        int oldDecision = editor.getDecision(operation);
        if (Rank.getStatus(oldDecision) != status || rank.compareWithDecision(graph, operation, oldDecision) != 0) {
            retractDecision(operation);
            if (status.canBeRival()) {
                reportValidityChange(operation, Effect.RESTRICTS);
            }
        }
        editor.setDecision(operation, rank.encodeDecision(status));
        claimsByJoin.remove(operation);
    }

    /** Returns the decisions before {@code rank}. A reconsidered operation can repeat ranks that the queue has passed. */
    private EarlierDecisions advanceToRank(Rank rank) {
        Rank latest = latestDecisions.rank;
        if (latest != null && rank.compareWith(graph, latest) < 0) {
            EarlierDecisions decisions = new EarlierDecisions();
            decisions.rank = rank;
            return decisions;
        }
        if (latest != null && !rank.sharesJoinPhase(latest)) {
            latestCheck = new OperationCheck(graph, latestDecisions, lineages, _ -> {});
        }
        latestDecisions.rank = rank;
        return latestDecisions;
    }

    private void retractDecision(int operation) {
        int decision = editor.getDecision(operation);
        if (decision == Rank.NO_DECISION) {
            return;
        }
        editor.setDecision(operation, Rank.NO_DECISION);
        OperationKind kind = operations.getKind(operation);
        if (kind.canRevoke() || kind.canAdmit() || kind == OperationKind.KNOCK) {
            notices.add(new Notice(operation, Effect.ANY, maySeparateDefault(operation)));
        }
        if (Rank.getStatus(decision).canBeRival()) {
            reportValidityChange(operation, Effect.RELAXES);
        }
    }

    private void reportValidityChange(int write, Effect effect) {
        graph.steps.addSteps(4);
        OperationKind kind = operations.getKind(write);
        for (RegisterField field : RegisterField.ALL) {
            if (kind.writesField(field)) {
                changedWrites
                        .computeIfAbsent(field.getRegister(operations.getSubject(write)), _ -> new IntArrayList(1))
                        .add(write);
            }
        }
        if (kind.canRevoke()) {
            notices.add(new Notice(write, effect, true));
        }
        int join = operations.findConfirmedJoin(write);
        if (join != NONE
                && editor.includesOperation(join)
                && latestDecisions.getStatus(join) == OperationStatus.UNDECIDED) {
            reconsiderOperation(join);
        }
    }

    private void deliverNotice(Notice notice) {
        int subject = operations.getSubject(notice.write);
        OperationKind kind = operations.getKind(notice.write);
        if (kind == OperationKind.THRESHOLD || subject == Subjects.JOIN_RULE || subject == Subjects.USERS_DEFAULT) {
            notifyReaders(Subjects.ROOM, ListKind.READERS, notice);
            return;
        }
        notifyReaders(subject, ListKind.READERS, notice);
        if (kind == OperationKind.LEVEL) {
            notifyReaders(subject, ListKind.TARGET_READERS, notice);
            notifyReaders(graph.subjects.getServer(subject), ListKind.TARGET_READERS, notice);
        }
    }

    private void notifyReaders(int subject, ListKind kind, Notice notice) {
        OperationLists lists = graph.lists;
        Int2IntMap starts = noticeStarts.computeIfAbsent(notice.effect, _ -> new Int2IntOpenHashMap());
        IntPredicate isUnaffected = notice.includesConcurrent
                ? reader -> graph.isAncestor(reader, notice.write)
                : reader -> !graph.isAncestor(notice.write, reader);
        for (int list = lists.getFirstList(subject, kind); list != NONE; list = lists.getNextList(list)) {
            int end = Math.min(starts.getOrDefault(list, Integer.MAX_VALUE), lists.getSize(list));
            if (end == 0 || isUnaffected.test(lists.getOperation(list, end - 1))) {
                continue;
            }
            int start = lists.countPrefix(list, isUnaffected);
            starts.put(list, start);
            for (int index = start; index < end; index++) {
                int reader = lists.getOperation(list, index);
                int event = operations.getEvent(reader);
                // The rest of the chain is in the queue already, or outside the frontier.
                if (!base.events.contains(event) || !events.contains(event)) {
                    break;
                }
                notifyReader(reader, notice.effect);
            }
        }
    }

    private void notifyReader(int reader, Effect effect) {
        reconsiderClaimedJoin(reader);
        int decision = editor.getDecision(reader);
        boolean keepsDecision = (effect == Effect.RESTRICTS && decision == Rank.CANCELED_DECISION)
                || (effect == Effect.RELAXES && decision == Rank.VALID_DECISION);
        boolean canAdmit = operations.getKind(reader).canAdmit();
        boolean isBase = graph.hasCorrections
                ? operations.getKind(reader).writesEntry()
                : operations.getKind(reader) == OperationKind.LEVEL && mayHideDefault(reader);
        if ((keepsDecision && !canAdmit && !isBase) || latestDecisions.getStatus(reader) != OperationStatus.UNDECIDED) {
            return;
        }
        if (!keepsDecision) {
            reconsiderOperation(reader);
        }
        // Whether the reader stands before its decision can change even if that decision does not.
        if (canAdmit) {
            notices.add(new Notice(reader, effect, false));
        } else if (isBase) {
            changedBases.add(
                    new Notice(reader, graph.hasCorrections ? effect : Effect.ANY, maySeparateDefault(reader)));
        }
    }

    private void notifyBaseReaders(Notice notice) {
        int subject = operations.getSubject(notice.write);
        if (graph.hasCorrections
                && (subject == Subjects.USERS_DEFAULT || operations.getKind(notice.write) == OperationKind.THRESHOLD)) {
            deliverNotice(notice);
            return;
        }
        notifyReaders(subject, ListKind.TARGET_READERS, notice);
        if (graph.hasCorrections) {
            notifyReaders(graph.subjects.getServer(subject), ListKind.TARGET_READERS, notice);
        }
    }

    /** Returns false only if the status of {@code write} omits no other write from the reading of a concurrent operation. */
    private boolean maySeparateDefault(int write) {
        if (!graph.hasCorrections || !operations.getKind(write).writesEntry()) {
            return false;
        }
        if (operations.getKind(write) == OperationKind.THRESHOLD) {
            return true;
        }
        OperationLists lists = graph.lists;
        for (int list = lists.getFirstList(Subjects.USERS_DEFAULT, ListKind.VALUES);
                list != NONE;
                list = lists.getNextList(list)) {
            if (graph.isAtOrBefore(write, lists.getOperation(list, lists.getSize(list) - 1))) {
                return true;
            }
        }
        return false;
    }

    /** Returns false only if the default level is below the level of the decision of {@code write} in every reading. */
    private boolean mayHideDefault(int write) {
        long level = Rank.getLevel(operations, write, Rank.getSource(editor.getDecision(write)));
        return level <= 0 || !new FrontierQueries(graph).hasOnlyValues(Subjects.USERS_DEFAULT, value -> value < level);
    }
}
