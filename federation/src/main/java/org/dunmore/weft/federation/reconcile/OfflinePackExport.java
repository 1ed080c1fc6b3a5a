package org.dunmore.weft.federation.reconcile;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Removals;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.PackCodec;
import org.jspecify.annotations.Nullable;

/** The heads and packs of one room for a server without a connection, by its read rights when this was created. */
public final class OfflinePackExport {
    private final Room room;
    private final PackStore packs;
    private final EventSet held;
    private final List<Head> heads;

    /** Null if the recipient may read the whole log. */
    private final @Nullable EventSet permitted;

    private final int limit;
    private int cursor;
    private boolean isForInvitee;
    private @Nullable List<Head> repeatedHeads;

    /** The only server whose events are exported, if there is one. */
    private @Nullable String originName;

    private OfflinePackExport(RoomReplica replica, EventSet held, List<Head> heads, @Nullable EventSet permitted) {
        room = replica.getRoom();
        packs = replica.getLocalRoom().packs();
        limit = replica.getLocalRoom().sendLimit().getSendableLength();
        cursor = held.findFirstGapBound();
        this.held = held;
        this.permitted = permitted;
        this.heads = heads.stream().flatMap(this::rewindToLimit).toList();
    }

    /**
     * Returns null if {@code serverName} may read nothing of the room.
     *
     * @param peerHeads the heads that the recipient last reported
     * @param heldPositions further events that it holds
     */
    public static @Nullable OfflinePackExport openExport(
            RoomReplica replica, String serverName, List<Head> peerHeads, int[] heldPositions) {
        Room room = replica.getRoom();
        if (room.isWithheldFrom(serverName)) {
            return null;
        }
        ReadRights rights = new ReadRights(replica.getLocalRoom().context().store(), room);
        rights.refreshState();
        Set<String> admittingServers = rights.getAdmittingServers();
        if (admittingServers.contains(serverName)
                || (admittingServers.contains(replica.getLocalRoom().getServerName())
                        && rights.hasInvitedUser(serverName))) {
            List<Head> heads = HeadsBuilder.buildHeads(room, HeadsBuilder.findSuspectedForkOrigins(room, peerHeads));
            boolean isForInvitee = !admittingServers.contains(serverName);
            // A former member may have deleted its copy.
            EventSet held = isForInvitee && room.getServers().findLatestBranch(serverName) != null
                    ? new EventSet(room)
                    : computeHeldEvents(room, peerHeads, heldPositions);
            OfflinePackExport export = new OfflinePackExport(replica, held, heads, null);
            export.isForInvitee = isForInvitee;
            return export;
        }
        LocalRoom local = replica.getLocalRoom();
        int[] removalPositions = IntStream.of(local.rights()
                        .listRemovalPositions(
                                serverName, findUnknownRemoval(room, serverName, peerHeads, heldPositions)))
                .filter(position -> position < local.sendLimit().getSendableLength())
                .toArray();
        if (removalPositions.length == 0) {
            return null;
        }
        EventSet held = computeHeldEvents(room, peerHeads, heldPositions);
        List<StoredEvent> removals =
                IntStream.of(removalPositions).mapToObj(room::getEvent).toList();
        EventSet past = local.rights().computeProvablePast(removalPositions, held);
        OfflinePackExport export = new OfflinePackExport(
                replica,
                held,
                removals.stream().map(event -> createHead(room, event, true)).toList(),
                past);
        // The recipient's own heads reveal nothing to it. They show that this server holds its concurrent demotions.
        export.repeatedHeads = peerHeads.stream()
                .mapToInt(head -> room.findPosition(head.id()))
                .filter(position -> position >= 0)
                .mapToObj(position -> createHead(room, room.getEvent(position), true))
                .flatMap(export::rewindToLimit)
                .toList();
        if (past == null || removals.stream().allMatch(held::contains)) {
            export.cursor = export.limit;
        }
        return export;
    }

    /**
     * Opens an export of this server's own events from {@code startPosition}. Its heads are the room's tips, or the removal of
     * a former member. Returns null if {@code serverName} is no present or former member, or may read nothing.
     */
    public static @Nullable OfflinePackExport openOwnExport(RoomReplica replica, String serverName, int startPosition) {
        Room room = replica.getRoom();
        OfflinePackExport export;
        if (room.getServers().getAdmittingServers().contains(serverName) && !room.isWithheldFrom(serverName)) {
            List<Head> tips = room.getChains().getTips().stream()
                    .map(tip -> createHead(room, room.getEvent(tip.getHeadPosition()), true))
                    .toList();
            export = new OfflinePackExport(replica, new EventSet(room), tips, null);
        } else {
            export = openExport(replica, serverName, List.of(), new int[0]);
        }
        if (export == null || export.isForInvitee) {
            return null;
        }
        export.cursor = Math.max(export.cursor, startPosition);
        export.originName = replica.getLocalRoom().getServerName();
        return export;
    }

