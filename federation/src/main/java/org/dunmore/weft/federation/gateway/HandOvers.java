package org.dunmore.weft.federation.gateway;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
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

/**
 * Offers this server's last events in a room to the members until they hold them. That is needed after its first user
 * joins and after its last user leaves, when the members do not count it among themselves.
 */
public final class HandOvers {
    private static final long POLL_MILLIS = 100;

    /** Each time that this passes without enough receipts, one more member is asked. */
    private static final long ESCALATION_MILLIS = 3000;

    /** A hostile member may confirm events and withhold them, and the others would never look for this server. */
    private static final int REQUIRED_HOLDER_COUNT = 3;

    /** After a join's first receipt, the tree has this long to deliver it, so that further offers rarely cause a fetch. */
    private static final long JOIN_SPREAD_MILLIS = 10_000;

    /** The offers on one connection. */
    private static final class Exchange {
        final Backoff backoff = new Backoff(100, 30_000);
        final Set<EventId> unconfirmedIds;

        Exchange(List<EventId> eventIds) {
            unconfirmedIds = new LinkedHashSet<>(eventIds);
        }
    }

    private static final class Task {
        final RoomReplica replica;
        final List<EventId> eventIds;
        final boolean joined;
        long startMillis;
        final Set<Peer> holders = new HashSet<>();
        final Map<Connection, Exchange> exchanges = new LinkedHashMap<>();
        boolean durable;

        Task(RoomReplica replica, List<EventId> eventIds, long startMillis) {
            this.replica = replica;
            this.eventIds = eventIds;
            this.startMillis = startMillis;
            joined = replica.isJoined();
        }

        byte[] getKey() {
            return Table.HANDED_OVER_ROOMS.createKey(replica.getRoom().getNumber());
        }

        byte[] computeDigest() {
            return Sha256.hash(
                    new ByteWriter().writeList(eventIds, EventId::write).toByteArray());
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Alarm alarm;
    private final Map<RoomId, Task> tasks = new LinkedHashMap<>();

    public HandOvers(NodeContext context, PeerManager peers) {
        this.context = context;
        this.peers = peers;
        alarm = new Alarm(context.scheduler(), this::advanceTasks);
    }

    /** Starts offering, unless the members are known to hold this server's last events. */
    public void startHandOver(RoomReplica replica) {
        Room room = replica.getRoom();
        Task task = new Task(replica, findOwnEnds(room), context.scheduler().getNow());
        tasks.remove(room.getId());
        if (!task.eventIds.isEmpty() && !Arrays.equals(context.store().get(task.getKey()), task.computeDigest())) {
            tasks.put(room.getId(), task);
            context.scheduler().runAfterSync(() -> {
                task.durable = true;
                alarm.wakeNow();
            });
        }
    }

    /** Outside a room, a server can still decline an invite, get its own events back, or learn of a first member. */
    public void handleAppended(RoomReplica replica) {
        if (replica.isJoined()) {
            return;
        }
        Task task = tasks.get(replica.getRoom().getId());
        if (task != null && task.eventIds.equals(findOwnEnds(replica.getRoom()))) {
            alarm.wakeAfter(10 * POLL_MILLIS);
        } else {
            startHandOver(replica);
        }
    }

    public void handleReceipt(Connection connection, Receipt receipt) {
        Task task = tasks.get(receipt.roomId());
        Exchange exchange = task == null ? null : task.exchanges.get(connection);
        if (task != null && exchange != null && receipt.settled()) {
            exchange.unconfirmedIds.remove(receipt.eventId());
            if (exchange.unconfirmedIds.isEmpty()) {
                task.exchanges.remove(connection);
                if (task.joined && task.holders.isEmpty()) {
                    task.startMillis = context.scheduler().getNow() + JOIN_SPREAD_MILLIS;
                }
                task.holders.add(connection.getPeer());
                alarm.wakeNow();
            }
        }
    }

    private void advanceTasks() {
        long now = context.scheduler().getNow();
        for (Task task : List.copyOf(tasks.values())) {
            List<Peer> members = task.replica.getMembers().stream()
                    .filter(member -> !task.holders.contains(member))
                    .toList();
            if (!task.durable || (members.isEmpty() && task.holders.isEmpty())) {
                continue;
            }
            if (members.isEmpty() || task.holders.size() >= REQUIRED_HOLDER_COUNT) {
                tasks.remove(task.replica.getRoom().getId());
                if (!task.joined) {
                    context.store().put(task.getKey(), task.computeDigest());
                }
            } else if (now < task.startMillis) {
                alarm.wakeAt(task.startMillis);
            } else {
                openExchanges(task, members, now);
                sendOffers(task, now);
                alarm.wakeAfter(now - task.startMillis < ESCALATION_MILLIS ? POLL_MILLIS : 10 * POLL_MILLIS);
            }
        }
    }

    /** Uses the connected members first. Beyond them it dials one at a time, and probes those that did not answer. */
    private void openExchanges(Task task, List<Peer> members, long now) {
        task.exchanges.keySet().removeIf(connection -> !connection.isOpen());
        long exchangeCount = (task.joined && task.holders.isEmpty() ? 1 : REQUIRED_HOLDER_COUNT - task.holders.size())
                + (now - task.startMillis) / ESCALATION_MILLIS;
        for (Peer member : members) {
            Connection connection = member.getConnection();
            if (connection != null && task.exchanges.size() < exchangeCount) {
                task.exchanges.computeIfAbsent(connection, _ -> new Exchange(task.eventIds));
            }
        }
        if (task.exchanges.size() < exchangeCount) {
            Dialer.Demand connect =
                    task.joined && !task.holders.isEmpty() ? Dialer.Demand.LAZY_CONNECT : Dialer.Demand.CONNECT;
            members.stream()
                    .filter(member -> !member.isConnected() && !member.isUnreachable())
                    .findFirst()
                    .ifPresent(member -> peers.getDialer().renewDemand(member, connect));
            Dialer.Demand probe = task.holders.isEmpty() ? Dialer.Demand.PARENT_PROBE : Dialer.Demand.PROBE;
            members.stream()
                    .filter(Peer::isUnreachable)
                    .forEach(member -> peers.getDialer().renewDemand(member, probe));
        }
    }

    private static void sendOffers(Task task, long now) {
        task.exchanges.forEach((connection, exchange) -> {
            if (now >= exchange.backoff.getEndMillis()) {
                exchange.backoff.recordFailure(now);
                exchange.unconfirmedIds.forEach(id ->
                        connection.sendMessage(new Offer(task.replica.getRoom().getId(), id)));
            }
        });
    }

    /** Returns the ends of this server's chains, under any of its keys, that may not be in the past of one another. */
    private List<EventId> findOwnEnds(Room room) {
        return room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(context.getServerName()))
                .flatMap(origin -> origin.getBranches().stream()
                        .filter(branch -> branch.isTip() || branch.equals(origin.getLatestBranch())))
                .map(Branch::getHeadId)
                .toList();
    }
}
