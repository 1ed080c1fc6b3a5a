package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.POWER_LEVELS_ROLE;
import static org.dunmore.weft.core.state.AuthGraph.ROLE_COUNT;
import static org.dunmore.weft.core.state.AuthGraph.SENDER_ROLE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.LevelChange;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.state.Restrictions.Subject;
import org.jspecify.annotations.Nullable;

/** Decides which events of one region are canceled, in rounds of descending rank (docs/resolution.md). Sets are by slot. */
final class RankedReplay {
    /** Keeps the sweeps few, however many ranks there are. The last round takes all pending events. */
    private static final int MAX_ROUNDS = 8;

    /** Limits the trials with active events in a round. The second decides a cycle of which a kept sweep canceled a part. */
    private static final int MAX_ACTIVE_TRIALS = 2;

    private final AuthGraph graph;
    private final ReplayRegion region;
    private final CausalOrder causalOrder;
    private final EventMarks inputMarks;
    private final IntFunction<RoomState> statesAfter;
    private final WinnerSelector winnerSelector;
    private final WorkCounter work;
    private final BitSet effective = new BitSet();

    /** The effective events, and those of fixed keys. No sweep cancels them. */
    private final BitSet protectedEvents = new BitSet();

    interface WinnerSelector {
        /** Returns the index of the event that would win {@code keyIndex} with {@code verdicts}, or NONE. */
        int selectWinner(int keyIndex, Verdicts verdicts);
    }

    RankedReplay(
            AuthGraph graph,
            ReplayRegion region,
            CausalOrder causalOrder,
            EventMarks inputMarks,
            IntFunction<RoomState> statesAfter,
            WinnerSelector winnerSelector,
            WorkCounter work) {
        this.graph = graph;
        this.region = region;
        this.causalOrder = causalOrder;
        this.inputMarks = inputMarks;
        this.statesAfter = statesAfter;
        this.winnerSelector = winnerSelector;
        this.work = work;
    }

    Verdicts replayEvents(BitSet fixedEvents) {
        protectedEvents.or(fixedEvents);
        Verdicts verdicts = new Verdicts(graph, region, inputMarks.canceled());
        BitSet pending = new BitSet();
        for (int slot = 0; slot < region.size(); slot++) {
            if (Restrictions.isRestricting(region.getEvent(slot))) {
                pending.set(slot);
            }
        }
        for (int round = 1; !pending.isEmpty(); round++) {
            long roundRank = pending.stream().mapToLong(verdicts::getRank).max().orElseThrow();
            verdicts = replayRound(verdicts, pending, roundRank, round < MAX_ROUNDS ? roundRank : Long.MIN_VALUE);
            pending.andNot(effective);
            pending.andNot(verdicts.canceled);
        }
        return verdicts;
    }

    private Verdicts replayRound(Verdicts before, BitSet pending, long roundRank, long minRank) {
        BitSet batch = before.selectLiveEvents(pending, minRank);
        Verdicts verdicts = before;
        BitSet remainder = batch;
        for (int trialCount = 0; trialCount < MAX_ACTIVE_TRIALS; trialCount++) {
            Verdicts trial = new Sweep(verdicts, remainder, remainder, roundRank).sweepRegion();
            makeEffective(trial.selectLiveEvents(remainder, minRank));
            BitSet undecided = selectRemainder(verdicts, batch, minRank);
            if (undecided.isEmpty()) {
                return trial;
            }
            verdicts = applyEffectiveEvents(verdicts, roundRank);
            remainder = selectRemainder(verdicts, batch, minRank);
            if (remainder.isEmpty()) {
                return verdicts;
            }
            if (remainder.equals(undecided)) {
                break;
            }
        }
        // A fork under lost levels may have canceled its witness in the first trial. It cancels none in this one.
        Verdicts trial = new Sweep(verdicts, remainder, new BitSet(), roundRank).sweepRegion();
        makeEffective(trial.selectLiveEvents(remainder, minRank));
        verdicts = applyEffectiveEvents(verdicts, roundRank);
        remainder = selectRemainder(verdicts, batch, minRank);
        makeEffective(remainder);
        return remainder.isEmpty() ? verdicts : applyEffectiveEvents(verdicts, roundRank);
    }

    /** Unlike a trial, this sweep cancels none of the events that it applies, so its verdicts can be kept. */
    private Verdicts applyEffectiveEvents(Verdicts before, long roundRank) {
        return new Sweep(before, effective, effective, roundRank).sweepRegion();
    }

    private BitSet selectRemainder(Verdicts verdicts, BitSet batch, long minRank) {
        BitSet remainder = verdicts.selectLiveEvents(batch, minRank);
        remainder.andNot(effective);
        return remainder;
    }

    private void makeEffective(BitSet slots) {
        effective.or(slots);
        protectedEvents.or(slots);
    }

    /** Applies the effective events and a batch to a copy of the verdicts. */
    private final class Sweep {
        private final Verdicts verdicts;
        private final BitSet active;

        /** The events that count as winning levels and as witnesses. Includes {@link #active}. */
        private final BitSet admitted;

