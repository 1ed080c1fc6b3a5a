package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.dunmore.weft.core.auth.LevelChange;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.state.ReplayEvent.Promotion;
import org.dunmore.weft.core.state.ReplayEvent.Restriction;
import org.dunmore.weft.core.state.ReplayEvent.Uses;
import org.dunmore.weft.core.state.Restrictions.Subject;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ReplayEvent}s of one room. The resolutions of a heal replay nearly the same region, and each sweeps it many
 * times, so they derive each fact once. Beyond its size limit the cache derives a fact at each use.
 */
final class ReplayCache {
    private static final int PAGE_SHIFT = 8;
    private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

    /** Covers the fields of fixed size of an event, with its {@link CompactPast}. */
    private static final int EVENT_BYTES = 200;

    private static final int ENTRY_BYTES = 120;
    private static final int RESTRICTION_BYTES = 28;
    private static final Restriction[] NO_RESTRICTIONS = {};

    final LevelCache levels;

    private final AuthGraph graph;
    private final FrontierTable table;
    private final CausalOrder causalOrder;
    private final WorkCounter work;
    private final long maxBytes;
    private final Map<Right, Right> rights = new HashMap<>();
    private final Map<UsesKey, Uses> sharedUses = new HashMap<>();
    private @Nullable ReplayEvent[] @Nullable [] pages = new ReplayEvent[0][];
    private long byteCount;
    private long passCount;

    private record UsesKey(List<Right> memberships, List<Right> senderLevels, List<Right> ranks, long need) {}

    ReplayCache(AuthGraph graph, FrontierTable table, CausalOrder causalOrder, WorkCounter work, long maxBytes) {
        this.graph = graph;
        this.table = table;
        this.causalOrder = causalOrder;
        this.work = work;
        this.maxBytes = maxBytes;
        levels = new LevelCache(graph, work);
        byteCount = Math.min(maxBytes, LevelCache.MAX_BYTES);
    }

    int getByteCount() {
        return (int) Math.min(byteCount, Integer.MAX_VALUE);
    }

    /** Returns a positive number that no {@link Right} of this cache holds. */
    long createPassId() {
        return ++passCount;
    }

    ReplayEvent getEvent(int index) {
        ReplayEvent event = findCachedEvent(index);
        return event != null ? event : loadEvent(index);
    }

    @Nullable
    ReplayEvent findCachedEvent(int index) {
        @Nullable ReplayEvent[] page = index >>> PAGE_SHIFT < pages.length ? pages[index >>> PAGE_SHIFT] : null;
        return page == null ? null : page[index & PAGE_MASK];
    }

    /** Derives the facts that most sweeps need. In causal order, each past follows from those before it. */
    void prepareEvent(int index, IntFunction<RoomState> statesAfter) {
        ReplayEvent event = findCachedEvent(index);
        if (event != null && event.uses == null && !isFull()) {
            getPast(event);
            getUses(event);
            getRestrictions(event);
            getCanceledBefore(event, statesAfter);
        }
    }

    boolean isFull() {
        return byteCount == maxBytes;
    }

    CompactPast getPast(ReplayEvent event) {
        return event.past != null ? event.past : derivePast(event);
    }

    boolean isAncestor(int ancestor, int descendant) {
        return ancestor < descendant && getPast(getEvent(descendant)).contains(ancestor);
    }

    Uses getUses(ReplayEvent event) {
        return event.uses != null ? event.uses : deriveUses(event);
    }

    Restriction[] getRestrictions(ReplayEvent event) {
        return event.restrictions != null ? event.restrictions : deriveRestrictions(event);
    }

    boolean hasDemotion(ReplayEvent event) {
        for (Restriction restriction : getRestrictions(event)) {
            if (restriction.right().subject == Subject.SENDER_LEVEL) {
                return true;
            }
        }
        return false;
    }

    /** Returns the events that are canceled in the state before {@code event}. */
    PersistentBitSet getCanceledBefore(ReplayEvent event, IntFunction<RoomState> statesAfter) {
        ReplayEvent start = event.chainStart;
        if (start.canceledBefore != null) {
            return start.canceledBefore;
        }
        PersistentBitSet canceled = statesAfter.apply(event.index).marks.canceled();
        ReplayEvent parent = findNewestParent(start);
        if (reserveBytes(canceled.countUnsharedBytes(parent == null ? null : parent.chainStart.canceledBefore))) {
            start.canceledBefore = canceled;
        }
        return canceled;
    }

    /** Returns the promotions of users with a member event by the power levels {@code event}. */
    Promotion[] getPromotions(ReplayEvent event, IntFunction<RoomState> statesAfter) {
        if (event.promotions != null) {
            return event.promotions;
        }
        List<Promotion> list = new ArrayList<>();
        for (LevelChange change : Restrictions.listLevelChanges(event.event, work)) {
            boolean isPromotion = change.scope() == LevelChange.Scope.USER && change.newLevel() > change.oldLevel();
            StateKey user = isPromotion ? graph.keys.findUser(change.name()) : null;
            StateEvent member =
                    user == null ? null : statesAfter.apply(event.index).getByKeyIndex(user.index());
            if (member != null) {
                list.add(new Promotion(member.index, change.newLevel()));
            }
        }
        Promotion[] promotions = list.toArray(new Promotion[0]);
        if (reserveBytes(RESTRICTION_BYTES * (promotions.length + 1L))) {
            event.promotions = promotions;
        }
        work.finishStep(1, 500);
        return promotions;
    }

