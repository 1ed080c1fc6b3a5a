package org.dunmore.weft.server.client.push;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the rules of many users on a range of a room's log. It parses each event once, and tests each distinct
 * condition once on it. Events are named by their offsets in the range. A redaction of one makes the batch invalid.
 */
public final class EventBatch {
    /** Bounds one evaluation to a few milliseconds. It is divided by {@link RoomRules#getCostFactor}. */
    private static final int MAX_EVALUATED_BYTES = 512 << 10;

    /** In bytes of content. The parsed events take several times as much. */
    private static final int MAX_RETAINED_BYTES = 1 << 20;

    private static final int EVENT_OVERHEAD_BYTES = 128;
    private static final int RESULT_BYTES = 128;

    /** A keyword is tested on fewer events without the index. */
    private static final int MIN_INDEXED_EVENTS = 64;

    private final RoomView view;
    private final LocalNames names;
    private final int startPosition;
    private final Int2IntMap sizesByOffset = new Int2IntOpenHashMap(1);
    private final BitSet readOffsets = new BitSet(0);

    /** The events that clients get unredacted. */
    private final Int2ObjectMap<PushEvent> eventsByOffset = new Int2ObjectOpenHashMap<>(1);

    private final BitSet shownOffsets = new BitSet(0);

    /** The events that a user has sent or may be named in, whose outcome can differ from that of others with the same rules. */
    private final Map<String, BitSet> personalOffsetsByUserId = new HashMap<>(2);

    /** {@link PushRule} interns its conditions. */
    private final IdentityHashMap<PushCondition, Result> resultsByCondition = new IdentityHashMap<>();

    private @Nullable BigramIndex bodyIndex;
    private int eventBytes;

    /** {@code notifications} includes the highlights. */
    public record Outcomes(BitSet notifications, BitSet highlights) {
        private void addOffsets(PushRules.Outcome outcome, BitSet offsets) {
            if (outcome != PushRules.Outcome.NONE) {
                notifications.or(offsets);
            }
            if (outcome == PushRules.Outcome.HIGHLIGHT) {
                highlights.or(offsets);
            }
        }
    }

    private static final class Result {
        final BitSet testedOffsets = new BitSet(0);
        final BitSet matchingOffsets = new BitSet(0);
        int testedCount;
    }

    public EventBatch(RoomView view, LocalNames names, int startPosition) {
        this.view = view;
        this.names = names;
        this.startPosition = startPosition;
    }

    /** Returns whether the caller should replace this batch, to bound its memory. */
    public boolean isFull() {
        return eventBytes + RESULT_BYTES * resultsByCondition.size() > MAX_RETAINED_BYTES;
    }

    /**
     * Reads the last of {@code offsets}: at least one, and as many as one evaluation of {@code rules} may take. Returns the
     * offset from which on all of them are read.
     */
    public int readEvents(BitSet offsets, RoomRules rules) {
        int maxBytes = MAX_EVALUATED_BYTES / rules.getCostFactor();
        BitSet missingOffsets = (BitSet) offsets.clone();
        missingOffsets.andNot(readOffsets);
        if (missingOffsets.isEmpty() && eventBytes <= maxBytes) {
            return 0;
        }
        int byteCount = 0;
        for (int offset = offsets.length() - 1; offset >= 0; offset = offsets.previousSetBit(offset - 1)) {
            if (byteCount > maxBytes) {
                return offset + 1;
            }
            byteCount += readOffsets.get(offset) ? sizesByOffset.get(offset) : readEvent(offset);
        }
        return 0;
    }

    /** Reads the event at {@code offset}, and returns whether rules with {@code costFactor} can be evaluated on a further one. */
    public boolean addEvent(int offset, int costFactor) {
        var _ = readEvent(offset);
        return eventBytes <= MAX_EVALUATED_BYTES / costFactor;
    }

