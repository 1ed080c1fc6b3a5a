package org.dunmore.weft.federation.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Backlog;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.RoomProof;

/** What this server tells one peer about a room: the link mode that it asks for, presence, backlog and its tips. */
final class LinkAdvertiser {
    private static final int BUSY_TIP_COUNT = 4;
    private static final int CONGESTED_ANNOUNCE_FACTOR = 8;
    private static final long MAX_CONGESTION_DELAY_MILLIS = 3000;
    private static final long BACKLOG_INTERVAL_MILLIS = 1000;

    private final RoomReplica replica;
    private final RoomLink link;
    private final RoomId roomId;
    private final Peer peer;
    private final Backoff proofBackoff = new Backoff(500, 60_000);
    private Set<Integer> ownPresence = Set.of();
    private boolean proofRequested;
    private LinkMode sentMode = LinkMode.NONE;
    private Set<Integer> sentPresence = Set.of();
    private int sentBacklogCount;
    private long lastBacklogMillis = Scheduler.DISTANT_PAST;
    private int announcedLength;
    private boolean announcedAllTips;
    private long lastAnnounceMillis = Scheduler.DISTANT_PAST;

    LinkAdvertiser(RoomReplica replica, RoomLink link) {
        this.replica = replica;
        this.link = link;
        roomId = replica.getRoom().getId();
        peer = link.getPeer();
    }

    void setPresence(Set<Integer> memberHashes) {
        ownPresence = memberHashes;
    }

    void requestRoomProof() {
        proofRequested = true;
    }

    /** Sends what must precede a subscription. */
    void sendRequests(Connection connection, LinkMode mode, long now) {
        if (proofRequested && now >= proofBackoff.getEndMillis()) {
            sendRoomProof(connection, now);
        }
        if (sentMode != mode) {
            sentMode = mode;
            connection.sendMessage(new Link(roomId, mode));
        }
    }

    /** Sends changed presence, backlog and tips, and returns when to call again. */
    long sendReports(Connection connection, long now) {
        // A removed peer that kept its last report would not look for a member that can show it the removal.
        Set<Integer> presence = replica.isMember(peer.getName()) ? ownPresence : Set.of();
        if (link.isEager() && !presence.equals(sentPresence)) {
            sentPresence = presence;
            connection.sendMessage(new Presence(
                    roomId, presence.stream().limit(Presence.MAX_MEMBERS).toList()));
        }
        long nextMillis = Math.min(reportBacklog(connection, now), announceTips(connection, now));
        return proofRequested ? Math.min(nextMillis, proofBackoff.getEndMillis()) : nextMillis;
    }

    private long reportBacklog(Connection connection, long now) {
        int count = link.isEager() && replica.isMember(peer.getName()) ? replica.getBacklogCount(link) : 0;
        if (count == sentBacklogCount) {
            return Scheduler.NEVER;
        }
        long dueMillis = lastBacklogMillis + BACKLOG_INTERVAL_MILLIS + 8L * peer.getRoundTripMillis();
        if (now < dueMillis && sentBacklogCount > 0) {
            return dueMillis;
        }
        connection.sendMessage(new Backlog(roomId, count));
        sentBacklogCount = count;
        lastBacklogMillis = now;
        return Scheduler.NEVER;
    }

    /** A tree's own links must reveal a withheld event soon, even on a link that an attacker fills. */
    private long getCongestionDelayMillis(Connection current) {
        long delay = CONGESTED_ANNOUNCE_FACTOR * current.getCongestionMillis();
        return link.getMode() == LinkMode.NONE || replica.getBacklogCount(null) > 0
                ? delay
                : Math.min(delay, MAX_CONGESTION_DELAY_MILLIS);
    }

    private long announceTips(Connection current, long now) {
        Room room = replica.getRoom();
        boolean changed = announcedLength != room.getLength();
        if ((!changed && announcedAllTips) || !replica.isMember(peer.getName())) {
            return Scheduler.NEVER;
        }
        long interval = replica.getDissemination().getAnnounceIntervalMillis(link) + getCongestionDelayMillis(current);
        long dueMillis = lastAnnounceMillis + interval;
        if (link.getMode() == LinkMode.NONE && !peer.hasShortRoundTrip() && replica.isJoined()) {
            // A connection that one room opens after a heal would carry the tips of every other room at the worst time.
            dueMillis = Math.max(dueMillis, current.getOpenedMillis() + (long) (interval * (1 + link.getJitter()) / 2));
        }
        if (now < dueMillis) {
            return dueMillis;
        }
        long slowDueMillis = lastAnnounceMillis + LoadBudgets.SLOW_ANNOUNCE_FACTOR * interval;
        if (link.getMode() == LinkMode.LAZY
                && now < slowDueMillis
                && !replica.getLoadBudgets().tryAcquireAnnouncement(now)) {
            return slowDueMillis;
        }
        List<EventId> tips = new ArrayList<>(
                room.getChains().getTips().stream().map(Branch::getHeadId).toList());
        // While events arrive, the oldest tips show a withheld chain and the newest depend on almost everything else.
        int maxCount = changed && lastAnnounceMillis != Scheduler.DISTANT_PAST ? BUSY_TIP_COUNT : Announce.MAX_TIPS;
        announcedAllTips = tips.size() <= maxCount || maxCount == Announce.MAX_TIPS;
        if (tips.size() > maxCount) {
            tips.subList(maxCount / 2, tips.size() - maxCount / 2).clear();
        }
        current.sendMessage(new Announce(roomId, tips));
        announcedLength = room.getLength();
        lastAnnounceMillis = now;
        return announcedAllTips ? Scheduler.NEVER : now + interval;
    }

    /** Shows a member that has lost the room an event that it signed there, and then repeats what it has ignored. */
    private void sendRoomProof(Connection source, long now) {
        Room room = replica.getRoom();
        proofRequested = false;
        if (!replica.isMember(peer.getName())) {
            return;
        }
        proofBackoff.recordFailure(now);
        for (Origin origin : room.getChains().getOrigins()) {
            if (origin.getCertificate().name().equals(peer.getName())) {
                StoredEvent head = room.getEvent(origin.getLatestBranch().getHeadPosition());
                Event event = room.rebuildEvent(head);
                source.sendMessage(new RoomProof(
                        roomId,
                        origin.getCertificate().encoded(),
                        new EventCodec().encode(event),
                        event.body().content(),
                        requireNonNull(head.getSignature())));
                reset();
                return;
            }
        }
    }

    /** Forgets what was sent, so that it is sent again. */
    void reset() {
        sentMode = LinkMode.NONE;
        sentPresence = Set.of();
        sentBacklogCount = 0;
        announcedLength = 0;
        announcedAllTips = false;
        lastAnnounceMillis = Scheduler.DISTANT_PAST;
    }
}
