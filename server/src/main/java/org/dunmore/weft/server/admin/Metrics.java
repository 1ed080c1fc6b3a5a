package org.dunmore.weft.server.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.catchup.SourceStatus;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.report.ReportedServer;
import org.dunmore.weft.server.client.status.Reachability;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.storage.GroupCommitter;
import org.dunmore.weft.server.transport.TransportCounters;

/** One scrape. It reads the server's own counters, so the Prometheus library costs nothing until the first scrape. */
final class Metrics {
    private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

    Metrics(AdminContext context) {
        List<Room> rooms = context.server().rooms().getRooms();
        addGauge("rooms", "Rooms with stored events", rooms.size());
        addGauge(
                "events",
                "Stored events",
                rooms.stream().mapToLong(Room::getLength).sum());
        addGauge(
                "tips",
                "Events that no stored event cites",
                rooms.stream()
                        .mapToLong(room -> room.getChains().getTips().size())
                        .sum());
        addGauge(
                "client_connections",
                "Open client API connections",
                context.clientServer().getConnectionCount());

        Node node = context.node();
        List<PeerStatus> peers = context.listPeers();
        addGauge(
                "pending_events",
                "Events that peers have announced and not yet delivered",
                context.countPendingEvents());
        addSourceRates(rooms.stream().flatMap(room -> node.getSourceStatuses(room.getId()).stream()));
        Reachability.Sample sample = context.clientApi().getReachability().sampleServers();
        FederationOverview overview = FederationOverview.collectOverview(context, sample);
        addReleases(overview.getReleasesByServer());
        addGauge(
                "servers_low_on_disk",
                "Servers of the federation whose disk is full, or will be within 14 days",
                overview.servers().stream()
                        .filter(FederationOverview.ServerRow::hasFewDiskDaysLeft)
                        .count());
        addGauge(
                "servers_damaged",
                "Servers of the federation with recent disk damage",
                overview.servers().stream()
                        .filter(FederationOverview.ServerRow::hasDamage)
                        .count());
        Set<String> reportedUnreachable = Set.copyOf(overview.listNames(ReportedServer.Contact.UNREACHABLE));
        addGauge("peers_known", "Other servers of the federation", peers.size());
        addGauge(
                "peers_connected",
                "Servers with a connection",
                peers.stream().filter(PeerStatus::connected).count());
        addGauge(
                "peers_unreachable",
                "Servers that are out of contact, directly and through others",
                peers.stream()
                        .map(PeerStatus::name)
                        .filter(name ->
                                sample.unreachableSince().containsKey(name) || reportedUnreachable.contains(name))
                        .count());
        addGauge(
                "peers_throttled",
                "Servers that are throttled in all rooms",
                peers.stream()
                        .filter(peer -> !peer.throttleEvidence().isEmpty())
                        .count());
        addGauge(
                "suspensions",
                "Pairs of a server and a room from which no events are taken",
                node.getSuspensions().size());

        GroupCommitter committer = context.committer();
        addGauge("storage_available", "0 while a full disk refuses messages", committer.isStorageAvailable() ? 1 : 0);
        addGauge(
                "disk_free_bytes",
                "Free space for the data directory",
                context.database().getFreeBytes());
        addGauge(
                "disk_days_left",
                "Days until a full disk refuses messages at the recent rate; +Inf without growth",
                Objects.requireNonNullElse(context.estimateDiskDaysLeft(), Double.POSITIVE_INFINITY));
        addGauge(
                "unmirrored_bytes",
                "Database bytes without a second copy on the disk",
                context.database().countUnmirroredBytes());
        addGauge("media_free_bytes", "Free space for uploads and cached files", context.measureMediaFreeBytes());
        addDamageCounts(context.server().store());
        addCounter("commits", "Batches written to the database", committer.getCommitCount());
        addCounter("commit_seconds", "Time spent writing and syncing batches", committer.getCommitNanos() / 1e9);

        ServerLogReport log = ServerLogReport.collectReport(context);
        addGauge("server_log_bytes", "Size of this server's log", log.byteCount());
        addGauge(
                "server_log_uncopied_records",
                "Records that only this disk holds",
                log.uncopiedRecords().values().stream()
                        .mapToLong(Integer::longValue)
                        .sum());
        addGauge(
                "server_log_unarchived_uploads",
                "Uploads of single-server rooms that the log lacks",
                log.unarchivedUploads());
        addGauge(
                "server_log_replicas",
                "Responding servers that store this server's log",
                log.listRespondingReplicas().size());
        addGauge(
                "server_log_problems",
                "Conditions of the server log that need the operator",
                log.listProblems().size());
        addGauge(
                "hosted_log_bytes",
                "Size of the other servers' logs on this disk",
                log.hostedBytes().values().stream().mapToLong(Long::longValue).sum());

        TransportCounters transport = context.transport();
        addCounter("federation_dials", "Outbound TCP connection attempts, probes included", transport.dialCount);
        addCounter("federation_handshakes", "Completed TLS handshakes", transport.handshakeCount);
        addCounter("federation_failed_handshakes", "Failed TLS handshakes", transport.failedHandshakeCount);
        addCounter("federation_sent_bytes", "Frame bytes sent", transport.sentBytes);
        addCounter("federation_received_bytes", "Frame bytes received", transport.receivedBytes);

        Runtime runtime = Runtime.getRuntime();
        addGauge("heap_used_bytes", "Java heap in use, garbage included", runtime.totalMemory() - runtime.freeMemory());
    }

    Response renderResponse() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(body, snapshots.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Response.fromBytes(PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
    }

    private void addGauge(String name, String help, Number value) {
        snapshots.metricSnapshot(GaugeSnapshot.builder()
                .name("weft_" + name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }

    private void addReleases(Map<String, String> releasesByServer) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("weft_server_release").help("1 for each server whose release is known");
        releasesByServer.forEach((name, release) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(Labels.of("server", name, "release", release))
                .value(1)
                .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    private void addSourceRates(Stream<SourceStatus> sources) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("weft_catch_up_bytes_per_second")
                .help("The rate of running catch-ups, by source and by the reason for its choice");
        sources.collect(Collectors.groupingBy(
                        source -> Labels.of(
                                "source",
                                source.serverName(),
                                "reason",
                                source.reason().name().toLowerCase(Locale.ROOT)),
                        Collectors.summingLong(SourceStatus::bytesPerSecond)))
                .forEach((labels, rate) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(labels)
                        .value(rate.doubleValue())
                        .build()));
        snapshots.metricSnapshot(gauge.build());
    }

    private void addDamageCounts(KeyValueStore store) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name("weft_damage_reports").help("Findings of disk damage, by outcome");
        for (DamageReport.Outcome outcome : DamageReport.Outcome.values()) {
            counter.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(Labels.of("outcome", outcome.name().toLowerCase(Locale.ROOT)))
                    .value(DamageReport.countReports(store, outcome))
                    .build());
        }
        snapshots.metricSnapshot(counter.build());
    }

    private void addCounter(String name, String help, Number value) {
        snapshots.metricSnapshot(CounterSnapshot.builder()
                .name("weft_" + name)
                .help(help)
                .dataPoint(CounterDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build());
    }
}
