package org.dunmore.weft.lab.hostile;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.PackChunk;

/**
 * Forks the signer's chain 10,000 ways, with different forks for each peer. Every peer first gets as many as are free.
 * Every second peer then gets packs at the limits: uncited forks, and forks that the pack itself merges. The others get no
 * further fork, but extensions of the stored ones, which become tips again.
 */
final class ForkFlood implements Attack {
    static final int FORK_COUNT = 10_000;
    private static final int MERGED_FORK_COUNT = 1024;
    private static final int EXTENSION_COUNT = RoomBudget.FORK_TIPS_PER_INTERVAL - 1;

    /** A peer that has ended its subscription gets a pack on one in this many ticks. */
    private static final int UNSUBSCRIBED_TICKS = 20;

    private record SignedEvent(Event event, byte[] signature) {}

    private static final class PeerState {
        final boolean getsNewForks;
        int packCount;

        PeerState(boolean getsNewForks) {
            this.getsNewForks = getsNewForks;
        }
    }

    private final AttackContext context;
    private final boolean withState;

    /** The first event of each branch that has not come back from an honest server. */
    private final List<SignedEvent> branchEnds = new ArrayList<>();

    private final Map<String, PeerState> states = new HashMap<>();
    private final BitSet storedForks = new BitSet();
    private int forkCursor;
    private int extensionCursor;
    private long tickCount;

    ForkFlood(AttackContext context, boolean withState) {
        this.context = context;
        this.withState = withState;
    }

    @Override
    public void startTick() {
        tickCount++;
        for (int index = 0; index < branchEnds.size(); index++) {
            Event end = branchEnds.get(index).event;
            if (context.room.findRecentPosition(end.id()) >= 0) {
                storedForks.set(index);
                branchEnds.set(index, createSignedSuccessor(end, index));
            }
        }
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        peer.provokeSubscription(context);
        if (peer.getStreamId(context.room) == 0
                || (!peer.isSubscribed(context.room) && tickCount % UNSUBSCRIBED_TICKS != 0)) {
            return;
        }
        PeerState state = states.computeIfAbsent(peer.serverName, _ -> new PeerState(states.size() % 2 == 0));
        int packNumber = state.packCount++;
        List<SignedEvent> events;
        if (packNumber == 0) {
            events = takeNewForks(RoomBudget.FREE_OWN_FORKS);
        } else if (!state.getsNewForks || storedForks.cardinality() == FORK_COUNT) {
            events = takeExtensions();
        } else {
            events = switch (packNumber % 8) {
                case 1 -> takeNewForks(RoomBudget.MAX_OWN_FORKS_PER_PACK);
                case 0 -> takeNewForks(Pack.MAX_FORK_TIPS);
                default -> appendMerges(takeNewForks(MERGED_FORK_COUNT));
            };
        }
        if (!events.isEmpty()) {
            Map<EventId, byte[]> signatures = new HashMap<>();
            events.forEach(signed -> signatures.put(signed.event.id(), signed.signature));
            peer.sendPack(
                    context.room,
                    AttackContext.encodePack(
                            events.stream().map(SignedEvent::event).toList(), signatures),
                    0);
        }
    }

    /** The node's own merge events stay private: as further forks they would use up the free ones. */
    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        return !(message instanceof PackChunk || message instanceof Message.DirectPack || message instanceof Announce);
    }

    private List<SignedEvent> takeNewForks(int count) {
        List<SignedEvent> forks = new ArrayList<>();
        for (int step = 0; step < FORK_COUNT && forks.size() < count; step++) {
            if (forkCursor == branchEnds.size()) {
                branchEnds.add(createSignedSuccessor(context.baseEvent, forkCursor));
            }
            if (!storedForks.get(forkCursor)) {
                forks.add(branchEnds.get(forkCursor));
            }
            forkCursor = (forkCursor + 1) % FORK_COUNT;
        }
        return forks;
    }

    private List<SignedEvent> takeExtensions() {
        List<SignedEvent> extensions = new ArrayList<>();
        for (int count = Math.min(EXTENSION_COUNT, storedForks.cardinality()); count > 0; count--) {
            int index = storedForks.nextSetBit(extensionCursor);
            index = index < 0 ? storedForks.nextSetBit(0) : index;
            extensions.add(branchEnds.get(index));
            extensionCursor = index + 1;
        }
        return extensions;
    }

    /** Continues the first of {@code forks} with merge events that cite all the others. */
    private List<SignedEvent> appendMerges(List<SignedEvent> forks) {
        List<SignedEvent> events = new ArrayList<>(forks);
        for (int start = 1; start < forks.size(); start += Event.MAX_PARENTS) {
            Event previous = (start == 1 ? forks.getFirst() : events.getLast()).event;
            List<EventId> parents = forks.subList(start, Math.min(forks.size(), start + Event.MAX_PARENTS)).stream()
                    .map(fork -> fork.event.id())
                    .toList();
            Event merge = context.createSuccessor(previous, parents, EventBody.MERGE);
            events.add(new SignedEvent(merge, context.signEvent(merge)));
        }
        return events;
    }

    private SignedEvent createSignedSuccessor(Event previous, int forkIndex) {
        String text = "fork " + forkIndex + " at " + previous.sequence();
        EventBody body = withState
                ? AttackContext.createBody(
                        context.userId,
                        EventTypes.MEMBER,
                        context.userId,
                        "{\"membership\":\"join\",\"displayname\":\"" + text + "\"}")
                : AttackContext.createMessage(context.userId, text);
        Event event = context.createSuccessor(previous, List.of(), body);
        return new SignedEvent(event, context.signEvent(event));
    }
}