        private final long roundRank;
        private LiveAncestors liveAncestors;

        /** By role: what the event that is being authorized reads. */
        private final int[] readIndexes = new int[ROLE_COUNT];

        private final AuthGraph.AuthSelector readSelector = (_, _, role) -> readIndexes[role];

        /** By slot of a member event: the highest promotion of its user that follows it. Null until it is needed. */
        private long @Nullable [] promotedLevels;

        Sweep(Verdicts before, BitSet batch, BitSet activated, long roundRank) {
            verdicts = new Verdicts(before);
            active = (BitSet) effective.clone();
            active.or(activated);
            admitted = (BitSet) effective.clone();
            admitted.or(batch);
            this.roundRank = roundRank;
            liveAncestors = new LiveAncestors(graph, region, causalOrder, verdicts, work);
        }

        Verdicts sweepRegion() {
            boolean hasLevels = hasEventWithKey(admitted, StateKeyTable.POWER_LEVELS_INDEX);
            // An undecided active event may be a fork that cancels the levels of its witness, and so changes the
            // winner.
            int initialWinner = hasLevels && !active.equals(effective)
                    ? winnerSelector.selectWinner(StateKeyTable.POWER_LEVELS_INDEX, verdicts)
                    : NONE;
            findConflicts(subject -> subject == Subject.SENDER_LEVEL, this::visitRank)
                    .forEach(slot -> verdicts.lowerRank(slot, Restrictions.computeNeed(region.getEvent(slot))));
            findConflicts(_ -> true, this::visitUses).forEach(verdicts.canceled::set);
            int loweringCount = verdicts.loweringCount;
            if (hasLevels) {
                applyWinningLevels(graph.findEvent(initialWinner));
            }
            authorizeEvents();
            if (verdicts.loweringCount > loweringCount) {
                int canceledCount = verdicts.canceled.cardinality();
                findConflicts(subject -> subject != Subject.MEMBERSHIP, this::visitUses)
                        .forEach(verdicts.canceled::set);
                if (verdicts.canceled.cardinality() > canceledCount) {
                    liveAncestors = new LiveAncestors(graph, region, causalOrder, verdicts, work);
                    authorizeEvents();
                }
            }
            return verdicts;
        }

        private void authorizeEvents() {
            boolean hasJoinRules = hasEventWithKey(active, StateKeyTable.JOIN_RULES_INDEX);
            if (hasJoinRules || !verdicts.canceled.isEmpty()) {
                int winner =
                        hasJoinRules ? winnerSelector.selectWinner(StateKeyTable.JOIN_RULES_INDEX, verdicts) : NONE;
                JoinRuleLineage joinRules = new JoinRuleLineage(graph, region, causalOrder, verdicts, active, winner);
                for (int slot = 0; slot < region.size(); slot++) {
                    if (!verdicts.canceled.get(slot)) {
                        authorizeEvent(slot, joinRules);
                    }
                }
                work.addOperations(region.size(), 50);
            }
        }

        private boolean hasEventWithKey(BitSet slots, int keyIndex) {
            return slots.stream().anyMatch(slot -> graph.getKeyIndex(region.getIndex(slot)) == keyIndex);
        }

        /** Ends the rights that no change revokes, such as those from power levels that lost their key. */
        private void applyWinningLevels(@Nullable StateEvent initialWinner) {
            int winner = winnerSelector.selectWinner(StateKeyTable.POWER_LEVELS_INDEX, verdicts);
            if (region.findSlot(winner) == NONE) {
                return;
            }
            LevelLineage lineage = new LevelLineage(graph, region, causalOrder, verdicts, admitted, winner, work);
            // Also canceled events: one under lost levels may itself have canceled its witness in this sweep.
            LevelWitnesses witnesses = new LevelWitnesses(
                    graph,
                    region,
                    causalOrder,
                    verdicts,
                    admitted,
                    graph.getEvent(winner),
                    initialWinner,
                    roundRank,
                    work);
            for (int slot = 0; slot < region.size(); slot++) {
                if (verdicts.canceled.get(slot) || verdicts.getRank(slot) > roundRank) {
                    continue;
                }
                StateEvent event = region.getEvent(slot);
                LevelLineage.WinningLevels levels = lineage.findWinningLevels(event);
                if (levels != null
                        && (!witnesses.lacksWitness(event) || levels.restrictsEvent(verdicts.getRank(slot)))) {
                    verdicts.lowerRank(slot, levels.getSenderLevel());
                    if (!protectedEvents.get(slot) && levels.forbidsEvent()) {
                        verdicts.canceled.set(slot);
                    }
                }
            }
            work.addOperations(region.size(), 100);
        }

        private void visitRank(int slot, Restrictions.Visitor visitor) {
            if (!verdicts.canceled.get(slot) && verdicts.getRank(slot) < roundRank) {
                Restrictions.visitSenderUses(region.getEvent(slot), verdicts.getRank(slot), visitor);
            }
        }

