package org.dunmore.weft.federation.report;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;

/** Replicates the status and the user list of every server to every other (docs/spec/reports.md). */
public final class ReportExchange {
    private static final long STEP_MILLIS = 1000;
    private static final int MESSAGE_COST = 100;

    private final Scheduler scheduler;
    private final PeerManager peers;
    private final Peer self;
    private final UserReports users;
    private final List<ReportTopic> topics;
    private final ContactGraph graph;
    private final StatusPublisher publisher;
    private final Alarm alarm;
    private final LinkedHashMap<Connection, ReportLink> links = new LinkedHashMap<>();
    private boolean parentsOutdated = true;

    public ReportExchange(NodeContext context, PeerManager peers) {
        this.peers = peers;
        scheduler = context.scheduler();
        self = peers.getDirectory().getPeer(context.getServerName());
        ReportTopic statuses = new ReportTopic(context, peers, Report.Kind.STATUS, this::handleStatusChanged);
        users = new UserReports(context, peers, self.getNameHash());
        topics = List.of(statuses, users.topic);
        graph = new ContactGraph(context, peers, statuses.store);
        publisher = new StatusPublisher(statuses.store, self.getNameHash());
        alarm = new Alarm(scheduler, this::runStep);
    }

    /** Takes a sample of this server's condition. The first call starts the exchange. */
    public void recordHealth(ServerHealth health) {
        publisher.recordHealth(health, scheduler.getNow());
        alarm.wakeAfter(STEP_MILLIS);
    }

    public UserDirectory getUserDirectory() {
        return users;
    }

    /** Returns the servers with a status report by their current key, including this one. */
    public Map<String, ReportedServer> getServersByName() {
        return graph.getServersByName();
    }

    /** Returns the servers to which a chain of links leads. */
    public Set<String> getConnectedNames() {
        return graph.getConnectedNames();
    }

    /** Returns false while every neighbor may have status reports that this server lacks. */
    public boolean isUpToDate() {
        return streamActiveLinks().findAny().isEmpty()
                || streamActiveLinks()
                        .anyMatch(link -> link.getFetcher(Report.Kind.STATUS).isUpToDate());
    }

    /** Reports a change in any peer's connection, features, distance or descriptor. */
    public void handlePeerChanged() {
        parentsOutdated = true;
    }

    public void handleDisconnected(Connection connection) {
        ReportLink link = links.remove(connection);
        if (link != null) {
            link.endRequests();
        }
    }

    /** Returns the cost. Throws {@link MalformedDataException} if the peer breaks the protocol. */
    public long handleMessage(Connection connection, ReportMessage message) {
        ReportLink link = getLink(connection);
        long cost = MESSAGE_COST;
        switch (message) {
            case ReportMessage.Selection selection -> link.selectedByPeer = selection.selected();
            case ReportMessage.Poll poll -> cost += link.getSender(poll.kind()).handlePoll(poll);
            case ReportMessage.Request request -> link.getSender(request.kind()).handleRequest(request);
            case ReportMessage.Offer offer -> {
                link.getFetcher(offer.kind()).handleOffer(offer);
                offer.headers().forEach(link.getSender(offer.kind())::recordHeld);
            }
            case ReportMessage.Batch batch -> {
                cost += link.getFetcher(batch.kind()).handleBatch(batch);
                distributeChanges();
                batch.reports().forEach(report -> link.getSender(batch.kind()).recordHeld(report.computeHeader()));
            }
        }
        return cost;
    }

    private void handleStatusChanged(int index) {
        graph.loadReport(index);
    }

    private ReportLink getLink(Connection connection) {
        return links.computeIfAbsent(connection, _ -> new ReportLink(connection, topics, scheduler.getNow()));
    }

    private Stream<ReportLink> streamActiveLinks() {
        return links.values().stream().filter(ReportLink::isActive);
    }

    private void runStep() {
        boolean isHealing = peers.yieldsToHeal();
        if (parentsOutdated) {
            parentsOutdated = false;
            updateParents();
        }
        publisher.publishStatus(links.values().stream()
                .filter(link -> link.isListed(scheduler.getNow()))
                .map(link -> link.connection.getPeer()));
        users.publishChanges();
        distributeChanges();
        // The first link gets the contested requests and tokens, so a random one goes first.
        List<ReportLink> activeLinks = new ArrayList<>(streamActiveLinks().toList());
        Collections.rotate(activeLinks, scheduler.drawRandom(Integer.MAX_VALUE));
        activeLinks.forEach(link -> link.runStep(
                scheduler.getNow(),
                STEP_MILLIS * (long) peers.getSites().getShareFactor(link.connection.getPeer()),
                isHealing));
        topics.forEach(topic -> topic.store.saveReports());
        graph.updateContacts(isUpToDate());
        alarm.wakeAfter(STEP_MILLIS);
    }

    private void updateParents() {
        List<Connection> parents = ReportParents.selectParents(
                self,
                peers.getConnections(),
                connection -> links.containsKey(connection) && links.get(connection).selectedBySelf,
                peers::isCrowdedSeed,
                peers.getSites().getOwnSiteSize(),
                scheduler.getNow());
        parents.forEach(this::getLink);
        List.copyOf(links.values()).forEach(link -> link.setSelected(parents.contains(link.connection)));
    }

    private void distributeChanges() {
        for (ReportTopic topic : topics) {
            BitSet indexes = topic.pollChanges(scheduler.getNow());
            links.values().forEach(link -> link.getSender(topic.store.getKind()).addChanges(indexes));
        }
    }
}
