package org.dunmore.weft.lab.hostile;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.HoldersQuery;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Ping;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.Query;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;

/** Sends each peer over 1,000 requests a second, of every kind that costs it work, and discards the responses. */
final class RequestFlood implements Attack {
    private static final int ROUNDS_PER_TICK = 10;
    private static final int TICKS_PER_LARGE_REQUEST = 50;

    /** Above the IDs of the node's own streams and requests. */
    private static final int FIRST_REQUEST_ID = 1 << 24;

    private final AttackContext context;
    private final List<Message> requests = new ArrayList<>();
    private int requestId = FIRST_REQUEST_ID;
    private long tickCount;

    RequestFlood(AttackContext context) {
        this.context = context;
    }

    @Override
    public void startTick() {
        RoomId roomId = context.room.getId();
        requests.clear();
        if (++tickCount % TICKS_PER_LARGE_REQUEST == 0) {
            requests.add(new Subscribe(
                    roomId,
                    requestId++,
                    true,
                    "",
                    context.drawHeads(Head.MAX_COUNT, 2, true),
                    null,
                    Integer.MAX_VALUE));
        }
        for (int round = 0; round < ROUNDS_PER_TICK; round++) {
            requests.addAll(List.of(
                    new HeadsRequest(roomId),
                    new Ping(),
                    new DirectoryDigest(context.random.nextLong(), 0),
                    new DirectorySummary(List.of()),
                    new Query(requestId++, new byte[0]),
                    new HoldersQuery(roomId, requestId++, roomId.createEventId(), 10_000, 0),
                    new Offer(roomId, context.drawEventId()),
                    new Announce(roomId, context.drawEventIds(4)),
                    new UnknownRoom(roomId),
                    new HeadsRequest(new RoomId(context.drawEventId())),
                    new Subscribe(roomId, requestId++, true, "", List.of(), null, Integer.MAX_VALUE)));
        }
        // Each change of the reported members spreads through the room's tree.
        requests.add(
                new Presence(roomId, tickCount % 2 == 0 ? List.of() : HostileProtocol.hashMemberNames(context.room)));
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        requests.forEach(peer::sendMessage);
    }

    @Override
    public boolean permitsInbound(PeerConnection peer, Message message) {
        return message instanceof Ping;
    }
}
