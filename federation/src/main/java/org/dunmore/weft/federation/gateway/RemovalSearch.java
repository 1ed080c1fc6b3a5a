package org.dunmore.weft.federation.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;

/**
 * Looks for a server that can prove this server's removal from a room, after a member said that it cannot. Only a
 * server that received the removal's past live, as its writer did, holds the signatures for it. Each server that this
 * one connects to gets its tips, and answers with the removal if it can. If none can, and all members confirm the removal, this server's users leave (journal/unprovable-removals.md).
 */
public final class RemovalSearch {
    private static final long POLL_MILLIS = 500;

    /** The other members are dialed only if the writer has not answered in this time. */
    private static final long WRITER_TIMEOUT_MILLIS = 5000;

    /** A hint may be false. In this time, hints for one room cause at most one connection to each server. */
    private static final long SEARCH_MILLIS = 600_000;

    /** The time for a proof from a writer that is no member, before the hints of the members count. */
    private static final long PROOF_TIMEOUT_MILLIS = 10_000;

    private static final int MAX_PARALLEL_DIALS = 2;

    private static final byte[] LEAVE_CONTENT =
            "{\"membership\":\"leave\",\"reason\":\"A concurrent change of the room canceled the join\"}"
                    .getBytes(UTF_8);

    private static final class Search {
        final long startMillis;
        final Set<Peer> writers = new LinkedHashSet<>();
        final Set<Peer> askedPeers = new HashSet<>();

        /** The room's frontier at the last hint of each member. */
        final Map<Peer, Integer> hintFrontiers = new HashMap<>();

        Search(long startMillis) {
            this.startMillis = startMillis;
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Predicate<RoomId> authoringGate;
    private final Alarm alarm;
    private final Map<RoomReplica, Search> searches = new LinkedHashMap<>();

    public RemovalSearch(
            NodeContext context, PeerManager peers, Replicator replicator, Predicate<RoomId> authoringGate) {
        this.authoringGate = authoringGate;
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        alarm = new Alarm(context.scheduler(), this::advanceSearches);
    }

    public void handleHint(Connection connection, Message.RemovalHint hint) {
        RoomReplica replica = replicator.findReplica(hint.roomId());
        if (replica == null || !replica.isMember(connection.getPeer().getName())) {
            return;
        }
        Search search = searches.computeIfAbsent(
                replica, _ -> new Search(context.scheduler().getNow()));
        search.hintFrontiers.put(connection.getPeer(), replica.getRoom().getCurrentFrontier());
        Peer writer = peers.getDirectory().findPeer(hint.writerName());
        if (writer != null && !writer.getName().equals(context.getServerName())) {
            search.writers.add(writer);
        }
        alarm.wakeAfter(POLL_MILLIS);
    }

    private void advanceSearches() {
        long now = context.scheduler().getNow();
        searches.entrySet()
                .removeIf(entry -> !entry.getKey().isJoined() || now - entry.getValue().startMillis >= SEARCH_MILLIS);
        searches.forEach((replica, search) -> {
            advanceSearch(replica, search, now);
            if (isUnanimous(replica, search)
                    && peers.isStorageAvailable()
                    && authoringGate.test(replica.getRoom().getId())) {
                leaveIfKickable(replica.getRoom());
            }
            alarm.wakeAfter(POLL_MILLIS);
        });
    }

    private boolean isUnanimous(RoomReplica replica, Search search) {
        return context.scheduler().getNow() - search.startMillis >= PROOF_TIMEOUT_MILLIS
                && !replica.hasPendingEvents()
                && replica.getMembers().stream()
                        .allMatch(member -> Objects.equals(
                                search.hintFrontiers.get(member),
                                replica.getRoom().getCurrentFrontier()));
    }

    /** Writes the leaves of the local users if a remote member could kick them all, so that false hints gain no power. */
    private void leaveIfKickable(Room room) {
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        List<String> userIds = room.getCurrentState().selectEvents(StateCategory.JOIN).stream()
                .map(StateEvent::getStateKey)
                .toList();
        long maxLevel = userIds.stream().mapToLong(levels::getUserLevel).max().orElse(Long.MIN_VALUE);
        List<String> localIds = userIds.stream()
                .filter(userId -> Identifiers.isUserOfServer(userId, context.getServerName()))
                .toList();
        if (maxLevel >= levels.getKickLevel()
                && localIds.stream().allMatch(userId -> levels.getUserLevel(userId) < maxLevel)) {
            for (String userId : localIds) {
                // An earlier leave of this loop can end the join of its user's invitee.
                if (room.getCurrentState().getMembership(userId) == Membership.JOIN) {
                    context.rooms().authorEvent(room, new EventBody(userId, EventTypes.MEMBER, userId, LEAVE_CONTENT));
                }
            }
        }
    }

    private void advanceSearch(RoomReplica replica, Search search, long now) {
        Set<Peer> candidates = new LinkedHashSet<>(search.writers);
        if (now - search.startMillis >= WRITER_TIMEOUT_MILLIS) {
            candidates.addAll(replica.getMembers());
        }
        candidates.removeAll(search.askedPeers);
        int dialCount = 0;
        for (Peer peer : candidates) {
            Connection connection = peer.getConnection();
            if (connection != null) {
                // The room's links announce late, and only to members, although the writer may have joined later.
                if (replica.getLink(peer).tryAnnounceAllTips(connection)) {
                    search.askedPeers.add(peer);
                }
            } else if (peer.isUnreachable()) {
                peers.getPlanner().requestProbe(peer, DialPriority.LAZY);
            } else if (dialCount++ < MAX_PARALLEL_DIALS) {
                peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED);
            }
        }
    }
}
