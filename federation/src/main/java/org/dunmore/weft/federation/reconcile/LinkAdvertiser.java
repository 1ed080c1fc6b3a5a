package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.admission.RequestLimit;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.catchup.GapSize;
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
    private static final int LAST_RESORT_TIP_COUNT = 16;
    private static final int CONGESTED_ANNOUNCE_FACTOR = 8;
    private static final long MAX_CONGESTION_DELAY_MILLIS = 3000;
    private static final long MAX_BATCH_DELAY_MILLIS = 15_000;
    private static final int BUSY_GROWTH_COUNT = 12;
    static final long MIN_LAZY_INTERVAL_MILLIS = 1000;
    private static final long MAX_LAZY_INTERVAL_MILLIS = 5000;
    private static final long SLOW_INTERVAL_MILLIS = 20_000;
    private static final long DISK_POLL_MILLIS = 50;

    /** A room that always has an unsynced own event announces the tips of its last sync after this time. */
    private static final long MAX_DISK_WAIT_MILLIS = 250;

    /** Less than the time for which an audit's connection stays open. */
    private static final long MAX_INTERVAL_MILLIS = 100_000;

    // Any one announcement reveals a gap, so a pair that is only connected announces less often in a larger room.
    private static final long LAN_MILLIS_PER_MEMBER = 200;
    private static final long WAN_MILLIS_PER_MEMBER = 1000;

    private final LocalRoom local;
    private final UpdateTimer timer;
    private final InboundStreams inboundStreams;
    private final Dissemination dissemination;
    private final LinkState link;
    private final RoomId roomId;
    private final Peer peer;

    /** One end has a longer interval. Announcements that keep crossing would never make each other unnecessary. */
    private final long staggerMillis;

    private Set<Integer> ownPresence = Set.of();
    private Set<Integer> indirectPresence = Set.of();
    private Set<Integer> sentIndirectPresence = Set.of();
    private LinkMode sentMode = LinkMode.NONE;
    private Set<Integer> sentPresence = Set.of();
    private long lastPresenceMillis;
    private int sentExpectedLength;
    private boolean sentSlowLink;
    private long lastDuplicateReportMillis = Scheduler.DISTANT_PAST;
    private long lastBacklogMillis = Scheduler.DISTANT_PAST;
    /** The log's length at the last announcement on any connection, and by how much it had then grown. */
    private int announcedLength;

    private int announcedGrowth;

    /** The value of {@link #linkedLength} when the peer last responded. A cut may have destroyed later announcements. */
    private int acknowledgedLength;

    /** The log's length at the last announcement on a lazy or eager link. Only those state a large gap's size. */
    private int linkedLength;

    /** The room's state frontier at the last announcement of all tips, or -1 if the next one must not be omitted. */
    private int announcedFrontier = -1;

    private boolean announcedAllTips;
    private long postponedUntilMillis;
    private long diskWaitEndMillis = Scheduler.NEVER;

    /**
     * Until then, many tips could exceed the peer's {@link RequestLimit}. Like that limit, it outlasts a connection. It
     * applies on a LAN too, because the peer may have measured a longer round trip.
     */
    private long nextFullListMillis = Scheduler.DISTANT_PAST;

    /** Whether the last announcement omitted tips only to shorten it, so that it is not worth repeating. */
    private boolean announcedSample;

    private long lastAnnounceMillis = Scheduler.DISTANT_PAST;

    LinkAdvertiser(
            LocalRoom local,
            UpdateTimer timer,
            InboundStreams inboundStreams,
            Dissemination dissemination,
            LinkState link) {
        this.dissemination = dissemination;
        this.local = local;
        this.timer = timer;
        this.inboundStreams = inboundStreams;
        this.link = link;
        roomId = local.room().getId();
        peer = link.getPeer();
        staggerMillis = local.context().getServerName().compareTo(peer.getName()) > 0 ? Scheduler.TICK_MILLIS : 0;
    }

    void setPresence(Set<Integer> memberHashes) {
        ownPresence = memberHashes;
    }

    void setIndirectPresence(Set<Integer> entries) {
        indirectPresence = entries;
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
        if (lastAnnounceMillis != Scheduler.DISTANT_PAST
                && connection.wasHeardSince(lastAnnounceMillis + peer.getRoundTripMillis() + 1)) {
            acknowledgedLength = linkedLength;
        }
        // A removed peer that kept its last report would not look for a member that can show it the removal.
        Set<Integer> presence = link.isEager() && link.isMember() ? ownPresence : Set.of();
        Set<Integer> indirectEntries = link.isMember() && local.isJoined() ? indirectPresence : Set.of();
        boolean hasChanged = !presence.equals(sentPresence) || !indirectEntries.equals(sentIndirectPresence);
        long presenceMillis = hasChanged ? getPresenceDueMillis(presence) : Scheduler.NEVER;
        if (now >= presenceMillis) {
            presenceMillis = Scheduler.NEVER;
            lastPresenceMillis = now;
            sentIndirectPresence = indirectEntries;
            sentPresence = presence;
            connection.sendMessage(new Presence(
                    roomId,
                    Stream.concat(presence.stream(), indirectEntries.stream())
                            .limit(Presence.MAX_MEMBERS)
                            .toList()));
        }
        return Math.min(presenceMillis, Math.min(reportBacklog(connection, now), announceTips(connection, now)));
    }

    /** A report repeats the whole list, so between sites the small changes of a long one share a report in each period. */
    private long getPresenceDueMillis(Set<Integer> presence) {
        boolean isSmallChange = sentPresence.size() > Dissemination.LARGE_ROOM_SIZE
                && 4 * Math.abs(presence.size() - sentPresence.size()) < sentPresence.size();
        return isSmallChange && peer.isShared()
                ? lastPresenceMillis + peer.getHandshakePeriodMillis()
                : Scheduler.DISTANT_PAST;
    }

    /** Tells a peer that sends duplicates what this server holds by now, so that its stream skips ahead. */
    void reportDuplicates(Connection connection, long now) {
        if (now - lastDuplicateReportMillis >= peer.getPeriodMillis() / 2 && link.isMember()) {
            lastDuplicateReportMillis = now;
            sendAnnouncement(connection, true, 0, now);
        }
    }

    /** Sends the room's tips, also to a peer that is no member. Returns false if its {@link RequestLimit} may not admit them yet. */
    boolean tryAnnounceAllTips(Connection connection, long now) {
        if (now < nextFullListMillis) {
            return false;
        }
        List<EventId> tips =
                local.room().getTipIds().stream().limit(Announce.MAX_TIPS).toList();
        nextFullListMillis = now + RequestLimit.getTipDelayMillis(tips.size());
        connection.sendMessage(new Announce(roomId, tips));
        return true;
    }

    private long reportBacklog(Connection connection, long now) {
        boolean expectsGap = link.isEager() && link.isMember() && inboundStreams.isGapReported(link);
        int expectedLength = expectsGap ? local.room().getLength() + inboundStreams.getPendingEventCount(link) : 0;
        boolean slowLink = expectsGap && inboundStreams.isSlowLinkReported(link);
        if (expectedLength == sentExpectedLength && slowLink == sentSlowLink) {
            return Scheduler.NEVER;
        }
        long dueMillis = lastBacklogMillis + 2 * peer.getPeriodMillis();
        if (now < dueMillis
                && expectedLength - sentExpectedLength < GapSize.LARGE_BYTES / GapSize.TYPICAL_EVENT_BYTES
                && sentExpectedLength > 0
                && (sentSlowLink || !slowLink)) {
            return dueMillis;
        }
        connection.sendMessage(new Backlog(roomId, expectedLength, slowLink));
        sentSlowLink = slowLink;
        sentExpectedLength = expectedLength;
        lastBacklogMillis = now;
        return Scheduler.NEVER;
    }

    /** A lazy link must reveal a withheld event soon, even on a link that an attacker fills. */
    private long getCongestionDelayMillis(Connection current) {
        long delay = CONGESTED_ANNOUNCE_FACTOR * current.getCongestionMillis();
        return !isLazy() || inboundStreams.isGapReported(null)
                ? delay
                : Math.min(delay, MAX_CONGESTION_DELAY_MILLIS + 2L * current.getBatchIntervalMillis());
    }

    /** An eager link without a stream to the peer works as a lazy one. */
    private boolean isLazy() {
        return link.getMode() == LinkMode.LAZY || (link.isEager() && !link.isSending());
    }

    /** Members that merely happen to be connected are numerous, so in an active room far ones take turns, and in a large one all. */
    private boolean isLastResort() {
        return link.getMode() == LinkMode.NONE
                && local.isJoined()
                && (peer.isOverWan() || local.rights().getJoinedServers().size() > Dissemination.LARGE_ROOM_SIZE);
    }

    /** Returns whether neither the tree nor a stream delivers to this lazy neighbor, so that events wait for an announcement. */
    private boolean isOnlyPath() {
        return isLazy() && !link.isSending() && dissemination.isAbsent(peer);
    }

    private long getAnnounceIntervalMillis() {
        boolean metered = peer.isMetered() || local.context().settings().metered();
        if (metered ? isOnlyPath() : isLazy()) {
            // Only the end that asked for the link can replace its parent, so the other needs fewer announcements.
            if (peer.isOverWan() && link.getPeerMode() == LinkMode.NONE && !link.isEager()) {
                return 2 * MAX_LAZY_INTERVAL_MILLIS;
            }
            boolean busy = local.room().getLength() - announcedLength >= BUSY_GROWTH_COUNT;
            return Math.clamp(
                    (busy ? 1 : 2) * peer.getPeriodMillis(), MIN_LAZY_INTERVAL_MILLIS, MAX_LAZY_INTERVAL_MILLIS);
        }
        if (link.getMode() != LinkMode.NONE) {
            return SLOW_INTERVAL_MILLIS;
        }
        return Math.clamp(
                (peer.isOverWan() ? WAN_MILLIS_PER_MEMBER : LAN_MILLIS_PER_MEMBER)
                        * local.rights().getJoinedServers().size(),
                SLOW_INTERVAL_MILLIS,
                MAX_INTERVAL_MILLIS);
    }

    private boolean hasLargeGrowth() {
        return link.getMode() != LinkMode.NONE && GapSize.isLarge(local.room(), linkedLength);
    }

    private long announceTips(Connection current, long now) {
        Room room = local.room();
        boolean changed = announcedLength != room.getLength();

        if ((!changed && announcedAllTips && !hasLargeGrowth()) || !link.isMember()) {
            return Scheduler.NEVER;
        }
        int growth = room.getLength() - linkedLength;
        long interval = getAnnounceIntervalMillis() + getCongestionDelayMillis(current) + staggerMillis;
        if (peer.isShared() && !link.isSending() && growth >= 2 * announcedGrowth && hasLargeGrowth()) {
            // Another site can take the gap from this server as soon as it knows that the gap is arriving here.
            interval = 0;
        }
        long dueMillis = Scheduler.roundDownToTick(lastAnnounceMillis) + interval;
        if (isLastResort()) {
            // A connection that one room opens after a heal would carry the tips of every other room at the worst time.
            dueMillis = Math.max(dueMillis, current.getOpenedMillis() + (long) (interval * (1 + link.getJitter()) / 2));
            dueMillis = Math.max(dueMillis, postponedUntilMillis);
        }
        if (!changed && announcedSample && !hasLargeGrowth()) {
            dueMillis = Math.max(dueMillis, nextFullListMillis);
        }
        dueMillis = Scheduler.roundUpToTick(dueMillis);
        if (now < dueMillis) {
            return dueMillis;
        }
        List<EventId> tips = local.sendLimit().listSendableTips();
        boolean largeGrowth = hasLargeGrowth();
        if (!local.sendLimit().isLogSendable()) {
            // A peer would regard an announced event that cannot be sent yet as withheld.
            diskWaitEndMillis = Math.min(diskWaitEndMillis, now + MAX_DISK_WAIT_MILLIS);
            if (now < diskWaitEndMillis || tips.isEmpty()) {
                return now + DISK_POLL_MILLIS;
            }
        }
        diskWaitEndMillis = Scheduler.NEVER;
        if (!largeGrowth
                && announcedFrontier == room.getCurrentFrontier()
                && local.sendLimit().isLogSendable()
                && link.announcedTips.containsTips(tips)
                && !dissemination.confirmsTips(peer)) {
            // The peer has announced every tip of this server, so it lacks nothing. It needs the tips only after a
            // change of state, to tell this server if a later resolution drops its join.
            announcedAllTips = true;
            recordAnnouncedLength();
            return Scheduler.NEVER;
        }
        if (isLastResort() && !timer.tryTakeTurn(now)) {
            postponedUntilMillis = now + (long) (SLOW_INTERVAL_MILLIS * (1 + link.getJitter()) / 2);
            return postponedUntilMillis;
        }
        // Only a lazy link promises a prompt check on the tree. The announcements of other links can share a packet.
        boolean urgent = largeGrowth || isLazy() || lastAnnounceMillis == Scheduler.DISTANT_PAST;
        sendAnnouncement(current, largeGrowth, urgent ? 0 : Math.min(interval / 2, MAX_BATCH_DELAY_MILLIS), now);
        return announcedAllTips ? Scheduler.NEVER : Scheduler.roundDownToTick(now) + Scheduler.roundUpToTick(interval);
    }

    private void sendAnnouncement(Connection current, boolean withChainLengths, long maxDelayMillis, long now) {
        Room room = local.room();
        int growth = room.getLength() - announcedLength;
        List<EventId> tips = new ArrayList<>(local.sendLimit().listSendableTips());
        // While events arrive, the oldest tips show a withheld chain and the newest depend on almost everything else.
        boolean busy = growth > 0 && lastAnnounceMillis != Scheduler.DISTANT_PAST;
        int maxCount = busy || now < nextFullListMillis ? BUSY_TIP_COUNT : Announce.MAX_TIPS;
        announcedAllTips =
                local.sendLimit().isLogSendable() && (tips.size() <= maxCount || maxCount == Announce.MAX_TIPS);
        announcedSample = local.sendLimit().isLogSendable() && !announcedAllTips;
        announcedFrontier = announcedAllTips ? room.getCurrentFrontier() : -1;
        if (tips.size() > maxCount) {
            tips.subList(maxCount / 2, tips.size() - maxCount / 2).clear();
        }
        if (isLastResort() && tips.size() > LAST_RESORT_TIP_COUNT) {
            // Each link takes another sample, so together they cover all tips.
            Collections.rotate(tips, (int) (link.getJitter() * tips.size()));
            tips.subList(LAST_RESORT_TIP_COUNT, tips.size()).clear();
        }
        if (tips.size() > BUSY_TIP_COUNT) {
            nextFullListMillis = now + RequestLimit.getTipDelayMillis(tips.size());
        }
        current.getBatch()
                .addMessage(
                        new Announce(
                                roomId,
                                current.getIdShortener().shortenTips(tips, local.context()),
                                withChainLengths ? ChainVector.listChainLengths(room) : List.of()),
                        maxDelayMillis);
        recordAnnouncedLength();
        lastAnnounceMillis = now;
    }

    private void recordAnnouncedLength() {
        int length = local.room().getLength();
        announcedGrowth = length - announcedLength;
        announcedLength = length;
        linkedLength = link.getMode() == LinkMode.NONE ? linkedLength : length;
    }

    /** Has the tips announced again after the link's usual interval, because the peer may have discarded them. */
    void repeatAnnouncement() {
        announcedAllTips = false;
        announcedSample = false;
        announcedFrontier = -1;
    }

    /** Forgets what was sent, so that it is sent again. */
    void reset() {
        linkedLength = acknowledgedLength;
        sentMode = LinkMode.NONE;
        sentPresence = Set.of();
        sentIndirectPresence = Set.of();
        sentExpectedLength = 0;
        sentSlowLink = false;
        announcedGrowth = 0;
        repeatAnnouncement();
        lastAnnounceMillis = Scheduler.DISTANT_PAST;
    }
}
