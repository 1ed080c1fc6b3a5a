package org.dunmore.weft.core.state;

import static org.dunmore.weft.core.state.AuthGraph.NONE;
import static org.dunmore.weft.core.state.AuthGraph.POWER_LEVELS_ROLE;
import static org.dunmore.weft.core.state.AuthGraph.ROLE_COUNT;
import static org.dunmore.weft.core.state.AuthGraph.SENDER_ROLE;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.state.Restrictions.Subject;
import org.jspecify.annotations.Nullable;

/** Decides which events of one region are canceled, in rounds of descending rank (docs/spec/resolution.md). Sets are by slot. */
final class RankedReplay {
    /** Keeps the sweeps few, however many ranks there are. The last round takes all pending events. */
    private static final int MAX_ROUNDS = 8;

    /** Limits the trials with active events in a round. The second decides a cycle of which a kept sweep canceled a part. */
    private static final int MAX_ACTIVE_TRIALS = 2;

    private static final int MAX_CACHED_LINEAGES = 4;

    private final AuthGraph graph;
    private final ReplayRegion region;
    private final ReplayCache cache;
    private final EventMarks inputMarks;
    private final IntFunction<RoomState> statesAfter;
    private final WinnerSelector winnerSelector;
    private final WorkCounter work;
    private final BitSet levelsEvents = new BitSet();
    private final BitSet joinRulesEvents = new BitSet();
    private final BitSet effective = new BitSet();

    /** The effective events, and those of fixed keys. No sweep cancels them. */
    private final BitSet protectedEvents = new BitSet();

    /** By the index of a recent winner of the power levels. */
    private final Int2ObjectLinkedOpenHashMap<WinningLineage> lineages = new Int2ObjectLinkedOpenHashMap<>(0);

    interface WinnerSelector {
        /** Returns the index of the event that would win {@code keyIndex} with {@code verdicts}, or NONE. */
        int selectWinner(int keyIndex, Verdicts verdicts);
    }

    RankedReplay(
            AuthGraph graph,
            ReplayRegion region,
            EventMarks inputMarks,
            IntFunction<RoomState> statesAfter,
            WinnerSelector winnerSelector,
            WorkCounter work) {
        this.graph = graph;
        this.region = region;
        cache = region.cache;
        this.inputMarks = inputMarks;
        this.statesAfter = statesAfter;
        this.winnerSelector = winnerSelector;
        this.work = work;
    }

