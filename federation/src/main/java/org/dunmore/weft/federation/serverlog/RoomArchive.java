package org.dunmore.weft.federation.serverlog;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.serverlog.LogInbox;
import org.dunmore.weft.core.serverlog.LogQuota;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the events that no other live server holds in the server log, as chunks: all of a room without another holder, and
 * the <em>tail</em> of a room whose members are unreachable or store nothing. A tail starts at the first event that no member provably holds.
 */
final class RoomArchive {
    private static final long APPEND_DELAY_MILLIS = 500;
    private static final long STORAGE_POLL_MILLIS = 5000;
    private static final int TARGET_EVENT_COUNT = 256;
    private static final int TARGET_CONTENT_BYTES = 128 << 10;
    private static final int STEPS_PER_TASK = 8;
    private static final long ISOLATION_CHECK_DELAY_MILLIS = 1000;

    /** Tails wait while this many rows of chunks have no copy. Without a connected replica the limit is 1, which causes a dial. */
    private static final int MAX_UNCOPIED_ROW_COUNT = 256;

    // This many small chunks at the end of a room are merged.
    private static final int MAX_SMALL_CHUNK_COUNT = 32;
    private static final int SMALL_CHUNK_BYTES = 2048;

    private final NodeContext context;
    private final BooleanSupplier storageAvailable;
    private final BooleanSupplier replicaConnected;
    private final BooleanSupplier mayLackChunks;
    private final Consumer<RoomId> importListener;
    private final AbsentServers absentServers;
    private final ChunkIndex index;
    private final ChunkImporter importer;
    private final MemberCopies memberCopies;
    private final Alarm alarm;
    private final Alarm isolationAlarm;
    private final Set<RoomId> isolatedRoomIds = new HashSet<>();

    /** The rooms whose tail waits for {@link #mayExtendTails}. */
    private final Set<RoomId> throttledRoomIds = new LinkedHashSet<>();

    private final SequencedSet<RoomId> appendedRoomIds = new LinkedHashSet<>();
    private final SequencedSet<RoomId> gapRoomIds = new LinkedHashSet<>();
    private final Set<RoomId> unarchivedRoomIds = new HashSet<>();

    /** The rooms that have left {@link #gapRoomIds} for a fetch of evicted history, until their gap is filled. */
    private final Set<RoomId> stalledGapRoomIds = new HashSet<>();

    /** The result of {@link #collectUnimportedRoomIds} while the disk is full. */
    private @Nullable Set<RoomId> unimportedRoomIds;

    private long lastRewriteMillis = Scheduler.DISTANT_PAST;

    RoomArchive(
            NodeContext context,
            BooleanSupplier storageAvailable,
            BooleanSupplier replicaConnected,
            BooleanSupplier mayLackChunks,
            Directory directory,
            Replicator replicator,
            Outbox outbox,
            BiPredicate<Room, Peer> takesBatches,
            Consumer<RoomId> importListener) {
        this.context = context;
        this.storageAvailable = storageAvailable;
        this.replicaConnected = replicaConnected;
        this.mayLackChunks = mayLackChunks;
        this.importListener = importListener;
        absentServers = new AbsentServers(context.scheduler(), context.store(), storageAvailable, directory);
        index = new ChunkIndex(context.store());
        importer = new ChunkImporter(context, index, replicator, this::handleImported);
        alarm = new Alarm(context.scheduler(), this::runSteps);
        memberCopies = new MemberCopies(
                context,
                directory,
                replicator,
                outbox,
                absentServers,
                takesBatches,
                this::handleReceipt,
                this::handleAppended);
        isolationAlarm = new Alarm(context.scheduler(), this::detectIsolationChanges);
    }

