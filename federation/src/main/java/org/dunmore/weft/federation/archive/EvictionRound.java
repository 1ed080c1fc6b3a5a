package org.dunmore.weft.federation.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.ChunkReference;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.gateway.HolderCounter;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;
import org.jspecify.annotations.Nullable;

/** Evicts the oldest segments of all rooms, a batch at a time, until it has moved enough bytes or an archive fails. */
final class EvictionRound {

    private static final int MAX_BATCH_SEGMENTS = 16;
    private static final int MAX_BATCH_BYTES = 512 << 10;

    /** A room with segments below {@code endPosition} to evict, the first of which ends at about {@code timestamp}. */
    private record Candidate(Room room, int endPosition, long timestamp, boolean hasDeliveredOwnEvents) {}

    /** The range of {@code candidate} that is being evicted, of which only the events at {@code isPermitted} positions may go. */
    private record Batch(Candidate candidate, int startPosition, int endPosition, IntPredicate isPermitted) {}

    private final NodeContext context;
    private final HolderCounter holders;
    private final EvictionPasses passes;
    private final List<ArchiveChannel> archives;
    private final Function<String, ArchiveChannel> channels;
    private final ObjIntConsumer<Room> evictionListener;
    private final long targetBytes;
    private final int residentCount;
    private final PriorityQueue<Candidate> candidates = new PriorityQueue<>(
            Comparator.comparingLong(Candidate::timestamp).thenComparingInt(candidate -> candidate.room.getNumber()));
    private final CompletableFuture<EvictionReport> report = new CompletableFuture<>();
    private long evictedBytes;
    private final List<Room> undeliveredRooms = new ArrayList<>();
    private @Nullable Batch runningBatch;

    EvictionRound(
            NodeContext context,
            HolderCounter holders,
            EvictionPasses passes,
            List<ArchiveChannel> archives,
            Function<String, ArchiveChannel> channels,
            ObjIntConsumer<Room> evictionListener,
            long targetBytes,
            int residentCount) {
        this.evictionListener = evictionListener;
        this.context = context;
        this.holders = holders;
        this.passes = passes;
        this.archives = archives;
        this.channels = channels;
        this.targetBytes = targetBytes;
        this.residentCount = residentCount;
    }

    CompletableFuture<EvictionReport> startRound() {
        addAllRooms();
        return report;
    }

    /** Returns whether the event at {@code position} may become a stub without a further question to the members. */
    boolean isEvicting(Room room, int position) {
        return runningBatch != null
                && runningBatch.candidate.room.equals(room)
                && position >= runningBatch.startPosition
                && position < runningBatch.endPosition;
    }

    private void addAllRooms() {
        for (Room room : context.rooms().getRooms()) {
            addCandidate(room, (room.getLength() - residentCount) & -EvictedHistory.SEGMENT_LENGTH, false);
        }
        scheduleStep(this::selectRoom);
    }

    private void addCandidate(Room room, int endPosition, boolean hasDeliveredOwnEvents) {
        int cursor = endPosition <= 0 || room.isDeleted()
                ? endPosition
                : room.getEvictedHistory().getCursor();
        if (cursor < endPosition) {
            candidates.add(new Candidate(
                    room,
                    endPosition,
                    room.getEvent(cursor + EvictedHistory.SEGMENT_LENGTH - 1).getTimestamp(),
                    hasDeliveredOwnEvents));
        }
    }

    /** Each step is a task of its own, so that requests go first and no future hides an exception. */
    private void scheduleStep(Runnable step) {
        context.scheduler().scheduleAction(context.scheduler().getNow() + 1, step);
    }

    private void selectRoom() {
        runningBatch = null;
        Candidate candidate = candidates.poll();
        if (evictedBytes >= targetBytes) {
            finishRound("", false);
        } else if (candidate == null && passes.startNextPassIfDue()) {
            undeliveredRooms.clear();
            addAllRooms();
        } else if (candidate == null) {
            finishRound(
                    describeRemainder(),
                    passes.isConclusive()
                            && undeliveredRooms.stream()
                                    .allMatch(room -> listOtherMembers(room).isEmpty()));
        } else if (candidate.room.isDeleted()) {
            scheduleStep(this::selectRoom);
        } else if (candidate.hasDeliveredOwnEvents) {
            startBatch(candidate);
        } else {
            var _ = confirmOwnEvents(candidate.room, candidate.endPosition)
                    .thenAccept(isDelivered -> scheduleStep(() -> {
                        if (isDelivered) {
                            addCandidate(candidate.room, candidate.endPosition, true);
                        } else {
                            undeliveredRooms.add(candidate.room);
                        }
                        selectRoom();
                    }));
        }
    }

