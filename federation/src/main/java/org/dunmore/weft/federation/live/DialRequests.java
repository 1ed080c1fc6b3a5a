package org.dunmore.weft.federation.live;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.dunmore.weft.federation.live.DialRenewer.Kind;
import org.dunmore.weft.federation.live.DialRenewer.Request;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;

/** The dials that one update of a room's tree requests. They stand until the next update. */
final class DialRequests {
    private final DialRenewer renewer;
    private final Predicate<Peer> needsNoDial;
    private final List<Request> pendingRequests = new ArrayList<>();
    private List<Request> committedRequests = List.of();

    /** Requests for a peer that {@code needsNoDial} accepts are dropped. */
    DialRequests(DialRenewer renewer, Predicate<Peer> needsNoDial) {
        this.needsNoDial = needsNoDial;
        this.renewer = renewer;
    }

    void requestConnection(Peer peer, DialPriority priority) {
        if (!peer.isConnected()) {
            pendingRequests.add(new Request(Kind.CONNECTION, peer, priority));
        }
    }

    void requestProbe(Peer peer, DialPriority priority) {
        pendingRequests.add(new Request(Kind.PROBE, peer, priority));
    }

    void requestRelay(Peer peer) {
        pendingRequests.add(new Request(Kind.RELAY, peer, DialPriority.REQUIRED));
    }

    void prioritizePeer(Peer peer) {
        pendingRequests.add(new Request(Kind.PRIORITIZATION, peer, DialPriority.REQUIRED));
    }

    /** Replaces the standing requests with those made since the last call. */
    void commitRequests() {
        pendingRequests.removeIf(request -> needsNoDial.test(request.peer()));
        renewer.replaceRequests(committedRequests, pendingRequests);
        committedRequests = List.copyOf(pendingRequests);
        pendingRequests.clear();
    }

    boolean hasConnectionRequest(Peer peer) {
        return committedRequests.stream()
                .anyMatch(request ->
                        request.kind() == Kind.CONNECTION && request.peer().equals(peer));
    }

    boolean isEmpty() {
        return committedRequests.isEmpty();
    }
}
