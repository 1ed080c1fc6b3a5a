package org.dunmore.weft.federation.roombatch;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.ShortIds;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EvictedContentException;
import org.dunmore.weft.core.graph.Removals;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.mailbox.RoomQueue;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.reconcile.OfflineLink;
import org.dunmore.weft.federation.reconcile.OfflinePackExport;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.DensePacks;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.RoomSection;
import org.jspecify.annotations.Nullable;

/** Decides what one other server needs of one room, and creates the sections for it. */
final class RoomMember {
    /** A pack ends at about this size, which is a second of 64 kbit/s. */
    static final int TARGET_BYTES = 8000;

    /** From this size a gap is worth a connection, which has denser packs and finds the widest path. */
    private static final int LARGE_BYTES = 128 << 10;

    /** The events of other origins cannot be divided, and a batch has a limit. */
    private static final int MAX_PACK_BYTES = 192 << 10;

    /** After a member's request, it gets batches for this long although the tree claims to reach it, since a relay may withhold. */
    private static final long DISTRUST_MILLIS = 3_600_000;

    /** A read receipt waits this long for a reply, or for a later receipt. */
    private static final long RECEIPT_DELAY_MILLIS = 2000;

    /** A section, with the part of the log that it covers. */
    record Part(RoomSection section, LogSpan span, boolean isUrgent) {}

    final RoomReplica replica;
    final Room room;

    private final BatchContext context;
    private final Peer peer;
    private final OfflineLink link;
    private final MemberCursor cursor;
    private final GapRepair repair;
    private final Set<String> receiptSubjects = new HashSet<>(0);
    private long receiptMillis = Scheduler.NEVER;
    private boolean needsAllReceipts = true;

    /** Whether the two servers have not compared their tips since this one's start. */
    private boolean isFirst = true;

    /** Whether the member needs the tips, whatever the cursor says. */
    private boolean needsTips;

    /** When the tips leave although no event does. */
    private long tipsMillis = Scheduler.NEVER;

    private boolean isAdmitted = true;

    /** Whether a former member has all that it may read. */
    private boolean isClosed;

    /** Whether only a connection can carry the next pack. */
    private boolean needsConnection;

    private long lastRequestMillis = Scheduler.DISTANT_PAST;
    private int queuedCount;
    private int queuedRepairCount;

    RoomMember(BatchContext context, RoomReplica replica, Peer peer) {
        this.context = context;
        this.replica = replica;
        this.peer = peer;
        room = replica.getRoom();
        link = new OfflineLink(replica, peer);
        cursor = new MemberCursor(context, room, peer);
        repair = new GapRepair(link);
    }

    /** Returns whether the member has lost its right to the queued batches since the last call. */
    boolean detectRemoval() {
        boolean wasAdmitted = isAdmitted;
        isAdmitted = room.getServers().getAdmittingServers().contains(peer.getName());
        if (wasAdmitted && !isAdmitted) {
            repair.endExport();
            Branch branch = room.getServers().findLatestBranch(peer.getName());
            // An event that is concurrent with the removal can follow it in the log.
            isClosed = branch == null
                    || Removals.findUnknownRemoval(room, peer.getName(), new int[] {branch.getHeadPosition()}) < 0;
            needsTips = !isClosed;
        }
        isClosed &= !isAdmitted;
        return wasAdmitted && !isAdmitted && queuedCount > 0;
    }

    /** Takes in what the member is known to hold by now. Tips that become necessary leave at {@code nextTipsMillis}. */
    void updateMember(long nextTipsMillis) {
        List<EventId> announcedTips = link.getAnnouncedTips();
        cursor.updateCursor(announcedTips);
        if (containsAllTips(announcedTips)) {
            cursor.recordTips(List.of());
            cursor.recordConfirmed(room.getLength());
            cursor.recordQueued(room.getLength());
            cursor.recordAnnounced(room.getLength());
            isFirst = false;
            needsTips = false;
            needsConnection = false;
            needsAllReceipts = false;
            repair.endExport();
        }
        isFirst &= replica.isJoined() && isFollowed();
        repair.updateRepair(context.getNow());
        if (queuedCount == 0 && !isFirst && !needsTips && !repair.hasWork()) {
            cursor.recordDelivered(cursor.getQueuedLength());
        }
        cursor.storeCursor();
        boolean isBehind =
                isFollowed() && (isFirst || needsTips || cursor.hasOwnEvents() || cursor.hasThirdServerEvents());
        tipsMillis = isBehind ? Math.min(tipsMillis, nextTipsMillis) : Scheduler.NEVER;
    }

    /** Returns whether nothing will become due without a change of the room or the connection. */
    boolean isSettled() {
        return tipsMillis == Scheduler.NEVER
                && !repair.hasWork()
                && (peer.isConnected() ? !cursor.lacksRoom() : receiptMillis == Scheduler.NEVER);
    }