    /** Returns the outcomes for {@code userId} of {@code offsets}, all of which have been read. Own events have none. */
    public Outcomes evaluateRules(RoomRules rules, String userId, BitSet offsets) {
        Outcomes outcomes = new Outcomes(new BitSet(offsets.length()), new BitSet(0));
        BitSet undecided = (BitSet) offsets.clone();
        undecided.and(shownOffsets);
        BitSet personal = rules.hasOwnUserCondition() ? shownOffsets : personalOffsetsByUserId.get(userId);
        BitSet matches = new BitSet(offsets.length());
        if (personal != null) {
            matches.or(undecided);
            matches.and(personal);
            matches.stream().forEach(offset -> {
                PushEvent event = eventsByOffset.get(offset);
                PushRules.Outcome outcome = event.getSender().equals(userId)
                        ? PushRules.Outcome.NONE
                        : rules.evaluateRules(event, userId).outcome();
                outcomes.notifications.set(offset, outcome != PushRules.Outcome.NONE);
                outcomes.highlights.set(offset, outcome == PushRules.Outcome.HIGHLIGHT);
            });
            undecided.andNot(personal);
        }
        for (PushRule rule : rules.getImpersonalRules()) {
            if (undecided.isEmpty()) {
                break;
            }
            if (rules.getCostFactor() == 1 && !mayMatch(rule, undecided)) {
                continue;
            }
            matches.clear();
            matches.or(undecided);
            for (int index = 0; index < rule.conditions().size() && !matches.isEmpty(); index++) {
                retainMatches(rule.conditions().get(index), matches);
            }
            if (!matches.isEmpty()) {
                outcomes.addOffsets(rule.actions().outcome(), matches);
                undecided.andNot(matches);
            }
        }
        return outcomes;
    }

    /** Returns the event's share of {@link #eventBytes}. */
    private int readEvent(int offset) {
        ShownEvent shown = PushEvent.findShownEvent(view, startPosition + offset);
        int size = EVENT_OVERHEAD_BYTES;
        if (shown != null) {
            EventBody body = shown.localBody();
            size += body.content().length;
            PushEvent event = PushEvent.fromEvent(view, view.getRoom().getEvent(startPosition + offset), body);
            eventsByOffset.put(offset, event);
            shownOffsets.set(offset);
            addPersonalOffset(body.sender(), offset);
            if (body.stateKey() != null || names.mayMention(body.content())) {
                PushRules.streamNamedUsers(event, names).forEach(userId -> addPersonalOffset(userId, offset));
            }
        }
        readOffsets.set(offset);
        sizesByOffset.put(offset, size);
        eventBytes += size;
        return size;
    }

    private void addPersonalOffset(String userId, int offset) {
        personalOffsetsByUserId.computeIfAbsent(userId, _ -> new BitSet(0)).set(offset);
    }

    /** Tests the first condition of a cheap rule on all events, so that later users skip most rules without a copy of a set. */
    private boolean mayMatch(PushRule rule, BitSet offsets) {
        PushCondition condition =
                rule.conditions().isEmpty() ? null : rule.conditions().getFirst();
        if (condition == null || condition instanceof PushCondition.MemberCount) {
            return true;
        }
        Result result = getResult(condition);
        if (result.testedCount < eventsByOffset.size()) {
            retainMatches(condition, (BitSet) shownOffsets.clone());
        }
        return result.matchingOffsets.intersects(offsets);
    }

    private Result getResult(PushCondition condition) {
        Result result = resultsByCondition.get(condition);
        if (result == null) {
            result = new Result();
            resultsByCondition.put(condition, result);
        }
        return result;
    }

    /** Removes the events that fail {@code condition} from {@code offsets}, which is not empty. */
    private void retainMatches(PushCondition condition, BitSet offsets) {
        if (condition instanceof PushCondition.MemberCount) {
            // The result is the same for all events, and can change during the life of the batch.
            if (!condition.matchesEvent(eventsByOffset.get(offsets.nextSetBit(0)), null)) {
                offsets.clear();
            }
            return;
        }
        Result result = getResult(condition);
        if (result.testedCount == eventsByOffset.size()) {
            offsets.and(result.matchingOffsets);
            return;
        }
        BitSet untested = (BitSet) offsets.clone();
        untested.andNot(result.testedOffsets);
        if (!untested.isEmpty()) {
            int untestedCount = untested.cardinality();
            result.testedOffsets.or(untested);
            result.testedCount += untestedCount;
            if (condition instanceof PushCondition.Matches matches
                    && matches.matchesWords()
                    && untestedCount >= MIN_INDEXED_EVENTS) {
                indexBodies().retainCandidates(matches.glob(), untested);
            }
            for (int offset = untested.nextSetBit(0); offset >= 0; offset = untested.nextSetBit(offset + 1)) {
                if (condition.matchesEvent(eventsByOffset.get(offset), null)) {
                    result.matchingOffsets.set(offset);
                }
            }
        }
        offsets.and(result.matchingOffsets);
    }

    private BigramIndex indexBodies() {
        BigramIndex index = bodyIndex == null ? new BigramIndex() : bodyIndex;
        bodyIndex = index;
        if (!index.getIndexedNumbers().equals(shownOffsets)) {
            for (int offset = shownOffsets.length() - 1;
                    offset >= 0;
                    offset = shownOffsets.previousSetBit(offset - 1)) {
                if (!index.getIndexedNumbers().get(offset)) {
                    index.addText(offset, eventsByOffset.get(offset).getLowerCaseBody());
                }
            }
        }
        return index;
    }
}
