package org.dunmore.weft.federation.reconcile;

import java.util.Map;
import org.dunmore.weft.federation.peer.Peer;

/** The policy of one room for which peers to link with and how events travel among them. */
public interface Dissemination {
    /** A room with this many other servers is large. Most of its links are passive, and only the top members of its sites link to other sites. */
    int LARGE_ROOM_SIZE = 16;

    /** Sets link modes and demands connections. Returns when to call again if nothing changes. */
    long updateLinks(long now);

    /** Returns whether the last update left nothing that the passage of time alone could change. */
    boolean isStable();

    /** Returns whether this server has a parent that responds, or is the room's root. */
    boolean isAttached();

    /** Returns whether the last update has requested a connection to {@code peer}. */
    boolean awaitsConnection(Peer peer);

    /** Records that a direct pack had events which the tree had not delivered. */
    void recordDirectEvents();

    /** Records a change in a member's reachability, distance or descriptor. */
    void handleMemberChanged();

    /** Returns whether this server follows the peer of {@code link} if that asks for an eager link. */
    boolean acceptsChild(LinkState link);

    /** Returns since when the tree should have delivered the tips of {@code peer}'s first announcement on a connection. */
    long getOverdueSinceMillis(Peer peer, long now);

    /** Returns whether this server links to {@code peer} because the tree may not reach it. */
    boolean isBridge(Peer peer);

    /** Returns whether no presence report lists the member {@code peer}, so that the tree does not deliver to it. */
    boolean isAbsent(Peer peer);

    /** Returns whether {@code peer} must learn that this server holds its tips, or it would send them again in a batch. */
    boolean confirmsTips(Peer peer);

    /** Returns whether {@code peer} gets the room through homes in place of a link, so that its absence shows no outage. */
    boolean needsNoDial(Peer peer);

    /** Returns when {@code peer} left the tree, or the distant past if it is present. */
    long getAbsenceStartMillis(Peer peer);

    /** Returns how many reachable members of this server's site rank above it. */
    int getSiteRank();

    /** Returns how many members of its own site rank above {@code peer}, or 0 if it is not at another site. */
    int getRankInSite(Peer peer);

    /** Returns whether this server may add the link from {@code peer} to those that carry a gap, on behalf of its own site. */
    boolean mayAddLink(Peer peer);

    /** Records that {@code winner} delivered events that the tree had not delivered in time. */
    void recordLateTree(Peer winner);

    /** Returns the wall-clock time since which each member has been out of contact. */
    Map<String, Long> getUnreachableMembers();
}