    private String describeRemainder() {
        if (!undeliveredRooms.isEmpty()) {
            return "no other member has confirmed this server's events in " + undeliveredRooms.size()
                    + " of the rooms with old history (a sole archive does not count)";
        }
        if (!passes.isConclusive()) {
            return "a member that may hold the second copy of old history did not answer, and is asked again after a day or a start";
        }
        return archives.size() > 1
                ? "no further history can be evicted"
                : "no further history can be evicted (with one archive, the last member that holds a message keeps it)";
    }

    /** Omits a sole archive, which keeps the chunks and its copy of the room on the same disk. */
    private List<ArchiveChannel> listOtherMembers(Room room) {
        return room.getServers().getJoinedServers().stream()
                .filter(name -> !name.equals(context.getServerName()))
                .map(channels)
                .filter(member -> !archives.equals(List.of(member)))
                .toList();
    }

    /** Completes with whether another member holds each own event below {@code endPosition}. A lost disk takes the chunks' keys along. */
    private CompletableFuture<Boolean> confirmOwnEvents(Room room, int endPosition) {
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
        // A sole archive that is a member keeps the chunks and its copy of the room on the same disk.
        Set<String> excludedNames =
                archives.size() == 1 ? Set.of(archives.getFirst().getServerName()) : Set.of();
        for (int index = 0; index < room.getChains().getBranchCount(); index++) {
            Branch branch = room.getChains().getBranch(index);
            if (branch.getOrigin().getCertificate().name().equals(context.getServerName())) {
                StoredEvent event = room.getEvent(branch.getHeadPosition());
                while (event.getPosition() >= endPosition && event.getSequence() > 1) {
                    event = room.getEvent(event.getParentPositions()[0]);
                }
                EventId eventId = event.getId();
                result = result.thenCompose(isDelivered -> isDelivered
                        ? holders.findOtherHolder(room.getId(), eventId, excludedNames)
                        : CompletableFuture.completedFuture(false));
            }
        }
        return result;
    }

    /** Two disks must hold each content afterwards: two archives, or the sole archive and another member. */
    private void startBatch(Candidate candidate) {
        Room room = candidate.room;
        int startPosition = room.getEvictedHistory().getCursor();
        int endPosition = findBatchEnd(candidate, startPosition);
        Batch batch = new Batch(candidate, startPosition, endPosition, _ -> true);
        if (archives.size() > 1) {
            extendBatch(batch, startPosition, new ArrayList<>());
            return;
        }
        runningBatch = batch;
        SecondCopyCheck check = new SecondCopyCheck(
                context.scheduler(),
                room,
                room.getEvictedHistory().listRuns(startPosition, endPosition),
                listOtherMembers(room));
        var _ = check.startCheck()
                .thenAccept(provenPositions -> scheduleStep(() -> {
                    if (provenPositions.isPresent()) {
                        if (check.isInconclusive()) {
                            passes.recordInconclusiveCheck();
                        }
                        extendBatch(
                                new Batch(candidate, startPosition, endPosition, provenPositions.get()::get),
                                startPosition,
                                new ArrayList<>());
                    } else {
                        undeliveredRooms.add(candidate.room);
                        selectRoom();
                    }
                }));
    }

    /** Bounds the texts that one task reads, by their stored lengths. */
    private static int findBatchEnd(Candidate candidate, int startPosition) {
        int limitPosition =
                Math.min(candidate.endPosition, startPosition + MAX_BATCH_SEGMENTS * EvictedHistory.SEGMENT_LENGTH);
        int position = startPosition;
        for (long byteCount = 0;
                position < limitPosition
                        && (byteCount < MAX_BATCH_BYTES || position % EvictedHistory.SEGMENT_LENGTH != 0);
                position++) {
            StoredEvent event = candidate.room.getEvent(position);
            byteCount += event.isEvicted() ? 0 : event.getTextLength();
        }
        return position;
    }

