package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.catchup.RangeScheduler;
import org.dunmore.weft.federation.catchup.RangeScheduler.Source;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.InboundRanges.Mode;
import org.dunmore.weft.federation.reconcile.InboundRanges.Response;
import org.dunmore.weft.federation.reconcile.OpenRanges.Range;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.dunmore.weft.federation.wire.Message.RangeAction;
import org.dunmore.weft.federation.wire.Message.RangeEnd;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides a room's gap among the streams that deliver it from other sites, as the {@link RangeScheduler} decides. */
final class RangePlan {
    private static final Logger LOG = LoggerFactory.getLogger(RangePlan.class);

    /** A source is late after this much silence, or after a request has been unanswered for this long. */
    private static final int TIMEOUT_PERIODS = 2;

    /** After this many reassignments, the rest of a range exists only at its first source, if at all. */
    private static final int MAX_REASSIGNMENTS = 2;

    /** A range exceeds its request by a pack that was begun, and by the events that share its last signatures. */
    private static final int MAX_EXCESS_COUNT = 3 * PackSizes.MAX_TARGET_COUNT;

    /** What the plan has asked of one source. Offsets are values of {@link #assignedCount}. */
    private static final class Share {
        /** The offset at its last response. */
        long responseOffset;

        /** The size of its unanswered request, or 0. */
        int requestedCount;

        /** How many of the last events that it owes another source sends too. */
        long relievedCount;

        Share(long responseOffset) {
            this.responseOffset = responseOffset;
        }
    }

    private final LocalRoom local;
    private final InboundStreams streams;
    private final OpenRanges openRanges;
    private final List<Range> ranges;

    private final SequencedMap<InboundStream, Share> sources = new LinkedHashMap<>(0);

    private long assignedCount;
    private boolean anyReassigned;
    private long retriedMillis = Scheduler.DISTANT_PAST;

    RangePlan(LocalRoom local, InboundStreams streams) {
        this.local = local;
        this.streams = streams;
        openRanges = new OpenRanges(local);
        ranges = openRanges.getRanges();
    }

    /** Sends the requests that are due, and returns whether a gap is being divided. */
    boolean updateRanges(long lastStallMillis, long now) {
        updateSources(lastStallMillis, now);
        if (sources.isEmpty() && ranges.isEmpty()) {
            return false;
        }
        List.copyOf(sources.keySet()).forEach(stream -> acceptResponses(stream, now));
        Range formerFirst = getFirstRange();
        openRanges.removeEmptyRanges();
        if (anyReassigned && retriedMillis <= streams.getLastRangeImportMillis()) {
            // A reassigned range may cite the later ranges of its new source.
            retriedMillis = now;
            streams.listStreams().forEach(InboundStream::retryDeferredItems);
        }
        if (formerFirst != null && formerFirst.equals(getFirstRange())) {
            checkFirstRange(formerFirst, lastStallMillis, now);
        }
        removeRedundantSources();
        reassignLostRanges();
        if (sources.isEmpty() || isGapStored()) {
            endPlan();
        } else if (ranges.size() < RangeScheduler.MAX_OPEN_RANGES) {
            relieveLastSource();
            requestNextRange();
        }
        for (InboundStream stream : streams.listStreams()) {
            stream.setAwaitsEarlierRange(openRanges.awaitsOtherSource(stream) && sources.containsKey(stream));
            if (!Objects.equals(formerFirst, getFirstRange())) {
                stream.retryDeferredItems();
            }
        }
        return !sources.isEmpty();
    }

    /** Returns whether a gap is being divided, and too little of it is unassigned for a further source. */
    boolean isGapAssigned() {
        return !sources.isEmpty()
                && listSources().stream().allMatch(source -> source.backlogCount() < getMinRangeCount());
    }

    /** Returns whether the gap is divided between the site of {@code peer} and another. Then a source that fails there is replaced as late. */
    boolean usesLinkBesideOthers(Peer peer) {
        long siteSourceCount = sources.keySet().stream()
                .filter(stream -> stream.link.getPeer().getSite().equals(peer.getSite()))
                .count();
        return siteSourceCount > 0 && siteSourceCount < sources.size();
    }

    private @Nullable Range getFirstRange() {
        return ranges.isEmpty() ? null : ranges.getFirst();
    }

