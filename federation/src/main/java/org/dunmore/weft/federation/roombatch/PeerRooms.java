package org.dunmore.weft.federation.roombatch;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.mailbox.Envelope;
import org.dunmore.weft.federation.mailbox.RoomLane;
import org.dunmore.weft.federation.mailbox.RoomQueue;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.RoomSection;
import org.jspecify.annotations.Nullable;

/** Fills the queue for one server with the sections of all rooms that it shares with this one. */
final class PeerRooms implements RoomQueue.Source {
    /** The origins of third servers' events have this long to deliver them, before tips make the member ask this server. */
    private static final long MIN_TIPS_DELAY_MILLIS = 15_000;

    /** The tips of all rooms leave together, at multiples of this time. */
    private static final int TIPS_INTERVAL_MILLIS = 10_000;

    private static final long POLL_MILLIS = 2000;
    private static final long SYNC_POLL_MILLIS = 10;
    private static final long UNUSABLE_POLL_MILLIS = 60_000;

    /** A shorter pack is cheaper to repeat than to share. */
    private static final int MIN_BODY_BYTES = 160;

    /** Limits the time of one entry in a log with few events for the member. */
    private static final int MAX_EMPTY_SLICE_COUNT = 16;

    private static final int MAX_UNKNOWN_ROOM_COUNT = 128;

    private static final Comparator<RoomQueue.Backlog> BACKLOG_ORDER = Comparator.comparing(
                    (RoomQueue.Backlog backlog) -> !backlog.isUrgent())
            .thenComparingLong(RoomQueue.Backlog::byteCount);

    private final BatchContext context;
    private final Peer peer;
    private final Runnable changeProcessor;
    private final Alarm alarm;
    private final int tipsPhaseMillis;
    private final Map<Integer, RoomMember> membersByRoomNumber = new HashMap<>();
    private final Set<RoomMember> unsettledMembers = new LinkedHashSet<>();
    private final Map<RoomMember, RoomQueue.Backlog> backlogs = new LinkedHashMap<>();

    /** The rooms of skipped sections. The peer must learn that their receipt is no delivery. */
    private final SequencedSet<RoomId> unknownRoomIds = new LinkedHashSet<>(0);

    private @Nullable RoomQueue queue;
    private boolean isStale;

    /** {@code changeProcessor} passes on the rooms that have changed. */
    PeerRooms(BatchContext context, Peer peer, Runnable changeProcessor) {
        this.context = context;
        this.peer = peer;
        this.changeProcessor = changeProcessor;
        alarm = new Alarm(context.getScheduler(), this::updateAndSend);
        tipsPhaseMillis = Math.floorMod(
                peer.getNameHash()
                        + 3
                                * context.peers()
                                        .getDirectory()
                                        .getPeer(context.node().getServerName())
                                        .getNameHash(),
                TIPS_INTERVAL_MILLIS);
    }

    /** Returns the member for the room of {@code replica}, and has it updated. */
    RoomMember openMember(RoomReplica replica) {
        RoomMember member = membersByRoomNumber.computeIfAbsent(
                replica.getRoom().getNumber(), _ -> new RoomMember(context, replica, peer));
        unknownRoomIds.remove(replica.getRoom().getId());
        unsettledMembers.add(member);
        wakeRooms();
        return member;
    }

    @Nullable
    RoomMember findMember(Room room) {
        return membersByRoomNumber.get(room.getNumber());
    }

    /** Takes over the batches of an earlier run. {@code opener} returns null for the number of a deleted room. */
    void loadQueue(IntFunction<@Nullable RoomMember> opener) {
        boolean hasDeletedRoom = false;
        for (LogSpan span : streamSpans(openQueue(), false).toList()) {
            RoomMember member = opener.apply(span.roomNumber());
            hasDeletedRoom |= member == null;
            if (member != null) {
                member.recordQueued(span);
            }
        }
        if (hasDeletedRoom) {
            voidBatches();
        }
    }

    void recordUnknownRoom(RoomId roomId) {
        if (unknownRoomIds.size() < MAX_UNKNOWN_ROOM_COUNT && unknownRoomIds.add(roomId)) {
            wakeRooms();
        }
    }

    void handlePeerChanged() {
        if (!unsettledMembers.isEmpty() || queue != null) {
            wakeRooms();
        }
    }

    void handleErasure(Room room, int position) {
        RoomMember member = findMember(room);
        if (member != null && member.hasQueuedSections() && coversPosition(room, position, false)) {
            voidBatches();
        }
    }

    void removeRoom(Room room) {
        RoomMember member = membersByRoomNumber.remove(room.getNumber());
        if (member != null) {
            unsettledMembers.remove(member);
            backlogs.remove(member);
            if (member.hasQueuedSections()) {
                voidBatches();
            }
        }
    }

    RoomGateway.BatchProgress getProgress(Room room, int position) {
        RoomMember member = findMember(room);
        if (member == null || !context.lane().isUsable(peer)) {
            return RoomGateway.BatchProgress.NONE;
        }
        if (member.isDelivered(position)) {
            return RoomGateway.BatchProgress.DELIVERED;
        }
        if (coversPosition(room, position, true)) {
            return RoomGateway.BatchProgress.AT_HOME;
        }
        return member.isOutsideTree() ? RoomGateway.BatchProgress.WAITING : RoomGateway.BatchProgress.NONE;
    }

    /** Returns since when batches have waited without a receipt, or {@link Scheduler#NEVER}. */
    long getWaitingSinceMillis() {
        return queue == null ? Scheduler.NEVER : queue.getWaitingSinceMillis();
    }