    /** Returns whether read receipts wait for the end of a connection, which may lose them, or a lost room for its start. */
    boolean awaitsConnectionChange() {
        return receiptMillis != Scheduler.NEVER || cursor.lacksRoom();
    }

    /** Deletes the cursor and returns true if the member has left or the room is large, and nothing is pending. */
    boolean closeIfUnused() {
        boolean isUnused = !isFollowed() && queuedCount == 0 && !repair.hasWork() && !repair.lacksEvents();
        if (isUnused) {
            cursor.deleteCursor();
        }
        return isUnused;
    }

    /** Returns whether an own event will be due as soon as it is durable. */
    boolean awaitsSync() {
        return !link.isLogSendable() && isOutsideTree() && context.peers().isStorageAvailable();
    }

    /** Returns whether a gap should cross on a connection if the member is online. */
    boolean prefersConnection() {
        return isOutsideTree() && (needsConnection || estimateEventBytes() >= LARGE_BYTES);
    }

    /** Returns what is due now, or null. */
    RoomQueue.@Nullable Backlog findBacklog() {
        long now = context.getNow();
        if (needsConnection || room.isWithheldFrom(peer.getName()) || (prefersConnection() && !peer.isUnreachable())) {
            return null;
        }
        if (hasDueEvents()) {
            return new RoomQueue.Backlog(estimateEventBytes(), room.getUrgentPosition() >= cursor.getQueuedLength());
        }
        if (peer.isConnected()) {
            return null;
        }
        if (repair.needsRequest() || now >= receiptMillis) {
            return new RoomQueue.Backlog(0, false);
        }
        // Tips wait for all events of other rooms.
        return now >= tipsMillis && link.isLogSendable() ? new RoomQueue.Backlog(LARGE_BYTES, false) : null;
    }

    /** Creates the next section of the backlog, or returns null if this slice of the log has nothing for the member. */
    @Nullable
    Part createPart() {
        boolean isRepair = repair.getExport() != null;
        boolean sendsEvents = hasDueEvents();
        boolean hadTips = needsTips || context.getNow() >= tipsMillis;
        OfflinePackExport export = isRepair ? repair.getExport() : openOwnExport(sendsEvents);
        int startPosition = export == null ? cursor.getQueuedLength() : export.getCursor();
        byte[] pack = export == null ? new byte[0] : readPack(export, isRepair);
        if (needsConnection) {
            return null;
        }
        int endPosition = export == null ? startPosition : Math.min(export.getCursor(), room.getLength());
        if (isRepair) {
            cursor.recordGap(startPosition);
        }
        cursor.recordQueued(endPosition);
        boolean isLast = export == null || !export.hasWork();
        List<Head> requestHeads = repair.takeRequest();
        List<ReadReceipt> receipts = takeReceipts(isRepair && isLast);
        boolean hasTips = isLast && (pack.length > 0 || isRepair || hadTips);
        List<EventId> tips = export == null || !hasTips
                ? List.of()
                : export.getHeads().stream()
                        .map(Head::id)
                        .limit(RoomSection.MAX_TIPS)
                        .toList();
        RoomSection section =
                new RoomSection(room.getId(), pack, false, tips, isFirst && hasTips, requestHeads, receipts, false);
        if (hasTips || export == null) {
            recordTipsQueued(endPosition);
        }
        if (isRepair && isLast) {
            repair.endExport();
        }
        if (pack.length == 0 && tips.isEmpty() && requestHeads.isEmpty() && receipts.isEmpty()) {
            return null;
        }
        LogSpan span =
                new LogSpan(room.getNumber(), pack.length == 0 ? endPosition : startPosition, endPosition, isRepair);
        recordQueued(span);
        return new Part(section, span, span.containsPosition(room.getUrgentPosition()));
    }

    void recordQueued(LogSpan span) {
        queuedCount++;
        queuedRepairCount += span.isRepair() ? 1 : 0;
        cursor.recordQueued(Math.min(span.endPosition(), room.getLength()));
    }

    void recordDelivered(LogSpan span) {
        queuedCount--;
        queuedRepairCount -= span.isRepair() ? 1 : 0;
        cursor.recordDelivered(Math.min(span.endPosition(), room.getLength()));
        if (span.containsPosition(cursor.findLastOwnPosition()) && !repair.hasWork()) {
            cursor.recordConfirmed(span.endPosition());
        }
    }

    boolean hasQueuedSections() {
        return queuedCount > 0;
    }

    /** Has the content of the queued sections sent again, as far as the member may still read it. */
    void recordVoided() {
        queuedCount = 0;
        queuedRepairCount = 0;
        cursor.rewindQueued();
        repair.endExport();
        repair.repeatRequest();
        isClosed = false;
        isFirst = true;
        needsTips = true;
        needsAllReceipts = true;
    }