    /** Adds the streams that would send the same gap as another, and removes those that have failed. */
    private void updateSources(long lastStallMillis, long now) {
        for (InboundStream stream : List.copyOf(sources.keySet())) {
            if (isUsable(stream)
                    && stream.ranges.awaitsResponse()
                    && hasTimedOut(stream, Math.max(lastStallMillis, stream.ranges.getRequestMillis()), now)) {
                stream.listener.pauseBacklog();
            }
        }
        List<InboundStream> gapStreams = new ArrayList<>(streams.listRemoteGapStreams());
        for (InboundStream stream : List.copyOf(gapStreams)) {
            if (gapStreams.size() > 1 && !stream.supportsRanges()) {
                gapStreams.remove(stream);
                stream.listener.pauseBacklog();
            }
        }
        sources.keySet().removeIf(stream -> !isUsable(stream));
        for (InboundStream stream : gapStreams.reversed()) {
            if (!sources.containsKey(stream) && (gapStreams.size() > 1 || stream.ranges.getMode() == Mode.BOUNDED)) {
                // Its backlog includes the open ranges.
                long openCount =
                        ranges.stream().mapToLong(openRanges::countEvents).sum();
                sources.putFirst(stream, new Share(assignedCount - openCount));
            }
        }
    }

    private boolean isUsable(InboundStream stream) {
        return streams.isOpen(stream) && stream.ranges.getMode() != Mode.PAUSED;
    }

    private static boolean hasTimedOut(InboundStream stream, long sinceMillis, long now) {
        return now - sinceMillis > TIMEOUT_PERIODS * stream.link.getPeer().getPeriodMillis();
    }

    private void acceptResponses(InboundStream stream, long now) {
        Share share = requireNonNull(sources.get(stream));
        for (Response response : stream.ranges.takeResponses()) {
            RangeEnd message = response.message();
            long addedCount = openRanges.computeAssignedEvents().countMissing(message.end());
            if (response.action() == RangeAction.NEXT) {
                long maxCount = describeSource(stream).deliveredCount() + share.requestedCount + MAX_EXCESS_COUNT;
                if (addedCount > maxCount && sources.size() > 1) {
                    // The other sources would skip these events, and one of them would have to take them all.
                    removeSource(stream);
                    return;
                }
                assignedCount += addedCount;
                ranges.add(new Range(message.end(), assignedCount, stream, now, response.finalDeliveredCount()));
                share.responseOffset = assignedCount;
            } else {
                // The source adds the events that share signatures with the range, and their ancestors.
                if (addedCount >= getMinRangeCount()) {
                    assignedCount += addedCount;
                    ranges.add(new Range(message.end(), assignedCount, stream, now, response.finalDeliveredCount()));
                }
                // A reassigned range delays the source's others, and its backlog excludes all that precede it.
                ranges.stream().filter(range -> range.stream.equals(stream)).forEach(range -> {
                    range.finalDeliveredCount = response.finalDeliveredCount();
                    share.responseOffset = Math.max(share.responseOffset, range.endOffset);
                });
            }
            if (response.action() == RangeAction.NEXT
                    && message.end().isEmpty()
                    && message.backlogCount() > 0
                    && sources.size() > 1) {
                // The backlog consists of forked chains, which cannot be divided, or does not exist.
                removeSource(stream);
                return;
            }
        }
        share.requestedCount = stream.ranges.awaitsResponse() ? share.requestedCount : 0;
        share.relievedCount = stream.ranges.getOwedCount() > 0 ? share.relievedCount : 0;
    }

