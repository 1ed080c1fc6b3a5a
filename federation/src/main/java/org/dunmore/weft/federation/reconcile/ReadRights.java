package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Removals;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.ForkedInvites;
import org.dunmore.weft.federation.peer.PeerStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Who may read a room, by the state that was current at the last refresh. */
final class ReadRights {
    private static final Logger LOG = LoggerFactory.getLogger(ReadRights.class);

    private final KeyValueStore store;
    private final Room room;
    private final ForkedInvites forkedInvites;
    private Set<String> joinedServers = Set.of();
    private Set<String> admittingServers = Set.of();
    private RoomState state = RoomState.EMPTY;
    private int serversVersion = -1;
    private int version = -1;
    private int refreshedFrontier = StateGraph.EMPTY_FRONTIER;

    /** A join that is unconflicted in {@code frontier}, which proves that its user's server is joined there. */
    private record JoinProof(StateEvent join, int frontier) {}

    private final Map<String, JoinProof> proofs = new HashMap<>();

    /** The servers for which no proof was found since the last refresh. */
    private final Set<String> unprovenServers = new HashSet<>();

    /** The position of the join that reopened the room, for each of the last servers before it. */
    private final Map<String, Integer> grantedPositions = new HashMap<>();

    /** The servers that {@link #reportUnsupportedVersion} has logged. */
    private final Set<String> reportedServers = new HashSet<>();

    ReadRights(KeyValueStore store, Room room) {
        this.store = store;
        this.room = room;
        forkedInvites = new ForkedInvites(room.getStateGraph());
    }

    /** Resolves the current state, and returns whether the joined servers changed. */
    boolean refreshState() {
        RoomServers servers = room.getServers();
        RoomState currentState = room.getCurrentState();
        boolean joinRuleChanged = !currentState.getJoinRule().equals(state.getJoinRule());
        state = currentState;
        refreshedFrontier = room.getCurrentFrontier();
        unprovenServers.clear();
        // The last servers can change while the joined ones do not.
        if (servers.getVersion() == serversVersion
                && !joinRuleChanged
                && (!joinedServers.isEmpty() || admittingServers.equals(servers.getAdmittingServers()))) {
            return false;
        }
        serversVersion = servers.getVersion();
        version++;
        boolean changed = !joinedServers.equals(servers.getJoinedServers());
        joinedServers = new LinkedHashSet<>(servers.getJoinedServers());
        admittingServers = joinedServers.isEmpty() ? servers.getAdmittingServers() : joinedServers;
        proofs.keySet().retainAll(joinedServers);
        return changed;
    }

    /**
     * Returns true only if no event stored since the last refresh has changed the rights of {@code serverName}. Never
     * resolves state, so it returns false for a server with no unconflicted join.
     */
    boolean isCurrentFor(String serverName) {
        int frontier = room.getCurrentFrontier();
        if (frontier == refreshedFrontier) {
            return true;
        }
        if (!isJoined(serverName) || unprovenServers.contains(serverName)) {
            return false;
        }
        JoinProof proof = proofs.get(serverName);
        if (proof != null && proof.frontier == frontier) {
            return true;
        }
        StateEvent join = proof != null && room.getStateGraph().isUnconflicted(frontier, proof.join)
                ? proof.join
                : findUnconflictedJoin(serverName, frontier);
        if (join == null) {
            unprovenServers.add(serverName);
            return false;
        }
        proofs.put(serverName, new JoinProof(join, frontier));
        return true;
    }

    private @Nullable StateEvent findUnconflictedJoin(String serverName, int frontier) {
        List<StateEvent> joins = new ArrayList<>();
        state.forEach(event -> {
            if (event.getMembership() == Membership.JOIN
                    && Identifiers.isUserOfServer(event.getStateKey(), serverName)) {
                joins.add(event);
            }
        });
        return joins.stream()
                .filter(join -> room.getStateGraph().isUnconflicted(frontier, join))
                .findFirst()
                .orElse(null);
    }

    /** Returns a number, not negative after the first refresh, that changes whenever a right may have. */
    int getVersion() {
        return version;
    }

    Set<String> getJoinedServers() {
        return joinedServers;
    }

    boolean isJoined(String serverName) {
        return joinedServers.contains(serverName);
    }

    /** See {@link RoomServers#getAdmittingServers}. They may read everything. */
    Set<String> getAdmittingServers() {
        return admittingServers;
    }

    /** Returns whether {@code userId} belongs to {@code serverName} and could join by this state, which may be outdated. */
    boolean mayJoin(String serverName, String userId) {
        if (!Identifiers.isUserOfServer(userId, serverName)) {
            return false;
        }
        Membership membership = state.getMembership(userId);
        return ((membership == Membership.INVITE
                                && !Declines.isDeclined(store, state.get(EventTypes.MEMBER, userId))
                                && !forkedInvites.hasForkedInvite(state, userId))
                        || (membership != Membership.BAN && state.getJoinRule().equals("public")))
                && room.getServers().isFederated();
    }

    /** Returns whether an invited user of {@code serverName} {@link #mayJoin}. */
    boolean hasInvitedUser(String serverName) {
        boolean[] invited = {false};
        state.forEach(event -> invited[0] |= event.getMembership() == Membership.INVITE
                && !Declines.isDeclined(store, event)
                && mayJoin(serverName, event.getStateKey()));
        return invited[0];
    }

    /** Logs once that {@code peer} gets nothing of the room, because its release lacks the room's version. */
    void reportUnsupportedVersion(PeerStatus peer) {
        if (reportedServers.add(peer.name())) {
            LOG.warn(
                    "{} cannot join {}: its release does not support the room version {}, only those up to {}; upgrade that server",
                    peer.name(),
                    room.getId(),
                    room.getStateGraph().getRoomVersion().getIdentifier(),
                    RoomVersion.getNewestSupported(peer.missingRoomVersions()).getIdentifier());
        }
    }

    void grantPast(String serverName, int position) {
        grantedPositions.put(serverName, position);
        version++;
    }

    /**
     * Returns, ascending, the positions of the events that {@code serverName} may read with their past although it is
     * not joined, on a link or in a bundle.
     *
     * @param unknownRemovalPosition the result of {@link Removals#findUnknownRemoval} for what that server holds, or -1
     */
    int[] listRemovalPositions(String serverName, int unknownRemovalPosition) {
        return IntStream.concat(
                        room.getServers().streamRemovalPositions(serverName),
                        IntStream.of(
                                grantedPositions.getOrDefault(serverName, -1),
                                unknownRemovalPosition,
                                room.getServers().findLastPositionOfDroppedServer(serverName)))
                .filter(position -> position >= 0)
                .distinct()
                .sorted()
                .toArray();
    }

    /**
     * Returns the past of those {@code positions} that can be proven to a server that holds {@code held}, or null. This
     * server may hold signatures only on events after a removal. The one that wrote it holds them all.
     */
    @Nullable
    EventSet computeProvablePast(int[] positions, EventSet held) {
        int[] provablePositions = IntStream.of(positions)
                .filter(position -> EventSet.computeCausalPast(room, position).isProvableTo(held))
                .toArray();
        return provablePositions.length == 0 ? null : EventSet.computeCausalPast(room, provablePositions);
    }
}