    private void extendBatch(Batch batch, int startPosition, List<EvictedHistory.Plan> plans) {
        Candidate candidate = batch.candidate;
        if (candidate.room.isDeleted()) {
            selectRoom();
            return;
        }
        evictionListener.accept(candidate.room, startPosition);
        plans.add(candidate.room.getEvictedHistory().planEviction(startPosition, batch.isPermitted));
        long byteCount =
                plans.stream().mapToLong(EvictedHistory.Plan::countBytes).sum();
        int nextPosition = startPosition + EvictedHistory.SEGMENT_LENGTH;
        if (nextPosition < batch.endPosition && byteCount < Math.min(MAX_BATCH_BYTES, targetBytes - evictedBytes)) {
            scheduleStep(() -> extendBatch(batch, nextPosition, plans));
            return;
        }
        List<HistoryChunk.Sealed> chunks =
                plans.stream().flatMap(plan -> plan.chunks().stream()).toList();
        CompletableFuture<String> obstacle = CompletableFuture.completedFuture("");
        for (ArchiveChannel archive : chunks.isEmpty() ? List.<ArchiveChannel>of() : archives) {
            obstacle = obstacle.thenCombine(
                    uploadChunks(archive, chunks),
                    (other, outcome) -> outcome == Outcome.OK ? other : describeFailure(archive, outcome));
        }
        var _ = obstacle.thenAccept(text -> scheduleStep(
                text.isEmpty() ? () -> applyNextPlan(candidate, plans.iterator()) : () -> finishRound(text, false)));
    }

    /** Stores {@code chunks} and reads a random one back, which exposes an archive that confirms without storing. */
    private CompletableFuture<Outcome> uploadChunks(ArchiveChannel archive, List<HistoryChunk.Sealed> chunks) {
        ChunkReference sample =
                chunks.get(context.scheduler().drawRandom(chunks.size())).reference();
        // An archive that refuses costs one chunk for each attempt.
        CompletableFuture<Outcome> stored = continueIfOk(
                archive.storeChunk(chunks.getFirst()),
                () -> chunks.stream()
                        .skip(1)
                        .map(archive::storeChunk)
                        .reduce(
                                CompletableFuture.completedFuture(Outcome.OK),
                                (first, second) -> continueIfOk(first, () -> second)));
        return continueIfOk(stored, () -> archive.fetchChunk(sample, false).thenApply(Result::outcome));
    }

    private static CompletableFuture<Outcome> continueIfOk(
            CompletableFuture<Outcome> first, Supplier<CompletableFuture<Outcome>> next) {
        return first.thenCompose(outcome -> outcome == Outcome.OK ? next.get() : first);
    }

    private static String describeFailure(ArchiveChannel archive, Outcome outcome) {
        return "the archive " + archive.getServerName()
                + switch (outcome) {
                    case FORBIDDEN -> " does not list this server in storage.archive_clients";
                    case FULL -> " has reached its storage.archive_quota_mib, or its disk is full";
                    case MISSING -> " does not return what it has confirmed";
                    case OK, UNAVAILABLE ->
                        " is unreachable, or runs a release without the feature " + ArchiveMessage.FEATURE;
                };
    }

    private void applyNextPlan(Candidate candidate, Iterator<EvictedHistory.Plan> plans) {
        EvictedHistory.Plan plan = plans.hasNext() ? plans.next() : null;
        if (plan != null && candidate.room.getEvictedHistory().evictSegment(plan)) {
            evictedBytes += plan.countBytes();
            scheduleStep(() -> applyNextPlan(candidate, plans));
        } else {
            addCandidate(candidate.room, candidate.endPosition, true);
            selectRoom();
        }
    }

    private void finishRound(String obstacle, boolean isExhausted) {
        runningBatch = null;
        report.complete(new EvictionReport(evictedBytes, obstacle, isExhausted));
    }
}
