package org.dunmore.weft.federation.reconcile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.wire.Head;

/** Describes what this server holds of a room, in a few heads for each origin. */
final class HeadsBuilder {
    /** Older branches of a forked origin are left out: the reader infers them from the events that cite them. */
    private static final int MAX_CITED_BRANCHES_PER_ORIGIN = 4;

    private HeadsBuilder() {}

    /** Returns the heads, with a locator for each origin that has forked or is in {@code suspectedForkOrigins}. */
    static List<Head> buildHeads(Room room, Set<ServerKey> suspectedForkOrigins) {
        List<Head> heads = new ArrayList<>();
        List<Head> locators = new ArrayList<>();
        for (Origin origin : room.getChains().getOrigins()) {
            ServerKey key = origin.getCertificate().key();
            List<Branch> branches = new ArrayList<>(origin.getBranches());
            boolean exact = branches.size() > 1 || suspectedForkOrigins.contains(key);
            branches.sort(Comparator.comparingInt(Branch::getHeadPosition).reversed());
            for (int index = 0; index < branches.size(); index++) {
                Branch branch = branches.get(index);
                if (index < MAX_CITED_BRANCHES_PER_ORIGIN || branch.isTip()) {
                    heads.add(new Head(key, branch.getHeadSequence(), branch.getHeadId(), exact));
                }
            }
            if (exact) {
                addLocator(room, branches.getFirst(), locators);
            }
        }
        heads.addAll(locators);
        return heads.subList(0, Math.min(heads.size(), Head.MAX_COUNT));
    }

    /** Returns the cost of building {@code heads}. */
    static long estimateCost(Room room, List<Head> heads) {
        return 10L * heads.size() + room.getChains().getBranchCount();
    }

    /** Returns whether a list of heads may leave out branches of {@code origin}. */
    static boolean omitsBranches(Origin origin) {
        return origin.getBranches().size() > MAX_CITED_BRANCHES_PER_ORIGIN;
    }

    /** Returns the origins of those {@code heads} that this server does not hold. */
    static Set<ServerKey> findSuspectedForkOrigins(Room room, List<Head> heads) {
        Set<ServerKey> suspected = new HashSet<>();
        for (Head head : heads) {
            Origin origin = room.getChains().findOrigin(head.origin());
            if (origin != null && !suspected.contains(head.origin()) && room.findPosition(head.id(), origin) < 0) {
                suspected.add(head.origin());
            }
        }
        return suspected;
    }

    /** Adds events of the chain that ends in {@code head}, at doubling distances from it. */
    private static void addLocator(Room room, Branch head, List<Head> locators) {
        ServerKey key = head.getOrigin().getCertificate().key();
        Branch branch = head;
        int sequence = head.getHeadSequence();
        for (long distance = 1; sequence > distance; distance *= 2) {
            int targetSequence = (int) (sequence - distance);
            StoredEvent sample = room.getEvent(room.getChains().findSamplePosition(branch, targetSequence));
            while (sample.getSequence() > targetSequence) {
                StoredEvent previous = room.getEvent(sample.getParentPositions()[0]);
                branch = room.getChains().getBranch(previous.getBranchIndex());
                sample = room.getEvent(
                        room.getChains().findSamplePosition(branch, Math.min(targetSequence, previous.getSequence())));
            }
            sequence = sample.getSequence();
            locators.add(new Head(key, sequence, sample.getId(), true));
        }
    }
}
