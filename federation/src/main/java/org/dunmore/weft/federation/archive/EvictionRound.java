package org.dunmore.weft.federation.archive;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

/** Evicts the oldest segments of all rooms, a batch at a time, until it has moved enough bytes or an archive fails. */
final class EvictionRound {

    private static final int MAX_BATCH_SEGMENTS = 16;
    private static final int MAX_BATCH_BYTES = 512 << 10;

    /** A room with segments below {@code endPosition} to evict, the first of which ends at about {@code timestamp}. */
    private record Candidate(Room room, int endPosition, long timestamp, boolean hasDeliveredOwnEvents) {}

    private final NodeContext context;
    private final HolderCounter holders;
    private final BooleanSupplier storageAvailable;

    /** Rewinds the cursors of all rooms, or returns false if they need no second pass. */
    private final BooleanSupplier cursorRewinder;

    private final List<ArchiveChannel> archives;
    private final ObjIntConsumer<Room> evictionListener;
    private final long targetBytes;
    private final int residentCount;
    private final PriorityQueue<Candidate> candidates = new PriorityQueue<>(
            Comparator.comparingLong(Candidate::timestamp).thenComparingInt(candidate -> candidate.room.getNumber()));
    private final CompletableFuture<EvictionReport> report = new CompletableFuture<>();
    private long evictedBytes;
    private final List<Room> undeliveredRooms = new ArrayList<>();

    EvictionRound(
            NodeContext context,
            HolderCounter holders,
            BooleanSupplier storageAvailable,
            BooleanSupplier cursorRewinder,
            List<ArchiveChannel> archives,
            ObjIntConsumer<Room> evictionListener,
            long targetBytes,
            int residentCount) {
        this.evictionListener = evictionListener;
        this.context = context;
        this.holders = holders;
        this.storageAvailable = storageAvailable;
        this.cursorRewinder = cursorRewinder;
        this.archives = archives;
        this.targetBytes = targetBytes;
        this.residentCount = residentCount;
    }

    CompletableFuture<EvictionReport> startRound() {
        addAllRooms();
        return report;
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
        context.scheduler().scheduleAction(context.scheduler().getNow() + 1, () -> {
            if (storageAvailable.getAsBoolean()) {
                step.run();
            } else {
                // Stubs take space, and only a purge frees that of the replaced rows.
                finishRound("the disk is too full to evict history", false);
            }
        });
    }

    private void selectRoom() {
        Candidate candidate = candidates.poll();
        if (evictedBytes >= targetBytes) {
            finishRound("", false);
        } else if (candidate == null && cursorRewinder.getAsBoolean()) {
            undeliveredRooms.clear();
            addAllRooms();
        } else if (candidate == null) {
            finishRound(describeRemainder(), undeliveredRooms.stream().noneMatch(this::hasOtherMember));
        } else if (candidate.room.isDeleted()) {
            scheduleStep(this::selectRoom);
        } else if (candidate.hasDeliveredOwnEvents) {
            extendBatch(candidate, candidate.room.getEvictedHistory().getCursor(), new ArrayList<>());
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
        return undeliveredRooms.isEmpty()
                ? "no further history can be evicted"
                : "no other member has confirmed this server's events in " + undeliveredRooms.size()
                        + " of the rooms with old history";
    }

    private boolean hasOtherMember(Room room) {
        return !room.getServers().getJoinedServers().stream().allMatch(context.getServerName()::equals);
    }

    /** Completes with whether another member holds each own event below {@code endPosition}. A lost disk takes the chunks' keys along. */
    private CompletableFuture<Boolean> confirmOwnEvents(Room room, int endPosition) {
        CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
        for (int index = 0; index < room.getChains().getBranchCount(); index++) {
            Branch branch = room.getChains().getBranch(index);
            if (branch.getOrigin().getCertificate().name().equals(context.getServerName())) {
                StoredEvent event = room.getEvent(branch.getHeadPosition());
                while (event.getPosition() >= endPosition && event.getSequence() > 1) {
                    event = room.getEvent(event.getParentPositions()[0]);
                }
                EventId eventId = event.getId();
                result = result.thenCompose(isDelivered -> isDelivered
                        ? holders.findOtherHolder(room.getId(), eventId)
                        : CompletableFuture.completedFuture(false));
            }
        }
        return result;
    }

    private void extendBatch(Candidate candidate, int startPosition, List<EvictedHistory.Plan> plans) {
        if (candidate.room.isDeleted()) {
            selectRoom();
            return;
        }
        evictionListener.accept(candidate.room, startPosition);
        plans.add(candidate.room.getEvictedHistory().planEviction(startPosition));
        long byteCount =
                plans.stream().mapToLong(EvictedHistory.Plan::countBytes).sum();
        int nextPosition = startPosition + EvictedHistory.SEGMENT_LENGTH;
        if (nextPosition < candidate.endPosition
                && plans.size() < MAX_BATCH_SEGMENTS
                && byteCount < Math.min(MAX_BATCH_BYTES, targetBytes - evictedBytes)) {
            scheduleStep(() -> extendBatch(candidate, nextPosition, plans));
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
        report.complete(new EvictionReport(evictedBytes, obstacle, isExhausted));
    }
}
