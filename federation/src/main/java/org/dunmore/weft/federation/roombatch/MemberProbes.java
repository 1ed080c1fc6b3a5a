package org.dunmore.weft.federation.roombatch;

import java.util.Collection;
import java.util.Comparator;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;

/**
 * Probes in rotation the unreachable members that no room dials. Otherwise a failure from this server's own outage would stand
 * for ever, and files, queries and the server log would go on treating that member as absent.
 */
final class MemberProbes {
    /** A shorter contact has no bytes to spare. It is also the least time between two probes of one member. */
    private static final long MIN_CONTACT_MILLIS = 60_000;

    private static final long INTERVAL_MILLIS = 5000;
    private static final long METERED_INTERVAL_MILLIS = 60_000;

    private final BatchContext context;
    private final Collection<Peer> members;
    private final Alarm alarm;

    /** {@code members} is a view of the servers that share a small room with this one. */
    MemberProbes(BatchContext context, Collection<Peer> members) {
        this.context = context;
        this.members = members;
        alarm = new Alarm(context.getScheduler(), this::probeNextMember);
    }

    /** Call it when a member may have become unreachable. */
    void scheduleProbe() {
        alarm.wakeAfter(context.node().settings().metered() ? METERED_INTERVAL_MILLIS : INTERVAL_MILLIS);
    }

    private void probeNextMember() {
        members.stream()
                .filter(member -> member.isUnreachable() && context.lane().replacesDial(member))
                .min(Comparator.comparingLong(Peer::getLastFailedAttemptMillis))
                .ifPresent(member -> {
                    long now = context.getNow();
                    long waitStartMillis = Math.max(
                            context.lane().findContactStartMillis(member), member.getLastFailedAttemptMillis());
                    if (now - waitStartMillis >= MIN_CONTACT_MILLIS) {
                        context.peers().getPlanner().requestProbe(member, DialPriority.SEARCH);
                    }
                    scheduleProbe();
                });
    }
}