    void startArchiving() {
        index.initializeIndex();
        context.store().addListener(Table.ROOM_CHUNKS, key -> {
            index.addReturned(RoomChunk.fromPartKey(key));
            unimportedRoomIds = null;
            importer.requestPass();
            alarm.wakeNow();
        });
        context.rooms().addAppendListener(this::handleAppended);
        context.rooms().addDeletionListener(this::handleDeleted);
        // Two histories of one disk have different last events. The empty value means that the last event is unknown.
        context.store()
                .setResolver(
                        Table.UNCONFIRMED_ROOMS,
                        conflict -> conflict.preferred() == null || conflict.other() == null
                                ? conflict.preferred()
                                : new byte[0]);

        context.rooms().addErasureListener((room, position, _) -> handleErased(room, position));
        context.rooms().getRooms().forEach(this::handleAppended);
        // Data format 8 did not mark its tails.
        context.rooms().getRooms().stream()
                .filter(room -> index.findSkippedRange(room) != null)
                .forEach(room -> index.setUnconfirmed(room.getId(), true));
        index.listRoomsWithGaps()
                .forEach(number -> gapRoomIds.add(
                        requireNonNull(context.rooms().findRoom(number)).getId()));
        if (index.findNextReturned(null) != null) {
            importer.requestPass();
            alarm.wakeNow();
        }
    }

    /** Adds the rooms that have lost their last other holder. With {@code hasQuotaGrown}, also those that did not fit. */
    void reviewRooms(boolean hasQuotaGrown) {
        if (absentServers.detectNewAbsence()) {
            context.rooms().getRooms().stream().filter(this::needsArchive).forEach(this::handleAppended);
        }
        if (hasQuotaGrown) {
            unarchivedRoomIds.stream().map(this::getRoom).forEach(this::handleAppended);
        }
        if (!throttledRoomIds.isEmpty() && mayExtendTails()) {
            appendedRoomIds.addAll(throttledRoomIds);
            throttledRoomIds.clear();
            alarm.wakeNow();
        }
    }

    MemberCopies getMemberCopies() {
        return memberCopies;
    }

    void handlePeerChanged() {
        isolationAlarm.wakeAfter(ISOLATION_CHECK_DELAY_MILLIS);
    }

    private void detectIsolationChanges() {
        for (Room room : context.rooms().getRooms()) {
            if (memberCopies.isIsolated(room) != isolatedRoomIds.contains(room.getId())) {
                handleAppended(room);
            }
        }
    }

    boolean isImporting() {
        return importer.hasWork();
    }

    /** Returns whether a full disk has stopped the import, and no chunk on this disk adds to the room. */
    boolean isUnaffectedByPausedImport(RoomId roomId) {
        return !storageAvailable.getAsBoolean() && !getUnimportedRoomIds().contains(roomId);
    }

    /** Returns whether the log may have events of the room that no member returns. */
    boolean mayHaveOnlyCopy(RoomId roomId) {
        return index.isUnconfirmed(roomId)
                || (!storageAvailable.getAsBoolean() && getUnimportedRoomIds().contains(roomId));
    }

    /** Returns whether the room is unconfirmed, and this disk lacks the last event of its chunks or cannot identify it. */
    boolean mayLackArchivedEvents(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        EventId lastId = index.findLastArchivedId(roomId);
        return index.isUnconfirmed(roomId) && (room == null || lastId == null || room.findPosition(lastId) < 0);
    }

    private Set<RoomId> getUnimportedRoomIds() {
        if (unimportedRoomIds == null) {
            unimportedRoomIds = collectUnimportedRoomIds();
        }
        return unimportedRoomIds;
    }

    private Set<RoomId> collectUnimportedRoomIds() {
        return Stream.concat(
                        Stream.iterate(index.findNextReturned(null), Objects::nonNull, index::findNextReturned),
                        LogInbox.streamChunkKeys(context.store())
                                .filter(Table.ROOM_CHUNKS::containsKey)
                                .map(RoomChunk::fromPartKey))
                .filter(chunk -> {
                    Room room = context.rooms().findRoom(chunk.roomId());
                    return room == null || !chunk.matchesRoom(room);
                })
                .map(RoomChunk::roomId)
                .collect(Collectors.toSet());
    }

