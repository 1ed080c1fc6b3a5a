package org.dunmore.weft.federation.fanout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Descriptor;
import org.jspecify.annotations.Nullable;

/**
 * Origin-direct dissemination. An origin pushes its events to the members of its own site, and to one relay in each
 * other site. The servers that lack a range elect a fetcher by rendezvous hash, and a source with no free upload slot
 * redirects a subscriber to an earlier one. Without site labels, the members of one distance class count as a site.
 */
public final class RelayDissemination extends DirectDissemination {
    private static final int UPLOAD_SLOT_COUNT = 4;

    /** A subscriber that returns after a redirect is served, because the other source may be dead or hostile. */
    private static final long REDIRECT_INTERVAL_MILLIS = 5000;

    /** The members of a site that rank this high announce promptly, so that a lost push is soon repaired. */
    private static final int ANNOUNCER_COUNT = 2;

    /** Lower ranks wait no longer than this one before they fetch for themselves. */
    private static final int MAX_WAITING_RANK = 4;

    /** A member counts as on the other side of a healed cut for this long after it became reachable. */
    private static final long HEAL_MILLIS = 15_000;

    private static final long BULK_PAUSE_MILLIS = 3000;
    private static final long POLL_MILLIS = 1000;

    private final Peer self;
    private final Map<Peer, Long> redirectedMillis = new HashMap<>();
    private List<Peer> members = List.of();
    private List<Peer> rankedMembers = List.of();
    private List<Peer> nearMembers = List.of();
    private List<Peer> pushTargets = List.of();
    private int ownRank;
    private int redirectCount;
    private long lastFetchMillis = Scheduler.DISTANT_PAST;

    public RelayDissemination(NodeContext context, PeerManager peers, RoomReplica replica) {
        super(context, peers, replica);
        self = peers.getDirectory().getPeer(context.getServerName());
    }

    @Override
    public long update(long now) {
        if (!members.equals(replica.getMembers())) {
            members = replica.getMembers();
            rankedMembers = members.stream()
                    .sorted(Comparator.comparingLong(RelayDissemination::getRankKey))
                    .toList();
        }
        if (!replica.isJoined()) {
            return Scheduler.NEVER;
        }
        nearMembers = new ArrayList<>();
        Map<String, List<Peer>> otherSites = new TreeMap<>();
        ownRank = 0;
        for (Peer member : rankedMembers) {
            if (member.getDistanceClass() < 0) {
                dialer.demand(member, Dialer.Demand.PROBE);
            } else if (member.isFar()) {
                otherSites
                        .computeIfAbsent(getSiteKey(member), _ -> new ArrayList<>())
                        .add(member);
            } else {
                dialer.demand(member, Dialer.Demand.CONNECT);
                if (member.isConnected()) {
                    nearMembers.add(member);
                    ownRank += getRankKey(member) < getRankKey(self) && !isAcrossCut(member, now) ? 1 : 0;
                }
            }
        }
        pushTargets = new ArrayList<>(nearMembers);
        otherSites.values().forEach(site -> connectRelay(site, now));
        if (replica.getLinks().stream().anyMatch(link -> link.isGrafted() && isAcrossCut(link.getPeer(), now))
                && isReceivingBulk(now)) {
            lastFetchMillis = now;
        }
        return now + POLL_MILLIS;
    }

    @Override
    List<Peer> getPushTargets() {
        return pushTargets;
    }

    @Override
    public void onPushImported(RoomLink link, byte[] pack) {
        if (link.getPeer().isFar()) {
            pushPack(pack, nearMembers);
        }
    }

    @Override
    public @Nullable Peer findOtherSource(RoomLink link) {
        long now = context.scheduler().getNow();
        Peer requester = link.getPeer();
        // Another site has one slot, since its servers can copy from each other.
        List<Peer> subscribers = replica.getLinks().stream()
                .filter(RoomLink::isSending)
                .map(RoomLink::getPeer)
                .filter(peer -> requester.isFar() ? getSiteKey(peer).equals(getSiteKey(requester)) : !peer.isFar())
                .toList();
        if (subscribers.size() < (requester.isFar() ? 1 : UPLOAD_SLOT_COUNT)
                || now - redirectedMillis.getOrDefault(requester, Scheduler.DISTANT_PAST) < REDIRECT_INTERVAL_MILLIS) {
            return null;
        }
        redirectedMillis.put(requester, now);
        return subscribers.get(Math.floorMod(redirectCount++, subscribers.size()));
    }

