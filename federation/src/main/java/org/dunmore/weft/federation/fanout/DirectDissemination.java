package org.dunmore.weft.federation.fanout;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Dissemination;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Push;
import org.dunmore.weft.federation.wire.PackCodec;

/** Every origin connects to every member and pushes its own events. Each server fetches a gap for itself. */
public class DirectDissemination implements Dissemination {
    private static final long ANNOUNCE_INTERVAL_MILLIS = 2000;
    private static final long REPAIR_DELAY_MILLIS = 1000;
    private static final int MAX_PUSHED_EVENTS = 64;

    final NodeContext context;
    final Dialer dialer;
    final RoomReplica replica;

    public DirectDissemination(NodeContext context, PeerManager peers, RoomReplica replica) {
        this.context = context;
        this.dialer = peers.getDialer();
        this.replica = replica;
    }

    @Override
    public long update(long now) {
        if (replica.isJoined()) {
            replica.getMembers().forEach(member -> dialer.demand(member, Dialer.Demand.CONNECT));
        }
        return now + Dialer.LEASE_MILLIS / 2;
    }

    @Override
    public void onOwnEventsDurable(int startPosition, int endPosition) {
        Room room = replica.getRoom();
        Origin ownOrigin = context.rooms().findOwnOrigin(room);
        for (int position = startPosition; position < endPosition; ) {
            PackBuilder.Result result = PackBuilder.buildPack(
                    room,
                    position,
                    endPosition,
                    MAX_PUSHED_EVENTS,
                    event -> !room.getOrigin(event).equals(ownOrigin));
            position = result.endPosition();
            Pack pack = result.pack();
            if (pack != null) {
                pushPack(PackCodec.encode(pack), getPushTargets());
            }
        }
    }

    List<Peer> getPushTargets() {
        return replica.getMembers();
    }

    void pushPack(byte[] pack, List<Peer> targets) {
        Push push = new Push(replica.getRoom().getId(), pack);
        for (Peer member : targets) {
            Connection connection = member.getConnection();
            if (connection != null && push.pack().length < Protocol.MAX_FRAME_BYTES / 4) {
                connection.send(push);
            }
        }
    }

    @Override
    public long getAnnounceIntervalMillis(RoomLink link) {
        return ANNOUNCE_INTERVAL_MILLIS;
    }

    @Override
    public long getRepairDelayMillis(RoomLink link) {
        return REPAIR_DELAY_MILLIS + 2L * link.getPeer().getRoundTripMillis();
    }

    @Override
    public long getMaxGraftMillis() {
        return 0;
    }

    @Override
    public Map<String, Long> getUnreachableMembers() {
        Map<String, Long> unreachable = new TreeMap<>();
        for (Peer member : replica.getMembers()) {
            long sinceMillis = member.getStatus(context.scheduler().getNow()).unreachableSinceMillis();
            if (sinceMillis >= 0) {
                unreachable.put(member.getName(), sinceMillis);
            }
        }
        return unreachable;
    }
}
