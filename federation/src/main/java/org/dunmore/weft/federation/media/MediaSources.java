package org.dunmore.weft.federation.media;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.dunmore.weft.federation.live.MemberRanking;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PublishedSites;
import org.dunmore.weft.federation.reconcile.RoomLink;
import org.dunmore.weft.federation.reconcile.RoomReplica;

/** The reachable members of a room at one moment, and the order in which to ask them for a file. */
final class MediaSources {
    /** Why a member is asked, most preferred first. */
    enum Role {
        NEAR_SENDER(true),
        /** A near member that ranks above this server. Requests thus converge on one server of each site. */
        DELEGATE(true),
        NEAR_NEIGHBOR(false),
        FAR_SENDER(true),
        /** The tree neighbor or bridge behind which an unreachable sender is, or a member that it admits, unlike this server. */
        PROXY(true),
        FAR_NEIGHBOR(false),
        UNCONNECTED(false);

        /** Whether the member is asked to fetch a file that it lacks. */
        final boolean fetches;

        Role(boolean fetches) {
            this.fetches = fetches;
        }
    }

    record Source(Peer peer, Role role) {}

    private final RoomReplica replica;
    private final Peer self;
    private final MemberRanking ranking;
    private final List<RoomLink> eagerLinks;

    MediaSources(RoomReplica replica, Peer self) {
        this.replica = replica;
        this.self = self;
        eagerLinks = replica.getLinks().stream()
                .filter(link -> link.getState().isEager())
                .toList();
        Set<String> unreachableNames =
                replica.getDissemination().getUnreachableMembers().keySet();
        ranking = new MemberRanking(
                replica.getRoom().getId(),
                self,
                replica.getMembers().stream()
                        .filter(peer -> !unreachableNames.contains(peer.getName())
                                || replica.getDissemination().needsNoDial(peer))
                        .toList(),
                new PublishedSites());
    }

    static boolean isNear(Peer peer) {
        return peer.getDistanceClass() == 0;
    }

    int getUnreachableCount() {
        return replica.getMembers().size() - ranking.getRankedMembers().size();
    }

    /**
     * {@code sender} may have the only copy, so it is listed even if it has left the room. It supplies only the servers in
     * {@code admittedNames}.
     */
    List<Source> listSources(Peer sender, Set<String> admittedNames) {
        List<Peer> proxies = sender.isUnreachable() ? listProxies(sender) : List.of();
        return Stream.concat(
                        ranking.getRankedMembers().stream(), Stream.of(sender).filter(this::isFormerMember))
                .map(peer -> new Source(peer, classifyMember(peer, sender, proxies.contains(peer), admittedNames)))
                .sorted(Comparator.comparing(Source::role))
                .toList();
    }

    /** Returns the tree neighbors that reach {@code sender}, or else the connected members outside the tree, which may. */
    private List<Peer> listProxies(Peer sender) {
        List<Peer> neighbors = listTreeNeighborsToward(sender);
        if (!neighbors.isEmpty() || isFormerMember(sender)) {
            return neighbors;
        }
        return replica.getMembers().stream()
                .filter(member ->
                        member.isConnected() && listTreeNeighborsToward(member).isEmpty())
                .toList();
    }

    private List<Peer> listTreeNeighborsToward(Peer member) {
        int memberHash = (int) (member.getNameHash() >>> Integer.SIZE);
        return eagerLinks.stream()
                .filter(link -> link.getState().getPresence().contains(memberHash))
                .map(RoomLink::getPeer)
                .toList();
    }

    private boolean isFormerMember(Peer sender) {
        return !sender.equals(self) && !replica.isMember(sender.getName());
    }

    private Role classifyMember(Peer peer, Peer sender, boolean isProxy, Set<String> admittedNames) {
        if (peer.equals(sender)) {
            if (!admittedNames.contains(self.getName())) {
                // It may still have received a join that is concurrent with its removal.
                return Role.UNCONNECTED;
            }
            return isNear(peer) ? Role.NEAR_SENDER : Role.FAR_SENDER;
        }
        // An admitted server ranks above all others, so that no two servers wait for each other.
        int admissionOrder =
                Boolean.compare(admittedNames.contains(peer.getName()), admittedNames.contains(self.getName()));
        if (isNear(peer) && (admissionOrder == 0 ? ranking.ranksAboveSelf(peer) : admissionOrder > 0)) {
            return Role.DELEGATE;
        }
        if (admissionOrder == 0 ? isProxy : admissionOrder > 0) {
            return Role.PROXY;
        }
        if (peer.isConnected()) {
            return isNear(peer) ? Role.NEAR_NEIGHBOR : Role.FAR_NEIGHBOR;
        }
        return Role.UNCONNECTED;
    }
}
