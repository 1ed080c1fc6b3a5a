package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.federation.report.ReportExchange;
import org.dunmore.weft.federation.report.ReportedServer;
import org.dunmore.weft.federation.report.ReportedServer.Contact;
import org.dunmore.weft.federation.report.ServerHealth;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.client.status.Reachability;
import org.dunmore.weft.server.config.ServerConfig;
import org.jspecify.annotations.Nullable;

/** The content of the federation page and of {@code GET /federation}. docs/reference/admin-api.md defines the fields. */
public record FederationOverview(long time, boolean upToDate, List<ServerRow> servers) {
    /** One server. Without a status report, {@code health} is null. */
    public record ServerRow(
            String name,
            String site,
            boolean metered,
            @Nullable String release,
            Contact contact,
            @Nullable Long lastContactMs,
            @Nullable ServerHealth health) {
        boolean hasFewDiskDaysLeft() {
            return health != null && health.diskHoursLeft() < 24 * ServerStatus.LOW_DISK_DAYS;
        }

        boolean hasDamage() {
            return health != null && !health.damage().equals(ServerHealth.Damage.NONE);
        }

        long getBacklogCount() {
            return health == null ? 0 : health.backlogEventCount();
        }
    }

    /** Lists every server whose key is not revoked, those with a problem first. */
    static FederationOverview collectOverview(AdminContext context) {
        return collectOverview(context, context.clientApi().getReachability().sampleServers());
    }

    static FederationOverview collectOverview(AdminContext context, Reachability.Sample sample) {
        ReportExchange reports = context.node().getReports();
        Map<String, ReportedServer> reportedServers = reports.getServersByName();
        long now = context.server().time().getWallMillis();
        ServerConfig.Federation settings = context.server().config().federation();
        List<ServerRow> rows = new ArrayList<>();
        rows.add(new ServerRow(
                context.server().serverName(),
                settings.site(),
                settings.metered(),
                Release.CURRENT.toString(),
                Contact.REACHABLE,
                now,
                HealthSampler.measureHealth(context, context.countPendingEvents())));
        for (PeerStatus peer : context.listPeers()) {
            Descriptor descriptor = peer.descriptor();
            if (descriptor == null) {
                continue;
            }
            ReportedServer reported = reportedServers.get(peer.name());
            Long lastContactMillis = sample.unreachableSince().get(peer.name());
            Contact contact = lastContactMillis == null ? Contact.UNKNOWN : Contact.UNREACHABLE;
            if (sample.reachable().contains(peer.name())
                    || (reported != null && reported.contact() == Contact.REACHABLE)) {
                contact = Contact.REACHABLE;
                lastContactMillis = now;
            } else if (reported != null) {
                contact = contact == Contact.UNKNOWN ? reported.contact() : contact;
                lastContactMillis =
                        reported.lastContactMillis() == null ? lastContactMillis : reported.lastContactMillis();
            }
            // A connection shows the present release, also after a downgrade to one that signs no report.
            String release = reported == null || peer.connected()
                    ? ServerStatus.findRelease(peer, context)
                    : reported.release().toString();
            rows.add(new ServerRow(
                    peer.name(),
                    descriptor.site(),
                    descriptor.metered(),
                    release,
                    contact,
                    lastContactMillis,
                    reported == null ? null : reported.health()));
        }
        rows.sort(Comparator.comparing((ServerRow row) -> row.contact() != Contact.UNREACHABLE)
                .thenComparing(row -> !row.hasDamage() && !row.hasFewDiskDaysLeft())
                .thenComparing(row -> row.getBacklogCount() == 0)
                .thenComparing(ServerRow::site)
                .thenComparing(ServerRow::name));
        return new FederationOverview(now, reports.isUpToDate(), rows);
    }

    /** Returns the names of the servers with {@code contact}. */
    public List<String> listNames(Contact contact) {
        return servers.stream()
                .filter(row -> row.contact() == contact)
                .map(ServerRow::name)
                .toList();
    }

    /** Omits the servers whose release is unknown. */
    Map<String, String> getReleasesByServer() {
        return servers.stream()
                .filter(row -> row.release() != null)
                .collect(Collectors.toMap(ServerRow::name, row -> requireNonNull(row.release())));
    }
}
