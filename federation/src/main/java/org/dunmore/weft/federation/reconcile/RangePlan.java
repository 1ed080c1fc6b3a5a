package org.dunmore.weft.federation.reconcile;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.catchup.RangeScheduler;
import org.dunmore.weft.federation.catchup.RangeScheduler.Source;
import org.dunmore.weft.federation.reconcile.InboundRanges.Mode;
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

    /** A range whose events are not all stored. */
    private static final class Range {
        final List<ChainLength> end;

        /** A source that has delivered more events than this without completing the range has stated a false end. */
        long deliveredLimit;

        InboundStream stream;
        long assignedMillis;
        boolean reassigned;

        Range(List<ChainLength> end, long deliveredLimit, InboundStream stream, long assignedMillis) {
            this.deliveredLimit = deliveredLimit;
            this.end = end;
            this.stream = stream;
            this.assignedMillis = assignedMillis;
        }
    }

    private final LocalRoom local;
    private final InboundStreams streams;

    /** In the order of their import: the events of a range may cite those of each earlier one. */
    private final ArrayDeque<Range> ranges = new ArrayDeque<>(0);

    /** The sources, by the age of their last request, each with the value of {@link #assignedCount} at its response. */
    private final SequencedMap<InboundStream, Long> sources = new LinkedHashMap<>(0);

    private long assignedCount;
    private boolean anyReassigned;
    private long retriedMillis = Scheduler.DISTANT_PAST;

    /** The stream whose response will end the newest range. */
    private @Nullable InboundStream requestedStream;

    RangePlan(LocalRoom local, InboundStreams streams) {
        this.local = local;
        this.streams = streams;
    }

    /** Sends the requests that are due, and returns whether a gap is being divided. */
    boolean updateRanges(long lastStallMillis, long now) {
        updateSources(lastStallMillis, now);
        if (sources.isEmpty() && ranges.isEmpty()) {
            return false;
        }
        ChainVector stored = ChainVector.fromRoom(local.room());
        acceptResponse(now);
        Range formerFirst = ranges.peek();
        ranges.removeIf(range -> stored.countMissing(range.end) == 0);
        if (anyReassigned && retriedMillis <= streams.getLastRangeImportMillis()) {
            // A reassigned range may cite the later ranges of its new source.
            retriedMillis = now;
            streams.listStreams().forEach(InboundStream::retryDeferredItems);
        }
        if (Objects.equals(formerFirst, ranges.peek()) && formerFirst != null) {
            checkFirstRange(formerFirst, stored, lastStallMillis, now);
        }
        if (sources.isEmpty() || (requestedStream == null && isGapStored())) {
            endPlan();
        } else if (requestedStream == null && ranges.size() < RangeScheduler.MAX_OPEN_RANGES) {
            requestNextRange();
        }
        Range first = ranges.peek();
        for (InboundStream stream : streams.listStreams()) {
            boolean awaitsOtherSource =
                    ranges.stream().anyMatch(range -> range.reassigned || !range.stream.equals(stream));
            stream.setAwaitsEarlierRange(awaitsOtherSource && sources.containsKey(stream));
            if (!Objects.equals(formerFirst, first)) {
                stream.retryDeferredItems();
            }
        }
        return !sources.isEmpty();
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
                sources.putFirst(stream, assignedCount);
            }
        }
        requestedStream = sources.containsKey(requestedStream) ? requestedStream : null;
    }

    private boolean isUsable(InboundStream stream) {
        return streams.isOpen(stream) && stream.ranges.getMode() != Mode.PAUSED;
    }

    private static boolean hasTimedOut(InboundStream stream, long sinceMillis, long now) {
        return now - sinceMillis > TIMEOUT_PERIODS * stream.link.getPeer().getPeriodMillis();
    }

    private void acceptResponse(long now) {
        InboundStream stream = requestedStream;
        RangeEnd response = stream == null ? null : stream.ranges.pollResponse();
        if (stream == null || response == null) {
            return;
        }
        requestedStream = null;
        assignedCount += computeAssignedEvents().countMissing(response.end());
        sources.putLast(stream, assignedCount);
        Source source = describeSource(stream);
        ranges.add(new Range(
                response.end(), source.deliveredCount() + source.owedCount() + getMinRangeCount(), stream, now));
        if (response.end().isEmpty() && response.backlogCount() > 0 && sources.size() > 1) {
            // The backlog consists of forked chains, which cannot be divided, or does not exist.
            removeSource(stream);
        }
    }

    private ChainVector computeAssignedEvents() {
        ChainVector assigned = ChainVector.fromRoom(local.room());
        ranges.forEach(range -> assigned.addChains(range.end));
        return assigned;
    }

    /** Reassigns {@code range} if it is late. Only the first range delays the import. */
    private void checkFirstRange(Range range, ChainVector stored, long lastStallMillis, long now) {
        InboundStream stream = range.stream;
        if (stream.hasQueuedItems()) {
            return;
        }
        Source source = describeSource(stream);
        boolean usable = sources.containsKey(stream);
        if (usable && range.reassigned && source.owedCount() == 0 && !stream.ranges.awaitsResponse()) {
            // The rest exists only at the first source, if at all.
            ranges.remove();
            return;
        }
        long activeMillis = Math.max(Math.max(range.assignedMillis, lastStallMillis), stream.getIdleSinceMillis());
        boolean failed = !usable
                || hasTimedOut(stream, source.owedCount() == 0 ? range.assignedMillis : activeMillis, now)
                || (!range.reassigned && source.deliveredCount() > range.deliveredLimit);
        InboundStream alternative = sources.keySet().stream()
                .filter(other -> !other.equals(stream))
                .max(Comparator.comparingDouble(other -> describeSource(other).rate()))
                .orElse(null);
        if (alternative == null) {
            if (failed && source.owedCount() == 0) {
                ranges.remove();
            }
        } else if (!alternative.equals(requestedStream)
                && (failed
                        || (now - range.assignedMillis > stream.link.getPeer().getPeriodMillis() / 2
                                && RangeScheduler.isLate(source, describeSource(alternative), listSources())))) {
            LOG.debug(
                    "{}: reassigning a range of {} from {} to {}: {}",
                    local.getServerName(),
                    local.room().getId(),
                    stream.getServerName(),
                    alternative.getServerName(),
                    source);
            if (usable) {
                removeSource(stream);
            }
            // The reassigned range precedes these.
            ranges.stream()
                    .filter(other -> other.stream.equals(alternative))
                    .forEach(other -> other.deliveredLimit = Long.MAX_VALUE);
            range.stream = alternative;
            range.assignedMillis = now;
            range.reassigned = true;
            anyReassigned = true;
            alternative.requestRange(RangeAction.REASSIGN, 0, stored.toList(), range.end);
        }
    }

    private void removeSource(InboundStream stream) {
        sources.remove(stream);
        requestedStream = stream.equals(requestedStream) ? null : requestedStream;
        stream.listener.pauseBacklog();
    }

    private boolean isGapStored() {
        return ranges.isEmpty()
                && listSources().stream().allMatch(source -> source.backlogCount() < getMinRangeCount());
    }

    private void endPlan() {
        ranges.clear();
        anyReassigned = false;
        List.copyOf(sources.keySet()).forEach(stream -> stream.listener.finishRanges());
        sources.clear();
    }

    private void requestNextRange() {
        RangeScheduler.Assignment assignment = RangeScheduler.selectRange(listSources(), getMinRangeCount());
        if (assignment != null) {
            InboundStream stream = List.copyOf(sources.keySet()).get(assignment.sourceIndex());
            LOG.debug(
                    "{}: requesting {} events of {} from {}: {}",
                    local.getServerName(),
                    assignment.eventCount(),
                    local.room().getId(),
                    stream.getServerName(),
                    describeSource(stream));
            requestedStream = stream;
            stream.requestRange(
                    RangeAction.NEXT,
                    assignment.eventCount(),
                    computeAssignedEvents().toList(),
                    List.of());
        }
    }

    private int getMinRangeCount() {
        return Math.ceilDiv(GapSize.LARGE_BYTES, streams.getEventBytes());
    }

    private List<Source> listSources() {
        return sources.keySet().stream().map(this::describeSource).toList();
    }

    private Source describeSource(InboundStream stream) {
        return stream.ranges.describeSource(assignedCount - sources.getOrDefault(stream, assignedCount));
    }
}