    /** Reassigns {@code range} if it is late. Only the first range delays the import. */
    private void checkFirstRange(Range range, long lastStallMillis, long now) {
        InboundStream stream = range.stream;
        if (stream.hasQueuedItems()) {
            return;
        }
        Source source = describeSource(stream);
        long periodMillis = stream.link.getPeer().getPeriodMillis();
        long activeMillis = Math.max(Math.max(range.assignedMillis, lastStallMillis), stream.getIdleSinceMillis());
        boolean isSource = sources.containsKey(stream);
        boolean deliveredRange = source.deliveredCount() - getMinRangeCount() > range.finalDeliveredCount
                || (stream.ranges.getOwedCount() == 0 && now - activeMillis > periodMillis / 2);
        boolean incomplete = !isSource || (deliveredRange && !stream.ranges.awaitsReassignment());
        InboundStream alternative = selectAlternative(range);
        if (isSource && incomplete && (alternative == null || range.reassignmentCount >= MAX_REASSIGNMENTS)) {
            ranges.removeFirst();
            return;
        }
        if (alternative == null) {
            return;
        }
        // A source that does not complete its own range has stated a false end.
        boolean failed = incomplete
                ? isSource && range.reassignmentCount == 0
                : hasTimedOut(stream, activeMillis, now)
                        || (now - range.assignedMillis > periodMillis / 2
                                && (RangeScheduler.isLate(source, describeSource(alternative), listSources())
                                        || RangeScheduler.blocksImport(
                                                source, listSources(), assignedCount - range.endOffset)));
        if (failed) {
            removeSource(stream);
        }
        if ((failed || incomplete) && !isLost(range)) {
            reassignRange(range, alternative);
        }
    }

    /** Reassigns what former sources have not delivered, from the last range on, because each precedes those before it. */
    private void reassignLostRanges() {
        if (sources.isEmpty()) {
            return;
        }
        openRanges.mergeAdjacentRanges(this::isLost);
        for (Range range : ranges.reversed()) {
            if (isLost(range)) {
                reassignRange(range, requireNonNull(selectAlternative(range)));
            }
        }
    }

    /** The packs that a paused stream has delivered remain, and those of a closed one do not. */
    private boolean isLost(Range range) {
        return !sources.containsKey(range.stream)
                && (!streams.isOpen(range.stream)
                        || describeSource(range.stream).deliveredCount() < range.finalDeliveredCount);
    }

    /** Returns the fastest other source, if possible one that holds the events of {@code range}. */
    private @Nullable InboundStream selectAlternative(Range range) {
        return sources.keySet().stream()
                .filter(other -> !other.equals(range.stream))
                .max(Comparator.comparing((InboundStream other) -> holdsRange(other, range))
                        .thenComparingDouble(other -> describeSource(other).rate()))
                .orElse(null);
    }

    /** A source that is itself receiving the gap may lack {@code range}. */
    private boolean holdsRange(InboundStream stream, Range range) {
        return requireNonNull(sources.get(stream)).responseOffset + stream.ranges.getBacklogCount()
                >= range.endOffset - getMinRangeCount() / 2;
    }

    private void reassignRange(Range range, InboundStream stream) {
        LOG.debug(
                "{}: reassigning {} events of {} from {} to {}: {}",
                local.getServerName(),
                openRanges.countEvents(range),
                local.room().getId(),
                range.stream.getServerName(),
                stream.getServerName(),
                describeSource(range.stream));
        anyReassigned = true;
        openRanges.reassignRange(range, stream);
    }

    /** Once the whole gap is assigned, a source without work repeats the ranges that would arrive last. */
    private void relieveLastSource() {
        InboundStream last = Collections.max(
                sources.keySet(),
                Comparator.comparingDouble(stream -> describeSource(stream).estimateWorkMillis()));
        long owedCount = describeSource(last).owedCount();
        // A slow source that happens to be idle would repeat what a fast one is about to take.
        InboundStream helper = sources.keySet().stream()
                .filter(stream -> !stream.link
                        .getPeer()
                        .getSite()
                        .equals(last.link.getPeer().getSite()))
                .min(Comparator.comparingDouble(stream -> describeSource(stream).estimateFinishMillis(owedCount)))
                .orElse(null);
        if (helper == null || describeSource(last).backlogCount() >= getMinRangeCount() || !mayRelieve(helper)) {
            return;
        }
        List<Range> lastRanges = ranges.reversed().stream()
                .filter(range -> range.stream.equals(last) && holdsRange(helper, range))
                .toList();
        List<Range> relievedRanges = lastRanges.subList(
                0,
                RangeScheduler.countRelievedRanges(
                        describeSource(last).withMinRate(last.ranges.getSustainedRate()),
                        describeSource(helper),
                        lastRanges.stream().map(openRanges::countEvents).toList()));
        openRanges.mergeAdjacentRanges(relievedRanges::contains);
        // From the last range on, because each precedes those before it at the helper.
        for (Range range : relievedRanges) {
            if (ranges.contains(range)) {
                requireNonNull(sources.get(last)).relievedCount += openRanges.countEvents(range);
                reassignRange(range, helper);
            }
        }
    }