    /**
     * Searches as a link does from announced tips. The recipient's own events always count, since a bundle of the whole
     * history, or one for a server that has lost its disk, assumes no others.
     */
    private static int findUnknownRemoval(Room room, String serverName, List<Head> peerHeads, int[] heldPositions) {
        int[] authoredPositions = room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(serverName))
                .mapToInt(origin -> origin.getLatestBranch().getHeadPosition())
                .toArray();
        if (authoredPositions.length == 0) {
            return -1;
        }
        IntStream headPositions = peerHeads.stream()
                .mapToInt(head -> room.findPosition(head.id()))
                .filter(position -> position >= 0);
        return Removals.findUnknownRemoval(
                room,
                serverName,
                Stream.of(IntStream.of(authoredPositions), IntStream.of(heldPositions), headPositions)
                        .flatMapToInt(positions -> positions)
                        .distinct()
                        .toArray());
    }

    public RoomId getRoomId() {
        return room.getId();
    }

    /** Returns what the recipient holds once it has imported every pack. */
    public List<Head> getHeads() {
        return heads;
    }

    /**
     * Returns those of a removed recipient's last heads that this server holds. The recipient may have lost them since.
     * Returns null if the recipient is not removed, so that {@link #getHeads} covers the whole room.
     */
    public @Nullable List<Head> getRepeatedHeads() {
        return repeatedHeads;
    }

    /** Returns whether the recipient gets the room only because one of its users is invited. */
    public boolean isForInvitee() {
        return isForInvitee;
    }

    /** Returns the position at which the next pack starts. */
    public int getCursor() {
        return cursor;
    }

    public boolean hasWork() {
        return cursor < limit && !room.isDeleted();
    }

    /** Continues behind the evicted history, which the recipient may hold. Otherwise the heads show it what is missing. */
    public void skipEvictedHistory() {
        int residentStart = room.isDeleted() ? limit : room.getEvictedHistory().findResidentStart();
        cursor = residentStart > cursor ? residentStart : limit;
    }

    /** Returns the next encoded pack, or null if this slice of the log has nothing for the recipient. */
    public byte @Nullable [] readPack() {
        EncodedPack stored = packs.findStoredPack(cursor);
        if (stored != null && stored.range().isSubsetOf(held)) {
            cursor = stored.range().getEndPosition();
            return null;
        }
        if (stored != null
                && permitted == null
                && stored.range().getEndPosition() <= limit
                && !stored.range().intersects(held)) {
            cursor = stored.range().getEndPosition();
            return stored.bytes().get();
        }
        return buildPack(
                packs.findNextPackStart(cursor, limit), PackSizes.MAX_TARGET_COUNT * PackSizes.MAX_MEAN_CONTENT_BYTES);
    }

    /** Like {@link #readPack()}, but the pack ends at the first cut point after {@code targetContentBytes}. */
    public byte @Nullable [] readPack(int targetContentBytes) {
        return buildPack(limit, targetContentBytes);
    }

    private boolean isExcluded(StoredEvent event) {
        return held.contains(event)
                || (permitted != null && !permitted.contains(event))
                || (originName != null
                        && !room.getOrigin(event).getCertificate().name().equals(originName));
    }

    private byte @Nullable [] buildPack(int endPosition, int targetContentBytes) {
        PackBuilder.Result result = PackBuilder.buildPack(
                room, cursor, endPosition, PackSizes.MAX_TARGET_COUNT, targetContentBytes, this::isExcluded);
        cursor = result.endPosition();
        Pack pack = result.pack();
        return pack == null ? null : PackCodec.encode(pack);
    }

    private static EventSet computeHeldEvents(Room room, List<Head> peerHeads, int[] heldPositions) {
        EventSet held = new PeerHoldings(room, peerHeads).getEvents();
        IntStream.of(heldPositions).forEach(position -> held.add(room.getEvent(position)));
        IntStream headPositions = peerHeads.stream().filter(Head::exact).mapToInt(head -> room.findPosition(head.id()));
        held.addAncestors(IntStream.concat(IntStream.of(heldPositions), headPositions)
                        .max()
                        .orElse(-1)
                + 1);
        return held;
    }

    /** Returns the last event of the chain of {@code head} that is below {@link #limit}, if there is one. */
    private Stream<Head> rewindToLimit(Head head) {
        if (limit == room.getLength()) {
            return Stream.of(head);
        }
        StoredEvent event = room.getEvent(room.findPosition(head.id()));
        while (event.getPosition() >= limit && event.getSequence() > 1) {
            event = room.getEvent(event.getParentPositions()[0]);
        }
        return event.getPosition() < limit ? Stream.of(createHead(room, event, head.exact())) : Stream.of();
    }

    private static Head createHead(Room room, StoredEvent event, boolean exact) {
        return new Head(room.getOrigin(event).getCertificate().key(), event.getSequence(), event.getId(), exact);
    }
}
