package org.dunmore.weft.federation.link;

import org.dunmore.weft.federation.wire.LinkMessage;

/** What scheduling needs from this server's end of one connection. */
public interface Endpoint {
    /** Returns whether a site of {@code serverCount} schedules both directions of its link to one of {@code otherCount}. */
    static boolean isSmallerSite(int serverCount, int otherCount) {
        return Math.max(3, 2 * serverCount) <= otherCount;
    }

    boolean isOverWan();

    /** Returns whether the peer has {@link LinkMessage#FEATURE}. */
    boolean supportsGrants();

    /** Returns whether the connection's bytes cross a trunk, whose TCP window and queue take the place of grants. */
    default boolean sharesTrunk() {
        return false;
    }

    /** Returns whether so few servers share the peer's end of the link that the peer should schedule what it receives. */
    boolean isPeerSiteSmaller();

    /** Returns whether this end schedules what it receives, as well as what it sends. */
    boolean isOwnSiteSmaller();

    /** Returns how many servers share this end of the link, this one included. */
    int getOwnSiteSize();

    /** Returns whether the peer lacks most of the directory, and so does not know who shares its link. */
    boolean isPeerNew();

    /** Returns a name that the connections over one link have in common. */
    String getLinkName();

    int getMinRoundTripMillis();

    /** Returns TCP's smoothed round trip, or -1 for a relayed connection. */
    int measurePacketRoundTripMillis();

    /** Returns the bytes of all frames that the connection has sent. */
    long getSentBytes();

    void sendLinkMessage(LinkMessage message);

    /** Tells the transport that the next {@code byteCount} bytes have a grant. */
    void setGrantedBytes(int byteCount);

    /** Reports that {@link BulkSender#hasWork} may have become true. */
    void wakeSender();
}