    /** Returns whether a member has returned events of the room, and the import of a tail that waited for them has not ended. */
    boolean isImportingTail(RoomId roomId) {
        return importer.isRetrying(roomId);
    }

    /** Returns whether events that were in a chunk are in none. */
    boolean isRewriting() {
        return !gapRoomIds.isEmpty() || !stalledGapRoomIds.isEmpty();
    }

    boolean isIdle() {
        return !hasWork() && !isRewriting() && throttledRoomIds.isEmpty();
    }

    private boolean hasWork() {
        return isImporting() || !gapRoomIds.isEmpty() || !appendedRoomIds.isEmpty();
    }

    long getLastRewriteMillis() {
        return lastRewriteMillis;
    }

    int getUnarchivedRoomCount() {
        return (int) Stream.concat(unarchivedRoomIds.stream(), stalledGapRoomIds.stream())
                .distinct()
                .count();
    }

    private void handleDeleted(Room room) {
        appendedRoomIds.remove(room.getId());
        gapRoomIds.remove(room.getId());
        stalledGapRoomIds.remove(room.getId());
        unarchivedRoomIds.remove(room.getId());
        isolatedRoomIds.remove(room.getId());
        throttledRoomIds.remove(room.getId());
        memberCopies.removeRoom(room);
        index.deleteRoom(room);
    }

    /** Deletes the tail if it has no own event after {@code position}, which a member has confirmed. */
    private void handleReceipt(Room room, int position) {
        ChunkIndex.SkippedRange skipped = index.findSkippedRange(room);
        if (!needsArchive(room)
                && position >= Math.min(memberCopies.findLastOwnPosition(room), index.getEndPosition(room) - 1)) {
            if (skipped != null) {
                index.deleteTail(room, skipped.endPosition());
            }
            if (!mayLackChunks.getAsBoolean()) {
                index.setUnconfirmed(room.getId(), false);
            }
        }
        handleAppended(room);
    }

    private void handleAppended(Room room) {
        if (importer.retryChunks(room)) {
            alarm.wakeNow();
        }
        if (appendedRoomIds.add(room.getId())) {
            alarm.wakeAfter(APPEND_DELAY_MILLIS);
        }
    }

    /** Deletes the chunk in the task of the erasure, so that the next purge of the disk covers it. */
    private void handleErased(Room room, int position) {
        List<RoomChunk> chunks = index.listChunksBefore(room, position + 1, 1);
        if (!chunks.isEmpty() && position < chunks.getFirst().endPosition()) {
            rewriteChunks(room, chunks);
        }
    }

    private void rewriteChunks(Room room, List<RoomChunk> chunks) {
        index.replaceByGap(room, chunks);
        gapRoomIds.add(room.getId());
        alarm.wakeAfter(APPEND_DELAY_MILLIS);
    }

    /** Keeps a returned chunk that continues the archive, which saves its upload. New chunks replace any other. */
    private void handleImported(Room room, RoomChunk chunk) {
        importListener.accept(room.getId());
        int endPosition = index.getEndPosition(room);
        if (chunk.startPosition() == endPosition
                && chunk.matchesRoom(room)
                && chunk.readPack(context.store()) != null
                && room.getEvent(chunk.endPosition() - 1).isCutPoint()) {
            index.addChunk(room, chunk);
        } else if (!index.listChunksBefore(room, chunk.startPosition() + 1, 1).contains(chunk)) {
            chunk.deleteParts(context.store());
            if (needsArchive(room) || openTail(room)) {
                index.addGap(room, new ChunkIndex.Gap(index.getEndPosition(room), room.getLength()));
                gapRoomIds.add(room.getId());
                handleAppended(room);
            }
        }
    }

