package org.dunmore.weft.federation.fanout;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.peer.Peer;

/**
 * A room's servers in an order that every member derives alike. A server takes its parent from those ranked above it,
 * so the links cannot form a cycle, and only the top server of each side of a split has none.
 */
final class MemberRanking {
    /** With all members near and reachable, each server has this many children. */
    private static final int FAN_OUT = 4;

    private MemberRanking() {}

    /**
     * Returns the members ranked above {@code self}, most preferred first: its parent in a complete tree, then those
     * on either side of that one, by distance in rank.
     */
    static List<Peer> getParentCandidates(RoomId roomId, Peer self, List<Peer> members) {
        Comparator<Peer> order = Comparator.comparingInt(MemberRanking::getTier)
                .thenComparingLong(peer -> HashCommon.murmurHash3(
                        peer.getNameHash() ^ roomId.createEventId().getLeadingWord()))
                .thenComparing(Peer::getName);
        List<Peer> superiors = members.stream()
                .filter(member -> order.compare(member, self) < 0)
                .sorted(order)
                .toList();
        int idealIndex = (superiors.size() - 1) / FAN_OUT;
        return IntStream.range(0, superiors.size())
                .boxed()
                .sorted(Comparator.comparingInt((Integer index) -> getTier(superiors.get(index)))
                        .thenComparingInt(index -> Math.abs(4 * (index - idealIndex) - 1)))
                .map(superiors::get)
                .toList();
    }

    /** Servers that should not relay, and then those that cannot be dialed, rank last. */
    private static int getTier(Peer peer) {
        if (peer.getAddresses().isEmpty()) {
            return 2;
        }
        return peer.isMetered() ? 1 : 0;
    }
}
