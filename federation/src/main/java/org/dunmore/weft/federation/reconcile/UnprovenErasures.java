package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;

/** The events that peers have sent erased without a proof, and that this server still lacks. Each awaits an operator's code. */
public final class UnprovenErasures {
    /** Each peer has at most one for a room. Beyond this limit its oldest is dropped. */
    private static final int MAX_REFUSALS_PER_PEER = 16;

    /** A member's refusal recurs every 300 s, and a failed join's does not. */
    private static final long LIFETIME_MILLIS = 3_600_000;

    /** A pack from {@code peer} that was refused at the monotonic time {@code millis}. */
    public record Refusal(RoomId roomId, Peer peer, EventId eventId, String evidence, long millis) {}

    private final NodeContext context;
    private final List<Refusal> refusals = new ArrayList<>();

    UnprovenErasures(NodeContext context) {
        this.context = context;
    }

    /** Returns the refusals, the oldest first. */
    public List<Refusal> listRefusals() {
        refusals.removeIf(refusal -> {
            Room room = context.rooms().findRoom(refusal.roomId);
            return context.scheduler().getNow() - refusal.millis > LIFETIME_MILLIS
                    || (room != null && room.findPosition(refusal.eventId) >= 0);
        });
        return List.copyOf(refusals);
    }

    void addRefusal(Refusal refusal) {
        refusals.removeIf(other -> other.peer.equals(refusal.peer) && other.roomId.equals(refusal.roomId));
        List<Refusal> samePeer = refusals.stream()
                .filter(other -> other.peer.equals(refusal.peer))
                .toList();
        if (samePeer.size() == MAX_REFUSALS_PER_PEER) {
            refusals.remove(samePeer.getFirst());
        }
        refusals.add(refusal);
    }

    /** Removes and returns the refusals of {@code eventId}. */
    List<Refusal> removeRefusals(EventId eventId) {
        List<Refusal> removed = refusals.stream()
                .filter(refusal -> refusal.eventId.equals(eventId))
                .toList();
        refusals.removeAll(removed);
        return removed;
    }
}
