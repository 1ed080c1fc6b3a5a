package org.dunmore.weft.lab.hostile;

import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.Offer;

/**
 * Sends validly signed events that cite invented parents, 100 a second to each peer, and answers the exchange of heads
 * with invented ones. The node's real events pass, so that the peer has a reason to keep subscribing.
 */
final class MissingParents implements Attack {
    private static final int EVENTS_PER_TICK = 10;

    private final AttackContext context;
    private List<byte[]> packs = List.of();

    MissingParents(AttackContext context) {
        this.context = context;
    }

    @Override
    public void startTick() {
        packs = Stream.generate(this::createPack).limit(EVENTS_PER_TICK).toList();
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        packs.forEach(pack -> peer.sendPack(context.room, pack, 0));
        peer.sendMessage(new Offer(context.room.getId(), context.drawEventId()));
    }

    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        if (message instanceof Heads heads) {
            peer.sendMessage(new Heads(heads.roomId(), context.drawHeads(256, 1000, true)));
            return false;
        }
        return true;
    }

    private byte[] createPack() {
        return context.encodeChain(List.of(context.createSuccessor(
                context.baseEvent,
                context.drawEventIds(1 + context.random.nextInt(Event.MAX_PARENTS)),
                AttackContext.createMessage(context.userId, "missing parents"))));
    }
}