    void recordOwnReceipt(String subject) {
        receiptSubjects.add(subject);
        receiptMillis = Math.min(receiptMillis, context.getNow() + RECEIPT_DELAY_MILLIS);
    }

    /** Takes a section of the member after its pack. */
    void handleSection(RoomSection section) {
        if (section.lacksRoom()) {
            cursor.recordUnknownRoom();
        }
        if (!section.tips().isEmpty()) {
            cursor.recordTips(section.tips());
            repair.recordMissingTips(section.tips());
            if (section.isFirst()) {
                needsTips |= !section.tips().containsAll(room.getTipIds());
                needsAllReceipts = true;
            }
        }
        if (!section.requestHeads().isEmpty()) {
            context.serverLog().revokeReceipt(room, peer.getName());
            lastRequestMillis = context.getNow();
            if (queuedRepairCount > 0 || repair.getExport() != null) {
                // The request has crossed its answer. If it has not, the tips have it repeated.
                needsTips = true;
            } else {
                repair.recordRequest(section.requestHeads());
            }
        }
    }

    boolean isDelivered(int position) {
        return cursor.isDelivered(position);
    }

    /** Returns whether the room's links do not carry new events to the member. */
    boolean isOutsideTree() {
        return !peer.isConnected()
                && (!replica.isJoined()
                        || !isAdmitted
                        || replica.getDissemination().isAbsent(peer)
                        || context.getNow() - lastRequestMillis < DISTRUST_MILLIS);
    }

    /** Returns whether the member gets the room's changes unrequested. */
    private boolean isFollowed() {
        return !isClosed && context.usesBatches(replica);
    }

    private boolean hasDueEvents() {
        return repair.getExport() != null
                ? !peer.isConnected()
                : isFollowed()
                        && isOutsideTree()
                        && cursor.hasOwnEvents()
                        && cursor.getQueuedLength() < link.getSendableLength();
    }

    private long estimateEventBytes() {
        OfflinePackExport export = repair.getExport();
        if (export != null) {
            return cursor.estimateBytes(export.getCursor());
        }
        return isFollowed() && cursor.hasOwnEvents() ? cursor.estimateBytes(cursor.getQueuedLength()) : 0;
    }

    private boolean containsAllTips(List<EventId> references) {
        return !references.isEmpty()
                && room.getTipIds().stream()
                        .allMatch(tip -> references.stream().anyMatch(reference -> ShortIds.matchesId(reference, tip)));
    }

    /** Without {@code sendsEvents} the export has only tips, because the tree has carried the events. */
    private @Nullable OfflinePackExport openOwnExport(boolean sendsEvents) {
        return isFollowed()
                ? OfflinePackExport.openOwnExport(
                        replica,
                        peer.getName(),
                        sendsEvents || context.getNow() < tipsMillis
                                ? cursor.getQueuedLength()
                                : link.getSendableLength())
                : null;
    }

    /** The member may be unable to decode a live pack, and then requests a repair, which has none. */
    private byte[] readPack(OfflinePackExport export, boolean isRepair) {
        byte[] pack = null;
        try {
            pack = export.hasWork() ? export.readPack(TARGET_BYTES) : null;
        } catch (EvictedContentException _) {
            export.skipEvictedHistory();
        }
        if (pack == null) {
            return new byte[0];
        }
        if (pack.length > MAX_PACK_BYTES) {
            needsConnection = true;
            needsTips = true;
            return pack;
        }
        byte[] columns = Objects.requireNonNullElse(DensePacks.encodeBinaryPack(pack), pack);
        byte[] livePack = isRepair ? columns : LivePackCodec.shortenPack(pack, room, true);
        return livePack.length < columns.length ? livePack : columns;
    }

    private void recordTipsQueued(int length) {
        cursor.recordAnnounced(length);
        isFirst = false;
        needsTips = false;
        tipsMillis = Scheduler.NEVER;
        isClosed = !isAdmitted;
    }

    private List<ReadReceipt> takeReceipts(boolean takesAll) {
        if (!takesAll && !needsAllReceipts && receiptSubjects.isEmpty()) {
            return List.of();
        }
        List<ReadReceipt> receipts = context.receipts().listOwnReceipts(room, peer.getName()).stream()
                .filter(receipt -> takesAll || needsAllReceipts || receiptSubjects.contains(receipt.subject()))
                .toList();
        needsAllReceipts = false;
        receiptSubjects.clear();
        receiptMillis = Scheduler.NEVER;
        receipts.stream().skip(RoomSection.MAX_RECEIPTS).forEach(receipt -> recordOwnReceipt(receipt.subject()));
        return receipts.subList(0, Math.min(receipts.size(), RoomSection.MAX_RECEIPTS));
    }
}
