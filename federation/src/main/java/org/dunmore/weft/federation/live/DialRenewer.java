package org.dunmore.weft.federation.live;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.peer.ConnectionPlanner;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.jspecify.annotations.Nullable;

/** Renews the planner's leases for all rooms, once for each distinct request, so that no room needs a timer for that. */
final class DialRenewer {
    enum Kind {
        CONNECTION,
        PROBE,
        RELAY,
        PRIORITIZATION
    }

    record Request(Kind kind, Peer peer, DialPriority priority) {
        // The generated methods use method handles, which C1 does not inline.
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Request request
                    && kind == request.kind
                    && priority == request.priority
                    && peer.equals(request.peer);
        }

        @Override
        public int hashCode() {
            return peer.hashCode();
        }
    }

    private final ConnectionPlanner planner;
    private final Alarm alarm;
    private final Map<Request, Integer> referenceCounts = new LinkedHashMap<>();

    DialRenewer(Scheduler scheduler, ConnectionPlanner planner) {
        this.planner = planner;
        alarm = new Alarm(scheduler, () -> List.copyOf(referenceCounts.keySet()).forEach(this::submitRequest));
    }

    void replaceRequests(List<Request> formerRequests, List<Request> requests) {
        boolean isUnchanged = requests.equals(formerRequests);
        for (Request request : requests) {
            boolean isStanding = isUnchanged || referenceCounts.merge(request, 1, Integer::sum) > 1;
            // In a split every room searches for all its absent members, and the alarm renews those requests in time.
            if (!isStanding || request.priority != DialPriority.SEARCH || request.peer.isConnected()) {
                submitRequest(request);
            }
        }
        for (Request request : isUnchanged ? List.<Request>of() : formerRequests) {
            referenceCounts.computeIfPresent(request, (_, count) -> count > 1 ? count - 1 : null);
        }
    }

    private void submitRequest(Request request) {
        switch (request.kind) {
            case CONNECTION -> planner.requestConnection(request.peer, request.priority);
            case PROBE -> planner.requestProbe(request.peer, request.priority);
            case RELAY -> planner.requestRelay(request.peer);
            case PRIORITIZATION -> planner.prioritizePeer(request.peer);
        }
        if (!request.peer.isConnected()) {
            alarm.wakeAfter(ConnectionPlanner.LEASE_MILLIS / 2);
        }
    }
}
