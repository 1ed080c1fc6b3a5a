package org.dunmore.weft.federation.gateway;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Offers this server's last event in a room to the members until one holds it. That is needed after its first user
 * joins and after its last user leaves, when the members do not count it among themselves.
 */
public final class HandOvers {
    private static final long POLL_MILLIS = 100;

    /** A member that has not fetched the event in this time loses its turn to the next. */
    private static final long TURN_MILLIS = 3000;

    private static final class Task {
        final RoomReplica replica;
        final Backoff backoff = new Backoff(100, 5000);

        @Nullable
        Peer target;

        long turnEndMillis;
        int turnCount;

        Task(RoomReplica replica) {
            this.replica = replica;
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Alarm alarm;
    private final Map<RoomId, Task> tasks = new LinkedHashMap<>();

    public HandOvers(NodeContext context, PeerManager peers) {
        this.context = context;
        this.peers = peers;
        alarm = new Alarm(context.scheduler(), this::sendOffers);
    }

    /** Starts offering, unless a member is known to hold this server's last event. */
    public void startHandOver(RoomReplica replica) {
        context.scheduler().runAfterSync(() -> {
            tasks.put(replica.getRoom().getId(), new Task(replica));
            alarm.wakeNow();
        });
    }

    public void handleReceipt(Connection connection, Receipt receipt) {
        Task task = tasks.get(receipt.roomId());
        if (task != null
                && receipt.settled()
                && connection.getPeer().equals(task.target)
                && receipt.eventId().equals(findOwnHead(task))) {
            tasks.remove(receipt.roomId());
            context.store().put(getKey(task), receipt.eventId().toBytes());
        }
    }

    private void sendOffers() {
        long now = context.scheduler().getNow();
        for (Task task : List.copyOf(tasks.values())) {
            EventId headId = findOwnHead(task);
            if (headId == null
                    || task.replica.getMembers().isEmpty()
                    || Arrays.equals(context.store().get(getKey(task)), headId.toBytes())) {
                tasks.remove(task.replica.getRoom().getId());
                continue;
            }
            if (task.target == null || now >= task.turnEndMillis) {
                task.target = selectTarget(task);
                task.turnEndMillis = now + TURN_MILLIS + 8L * task.target.getRoundTripMillis();
            }
            peers.getDialer()
                    .demand(task.target, task.turnCount <= 8 ? Dialer.Demand.CONNECT : Dialer.Demand.LAZY_CONNECT);
            Connection connection = task.target.getConnection();
            if (connection != null && now >= task.backoff.getEndMillis()) {
                task.backoff.recordFailure(now);
                connection.send(new Offer(task.replica.getRoom().getId(), headId));
            }
            alarm.wakeAfter(task.turnCount == 1 ? POLL_MILLIS : 10 * POLL_MILLIS);
        }
    }

    /** Takes connected members on every other turn, and all members in rotation on the rest. */
    private Peer selectTarget(Task task) {
        List<Peer> members = task.replica.getMembers();
        List<Peer> connected = members.stream().filter(Peer::isConnected).toList();
        int turn = task.turnCount++;
        List<Peer> candidates = turn % 2 == 0 && !connected.isEmpty() ? connected : members;
        return candidates.get(turn / 2 % candidates.size());
    }

    private @Nullable EventId findOwnHead(Task task) {
        Branch branch = context.rooms().findOwnBranch(task.replica.getRoom());
        return branch == null ? null : branch.getHeadId();
    }

    private static byte[] getKey(Task task) {
        return Table.HANDED_OVER_ROOMS.createKey(task.replica.getRoom().getNumber());
    }
}
