package org.dunmore.weft.federation.live;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Dissemination;
import org.dunmore.weft.federation.reconcile.LinkState;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.LinkMode;

/**
 * One spanning tree for each room, for live events and gaps alike (docs/internals/live.md).
 *
 * <p>A server's parent is the nearest reachable member ranked above it. So only the top server of a site links to
 * another site, and only the top server of a side reconnects after a split: one copy crosses, with no election. Lazy
 * links to the next candidates reveal a parent that withholds, and replace one that fails.
 */
public final class TreeDissemination implements Dissemination {
    private static final int MAX_RELAYED_CANDIDATE_COUNT = 4;
    /** Half of P4's 60 s at 256 kbit/s. */
    private static final int MIN_GAP_BYTES_FOR_CAMP_LINKS = 1_000_000;

    private final RoomReplica replica;
    private final PeerManager peers;
    private final DialRequests dials;
    private final Supplier<BatchRoutes> batchRoutes;
    private final Scheduler scheduler;
    private final boolean metered;
    private final ParentSelector selector;
    private final PresenceMap presence;
    private final IndirectPresence indirectPresence;
    private final BridgeFinder bridgeFinder;
    private final RelayPenalties penalties;
    private final RoomTopology topology;
    private final HealCheck healCheck;
    private final SiteContacts contacts;
    private final DirectDelivery directDelivery;
    private boolean stable;
    private int lengthAtLastUpdate = Integer.MAX_VALUE;

    /** For each other site, the last child that delivered events which the accepted one had not. */
    private final List<Peer> provenChildren = new ArrayList<>();

    /** Returns the factory for all trees of one server. */
    public static Function<RoomReplica, Dissemination> createFactory(
            NodeContext context, PeerManager peers, Supplier<BatchRoutes> batchRoutes) {
        DialRenewer renewer = new DialRenewer(context.scheduler(), peers.getPlanner());
        SaturatedLinks saturatedLinks =
                new SaturatedLinks(peers, peers.getDirectory().getPeer(context.getServerName()));
        return replica -> new TreeDissemination(context, peers, renewer, saturatedLinks, batchRoutes, replica);
    }

    private TreeDissemination(
            NodeContext context,
            PeerManager peers,
            DialRenewer renewer,
            SaturatedLinks saturatedLinks,
            Supplier<BatchRoutes> batchRoutes,
            RoomReplica replica) {
        this.batchRoutes = batchRoutes;
        dials = new DialRequests(renewer, this::needsNoDial);
        this.replica = replica;
        this.peers = peers;
        scheduler = context.scheduler();
        metered = context.settings().metered();
        Peer self = peers.getDirectory().getPeer(context.getServerName());
        penalties = new RelayPenalties(replica, peers, saturatedLinks);
        topology =
                new RoomTopology(replica, peers.getDirectory(), peers.getSites(), self, penalties, this::needsNoDial);
        selector = new ParentSelector(self.getName(), peers, dials, replica, topology, penalties);
        presence = new PresenceMap(context.scheduler(), replica, self);
        indirectPresence = new IndirectPresence(context.scheduler(), replica, presence);
        bridgeFinder = new BridgeFinder(context.scheduler(), peers.getPlanner(), dials, replica, presence);
        healCheck = new HealCheck(replica, dials, topology, penalties, selector, metered);
        contacts = new SiteContacts(dials);
        directDelivery = new DirectDelivery(replica, topology, presence, peers.getSites());
    }

