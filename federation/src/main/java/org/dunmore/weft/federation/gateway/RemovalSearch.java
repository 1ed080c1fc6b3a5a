package org.dunmore.weft.federation.gateway;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;

/**
 * Looks for a server that can prove this server's removal from a room, after a member said that it cannot. Only a
 * server that received the removal's past live, as its writer did, holds the signatures for it. Each server that this
 * one connects to gets its tips, and answers with the removal if it can.
 */
public final class RemovalSearch {
    private static final long POLL_MILLIS = 500;

    /** The other members are dialed only if the writer has not answered in this time. */
    private static final long WRITER_TIMEOUT_MILLIS = 5000;

    /** A hint may be false. In this time, hints for one room cause at most one connection to each server. */
    private static final long SEARCH_MILLIS = 600_000;

    private static final int MAX_PARALLEL_DIALS = 2;

    private static final class Search {
        final long startMillis;
        final Set<Peer> writers = new LinkedHashSet<>();
        final Set<Peer> askedPeers = new HashSet<>();

        Search(long startMillis) {
            this.startMillis = startMillis;
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Alarm alarm;
    private final Map<RoomReplica, Search> searches = new LinkedHashMap<>();

    public RemovalSearch(NodeContext context, PeerManager peers, Replicator replicator) {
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
            alarm.wakeAfter(POLL_MILLIS);
        });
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
                search.askedPeers.add(peer);
                // The room's links announce late, and only to members, although the writer may have joined later.
                Room room = replica.getRoom();
                connection.sendMessage(new Announce(
                        room.getId(),
                        room.getTipIds().stream().limit(Announce.MAX_TIPS).toList()));
            } else if (peer.isUnreachable()) {
                peers.getPlanner().requestProbe(peer, DialPriority.LAZY);
            } else if (dialCount++ < MAX_PARALLEL_DIALS) {
                peers.getPlanner().requestConnection(peer, DialPriority.REQUIRED);
            }
        }
    }
}