    private void runSteps() {
        if (storageAvailable.getAsBoolean()) {
            unimportedRoomIds = null;
        }
        for (int step = 0; step < STEPS_PER_TASK && hasWork(); step++) {
            if (!storageAvailable.getAsBoolean() && (importer.needsStorage() || !importer.hasWork())) {
                alarm.wakeAfter(STORAGE_POLL_MILLIS);
                return;
            } else if (importer.hasWork()) {
                importer.runSlice(storageAvailable.getAsBoolean());
            } else if (!gapRoomIds.isEmpty()) {
                runStep(gapRoomIds, stalledGapRoomIds, getRoom(gapRoomIds.getFirst()), this::fillGap);
            } else {
                runStep(
                        appendedRoomIds,
                        unarchivedRoomIds,
                        getRoom(appendedRoomIds.removeFirst()),
                        this::extendArchive);
            }
        }
        if (hasWork()) {
            alarm.wakeAfter(1);
        }
    }

    /** A room whose other members have left may have evicted history. It moves from {@code queue} to {@code stalledIds} until that is fetched. */
    private void runStep(Set<RoomId> queue, Set<RoomId> stalledIds, Room room, Consumer<Room> step) {
        stalledIds.remove(room.getId());
        try {
            step.accept(room);
        } catch (EvictedContentException e) {
            queue.remove(room.getId());
            stalledIds.add(room.getId());
            e.runAfterFetch(() -> {
                if (!room.isDeleted() && queue.add(room.getId())) {
                    alarm.wakeNow();
                }
            });
        }
    }

    private void fillGap(Room room) {
        ChunkIndex.Gap gap = index.findLastGap(room);
        if (gap == null) {
            gapRoomIds.remove(room.getId());
            return;
        }
        int endPosition = writeChunk(room, gap.startPosition(), gap.endPosition());
        index.removeGap(room, gap);
        index.addGap(room, new ChunkIndex.Gap(endPosition, gap.endPosition()));
        lastRewriteMillis = context.scheduler().getNow();
    }

    private void extendArchive(Room room) {
        boolean isIsolated = memberCopies.isIsolated(room);
        if (isIsolated) {
            isolatedRoomIds.add(room.getId());
        } else {
            isolatedRoomIds.remove(room.getId());
        }
        ChunkIndex.SkippedRange skipped = index.findSkippedRange(room);
        if (needsArchive(room)) {
            if (skipped == null) {
                appendChunk(room);
            } else {
                fillSkippedRange(room, skipped);
            }
        } else if (!isIsolated
                && memberCopies.findUnreturnableStart(room) == room.getLength()
                && !(memberCopies.isStalled(room)
                        && memberCopies.findLastOwnPosition(room) >= index.getEndPosition(room))) {
            memberCopies.requestReceipt(room);
        } else if (openTail(room)) {
            if (mayExtendTails()) {
                appendChunk(room);
            } else if (index.getEndPosition(room) < room.getLength()) {
                throttledRoomIds.add(room.getId());
            }
        }
    }

    /** Returns whether {@code room} has a tail. It gets one if the archive lacks an own event that no member provably holds and returns. */
    private boolean openTail(Room room) {
        if (index.findSkippedRange(room) != null) {
            return true;
        }
        int endPosition = index.getEndPosition(room);
        int startPosition = memberCopies.findLastOwnPosition(room) < endPosition
                ? room.getLength()
                : Math.max(
                        endPosition,
                        Math.min(memberCopies.findUnconfirmedStart(room), memberCopies.findUnreturnableStart(room)));
        if (startPosition < room.getLength()) {
            index.putSkippedRange(room, new ChunkIndex.SkippedRange(endPosition, startPosition));
        }
        return startPosition < room.getLength();
    }

    private boolean mayExtendTails() {
        return context.store().getIndex().getUncopiedCounts().getOrDefault(Table.ROOM_CHUNKS, 0)
                < (replicaConnected.getAsBoolean() ? MAX_UNCOPIED_ROW_COUNT : 1);
    }