    /** Applies the authorization rules to {@code event}, which reads {@code readIndexes} by role. */
    boolean isAuthorized(ReplayEvent event, int[] readIndexes) {
        if (!Arrays.equals(readIndexes, event.lastReadIndexes)) {
            event.wasAuthorized = graph.isAuthorized(event.event, (_, _, role) -> readIndexes[role]);
            event.lastReadIndexes = readIndexes.clone();
            work.addOperations(1, 1000);
        }
        return event.wasAuthorized;
    }

    private ReplayEvent loadEvent(int index) {
        ReplayEvent event = new ReplayEvent(graph, table, index);
        work.addOperations(1, 500);
        int parentBytes = event.parentIndexes == null ? 0 : Integer.BYTES * event.parentIndexes.length;
        if (reserveBytes((long) EVENT_BYTES + parentBytes + StateCaches.estimateBytes(event.event))) {
            pages = ObjectArrays.grow(pages, (index >>> PAGE_SHIFT) + 1);
            @Nullable ReplayEvent[] page = pages[index >>> PAGE_SHIFT];
            if (page == null) {
                page = new ReplayEvent[PAGE_MASK + 1];
                pages[index >>> PAGE_SHIFT] = page;
            }
            page[index & PAGE_MASK] = event;
        }
        ReplayEvent parent = findNewestParent(event);
        if (parent != null && FrontierTable.isSingleton(event.event.frontierBefore)) {
            event.chainStart = parent.chainStart;
        }
        return event;
    }

    private CompactPast derivePast(ReplayEvent event) {
        int wordIndex = event.index >>> 6;
        ReplayEvent parent = findNewestParent(event);
        CompactPast parentPast = parent == null ? null : parent.past;
        if (parent != null
                && parentPast != null
                && parentPast.lastWordIndex() == wordIndex
                && FrontierTable.isSingleton(event.event.frontierBefore)) {
            event.past = new CompactPast(
                    parentPast.prefix(),
                    wordIndex,
                    parentPast.previousWord(),
                    parentPast.lastWord() | 1L << parent.index);
            return event.past;
        }
        PersistentBitSet ancestors = causalOrder.getPast(event.index);
        PersistentBitSet parentPrefix = parentPast == null ? null : parentPast.prefix();
        PersistentBitSet prefix =
                parentPrefix != null && ancestors.countEqualWords(parentPrefix, wordIndex - 1) >= wordIndex - 1
                        ? parentPrefix
                        : ancestors;
        CompactPast past = new CompactPast(
                prefix, wordIndex, wordIndex == 0 ? 0 : ancestors.getWord(wordIndex - 1), ancestors.getWord(wordIndex));
        work.addOperations(graph.size() / 512 + 50, 2);
        if (reserveBytes(prefix.countUnsharedBytes(parentPrefix))) {
            event.past = past;
        }
        return past;
    }

    private Uses deriveUses(ReplayEvent replayed) {
        StateEvent event = replayed.event;
        UsesKey key = new UsesKey(
                listRights(visitor -> Restrictions.visitMembershipUses(event, visitor)),
                listRights(visitor -> Restrictions.visitSenderUses(event, visitor)),
                listRights(visitor -> Restrictions.visitRankUses(event, visitor)),
                Restrictions.computeNeed(event));
        work.addOperations(1, 1000);
        Uses uses = sharedUses.get(key);
        if (uses == null) {
            uses = new Uses(
                    key.memberships.toArray(Right[]::new),
                    key.senderLevels.toArray(Right[]::new),
                    key.ranks.toArray(Right[]::new),
                    key.need);
            if (!reserveBytes(3L * ENTRY_BYTES)) {
                return uses;
            }
            sharedUses.put(key, uses);
        }
        replayed.uses = uses;
        return uses;
    }

    private List<Right> listRights(Consumer<Restrictions.UseVisitor> source) {
        List<Right> used = new ArrayList<>(2);
        source.accept((subject, name) -> used.add(internRight(subject, name)));
        return used;
    }

    private Restriction[] deriveRestrictions(ReplayEvent event) {
        List<Restriction> list = new ArrayList<>();
        Restrictions.visitRestrictions(
                event.event,
                work,
                (subject, name, value) -> list.add(new Restriction(internRight(subject, name), value)));
        work.addOperations(list.size(), 100);
        Restriction[] restrictions = list.toArray(NO_RESTRICTIONS);
        if (reserveBytes((long) RESTRICTION_BYTES * restrictions.length)) {
            event.restrictions = restrictions;
        }
        return restrictions;
    }

    private Right internRight(Subject subject, String name) {
        Right right = new Right(subject, name);
        Right interned = rights.get(right);
        if (interned == null && reserveBytes((long) ENTRY_BYTES + name.length())) {
            rights.put(right, right);
        }
        return interned != null ? interned : right;
    }

    private @Nullable ReplayEvent findNewestParent(ReplayEvent event) {
        return event.parentIndexes == null || event.parentIndexes.length == 0
                ? null
                : findCachedEvent(event.parentIndexes[0]);
    }

    /** After one refusal all requests fail, so that nothing retains what was refused. */
    private boolean reserveBytes(long requestedBytes) {
        byteCount = Math.min(maxBytes, byteCount + requestedBytes);
        return !isFull();
    }
}
