package org.dunmore.weft.server.admin;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.catchup.SourceStatus;
import org.dunmore.weft.federation.mailbox.MailboxStatus;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.storage.GroupCommitter;
import org.dunmore.weft.server.transport.TransportCounters;

/** One scrape. It reads the server's own counters, so the Prometheus library costs nothing until the first scrape. */
final class Metrics {
    private final MetricList metrics = new MetricList();

    Metrics(AdminContext context) {
        List<Room> rooms = context.server().rooms().getRooms();
        metrics.addGauge("rooms", "Rooms with stored events", rooms.size());
        metrics.addGauge(
                "events",
                "Stored events",
                rooms.stream().mapToLong(Room::getLength).sum());
        metrics.addGauge(
                "tips",
                "Events that no stored event cites",
                rooms.stream()
                        .mapToLong(room -> room.getChains().getTips().size())
                        .sum());
        metrics.addGauge(
                "client_connections",
                "Open client API connections",
                context.clientServer().getConnectionCount());

        Node node = context.node();
        metrics.addGauge(
                "pending_events",
                "Events that peers have announced and not yet delivered",
                context.countPendingEvents());
        addSourceRates(rooms.stream().flatMap(room -> node.getSourceStatuses(room.getId()).stream()));
        metrics.addGauge(
                "peers_connected",
                "Servers with a connection",
                node.getConnections().size());
        metrics.addGauge(
                "suspensions",
                "Pairs of a server and a room from which no events are taken",
                node.getSuspensions().size());

        GroupCommitter committer = context.committer();
        metrics.addGauge(
                "storage_available", "0 while a full disk refuses messages", committer.isStorageAvailable() ? 1 : 0);
        metrics.addGauge(
                "disk_free_bytes",
                "Free space for the data directory",
                context.database().getFreeBytes());
        metrics.addGauge(
                "disk_days_left",
                "Days until a full disk refuses messages at the recent rate; +Inf without growth",
                Objects.requireNonNullElse(context.estimateDiskDaysLeft(), Double.POSITIVE_INFINITY));
        metrics.addGauge(
                "unmirrored_bytes",
                "Database bytes without a second copy on the disk",
                context.database().countUnmirroredBytes());
        metrics.addGauge(
                "media_free_bytes", "Free space for uploads and cached files", context.measureMediaFreeBytes());
        addDamageCounts(context.server().store());
        metrics.addCounter("commits", "Batches written to the database", committer.getCommitCount());
        metrics.addCounter(
                "commit_seconds", "Time spent writing and syncing batches", committer.getCommitNanos() / 1e9);

        ServerLogReport log = ServerLogReport.collectReport(context);
        metrics.addGauge("server_log_bytes", "Size of this server's log", log.byteCount());
        metrics.addGauge(
                "server_log_uncopied_records",
                "Records that only this disk holds",
                log.uncopiedRecords().values().stream()
                        .mapToLong(Integer::longValue)
                        .sum());
        metrics.addGauge(
                "server_log_unarchived_uploads",
                "Uploads of single-server rooms that the log lacks",
                log.unarchivedUploads());
        metrics.addGauge(
                "server_log_replicas",
                "Responding servers that store this server's log",
                log.listRespondingReplicas().size());
        metrics.addGauge(
                "server_log_problems",
                "Conditions of the server log that need the operator",
                log.listProblems().size());
        metrics.addGauge(
                "hosted_log_bytes",
                "Size of the other servers' logs on this disk",
                log.hostedBytes().values().stream().mapToLong(Long::longValue).sum());

        MailboxStatus mailbox = context.node().getMailbox().getStatus();
        MailboxStatus.Usage held = mailbox.sumHeldUsage();
        metrics.addGauge(
                "mailbox_homes", "Connected homes of this camp", mailbox.homes().size());
        metrics.addGauge(
                "mailbox_pending_destinations",
                "Servers whose receipt this server's batches await",
                mailbox.pendingDestinations().size());
        metrics.addGauge("mailbox_held_bytes", "Size of the other servers' batches on this disk", held.byteCount());
        metrics.addGauge("mailbox_held_queues", "Queues of those batches", held.queueCount());
        metrics.addGauge(
                "mailbox_held_destinations",
                "Servers for which those batches wait",
                mailbox.held().size());

        TransportCounters transport = context.transport();
        metrics.addCounter(
                "federation_dials", "Outbound TCP connection attempts, probes included", transport.dialCount);
        metrics.addCounter("federation_handshakes", "Completed TLS handshakes", transport.handshakeCount);
        metrics.addCounter("federation_failed_handshakes", "Failed TLS handshakes", transport.failedHandshakeCount);
        metrics.addCounter("federation_sent_bytes", "Frame bytes sent", transport.sentBytes);
        metrics.addCounter("federation_received_bytes", "Frame bytes received", transport.receivedBytes);

        Runtime runtime = Runtime.getRuntime();
        metrics.addGauge(
                "heap_used_bytes", "Java heap in use, garbage included", runtime.totalMemory() - runtime.freeMemory());
    }

    Response renderResponse(FederationGauges federationGauges) {
        return Response.fromBytes(
                PrometheusTextFormatWriter.CONTENT_TYPE,
                new ByteWriter()
                        .writeBytes(metrics.renderText())
                        .writeBytes(federationGauges.getText())
                        .toByteArray());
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
        metrics.addMetric(gauge.build());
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
        metrics.addMetric(counter.build());
    }
}