    private void fillSkippedRange(Room room, ChunkIndex.SkippedRange skipped) {
        int startPosition = skipped.startPosition();
        if (startPosition == skipped.endPosition()) {
            index.removeSkippedRange(room);
        } else if (writeChunkWithinQuota(room, startPosition, skipped.endPosition())) {
            int endPosition = index.listChunksBefore(room, startPosition + 1, 1)
                    .getFirst()
                    .endPosition();
            index.putSkippedRange(room, new ChunkIndex.SkippedRange(endPosition, skipped.endPosition()));
        } else {
            return;
        }
        appendedRoomIds.add(room.getId());
    }

    private void appendChunk(Room room) {
        int startPosition = index.getEndPosition(room);
        if (startPosition == room.getLength() || !writeChunkWithinQuota(room, startPosition, room.getLength())) {
            return;
        }
        if (index.getEndPosition(room) < room.getLength()) {
            appendedRoomIds.add(room.getId());
            return;
        }
        List<RoomChunk> last = index.listChunksBefore(room, Integer.MAX_VALUE, MAX_SMALL_CHUNK_COUNT);
        ChunkIndex.SkippedRange skipped = index.findSkippedRange(room);
        if (last.size() == MAX_SMALL_CHUNK_COUNT
                && last.stream().allMatch(RoomArchive::isSmall)
                && (skipped == null || last.getLast().startPosition() >= skipped.endPosition())) {
            rewriteChunks(room, last);
        }
    }

    /** Returns false if the quota has no space for the chunk. */
    private boolean writeChunkWithinQuota(Room room, int startPosition, int limitPosition) {
        LogQuota quota = context.store().getIndex().getQuota();
        String account = getAccount(room.getEvent(startPosition).getSender());
        if (!quota.hasSpace(account)) {
            unarchivedRoomIds.add(room.getId());
            return false;
        }
        if (room.hasTombstone() && !room.awaitsOwnEvents()) {
            // After a loss, the tombstone would discard the chunks of this copy.
            context.rooms().deleteTombstone(room.getId());
        }
        quota.chargeWrites(account, () -> {
            writeChunk(room, startPosition, limitPosition);
            if (!(mayLackChunks.getAsBoolean() && mayLackArchivedEvents(room.getId()))) {
                index.setLastArchivedId(
                        room.getId(),
                        room.getEvent(index.getEndPosition(room) - 1).getId());
            }
        });
        return true;
    }

    /** Returns the end position of the new chunk, which is at most {@code limitPosition}. */
    private int writeChunk(Room room, int startPosition, int limitPosition) {
        PackBuilder.Result result = PackBuilder.buildPack(
                room, startPosition, limitPosition, TARGET_EVENT_COUNT, TARGET_CONTENT_BYTES, _ -> false);
        index.addChunk(
                room,
                RoomChunk.storePack(
                        context.store(),
                        room,
                        startPosition,
                        result.endPosition(),
                        PackCodec.encode(requireNonNull(result.pack()))));
        return result.endPosition();
    }

    /** Returns whether this server has written in {@code room}, and each other joined server is absent. */
    private boolean needsArchive(Room room) {
        return !memberCopies.hasHolder(room) && memberCopies.findLastOwnPosition(room) >= 0;
    }

    /** Another server can create any number of users, so they share its account. */
    private String getAccount(String senderId) {
        return Identifiers.isUserOfServer(senderId, context.getServerName())
                ? senderId
                : Identifiers.getServerName(senderId);
    }

    private static boolean isSmall(RoomChunk chunk) {
        return chunk.packBytes() < SMALL_CHUNK_BYTES
                && chunk.endPosition() - chunk.startPosition() < MAX_SMALL_CHUNK_COUNT;
    }

    private Room getRoom(RoomId roomId) {
        return requireNonNull(context.rooms().findRoom(roomId));
    }
}
