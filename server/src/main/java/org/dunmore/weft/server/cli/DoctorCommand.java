package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.ServerSetup;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.admin.DiskBudget;
import org.dunmore.weft.server.admin.ServerLogReport;
import org.dunmore.weft.server.admin.ServerStatus;
import org.dunmore.weft.server.admin.ServerStatus.PeerRow;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.HttpsCredentials;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.Database;
import org.dunmore.weft.server.storage.SpaceLevel;
import org.dunmore.weft.server.transport.TcpOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "doctor",
        description = "Checks a server's certificate, files, disk, clock and peers. Exits with 1 on an error.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class DoctorCommand implements Callable<Integer> {
    private static final long LOW_DISK_BYTES = 1L << 30;
    private static final int MIN_LARGE_ROOM_EVENT_COUNT = 1000;
    private static final int MAX_LARGE_ROOM_COUNT = 3;
    private static final long MAX_CLOCK_OFFSET_MILLIS = 120_000;
    private static final int HTTPS_WARNING_DAYS = 21;
    private static final int DIAL_TIMEOUT_MILLIS = 5000;
    private static final int MAX_LISTED_NAMES = 10;

    /** The routing table of packaging/initial-window.sh. */
    private static final String INITIAL_WINDOW_TABLE = "8448";

    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    private boolean hasError;

    @Override
    public Integer call() throws IOException {
        ServerConfig config = configOption.loadConfig();
        ServerSetup setup = ServerSetup.load(config, new SystemTime());
        ServerCertificate certificate = setup.identity().certificate();
        printFinding(
                Level.OK,
                "certificate",
                certificate.name() + ", generation " + certificate.generation() + ", signed by root key "
                        + setup.trustRoot().getKey());
        checkSecrets(config);
        checkListeners(config);
        checkInitialWindow(config.federation().listen().getPort());
        try {
            ServerStatus status = ServerStatus.MAPPER.treeToValue(
                    JsonClient.forAdminApi(config).get("/status"), ServerStatus.class);
            if (!status.serverName().equals(certificate.name()) || status.generation() != certificate.generation()) {
                printFinding(Level.WARNING, "certificate", "the running server uses another certificate; restart it");
            }
            if (!status.keyCurrent()) {
                printFinding(
                        Level.ERROR,
                        "certificate",
                        "the key of generation " + status.generation()
                                + " is revoked or replaced, so peers refuse this server; create a new one with \"weft key request\"");
            }
            for (String name : Objects.requireNonNullElse(status.duplicatedServers(), List.<String>of())) {
                printFinding(
                        Level.WARNING,
                        "certificate",
                        "another process uses the key of " + name + ", as on a cloned machine; stop one of the two");
            }
            checkServedHttps(status, setup.httpsExpiryMillis());
            checkReleases(status);
            checkDisk(status);
            printLargestRooms(status);
            checkDamage(status);
            checkClock(status.clockOffsetMs());
            checkPeers(status, config.federation().seeds());
            checkRecovery(status.recovery());
            checkServerLog(status.serverLog());
        } catch (ConfigException e) {
            printFinding(Level.ERROR, "server", String.valueOf(e.getMessage()));
        }
        return hasError ? 1 : 0;
    }

    private void checkSecrets(ServerConfig config) throws IOException {
        ServerConfig.ClientTls tls = config.client().tls();
        List<Path> files =
                new ArrayList<>(List.of(config.keyFile(), config.admin().tokenFile()));
        if (tls != null) {
            files.add(tls.keyFile());
        }
        for (Path file : files) {
            if (PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                    .endsWith("------")) {
                printFinding(Level.OK, "secrets", "only its owner can read " + file);
            } else {
                printFinding(Level.ERROR, "secrets", "other users have access to " + file + "; run chmod 600 on it");
            }
        }
    }

    private void checkListeners(ServerConfig config) {
        if (!config.admin().listen().getAddress().isLoopbackAddress()) {
            printFinding(
                    Level.WARNING,
                    "admin API",
                    "admin.listen is not a loopback address, so the token travels unencrypted");
        }
        ServerConfig.ClientTls tls = config.client().tls();
        if (tls != null) {
            checkHttpsExpiry("the HTTPS certificate", HttpsCredentials.read(tls).getExpiryMillis());
        } else if (!config.client().listen().getAddress().isLoopbackAddress()) {
            printFinding(
                    Level.WARNING,
                    "clients",
                    "client.tls_certificate_file is not set, so passwords travel unencrypted");
        }
        if (TcpOptions.isBbrAvailable()) {
            printFinding(Level.OK, "congestion", "BBR is available");
        } else {
            printFinding(
                    Level.WARNING,
                    "congestion",
                    "BBR is unavailable, so lossy links are slow; as root, run"
                            + " \"sysctl net.ipv4.tcp_congestion_control=bbr\"");
        }
    }

    private void checkInitialWindow(int port) {
        String advice = ", so transfers over a long round trip start slowly; see docs/reference/slow-links.md";
        try (InputStream rules = new ProcessBuilder("ip", "rule", "list", "table", INITIAL_WINDOW_TABLE)
                .start()
                .getInputStream()) {
            if (new String(rules.readAllBytes(), UTF_8).contains(" sport " + port + " ")) {
                printFinding(Level.OK, "window", "port " + port + " has a large initial TCP window");
            } else {
                printFinding(Level.WARNING, "window", "weft-window.service is not active for port " + port + advice);
            }
        } catch (IOException e) {
            printFinding(Level.WARNING, "window", "the ip command of iproute2 is missing" + advice);
        }
    }

    /** A server reads the certificate only at its start. One of release 0.4.0 or earlier does not report it. */
    private void checkServedHttps(ServerStatus status, @Nullable Long fileExpiryMillis) {
        Long servedExpiryMillis = status.httpsExpiryMs();
        if (Release.CURRENT.toString().equals(status.release())
                && !Objects.equals(servedExpiryMillis, fileExpiryMillis)) {
            printFinding(
                    Level.WARNING,
                    "clients",
                    "the running server does not present the HTTPS certificate of client.tls_certificate_file; its log names the cause, or else restart it");
            if (servedExpiryMillis != null) {
                checkHttpsExpiry("the running server's HTTPS certificate", servedExpiryMillis);
            }
        }
    }

    private void checkHttpsExpiry(String subject, long expiryMillis) {
        Instant expiry = Instant.ofEpochMilli(expiryMillis);
        Duration remaining = Duration.between(Instant.now(), expiry);
        if (remaining.isNegative()) {
            printFinding(Level.ERROR, "clients", subject + " expired at " + expiry);
        } else {
            printFinding(
                    remaining.toDays() < HTTPS_WARNING_DAYS ? Level.WARNING : Level.OK,
                    "clients",
                    subject + " expires at " + expiry);
        }
    }

    private void checkReleases(ServerStatus status) {
        String ownRelease = Objects.requireNonNullElse(status.release(), ServerStatus.UNREPORTED_RELEASE);
        if (ownRelease.equals(Release.CURRENT.toString())) {
            printFinding(Level.OK, "release", "Weft " + ownRelease);
        } else {
            printFinding(
                    Level.WARNING,
                    "release",
                    "the running server is Weft " + ownRelease + " and this command " + Release.CURRENT
                            + "; restart the server");
        }
        status.peers().stream()
                .filter(peer -> peer.release() != null && !peer.release().equals(ownRelease))
                .collect(Collectors.groupingBy(
                        PeerRow::release, TreeMap::new, Collectors.mapping(PeerRow::name, Collectors.joining(", "))))
                .forEach((release, names) -> printFinding(
                        Level.WARNING,
                        "release",
                        "this server runs " + ownRelease + ", and these run " + release + ": " + names));
    }

    private void checkDisk(ServerStatus status) {
        if (status.storage() != null) {
            status.storage().problems().forEach(problem -> printFinding(Level.WARNING, "disk budget", problem));
        }
        Long mediaFreeBytes = status.mediaFreeBytes();
        if (mediaFreeBytes != null) {
            printFinding(
                    mediaFreeBytes < LOW_DISK_BYTES ? Level.WARNING : Level.OK,
                    "media",
                    (mediaFreeBytes >> 20) + " MiB free");
        }
        String free = (status.diskFreeBytes() >> 20) + " MiB free";
        if (status.storageAvailable()) {
            printFinding(
                    status.diskFreeBytes() < LOW_DISK_BYTES || status.hasFewDiskDaysLeft() ? Level.WARNING : Level.OK,
                    "disk",
                    free + status.formatDiskDaysLeft());
        } else {
            printFinding(
                    Level.ERROR,
                    "disk",
                    free + "; messages are refused until " + (SpaceLevel.RESERVED.getResumeBytes() >> 20)
                            + " MiB are free");
        }
    }

    private void printLargestRooms(ServerStatus status) {
        long totalCount = status.rooms().stream()
                .mapToLong(ServerStatus.RoomRow::eventCount)
                .sum();
        status.rooms().stream()
                .filter(room -> room.eventCount() >= MIN_LARGE_ROOM_EVENT_COUNT)
                .sorted(Comparator.comparingInt(ServerStatus.RoomRow::eventCount)
                        .reversed())
                .limit(MAX_LARGE_ROOM_COUNT)
                .forEach(room -> printFinding(
                        Level.OK,
                        "large room",
                        room.roomId() + (room.name().equals(room.roomId()) ? "" : " (" + room.name() + ")") + " has "
                                + room.eventCount() + " events, " + 100L * room.eventCount() / totalCount
                                + "% of all"));
    }

    private void checkDamage(ServerStatus status) {
        ServerStatus.DamageRow damage = status.damage();
        if (damage == null) {
            return;
        }
        if (damage.unmirroredBytes() > 0) {
            printFinding(
                    Level.WARNING,
                    "disk",
                    Math.ceilDiv(damage.unmirroredBytes(), 1 << 20) + " MiB of the database have no second copy; "
                            + getMirrorAdvice(status, damage));
        }
        for (DamageReport report : damage.reports()) {
            if (report.isRecentAt(status.time())) {
                printFinding(
                        report.outcome() == DamageReport.Outcome.LOST ? Level.ERROR : Level.WARNING,
                        "damage",
                        Instant.ofEpochSecond(report.detectedMs() / 1000) + ", "
                                + report.outcome().name().toLowerCase(Locale.ROOT) + ": " + report.subject() + " "
                                + report.detail());
            }
        }
    }

    private static String getMirrorAdvice(ServerStatus status, ServerStatus.DamageRow damage) {
        long lackingBytes = damage.unmirroredBytes() + Database.MIRROR_RESUME_BYTES - status.diskFreeBytes();
        List<String> steps = new ArrayList<>();
        if (status.storage() != null && status.storage().problems().contains(DiskBudget.SUSPENDED_MIRROR_PROBLEM)) {
            steps.add("raise storage.budget_mib");
        }
        if (lackingBytes > 0) {
            steps.add("free " + Math.ceilDiv(lackingBytes, 1 << 20) + " MiB");
        }
        return steps.isEmpty()
                ? "the disk has space for it, so see the server's log if this lasts"
                : String.join(" and ", steps);
    }

    private void checkClock(@Nullable Long offsetMillis) {
        if (offsetMillis == null) {
            printFinding(
                    Level.OK, "clock", "not compared: no event has arrived from another server in the last 10 minutes");
        } else if (offsetMillis > MAX_CLOCK_OFFSET_MILLIS) {
            printFinding(Level.WARNING, "clock", offsetMillis / 1000 + " s behind the other servers");
        } else if (offsetMillis < -MAX_CLOCK_OFFSET_MILLIS) {
            printFinding(
                    Level.WARNING,
                    "clock",
                    -offsetMillis / 1000
                            + " s ahead of the other servers, unless all their recent events were delayed");
        } else {
            printFinding(Level.OK, "clock", "agrees with the other servers");
        }
    }

    private void checkPeers(ServerStatus status, List<String> seeds) {
        long connectedCount = status.peers().stream().filter(PeerRow::connected).count();
        if (connectedCount > 0) {
            printFinding(
                    Level.OK,
                    "peers",
                    "connected to " + connectedCount + " of " + status.peers().size() + " known servers");
        } else if (seeds.isEmpty()) {
            printFinding(Level.WARNING, "peers", "no connection, and federation.seeds is empty");
        } else {
            printFinding(Level.WARNING, "peers", "no connection to another server");
            seeds.forEach(this::checkSeed);
        }
        List<String> unreachable = status.peers().stream()
                .filter(peer -> peer.unreachableSince() != null)
                .map(PeerRow::name)
                .toList();
        if (!unreachable.isEmpty()) {
            printFinding(
                    Level.WARNING,
                    "peers",
                    unreachable.size() + " unreachable, including "
                            + unreachable.stream().limit(MAX_LISTED_NAMES).toList());
        }
        for (PeerRow peer : status.peers()) {
            // A running server of data format 6 or earlier does not report this field.
            List<String> missingVersions = Objects.requireNonNullElse(peer.missingRoomVersions(), List.of());
            if (!missingVersions.isEmpty()) {
                printFinding(
                        Level.WARNING,
                        "peers",
                        peer.name() + " lacks " + missingVersions + " of this server's room versions "
                                + RoomVersion.listIdentifiers() + ", so its users cannot join such rooms; upgrade it");
            }
        }
        status.peers().stream()
                .filter(PeerRow::earlierRelease)
                .forEach(
                        peer -> printFinding(
                                Level.WARNING,
                                "peers",
                                peer.name()
                                        + " runs an earlier release, which"
                                        + " can hide or erase messages for redactions that this server"
                                        + " regards as canceled; upgrade it before anyone runs \"weft erase\" with an event there"));
        // A running server of data format 3 does not report this field.
        Objects.requireNonNullElse(status.otherWireFormats(), Map.<String, String>of())
                .forEach((name, wireFormat) -> printFinding(
                        Level.ERROR,
                        "peers",
                        name + " uses the wire format " + wireFormat + " and this server " + status.wireFormat()
                                + "; upgrade the older one"));
        status.throttles()
                .forEach(row ->
                        printFinding(Level.WARNING, "peers", row.serverName() + " is throttled: " + row.evidence()));
    }

    /** A running server of an earlier release may omit {@code recovery} or its servers. */
    private void checkRecovery(ServerStatus.@Nullable RecoveryRow recovery) {
        if (recovery == null || !recovery.recovering()) {
            return;
        }
        List<String> names = Objects.requireNonNullElse(recovery.uncomparedServers(), List.of());
        printFinding(
                Level.WARNING,
                "recovery",
                "after a data loss, " + recovery.uncomparedRooms() + " rooms are uncompared and "
                        + recovery.incompleteRooms() + " lack events, so some requests get status 503"
                        + (names.isEmpty()
                                ? ""
                                : "; the server waits for " + names.size() + " of its peers, including "
                                        + names.stream().limit(MAX_LISTED_NAMES).toList()
                                        + ". Restore contact, revoke the key of a server that is gone,"
                                        + " or run \"weft accept-data-loss\""));
    }

    /** A running server of data format 6 or earlier reports no {@code log}. */
    private void checkServerLog(@Nullable ServerLogReport log) {
        if (log == null) {
            return;
        }
        log.listProblems().forEach(problem -> printFinding(Level.WARNING, "server log", problem));
        if (!log.listRespondingReplicas().isEmpty()) {
            printFinding(
                    Level.OK,
                    "server log",
                    log.recordCount() + " records, copied to " + log.listRespondingReplicas()
                            + (log.uncopiedRecords().isEmpty() ? "" : ", except for " + log.uncopiedRecords()));
        }
    }

    private void checkSeed(String seed) {
        InetSocketAddress address = HostAndPort.parse(seed);
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), DIAL_TIMEOUT_MILLIS);
            printFinding(
                    Level.OK,
                    "seed",
                    seed
                            + " accepts TCP; if it stays disconnected, it has another root certificate or a key is revoked");
        } catch (IOException e) {
            printFinding(Level.WARNING, "seed", seed + " is unreachable: " + e);
        }
    }

    private void printFinding(Level level, String subject, String message) {
        hasError |= level == Level.ERROR;
        spec.commandLine()
                .getOut()
                .printf(
                        "%-9s%-13s%s%n",
                        level.name().toLowerCase(Locale.ROOT), subject, message.replaceAll("\\p{Cc}", "?"));
    }

    private enum Level {
        OK,
        WARNING,
        ERROR
    }
}