    @Override
    public void prepareContent() {
        changeProcessor.run();
        if (isStale) {
            updateMembers();
        }
    }

    @Override
    public RoomQueue.@Nullable Backlog findBacklog() {
        return backlogs.values().stream()
                .min(BACKLOG_ORDER)
                .orElse(unknownRoomIds.isEmpty() ? null : new RoomQueue.Backlog(0, false));
    }

    @Override
    public RoomQueue.@Nullable Entry createEntry() {
        List<RoomSection> sections = new ArrayList<>();
        unknownRoomIds.forEach(roomId -> sections.add(RoomSection.createForUnknownRoom(roomId)));
        unknownRoomIds.clear();
        List<byte[]> bodies = new ArrayList<>();
        ByteWriter summary = new ByteWriter();
        boolean isUrgent = false;
        int byteCount = 0;
        int emptyCount = 0;
        while (!backlogs.isEmpty()
                && byteCount < RoomMember.TARGET_BYTES / 2
                && sections.size() < RoomSection.MAX_SECTIONS
                && emptyCount < MAX_EMPTY_SLICE_COUNT) {
            RoomMember member = Collections.min(backlogs.entrySet(), Map.Entry.comparingByValue(BACKLOG_ORDER))
                    .getKey();
            RoomMember.Part part = member.createPart();
            updateMember(member);
            if (part == null) {
                emptyCount++;
            } else {
                byteCount += part.section().encodeSection().length;
                isUrgent |= part.isUrgent();
                part.span().write(summary);
                sections.add(sharePack(member, part, bodies));
            }
        }
        return sections.isEmpty()
                ? null
                : new RoomQueue.Entry(
                        summary.toByteArray(),
                        new RoomLane.Content(new Envelope(isUrgent, bodies), RoomSection.encodeSections(sections)));
    }

    @Override
    public void handleDelivered(byte[] summary) {
        for (LogSpan span : LogSpan.decodeSpans(summary)) {
            RoomMember member = requireNonNull(membersByRoomNumber.get(span.roomNumber()));
            member.recordDelivered(span);
            unsettledMembers.add(member);
        }
        wakeRooms();
    }

    /** Moves a pack that other members get too into {@code bodies}. */
    private RoomSection sharePack(RoomMember member, RoomMember.Part part, List<byte[]> bodies) {
        byte[] pack = part.section().pack();
        if (part.span().isRepair()
                || pack.length < MIN_BODY_BYTES
                || member.replica.getMembers().size() < 2) {
            return part.section();
        }
        byte[] key = Bodies.deriveKey(context.node().identity().signingKey(), pack);
        bodies.add(Bodies.sealBody(key, pack));
        return part.section().replacePack(key, true);
    }

    private void wakeRooms() {
        isStale = true;
        alarm.wakeNow();
    }

    private void updateAndSend() {
        changeProcessor.run();
        updateMembers();
        if (findBacklog() != null) {
            openQueue().requestSend();
        }
    }

    private void updateMembers() {
        isStale = false;
        backlogs.clear();
        boolean isUsable = context.lane().isUsable(peer);
        boolean hasRemoval = false;
        for (RoomMember member : unsettledMembers) {
            hasRemoval |= (isUsable || member.hasQueuedSections()) && member.detectRemoval();
        }
        if (queue != null
                && (hasRemoval || queue.isObsolete())
                && context.peers().isStorageAvailable()) {
            voidBatches();
        }
        if (isUsable) {
            List.copyOf(unsettledMembers).forEach(this::updateMember);
        } else if (!unsettledMembers.isEmpty()) {
            alarm.wakeAfter(UNUSABLE_POLL_MILLIS);
        }
    }

    private void updateMember(RoomMember member) {
        long minTipsMillis = context.getNow() + MIN_TIPS_DELAY_MILLIS;
        member.updateMember(minTipsMillis + Math.floorMod(tipsPhaseMillis - minTipsMillis, TIPS_INTERVAL_MILLIS));
        backlogs.compute(member, (_, _) -> member.findBacklog());
        if (member.prefersConnection() && context.lane().replacesDial(peer)) {
            context.peers().getPlanner().requestConnection(peer, DialPriority.REQUIRED);
        }
        if (!member.isSettled()) {
            alarm.wakeAfter(member.awaitsSync() ? SYNC_POLL_MILLIS : POLL_MILLIS);
        } else if (member.closeIfUnused()) {
            unsettledMembers.remove(member);
            membersByRoomNumber.remove(member.room.getNumber());
        } else if (!member.awaitsConnectionChange()) {
            unsettledMembers.remove(member);
        }
    }

    private void voidBatches() {
        for (RoomMember member : membersByRoomNumber.values()) {
            if (member.hasQueuedSections()) {
                member.recordVoided();
                unsettledMembers.add(member);
            }
        }
        backlogs.clear();
        openQueue().voidBatches();
        wakeRooms();
    }

    private boolean coversPosition(Room room, int position, boolean isHeld) {
        return queue != null
                && streamSpans(queue, isHeld)
                        .anyMatch(span -> span.roomNumber() == room.getNumber() && span.containsPosition(position));
    }

    private static Stream<LogSpan> streamSpans(RoomQueue source, boolean isHeld) {
        return source.streamSummaries(isHeld).flatMap(summary -> LogSpan.decodeSpans(summary).stream());
    }

    private RoomQueue openQueue() {
        if (queue == null) {
            queue = context.lane().openQueue(peer, this);
        }
        return queue;
    }
}
