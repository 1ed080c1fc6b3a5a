package org.dunmore.weft.federation.gateway;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.reconcile.Subscription;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.NearMembersQuery;
import org.dunmore.weft.federation.wire.Message.Response;
import org.dunmore.weft.federation.wire.Message.Status;
import org.jspecify.annotations.Nullable;

/**
 * Takes a room's history from a member of this server's site, before a join fetches the rest from another site. The join's
 * source names those members and still decides the join, so a slow or hostile one costs only a bounded time.
 */
public final class JoinPrefetcher {
    private static final int MAX_MEMBER_COUNT = 3;

    /** A shorter history is hardly larger than the heads that would describe it to the source. */
    private static final int MIN_EVENT_COUNT = 12;

    private static final long POLL_MILLIS = 500;

    // A prefetch may take the base time, plus the time of the room's events at 5,000 a second, up to the maximum.
    private static final long BASE_TIMEOUT_MILLIS = 3000;
    private static final int MIN_EVENTS_PER_MILLISECOND = 5;
    private static final long MAX_TIMEOUT_MILLIS = 120_000;

    private final NodeContext context;
    private final PeerManager peers;
    private final Replicator replicator;
    private final Requests requests;

    public JoinPrefetcher(NodeContext context, PeerManager peers, Replicator replicator, Requests requests) {
        this.context = context;
        this.peers = peers;
        this.replicator = replicator;
        this.requests = requests;
    }

    /** Names members only to a server that may read them in the room's history. */
    public void handleQuery(Connection connection, NearMembersQuery query) {
        Peer requester = connection.getPeer();
        RoomReplica replica = replicator.findReplica(query.roomId());
        List<Peer> members = new ArrayList<>();
        int eventCount = 0;
        if (replica != null
                && !requester.getSite().isEmpty()
                && replicator.mayJoin(replica, requester, query.userId())) {
            replica.getMembers().stream()
                    .filter(member -> member.getSite().equals(requester.getSite()) && !member.equals(requester))
                    .forEach(members::add);
            Collections.rotate(members, (int) requester.getNameHash());
            eventCount = replica.getRoom().getLength();
        }
        ByteWriter payload = new ByteWriter()
                .writeVarint(eventCount)
                .writeList(
                        members.stream().limit(MAX_MEMBER_COUNT).toList(),
                        (member, out) -> out.writeString(member.getName()));
        connection.sendMessage(new Response(query.requestId(), payload.toByteArray()));
    }

    /** Returns whether another server could be nearer than {@code source}. */
    boolean mayHelp(Peer source) {
        return source.isShared() && source.isOverWan() && peers.getSites().getOwnSiteSize() > 1;
    }

    /** Passes the link of each fetch to {@code onFetch}, and runs {@code onFinished} from a timer, whatever the outcome. */
    void prefetchHistory(RoomId roomId, String userId, Peer source, Consumer<RoomLink> onFetch, Runnable onFinished) {
        Prefetch prefetch = new Prefetch(roomId, userId, onFetch, onFinished);
        var _ = requests.sendRequest(
                        source,
                        2 * source.getPeriodMillis(),
                        requestId -> new NearMembersQuery(roomId, requestId, userId))
                .thenAccept(payload -> prefetch.readResponse(new ByteReader(payload)))
                .whenComplete((_, _) -> prefetch.alarm.wakeNow());
    }

    private final class Prefetch {
        final Alarm alarm = new Alarm(context.scheduler(), this::advancePrefetch);
        private final RoomId roomId;
        private final String userId;
        private final Consumer<RoomLink> onFetch;
        private final Runnable onFinished;
        private final List<Peer> candidates = new ArrayList<>();
        private @Nullable Subscription subscription;
        private long deadlineMillis;

        Prefetch(RoomId roomId, String userId, Consumer<RoomLink> onFetch, Runnable onFinished) {
            this.onFetch = onFetch;
            this.roomId = roomId;
            this.userId = userId;
            this.onFinished = onFinished;
        }

        void readResponse(ByteReader reader) {
            int eventCount = reader.readVarint();
            deadlineMillis = context.scheduler().getNow()
                    + Math.min(BASE_TIMEOUT_MILLIS + eventCount / MIN_EVENTS_PER_MILLISECOND, MAX_TIMEOUT_MILLIS);
            for (String name : reader.readList(
                    MAX_MEMBER_COUNT, "member count", in -> in.readString(Identifiers.MAX_BYTES, "name length"))) {
                Peer member = peers.getDirectory().findPeer(name);
                if (member != null && eventCount >= MIN_EVENT_COUNT && !name.equals(context.getServerName())) {
                    candidates.add(member);
                }
            }
        }

        private void advancePrefetch() {
            RoomReplica replica = replicator.openReplica(roomId);
            boolean timedOut = context.scheduler().getNow() >= deadlineMillis;
            candidates.removeIf(
                    member -> timedOut || member.isShared() || member.isUnreachable() || replica.isSuspended(member));
            if (subscription == null && candidates.isEmpty()) {
                onFinished.run();
                return;
            }
            if (subscription == null) {
                candidates.stream()
                        .filter(Peer::isConnected)
                        .findFirst()
                        .ifPresentOrElse(
                                member -> startFetch(replica, member),
                                () -> candidates.forEach(
                                        member -> peers.getPlanner().requestConnection(member, DialPriority.REQUIRED)));
            } else if (timedOut) {
                subscription.endJoinFetch(null);
            }
            alarm.wakeAfter(subscription == null ? POLL_MILLIS / 10 : POLL_MILLIS);
        }

        private void startFetch(RoomReplica replica, Peer member) {
            candidates.remove(member);
            onFetch.accept(replica.getLink(member));
            subscription = replica.getLink(member).getSubscription();
            subscription.fetchForJoin(userId, status -> {
                subscription = null;
                if (status == Status.CAUGHT_UP) {
                    candidates.clear();
                }
                alarm.wakeNow();
            });
        }
    }
}
