package org.dunmore.weft.federation.mailbox;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;

/**
 * Tells peers the digest of this server's records when it has changed, so that they pull what they lack. It uses the existing
 * connections, and dials only the next server in a ring of all. Metered servers take no part.
 */
final class RecordGossip {
    private static final long FIRST_ROUND_MILLIS = 100;
    private static final long ROUND_MILLIS = 1000;
    private static final int SITE_ANNOUNCEMENTS_PER_ROUND = 3;

    // The announcements of a whole site to other sites. Each costs about 3 kB of comparison, beside the new records.
    private static final double SHARED_ANNOUNCEMENTS_PER_SECOND = 1.0 / 20;
    private static final int SHARED_BURST_COUNT = 8;

    private static final long UNREACHABLE_RETRY_MILLIS = 30_000;

    private final MailboxContext context;
    private final Scheduler scheduler;
    private final Alarm alarm;
    private final Map<Peer, Long> announcedDigests = new HashMap<>();
    private final TokenBucket sharedBudget = new TokenBucket(SHARED_ANNOUNCEMENTS_PER_SECOND, SHARED_BURST_COUNT);
    private long lastRoundMillis = Scheduler.DISTANT_PAST;

    private List<Peer> ringSuccessors = List.of();
    private int directoryVersion = -1;

    RecordGossip(MailboxContext context) {
        this.context = context;
        scheduler = context.getScheduler();
        alarm = new Alarm(scheduler, this::runRound);
        context.records().addListener(_ -> scheduleRound());
        scheduleRound();
    }

    /** The peer may have lost its disk since its last connection. */
    void handleHello(Connection connection) {
        announcedDigests.remove(connection.getPeer());
        scheduleRound();
    }

    private void scheduleRound() {
        if (!context.node().settings().metered() && !context.records().isEmpty()) {
            alarm.wakeAt(Math.max(scheduler.getNow() + FIRST_ROUND_MILLIS, lastRoundMillis + ROUND_MILLIS));
        }
    }

    private void runRound() {
        lastRoundMillis = scheduler.getNow();
        long digest = context.records().computeDigest(IdRange.ALL);
        announceDigest(digest, false, SITE_ANNOUNCEMENTS_PER_ROUND);
        announceDigest(digest, true, sharedBudget.getAvailableMillis(lastRoundMillis) <= lastRoundMillis ? 1 : 0);
        dialSuccessor(digest);
    }

    private void announceDigest(long digest, boolean isShared, int maxCount) {
        List<Connection> connections = new ArrayList<>(context.peerManager().getConnections());
        connections.removeIf(connection -> !connection.hasFeature(MailboxMessage.FEATURE)
                || connection.getPeer().isMetered()
                || connection.getPeer().isShared() != isShared
                || hasDigest(connection.getPeer(), digest));
        for (int count = 0; count < maxCount && !connections.isEmpty(); count++) {
            Connection connection = connections.remove(scheduler.drawRandom(connections.size()));
            connection.sendMessage(new Message.Mailbox(new MailboxMessage.RecordDigest(digest)));
            announcedDigests.put(connection.getPeer(), digest);
            if (isShared) {
                sharedBudget.spendTokens(
                        lastRoundMillis, context.peerManager().getSites().getOwnSiteSize());
            }
        }
        if (!connections.isEmpty()) {
            scheduleRound();
        }
    }

    /** Dials the first reachable successor, and probes the first unreachable one before it. */
    private void dialSuccessor(long digest) {
        boolean hasProbed = false;
        for (Peer peer : listRingSuccessors()) {
            Availability availability = context.peers().getAvailability(peer.getName());
            if (hasDigest(peer, digest)) {
                return;
            }
            if (availability == Availability.REACHABLE) {
                context.peers().requestContact(peer.getName(), DialPriority.SEARCH);
                scheduleRound();
                return;
            }
            if (availability == Availability.UNREACHABLE && !hasProbed) {
                hasProbed = true;
                context.peers().requestContact(peer.getName(), DialPriority.SEARCH);
                alarm.wakeAfter(UNREACHABLE_RETRY_MILLIS);
            }
        }
    }

    private List<Peer> listRingSuccessors() {
        Directory directory = context.peerManager().getDirectory();
        if (directoryVersion != directory.getVersion()) {
            directoryVersion = directory.getVersion();
            Peer self = directory.getPeer(context.getServerName());
            List<Peer> ring = new ArrayList<>(directory.getPeers());
            ring.sort(Comparator.comparing(Peer::getSiteLabel).thenComparing(Peer::getName));
            Collections.rotate(ring, -ring.indexOf(self));
            ringSuccessors =
                    ring.stream().skip(1).filter(peer -> !peer.isMetered()).toList();
        }
        return ringSuccessors;
    }

    private boolean hasDigest(Peer peer, long digest) {
        return announcedDigests.getOrDefault(peer, 0L) == digest;
    }
}
