package org.dunmore.weft.server.client.room;

import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.http.MatrixException;

/** Which room versions the servers of invitees support. */
public final class InviteeServers {
    private static final long PROBE_TIMEOUT_MILLIS = 2000;
    private static final int MAX_PROBES_PER_REQUEST = 32;

    private final ServerContext context;

    InviteeServers(ServerContext context) {
        this.context = context;
    }

    /** Connects to the servers of {@code userIds} whose release is unknown or may have changed. It never fails. */
    CompletableFuture<Void> probeServers(Collection<String> userIds) {
        return probePeers(streamPeers(userIds));
    }

    public CompletableFuture<Void> probeNamedServers(Set<String> serverNames) {
        return probePeers(streamNamedPeers(serverNames));
    }

    private CompletableFuture<Void> probePeers(Stream<PeerStatus> peers) {
        // Any query serves, because a peer's Hello precedes its response.
        CompletableFuture<Void> probes = CompletableFuture.allOf(peers.filter(peer -> peer.unreachableSinceMillis() < 0
                                && (!peer.releaseKnown()
                                        || (!peer.missingRoomVersions().isEmpty() && !peer.connected())))
                        .limit(MAX_PROBES_PER_REQUEST)
                        .map(peer -> context.gateway().sendQuery(peer.name(), new byte[0]))
                        .toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null);
        if (probes.isDone()) {
            return probes;
        }
        // A response arrives in a task of the protocol, in which the caller must not append events.
        CompletableFuture<Void> result = new CompletableFuture<>();
        var _ = probes.thenRunAsync(() -> result.complete(null), context.eventLoop());
        var _ = context.eventLoop().schedule(() -> result.complete(null), PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        return result;
    }

    /**
     * Returns the newest version up to the default that no invitee's server has said that it lacks. The versions before {@code WEFT_2}
     * can lose bans, so only a direct chat, which is of no use without its invitee, is lowered to one of them.
     */
    RoomVersion selectDefaultVersion(List<String> invitees, boolean isDirect) {
        return selectVersion(
                streamPeers(invitees), isDirect && invitees.size() == 1 ? RoomVersion.MATRIX_12 : RoomVersion.WEFT_2);
    }

    /**
     * Like {@link #selectDefaultVersion}, for a room of {@code oldVersion}. A lowered version must be newer than that. An invitee's server
     * that lacks the lowered version too is no reason for it.
     */
    public RoomVersion selectUpgradeVersion(Set<String> memberNames, Set<String> inviteeNames, RoomVersion oldVersion) {
        RoomVersion version = selectVersion(
                Stream.concat(
                        streamNamedPeers(memberNames),
                        streamNamedPeers(inviteeNames)
                                .filter(peer -> !peer.missingRoomVersions().contains(RoomVersion.WEFT_2))),
                RoomVersion.WEFT_2);
        return version.compareTo(oldVersion) > 0
                ? version
                : context.config().client().defaultRoomVersion();
    }

    private RoomVersion selectVersion(Stream<PeerStatus> peers, RoomVersion lowestVersion) {
        RoomVersion defaultVersion = context.config().client().defaultRoomVersion();
        RoomVersion minVersion = Collections.min(List.of(lowestVersion, defaultVersion));
        Set<RoomVersion> versions = EnumSet.range(minVersion, defaultVersion);
        peers.forEach(peer -> versions.removeAll(peer.missingRoomVersions()));
        return versions.isEmpty() ? minVersion : Collections.max(versions);
    }

    /** Refuses an invite of {@code userId} that the user could neither accept nor decline. */
    void requireVersionSupport(String userId, RoomVersion version) {
        for (PeerStatus peer : streamPeers(List.of(userId)).toList()) {
            if (peer.missingRoomVersions().contains(version) && peer.connected()) {
                throw new MatrixException(
                        400,
                        "M_UNSUPPORTED_ROOM_VERSION",
                        "the server of " + userId + " does not support the room version " + version.getIdentifier()
                                + " until its upgrade, only those up to "
                                + RoomVersion.getNewestSupported(peer.missingRoomVersions())
                                        .getIdentifier()
                                + "; invite the user to a direct chat, or create a room with that room_version");
            }
        }
    }

    private Stream<PeerStatus> streamPeers(Collection<String> userIds) {
        Set<String> serverNames = userIds.stream()
                .map(Identifiers::getServerName)
                .filter(name -> !name.equals(context.serverName()))
                .collect(Collectors.toSet());
        return serverNames.isEmpty() ? Stream.empty() : streamNamedPeers(serverNames);
    }

    private Stream<PeerStatus> streamNamedPeers(Set<String> serverNames) {
        return context.gateway().getPeerStatuses().stream().filter(peer -> serverNames.contains(peer.name()));
    }
}
