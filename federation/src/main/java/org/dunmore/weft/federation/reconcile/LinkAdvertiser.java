package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Backlog;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Presence;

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
    private Set<Integer> ownPresence = Set.of();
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

    /** Sends what must precede a subscription. */
    void sendRequests(Connection connection, LinkMode mode) {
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
        return Math.min(reportBacklog(connection, now), announceTips(connection, now));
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
