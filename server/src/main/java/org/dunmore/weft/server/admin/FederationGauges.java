package org.dunmore.weft.server.admin;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.report.ReportedServer;
import org.dunmore.weft.server.client.status.Reachability;

/** The metrics that visit every server of the federation. Their text is cached, so that scrapes cost the same at any size. */
final class FederationGauges {
    private static final long MAX_AGE_MILLIS_PER_SERVER = 10;

    private final AdminContext context;
    private byte[] text = {};
    private long expiryMillis = Long.MIN_VALUE;

    FederationGauges(AdminContext context) {
        this.context = context;
    }

    byte[] getText() {
        long now = context.server().time().getMonotonicMillis();
        if (now >= expiryMillis) {
            List<PeerStatus> peers = context.listPeers();
            text = collectGauges(peers).renderText();
            expiryMillis = now + MAX_AGE_MILLIS_PER_SERVER * peers.size();
        }
        return text;
    }

    private MetricList collectGauges(List<PeerStatus> peers) {
        MetricList metrics = new MetricList();
        Reachability.Sample sample = context.clientApi().getReachability().sampleServers();
        FederationOverview overview = FederationOverview.collectOverview(context, sample);
        metrics.addReleases(overview.getReleasesByServer());
        metrics.addGauge(
                "servers_low_on_disk",
                "Servers of the federation whose disk is full, or will be within 14 days",
                overview.servers().stream()
                        .filter(FederationOverview.ServerRow::hasFewDiskDaysLeft)
                        .count());
        metrics.addGauge(
                "servers_damaged",
                "Servers of the federation with recent disk damage",
                overview.servers().stream()
                        .filter(FederationOverview.ServerRow::hasDamage)
                        .count());
        metrics.addGauge("peers_known", "Other servers of the federation", peers.size());
        Map<String, Long> outageStartsByServer = new HashMap<>();
        overview.servers().stream()
                .filter(row -> row.contact() == ReportedServer.Contact.UNREACHABLE)
                .forEach(row -> outageStartsByServer.put(
                        row.name(), Objects.requireNonNullElse(row.lastContactMs(), overview.time())));
        outageStartsByServer.putAll(sample.unreachableSince());
        Map<String, Double> secondsByServer = peers.stream()
                .map(PeerStatus::name)
                .filter(outageStartsByServer::containsKey)
                .collect(Collectors.toMap(
                        name -> name,
                        name -> Math.max(0, overview.time() - outageStartsByServer.getOrDefault(name, 0L)) / 1000.0));
        metrics.addGauge(
                "peers_unreachable",
                "Servers that are out of contact, directly and through others",
                secondsByServer.size());
        metrics.addOutages(secondsByServer);
        metrics.addGauge(
                "peers_throttled",
                "Servers that are throttled in all rooms",
                peers.stream()
                        .filter(peer -> !peer.throttleEvidence().isEmpty())
                        .count());
        return metrics;
    }
}