    @Override
    public long updateLinks(long now) {
        if (!replica.isJoined() || replica.getRoom().isDeleted()) {
            dials.commitRequests();
            stable = true;
            selector.clearParent();
            replica.getActiveLinks().forEach(link -> link.getState().setOwnMode(LinkMode.NONE));
            return directDelivery.updateTargets(now);
        }
        reportIndirectEvents(now);
        topology.updateTopology(presence, now);
        directDelivery.detectFailure(now);
        long nextMillis = selector.updateSelection(now);
        boolean contactsLinked = contacts.updateContacts(
                getSiteRank() < RoomTopology.GATEWAY_COUNT && !metered
                        ? topology.listContactSites(sparesCamps())
                        : List.of(),
                getSiteRank(),
                replica.getRoom(),
                replica.getPendingBytes(),
                now);
        nextMillis = Math.min(nextMillis, bridgeFinder.updateBridge(now));
        setLinkModes(now);
        nextMillis = Math.min(nextMillis, presence.updateReports(now));
        nextMillis = Math.min(nextMillis, indirectPresence.updateReports(now));
        requestRelays();
        Peer formerTarget = healCheck.getTarget();
        nextMillis = Math.min(nextMillis, healCheck.updateCheck(presence.getAbsences(), now));
        if (!Objects.equals(formerTarget, healCheck.getTarget())) {
            setLinkModes(now);
        }
        dials.commitRequests();
        stable = !contactsLinked
                && dials.isEmpty()
                && selector.isSettled()
                && presence.getAbsences().isEmpty()
                && healCheck.getTarget() == null
                && !topology.isStale()
                && replica.getMembers().stream().noneMatch(Peer::isUnreachable)
                && replica.getActiveLinks().stream()
                        .allMatch(link ->
                                link.getState().isEager() == link.getState().isTreeEdge());
        return Math.min(nextMillis, directDelivery.updateTargets(now));
    }

    @Override
    public void recordDirectEvents() {
        directDelivery.recordDirectEvents(scheduler.getNow());
    }

    @Override
    public boolean isStable() {
        return stable;
    }

    @Override
    public boolean isAttached() {
        return replica.isJoined()
                && (selector.hasRespondingParent() || topology.getCandidates().isEmpty());
    }

    @Override
    public boolean awaitsConnection(Peer peer) {
        return dials.hasConnectionRequest(peer);
    }

    @Override
    public void handleMemberChanged() {
        topology.markStale();
    }

    /**
     * A hostile member asks every server to follow it. So only the top members of a site follow a server of another
     * site, and only one from each, besides one that has delivered what the tree did not.
     */
    @Override
    public boolean acceptsChild(LinkState link) {
        Peer child = link.getPeer();
        MemberRanking ranking = topology.getRanking();
        if (!link.isEager() || ranking.ranksAboveSelf(child)) {
            return false;
        }
        if (!child.isShared()) {
            return true;
        }
        if (provenChildren.contains(child)) {
            return true;
        }
        if (!topology.mayLinkToOtherSites()) {
            return false;
        }
        // Servers behind NAT cannot dial each other, so each may need its own edge.
        if (child.getAddresses().isEmpty()) {
            return true;
        }
        long now = scheduler.getNow();
        Comparator<Peer> preference = Comparator.comparing((Peer peer) -> penalties.isDemoted(peer, now))
                .thenComparingInt(ranking::getIndex);
        return replica.getActiveLinks().stream()
                        .noneMatch(other -> other.getState().isEager()
                                && other.getPeer().getSite().equals(child.getSite())
                                && preference.compare(other.getPeer(), child) < 0
                                && !ParentSearch.isLate(other.getPeer())
                                // Its request may have been in flight at a cut. In a heal, its answer waits in a queue.
                                && (peers.yieldsToHeal()
                                        || !other.getSubscription().isUnanswered()))
                && (!peers.yieldsToHeal()
                        || getSiteRank() == 0
                        || topology.getRankInSite(child) == 0
                        || !topology.isLargeRoom());
    }

    @Override
    public long getOverdueSinceMillis(Peer peer, long now) {
        return healCheck.getOverdueSinceMillis(peer, now);
    }

    @Override
    public boolean isBridge(Peer peer) {
        return peer.equals(bridgeFinder.getBridge());
    }

    @Override
    public boolean isAbsent(Peer peer) {
        return presence.getAbsences().containsKey(peer);
    }

    @Override
    public boolean confirmsTips(Peer peer) {
        return batchRoutes.get().mayUseBatches(replica, peer);
    }

    @Override
    public boolean needsNoDial(Peer peer) {
        return batchRoutes.get().replacesDial(replica, peer);
    }