    Verdicts replayEvents(BitSet fixedEvents) {
        protectedEvents.or(fixedEvents);
        Verdicts verdicts = new Verdicts(region, inputMarks.canceled());
        BitSet pending = new BitSet();
        for (int slot = 0; slot < region.size(); slot++) {
            ReplayEvent event = region.getEvent(slot);
            if (event.isRestricting) {
                pending.set(slot);
            }
            if (event.keyIndex == StateKeyTable.POWER_LEVELS_INDEX) {
                levelsEvents.set(slot);
            } else if (event.keyIndex == StateKeyTable.JOIN_RULES_INDEX) {
                joinRulesEvents.set(slot);
            }
        }
        for (int slot = 0; slot < region.size() && !pending.isEmpty(); slot++) {
            cache.prepareEvent(region.getIndex(slot), statesAfter);
            work.finishStep(1, 20);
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

    private WinningLineage getLineage(int winner) {
        WinningLineage lineage = lineages.getAndMoveToLast(winner);
        if (lineage == null) {
            if (lineages.size() == MAX_CACHED_LINEAGES) {
                lineages.removeFirst();
            }
            lineage = new WinningLineage(graph, region, winner, work);
            lineages.put(winner, lineage);
        }
        return lineage;
    }

    /** Applies the effective events and a batch to a copy of the verdicts. */
    private final class Sweep {
        private final Verdicts verdicts;
        private final BitSet active;

        /** The events that count as winning levels and as witnesses. Includes {@link #active}. */
        private final BitSet admitted;

        private final long roundRank;

        /** By role: what the event that is being authorized reads. */
        private final int[] readIndexes = new int[ROLE_COUNT];

        /** By slot of a member event: the highest promotion of its user that follows it. Null until it is needed. */
        private long @Nullable [] promotedLevels;

        Sweep(Verdicts before, BitSet batch, BitSet activated, long roundRank) {
            verdicts = new Verdicts(before);
            active = (BitSet) effective.clone();
            active.or(activated);
            admitted = (BitSet) effective.clone();
            admitted.or(batch);
            this.roundRank = roundRank;
        }

        Verdicts sweepRegion() {
            boolean hasLevels = admitted.intersects(levelsEvents);
            // An undecided active event may be a fork that cancels the levels of its witness, and so changes the
            // winner.
            int initialWinner = hasLevels && !active.equals(effective)
                    ? winnerSelector.selectWinner(StateKeyTable.POWER_LEVELS_INDEX, verdicts)
                    : NONE;
            BitSet activeLevels = (BitSet) active.clone();
            activeLevels.and(levelsEvents);
            visitConflicts(
                    activeLevels,
                    true,
                    this::visitRank,
                    slot -> verdicts.lowerRank(
                            slot, cache.getUses(region.getEvent(slot)).need()));
            BitSet restricting = (BitSet) active.clone();
            restricting.andNot(verdicts.applied);
            restricting.or(activeLevels);
            visitConflicts(restricting, false, this::visitUses, verdicts.canceled::set);
            verdicts.applied.or(active);
            int loweringCount = verdicts.loweringCount;
            if (hasLevels) {
                applyWinningLevels(initialWinner);
            }
            authorizeEvents();
            if (verdicts.loweringCount > loweringCount) {
                int canceledCount = verdicts.canceled.cardinality();
                visitConflicts(activeLevels, false, this::visitUses, verdicts.canceled::set);
                if (verdicts.canceled.cardinality() > canceledCount) {
                    authorizeEvents();
                }
            }
            return verdicts;
        }

        private void authorizeEvents() {
            boolean hasJoinRules = active.intersects(joinRulesEvents);
            if (hasJoinRules || !verdicts.canceled.isEmpty()) {
                int winner =
                        hasJoinRules ? winnerSelector.selectWinner(StateKeyTable.JOIN_RULES_INDEX, verdicts) : NONE;
                JoinRuleLineage joinRules = new JoinRuleLineage(graph, region, verdicts, active, winner);
                LiveAncestors liveAncestors = new LiveAncestors(region, verdicts, work);
                for (int slot = findLiveSlot(0); slot < region.size(); slot = findLiveSlot(slot + 1)) {
                    authorizeEvent(slot, joinRules, liveAncestors);
                    work.finishStep(1, 80);
                }
            }
        }

        private int findLiveSlot(int startSlot) {
            return verdicts.canceled.nextClearBit(startSlot);
        }

        /** Ends the rights that no change revokes, such as those from power levels that lost their key. */
        private void applyWinningLevels(int initialWinner) {
            int winner = winnerSelector.selectWinner(StateKeyTable.POWER_LEVELS_INDEX, verdicts);
            if (region.findSlot(winner) == NONE) {
                return;
            }
            WinningLineage winning = getLineage(winner);
            LevelLineage lineage = new LevelLineage(graph, region, verdicts, admitted, winning, work);
            // Also canceled events: one under lost levels may itself have canceled its witness in this sweep.
            LevelWitnesses witnesses = new LevelWitnesses(
                    region,
                    verdicts,
                    admitted,
                    winning,
                    initialWinner == NONE ? winning : getLineage(initialWinner),
                    roundRank,
                    work);
            for (int slot = findLiveSlot(0); slot < region.size(); slot = findLiveSlot(slot + 1)) {
                if (verdicts.getRank(slot) > roundRank) {
                    continue;
                }
                work.finishStep(1, 80);
                LevelLineage.WinningLevels levels = lineage.findWinningLevels(slot);
                if (levels != null
                        && (!witnesses.lacksWitness(region.getEvent(slot))
                                || levels.restrictsEvent(verdicts.getRank(slot)))) {
                    verdicts.lowerRank(slot, levels.getSenderLevel());
                    if (!protectedEvents.get(slot) && levels.forbidsEvent()) {
                        verdicts.canceled.set(slot);
                    }
                }
            }
        }

        private void visitRank(int slot, ConflictSearch search) {
            long rank = verdicts.getRank(slot);
            if (rank < roundRank) {
                ReplayEvent event = region.getEvent(slot);
                ReplayEvent.Uses uses = cache.getUses(event);
                if (uses.need() < rank) {
                    search.testUses(event, uses.senderLevels(), rank);
                }
            }
        }

        private void visitUses(int slot, ConflictSearch search) {
            if (protectedEvents.get(slot)) {
                return;
            }
            ReplayEvent event = region.getEvent(slot);
            ReplayEvent.Uses uses = cache.getUses(event);
            search.testUses(event, uses.memberships(), Restrictions.MEMBERSHIP_USE);
            if (verdicts.getRank(slot) < roundRank && !event.isOwnMembership) {
                search.testUses(event, uses.senderLevels(), uses.need());
                search.testUses(event, uses.ranks(), ~verdicts.getRank(slot));
            }
        }

        /** Visits the slots of the live events whose uses conflict with a restriction of the slots {@code restricting}. */
        private void visitConflicts(
                BitSet restricting, boolean onlyDemotions, ConflictSearch.UseSource useSource, IntConsumer visitor) {
            ConflictSearch search = new ConflictSearch(
                    region, inputMarks.everCanceled(), statesAfter, verdicts.canceled, useSource, work);
            for (int slot = restricting.nextSetBit(0); slot >= 0; slot = restricting.nextSetBit(slot + 1)) {
                ReplayEvent event = region.getEvent(slot);
                for (ReplayEvent.Restriction restriction : cache.getRestrictions(event)) {
                    if (!onlyDemotions || restriction.right().subject == Subject.SENDER_LEVEL) {
                        search.addRestriction(event, restriction);
                    }
                }
            }
            BitSet indexes = search.findConflicts();
            for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
                visitor.accept(region.findSlot(index));
            }
        }

        private void authorizeEvent(int slot, JoinRuleLineage joinRules, LiveAncestors liveAncestors) {
            ReplayEvent event = region.getEvent(slot);
            boolean isSenderAmbiguous = false;
            boolean hasReplacement = false;
            for (int role = 0; role < ROLE_COUNT; role++) {
                int authIndex = event.authIndexes[role];
                int authSlot = region.findSlot(authIndex);
                readIndexes[role] = authIndex;
                if (authSlot != NONE && verdicts.canceled.get(authSlot)) {
                    hasReplacement = true;
                    readIndexes[role] = liveAncestors.findReplacement(slot, authIndex);
                    if (readIndexes[role] == LiveAncestors.AMBIGUOUS) {
                        readIndexes[role] = verdicts.skipCanceledEvents(authIndex);
                        isSenderAmbiguous |= role == SENDER_ROLE;
                    }
                }
            }
            int levels = readIndexes[POWER_LEVELS_ROLE];
            if (levels != event.levelsIndex) {
                verdicts.lowerRank(slot, cache.levels.getUserLevel(levels, event.senderIndex));
            }
            if (protectedEvents.get(slot)) {
                return;
            }
            boolean isRejected = isSenderAmbiguous || (hasReplacement && !cache.isAuthorized(event, readIndexes));
            if (isRejected
                    ? findStanding(slot) <= roundRank
                    : isExcluded(event, joinRules) && findStanding(slot) < roundRank) {
                verdicts.canceled.set(slot);
            }
        }

        private boolean isExcluded(ReplayEvent event, JoinRuleLineage joinRules) {
            if (joinRules.isEmpty() || (event.membership != Membership.JOIN && event.membership != Membership.KNOCK)) {
                return false;
            }
            Membership membership = StateEvent.getMembershipOrNone(graph.findEvent(readIndexes[SENDER_ROLE]));
            return membership != Membership.JOIN && joinRules.excludesEntry(event.event, membership);
        }

        /** Returns the level that protects a join from lower users, who could otherwise remove its user indirectly. */
        private long findStanding(int slot) {
            if (region.getEvent(slot).membership != Membership.JOIN) {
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
            for (int slot : region.levelsSlots) {
                if (effective.get(slot)) {
                    for (ReplayEvent.Promotion promotion : cache.getPromotions(region.getEvent(slot), statesAfter)) {
                        if (promotion.level() >= roundRank) {
                            raiseLevel(levels, promotion.memberIndex(), promotion.level());
                        }
                    }
                }
            }
            for (int slot = region.size() - 1; slot >= 0; slot--) {
                if (levels[slot] != Long.MIN_VALUE) {
                    raiseLevel(levels, region.getEvent(slot).replacedIndex, levels[slot]);
                }
            }
            return levels;
        }

        private void raiseLevel(long[] levels, int index, long level) {
            int slot = region.findSlot(index);
            if (slot != NONE) {
                levels[slot] = Math.max(levels[slot], level);
            }
        }
    }
}