    @Override
    public long getAnnounceIntervalMillis(RoomLink link) {
        Peer peer = link.getPeer();
        if (peer.isFar()) {
            return ownRank == 0 || link.isSending() ? 5000 : 25_000;
        }
        boolean prompt = ownRank < ANNOUNCER_COUNT
                || context.scheduler().getNow() - lastFetchMillis < BULK_PAUSE_MILLIS
                || nearMembers
                        .subList(0, Math.min(ANNOUNCER_COUNT, nearMembers.size()))
                        .contains(peer);
        return prompt ? 500 : 15_000;
    }

    @Override
    public long getRepairDelayMillis(RoomLink link) {
        Peer peer = link.getPeer();
        long now = context.scheduler().getNow();
        if (!isAcrossCut(peer, now)) {
            return 250;
        }
        Connection connection = link.getConnection();
        long roundTripMillis = peer.getRoundTripMillis();
        // On an older connection, announced events may still be on their way through a relay.
        boolean isNew = connection != null && now - connection.getOpenedMillis() < 1000 + 2 * roundTripMillis;
        if (ownRank > 0 && now - replica.getLastBulkMillisOfAnyRoom() < BULK_PAUSE_MILLIS) {
            return HEAL_MILLIS;
        }
        return (isNew ? 0 : 500 + 2 * roundTripMillis)
                + Math.min(ownRank, MAX_WAITING_RANK) * (2000 + 4 * roundTripMillis);
    }

    @Override
    public long getMaxGraftMillis() {
        // A short stream would be followed by another, with 70 bytes of heads for each origin.
        return isReceivingBulk(context.scheduler().getNow()) ? 600_000 : 10_000;
    }

    /** Connects to the highest ranked reachable member of {@code site}, and probes those above it. */
    private void connectRelay(List<Peer> site, long now) {
        Optional<Peer> connected = site.stream()
                .filter(member -> member.isConnected() && !replica.isSuspended(member))
                .findFirst();
        connected.ifPresent(pushTargets::add);
        boolean urgent = ownRank == 0 && connected.isEmpty();
        // The fetcher's stream carries the other origins' events until the gap has crossed.
        if (!urgent && now - replica.getLastBulkMillisOfAnyRoom() < 2 * BULK_PAUSE_MILLIS) {
            connected.ifPresent(member -> dialer.demand(member, Dialer.Demand.CONNECT));
            return;
        }
        for (Peer member : site) {
            if (member.isUnreachable()) {
                if (urgent || site.indexOf(member) < ANNOUNCER_COUNT) {
                    dialer.demand(member, urgent ? Dialer.Demand.FAST_PROBE : Dialer.Demand.PROBE);
                }
            } else if (!replica.isSuspended(member)) {
                if (urgent) {
                    // One handshake at a time, although a probe may reach a higher rank meanwhile.
                    Peer relay = site.stream()
                            .filter(peer -> !peer.isUnreachable() && !replica.isSuspended(peer))
                            .min(Comparator.comparingLong(Peer::getReachableSinceMillis))
                            .orElse(member);
                    dialer.demand(relay, Dialer.Demand.CONNECT);
                } else if (member.isConnected() || now - member.getReachableSinceMillis() > HEAL_MILLIS) {
                    dialer.demand(member, Dialer.Demand.LAZY_CONNECT);
                }
                return;
            }
        }
    }

    private boolean isAcrossCut(Peer peer, long now) {
        return peer.isFar() || now - peer.getReachableSinceMillis() < HEAL_MILLIS;
    }

    private boolean isReceivingBulk(long now) {
        return now - replica.getLastBulkMillis() < BULK_PAUSE_MILLIS;
    }

    /** The order is the same in every room, so that rooms share their connections between sites. */
    private static long getRankKey(Peer peer) {
        return (peer.getNameHash() >>> 2)
                + (peer.isMetered() || peer.getAddresses().isEmpty() ? 1L << 62 : 0);
    }

    private static String getSiteKey(Peer peer) {
        Descriptor descriptor = peer.getDescriptor();
        return descriptor == null || descriptor.site().isEmpty() ? " " + peer.getDistanceClass() : descriptor.site();
    }
}