    private boolean mayRelieve(InboundStream stream) {
        Source source = describeSource(stream);
        return !stream.ranges.awaitsResponse()
                && requireNonNull(sources.get(stream)).relievedCount == 0
                && source.backlogCount() < getMinRangeCount()
                && source.estimateWorkMillis() < source.responseMillis();
    }

    /** Stops each source if a third of the events that it owes are stored or in the ranges of others, as after a relief or a late response. */
    private void removeRedundantSources() {
        for (InboundStream stream : List.copyOf(sources.keySet())) {
            Source source = describeSource(stream);
            boolean isRelieved = requireNonNull(sources.get(stream)).relievedCount > 0;
            if (stream.ranges.awaitsResponse() || (!isRelieved && source.owedCount() < getMinRangeCount())) {
                continue;
            }
            long neededCount = ranges.stream()
                    .filter(range -> range.stream.equals(stream))
                    .mapToLong(openRanges::countEvents)
                    .sum();
            long redundantCount = source.owedCount() - neededCount;
            if (neededCount == 0
                    || (sources.size() > 1 && redundantCount >= Math.max(getMinRangeCount(), source.owedCount() / 3))) {
                removeSource(stream);
            }
        }
    }

    private void removeSource(InboundStream stream) {
        sources.remove(stream);
        stream.listener.pauseBacklog();
    }

    private boolean isGapStored() {
        return ranges.isEmpty()
                && listSources().stream()
                        .allMatch(source -> source.requestedCount() == 0 && source.backlogCount() < getMinRangeCount());
    }

    private void endPlan() {
        ranges.clear();
        anyReassigned = false;
        for (InboundStream stream : List.copyOf(sources.keySet())) {
            if (stream.ranges.getOwedCount() > 0 && requireNonNull(sources.get(stream)).relievedCount > 0) {
                stream.listener.pauseBacklog();
            } else {
                stream.listener.finishRanges();
            }
        }
        sources.clear();
    }

    private void requestNextRange() {
        int minCount = Math.max(getMinRangeCount(), PackSizes.getEfficientCount(local.room()));
        // The others would wait for the response, which a connection that repeats lost packets can delay by half a
        // minute.
        List<InboundStream> responsiveStreams = sources.keySet().stream()
                .filter(stream -> !stream.ranges.isResponseLate())
                .toList();
        RangeScheduler.Assignment assignment = RangeScheduler.selectRange(
                responsiveStreams.stream().map(this::describeSource).toList(), minCount);
        if (assignment == null) {
            return;
        }
        InboundStream stream = responsiveStreams.get(assignment.sourceIndex());
        Source source = describeSource(stream);
        int eventCount = assignment.eventCount();
        if (stream.ranges.getMode() == Mode.FOLLOWING && ranges.isEmpty()) {
            eventCount = Math.max(eventCount, RangeScheduler.computeFirstRangeSize(source.backlogCount(), minCount));
        }
        LOG.debug(
                "{}: requesting {} events of {} from {}: {}",
                local.getServerName(),
                eventCount,
                local.room().getId(),
                stream.getServerName(),
                source);
        requireNonNull(sources.get(stream)).requestedCount = eventCount;
        // Only whole ranges can be reassigned. Consecutive requests to one source need not wait for their responses.
        List<ChainLength> start = openRanges.computeAssignedEvents().toList();
        int rangeCount = RangeScheduler.countRanges(source, eventCount, minCount);
        for (int index = 0; index < rangeCount; index++) {
            stream.requestRange(RangeAction.NEXT, Math.ceilDiv(eventCount, rangeCount), start, List.of());
        }
    }

    private int getMinRangeCount() {
        return Math.ceilDiv(GapSize.LARGE_BYTES, streams.getEventBytes());
    }

    private List<Source> listSources() {
        return sources.keySet().stream().map(this::describeSource).toList();
    }

    private Source describeSource(InboundStream stream) {
        Share share = sources.getOrDefault(stream, new Share(assignedCount));
        return stream.ranges.describeSource(
                assignedCount - share.responseOffset,
                share.requestedCount,
                share.relievedCount,
                stream.getWindowBytes() / streams.getEventBytes());
    }
}