    @Override
    public long getAbsenceStartMillis(Peer peer) {
        PresenceMap.Absence absence = presence.getAbsences().get(peer);
        return absence == null ? Scheduler.DISTANT_PAST : absence.sinceMillis();
    }

    @Override
    public int getSiteRank() {
        return replica.isJoined() ? topology.getSiteRank() : 0;
    }

    @Override
    public int getRankInSite(Peer peer) {
        return topology.getRankInSite(peer);
    }

    @Override
    public boolean mayAddLink(Peer peer) {
        int siteCount = topology.getRemoteSites().size();
        return siteCount > 1
                && siteCount <= SiteContacts.MAX_SITE_COUNT
                && !metered
                && !(sparesCamps() && topology.isAtRemoteCamp(peer));
    }

    /** Any member can win with an event that it has shown to nobody else, so only this server's own choices count. */
    @Override
    public void recordLateTree(Peer winner) {
        if (selector.getLinkMode(winner) == LinkMode.LAZY || winner.equals(healCheck.getTarget())) {
            selector.recordLateParent(winner);
        }
        if (winner.isShared()
                && topology.mayLinkToOtherSites()
                && !topology.getRanking().ranksAboveSelf(winner)) {
            provenChildren.removeIf(child -> child.getSite().equals(winner.getSite()));
            provenChildren.add(winner);
        }
    }

    @Override
    public Map<String, Long> getUnreachableMembers() {
        return indirectPresence.getUnreachableMembers();
    }

    /** Tells each unreachable member's {@link Peer} whether its chain has grown since the last update. */
    private void reportIndirectEvents(long now) {
        for (Origin origin : replica.getRoom().getChains().getOrigins()) {
            Peer peer = origin.getLatestBranch().getHeadPosition() < lengthAtLastUpdate
                    ? null
                    : peers.getDirectory().findPeer(origin.getCertificate().name());
            if (peer != null) {
                peer.recordOwnEvent(now);
            }
        }
        lengthAtLastUpdate = replica.getRoom().getLength();
    }

    /**
     * The top server of a side that no member connects to the rest asks for a relay to its first candidates. Earlier
     * releases do not, so in a small room it also asks for one to their absent servers.
     */
    private void requestRelays() {
        if (selector.hasParent()) {
            return;
        }
        if (!topology.isLargeRoom()) {
            replica.getMembers().stream()
                    .filter(member -> !indirectPresence.hasPath(member))
                    .filter(peers.getDirectory()::mayRunEarlierRelease)
                    .limit(MAX_RELAYED_CANDIDATE_COUNT)
                    .forEach(dials::requestRelay);
        }
        if (bridgeFinder.getBridge() == null
                && topology.getCandidates().stream().noneMatch(indirectPresence::hasPath)) {
            topology.getCandidates().stream().limit(MAX_RELAYED_CANDIDATE_COUNT).forEach(dials::requestRelay);
        }
    }

    /** A camp's uplink has its own gaps to carry. But a small site may have a wide link, which a long transfer should find. */
    private boolean sparesCamps() {
        return replica.getPendingBytes() < MIN_GAP_BYTES_FOR_CAMP_LINKS;
    }

    private void setLinkModes(long now) {
        List<Peer> linkedPeers = new ArrayList<>(contacts.listLinkedPeers(now));
        Stream.of(bridgeFinder.getBridge(), healCheck.getTarget())
                .filter(Objects::nonNull)
                .forEach(linkedPeers::add);
        selector.streamLinkedPeers().forEach(linkedPeers::add);
        linkedPeers.forEach(replica::activateLink);
        for (RoomLink link : replica.getActiveLinks()) {
            LinkMode mode = selector.getLinkMode(link.getPeer());
            link.getState()
                    .setOwnMode(mode == LinkMode.NONE && linkedPeers.contains(link.getPeer()) ? LinkMode.LAZY : mode);
        }
        replica.getActiveLinks().forEach(link -> link.getState().setChildAccepted(acceptsChild(link.getState())));
    }
}
