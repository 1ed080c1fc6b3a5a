package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.catchup.SourceStatus;
import org.dunmore.weft.federation.mailbox.MailboxStatus;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.DataLoss;
import org.dunmore.weft.federation.recovery.RecoveryStatus;
import org.dunmore.weft.federation.report.ReportedServer;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.client.room.RoomAccess;
import org.dunmore.weft.server.client.status.Reachability;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** The content of the status page and of {@code GET /status}. docs/reference/admin-api.md defines the fields. */
public record ServerStatus(
        String serverName,
        @Nullable String release,
        int generation,
        boolean keyCurrent,
        List<String> duplicatedServers,
        @Nullable Long httpsExpiryMs,
        long time,
        @Nullable Long clockOffsetMs,
        boolean storageAvailable,
        long diskFreeBytes,
        @Nullable Double diskDaysLeft,
        @Nullable Long mediaFreeBytes,
        @Nullable DamageRow damage,
        String wireFormat,
        Map<String, String> otherWireFormats,
        RecoveryRow recovery,
        ServerLogReport serverLog,
        @Nullable MailboxStatus mailbox,
        DiskBudget.@Nullable Report storage,
        List<PeerRow> peers,
        List<RoomRow> rooms,
        List<ThrottleRow> throttles) {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .build();

    /** Stands for the release of a server whose status has none. */
    public static final String UNREPORTED_RELEASE = "0.3.0 or earlier";

    private static final int MAX_NAME_LENGTH = 80;

    static final int LOW_DISK_DAYS = 14;

    /** Returns whether the operator should be warned of {@link #diskDaysLeft}. */
    public boolean hasFewDiskDaysLeft() {
        return diskDaysLeft != null && diskDaysLeft < LOW_DISK_DAYS;
    }

    /** Returns a clause that follows the free space, or an empty string without an estimate. */
    public String formatDiskDaysLeft() {
        if (diskDaysLeft == null) {
            return "";
        }
        return ", enough for " + (diskDaysLeft > 365 ? "over a year" : diskDaysLeft + " days") + " at the recent rate";
    }

    static ServerStatus collectStatus(AdminContext context, ClockMonitor clock) {
        Node node = context.node();
        List<PeerStatus> peers = context.listPeers();
        Reachability.Sample sample = context.clientApi().getReachability().sampleServers();
        Map<String, FederationOverview.ServerRow> overviewRows =
                FederationOverview.collectOverview(context, sample).servers().stream()
                        .collect(Collectors.toMap(FederationOverview.ServerRow::name, row -> row));
        Stream<ThrottleRow> throttledPeers = peers.stream()
                .filter(peer -> !peer.throttleEvidence().isEmpty())
                .map(peer -> new ThrottleRow(peer.name(), null, peer.throttleEvidence()));
        Stream<ThrottleRow> suspensions = node.getSuspensions().stream()
                .map(entry -> new ThrottleRow(entry.serverName(), entry.roomId().toString(), entry.evidence()));
        Stream<ThrottleRow> unprovenErasures = node.listUnprovenErasures().stream()
                .map(entry ->
                        new ThrottleRow(entry.peer().getName(), entry.roomId().toString(), entry.evidence()));
        return new ServerStatus(
                context.server().serverName(),
                Release.CURRENT.toString(),
                context.setup().identity().certificate().generation(),
                node.isOwnKeyCurrent(),
                node.listDuplicatedServers(),
                context.setup().httpsExpiryMillis(),
                context.server().time().getWallMillis(),
                clock.estimateOffsetMillis(),
                context.committer().isStorageAvailable(),
                context.database().getFreeBytes(),
                context.estimateDiskDaysLeft(),
                context.measureMediaFreeBytes(),
                new DamageRow(
                        context.database().countUnmirroredBytes(),
                        DamageReport.listReports(context.server().store())),
                Protocol.APPLICATION_PROTOCOL,
                new TreeMap<>(context.transport().otherWireFormats),
                describeRecovery(node.getRecovery().getStatus()),
                ServerLogReport.collectReport(context),
                node.getMailbox().getStatus(),
                context.diskBudget().collectReport(node.getDiskState()),
                peers.stream()
                        .map(peer -> describePeer(peer, sample, overviewRows.get(peer.name()), context))
                        .sorted(Comparator.comparing(PeerRow::name))
                        .toList(),
                node.getRooms().getRooms().stream()
                        .map(room -> describeRoom(room, context))
                        .toList(),
                Stream.concat(throttledPeers, Stream.concat(suspensions, unprovenErasures))
                        .distinct()
                        .toList());
    }

    /** Returns the start of the room's name, or its ID. */
    static String getRoomName(Room room) {
        String name =
                RoomAccess.getStateContent(room, "m.room.name", "").path("name").stringValue("");
        return name.isBlank()
                ? room.getId().toString()
                : name.codePoints()
                        .limit(MAX_NAME_LENGTH)
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining());
    }

    private static RecoveryRow describeRecovery(RecoveryStatus status) {
        DataLoss loss = status.dataLoss();
        return new RecoveryRow(
                loss == null ? null : loss.cause().name().toLowerCase(Locale.ROOT),
                loss == null ? null : loss.wallMillis(),
                status.recovering(),
                status.uncomparedRoomCount(),
                status.incompleteRoomCount(),
                status.uncomparedServerNames());
    }

    /** Returns the release that a handshake with {@code peer} has shown since this server's start, or null. */
    static @Nullable String findRelease(PeerStatus peer, AdminContext context) {
        Release incompatibleRelease =
                Release.findByWireFormat(context.transport().otherWireFormats.get(peer.name()));
        return Objects.toString(incompatibleRelease == null ? peer.release() : incompatibleRelease, null);
    }

    private static PeerRow describePeer(
            PeerStatus peer,
            Reachability.Sample sample,
            FederationOverview.@Nullable ServerRow overviewRow,
            AdminContext context) {
        // Reports pass through any server and events only through members, so an outage in a shared room takes
        // precedence.
        Long unreachableSince = sample.unreachableSince().get(peer.name());
        ReportedServer.Contact contact = overviewRow == null || unreachableSince != null
                ? ReportedServer.Contact.UNKNOWN
                : overviewRow.contact();
        Descriptor descriptor = peer.descriptor();
        return new PeerRow(
                peer.name(),
                overviewRow == null ? findRelease(peer, context) : overviewRow.release(),
                peer.connected(),
                sample.reachable().contains(peer.name()) || contact == ReportedServer.Contact.REACHABLE,
                context.node().getRelays().findRelayName(peer.name()),
                peer.roundTripMillis() < 0 ? null : peer.roundTripMillis(),
                contact == ReportedServer.Contact.UNREACHABLE
                        ? requireNonNull(overviewRow).lastContactMs()
                        : unreachableSince,
                descriptor == null ? List.of() : descriptor.addresses(),
                descriptor == null ? "" : descriptor.getSiteLabel(),
                descriptor != null && descriptor.metered(),
                peer.earlierRelease(),
                peer.missingRoomVersions().stream()
                        .map(RoomVersion::getIdentifier)
                        .toList());
    }

    private static RoomRow describeRoom(Room room, AdminContext context) {
        Node node = context.node();
        RoomGateway.RoomStatus status = node.getRoomStatus(room.getId());
        return new RoomRow(
                room.getId().toString(),
                getRoomName(room),
                room.getLength(),
                room.getChains().getTips().size(),
                status.pendingEventCount(),
                status.memberServers().size(),
                Reachability.listOutages(context.server(), status).size(),
                node.getSourceStatuses(room.getId()));
    }

    /** The redundancy of this server's disk, and the damage found on it. A server of an earlier release reports none. */
    public record DamageRow(long unmirroredBytes, List<DamageReport> reports) {}

    /** What this server knows of a loss of its own data. */
    public record RecoveryRow(
            @Nullable String dataLoss,
            @Nullable Long detectedMs,
            boolean recovering,
            int uncomparedRooms,
            int incompleteRooms,
            List<String> uncomparedServers) {}

    /** Another server of the federation. */
    public record PeerRow(
            String name,
            @Nullable String release,
            boolean connected,
            boolean reachable,
            @Nullable String relay,
            @Nullable Integer roundTripMs,
            @Nullable Long unreachableSince,
            List<String> addresses,
            String site,
            boolean metered,
            boolean earlierRelease,
            List<String> missingRoomVersions) {}

    /** A room's replication. */
    public record RoomRow(
            String roomId,
            String name,
            int eventCount,
            int tipCount,
            int pendingEventCount,
            int serverCount,
            int unreachableServerCount,
            List<SourceStatus> sources) {}

    /** A peer that this server delays, in one room or, if {@code roomId} is null, in all. */
    public record ThrottleRow(String serverName, @Nullable String roomId, String evidence) {}
}