        private void visitUses(int slot, Restrictions.Visitor visitor) {
            if (verdicts.canceled.get(slot) || protectedEvents.get(slot)) {
                return;
            }
            StateEvent event = region.getEvent(slot);
            Restrictions.visitMembershipUses(event, visitor);
            if (verdicts.getRank(slot) < roundRank && !Restrictions.isOwnMembership(event)) {
                Restrictions.visitSenderUses(event, Restrictions.computeNeed(event), visitor);
                Restrictions.visitRankUses(event, verdicts.getRank(slot), visitor);
            }
        }

        /** Returns the slots of the events whose uses conflict with a selected restriction of an active event. */
        private IntStream findConflicts(Predicate<Subject> isSelected, ConflictSearch.UseSource useSource) {
            ConflictSearch search = new ConflictSearch(
                    region,
                    causalOrder,
                    inputMarks.everCanceled(),
                    index -> statesAfter.apply(index).marks.canceled(),
                    useSource,
                    work);
            for (int slot = active.nextSetBit(0); slot >= 0; slot = active.nextSetBit(slot + 1)) {
                StateEvent event = region.getEvent(slot);
                Restrictions.visitRestrictions(event, work, (subject, name, value) -> {
                    if (isSelected.test(subject)) {
                        search.addRestriction(event.index, subject, name, value);
                    }
                });
            }
            return search.findConflicts().stream().map(region::findSlot);
        }

        private void authorizeEvent(int slot, JoinRuleLineage joinRules) {
            StateEvent event = region.getEvent(slot);
            boolean isSenderAmbiguous = false;
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = graph.getAuthIndex(event.index, role);
                int authSlot = region.findSlot(authIndex);
                readIndexes[role] = authSlot != NONE && verdicts.canceled.get(authSlot)
                        ? liveAncestors.findReplacement(slot, authIndex)
                        : authIndex;
                if (readIndexes[role] == LiveAncestors.AMBIGUOUS) {
                    readIndexes[role] = verdicts.skipCanceledEvents(authIndex);
                    isSenderAmbiguous |= role == SENDER_ROLE;
                }
            }
            int levels = readIndexes[POWER_LEVELS_ROLE];
            if (levels != graph.getAuthIndex(event.index, POWER_LEVELS_ROLE)) {
                verdicts.lowerRank(slot, graph.getPowerLevels(levels).getUserLevel(event.change.sender()));
            }
            if (!protectedEvents.get(slot) && isRejected(slot, isSenderAmbiguous, joinRules)) {
                verdicts.canceled.set(slot);
            }
        }

        private boolean isRejected(int slot, boolean isSenderAmbiguous, JoinRuleLineage joinRules) {
            StateEvent event = region.getEvent(slot);
            if (isSenderAmbiguous || !graph.isAuthorized(event, readSelector)) {
                return findStanding(slot) <= roundRank;
            }
            Membership membership = StateEvent.getMembershipOrNone(graph.findEvent(readIndexes[SENDER_ROLE]));
            return (event.getMembership() == Membership.JOIN || event.getMembership() == Membership.KNOCK)
                    && membership != Membership.JOIN
                    && joinRules.excludesEntry(event, membership)
                    && findStanding(slot) < roundRank;
        }

        /** Returns the level that protects a join from lower users, who could otherwise remove its user indirectly. */
        private long findStanding(int slot) {
            if (region.getEvent(slot).getMembership() != Membership.JOIN) {
                return Long.MIN_VALUE;
            }
            if (promotedLevels == null) {
                promotedLevels = computePromotedLevels();
            }
            StateEvent member = graph.findEvent(readIndexes[SENDER_ROLE]);
            boolean wasRemoved = member != null && member.isPowerEvent();
            return Math.max(promotedLevels[slot], wasRemoved ? Long.MIN_VALUE : verdicts.getRank(slot));
        }

        private long[] computePromotedLevels() {
            long[] levels = new long[region.size()];
            Arrays.fill(levels, Long.MIN_VALUE);
            effective.stream().forEach(slot -> addPromotions(region.getEvent(slot), levels));
            for (int slot = region.size() - 1; slot >= 0; slot--) {
                raiseLevel(levels, region.getEvent(slot).getReplacedEvent(), levels[slot]);
            }
            return levels;
        }

        private void addPromotions(StateEvent event, long[] levels) {
            for (LevelChange change : Restrictions.listLevelChanges(event, work)) {
                boolean isPromotion = change.scope() == LevelChange.Scope.USER && change.newLevel() > change.oldLevel();
                StateKey user =
                        isPromotion && change.newLevel() >= roundRank ? graph.keys.findUser(change.name()) : null;
                if (user != null) {
                    raiseLevel(levels, statesAfter.apply(event.index).getByKeyIndex(user.index()), change.newLevel());
                }
            }
        }

        private void raiseLevel(long[] levels, @Nullable StateEvent event, long level) {
            int slot = region.findSlot(AuthGraph.getIndex(event));
            if (slot != NONE) {
                levels[slot] = Math.max(levels[slot], level);
            }
        }
    }
}
