package org.dunmore.weft.federation.reconcile;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.jspecify.annotations.Nullable;

/** The mode of one room's link with one peer, what the peer has reported, and its budget. */
public final class LinkState {
    final LinkSender sender;
    final AnnouncedTips announcedTips;

    private final LocalRoom local;
    private final Peer peer;
    private final double jitter;
    private final RoomBudget budget;
    private int rightsVersion = -1;
    private boolean member;
    private boolean childAccepted;
    private LinkMode ownMode = LinkMode.NONE;

    // The rest belongs to one connection.
    private @Nullable Connection connection;
    private LinkMode peerMode = LinkMode.NONE;
    private Set<Integer> receivedPresence = Set.of();
    private int reportedLength;
    private boolean reportedSlowLink;
    private List<String> referrals = List.of();

    private long receivedByteCount;

    LinkState(LocalRoom local, Peer peer, double jitter, LinkSender sender) {
        this.local = local;
        this.peer = peer;
        this.jitter = jitter;
        this.sender = sender;
        budget = new RoomBudget(peer::recordSuspension);
        announcedTips = new AnnouncedTips(local.room());
        connection = peer.getConnection();
        local.forkFloods().applySuspension(peer.getName(), budget);
    }

    public Peer getPeer() {
        return peer;
    }

    /** Returns a random fraction, fixed for this link, that spreads the reactions of different servers to one gap. */
    public double getJitter() {
        return jitter;
    }

    public RoomBudget getBudget() {
        return budget;
    }

    public @Nullable Connection getConnection() {
        return connection;
    }

    public boolean isSuspended() {
        return peer.wasSuspended() && budget.getSuspendedUntil() > local.getNow();
    }

    boolean isOnProbation() {
        return peer.isOnProbation(local.getNow());
    }

    /** Returns the higher of the two sides' modes. That of a peer that is not a member counts for nothing. */
    public LinkMode getMode() {
        return peerMode.compareTo(ownMode) > 0 && isMember() ? peerMode : ownMode;
    }

    /** Returns whether the peer is this server's parent, or a child that it has accepted. */
    public boolean isTreeEdge() {
        return isEager() && ((childAccepted && !isOnProbation()) || ownMode == LinkMode.EAGER);
    }

    public void setChildAccepted(boolean accepted) {
        childAccepted = accepted;
    }

    /** Returns whether the peer takes this server's events. */
    public boolean isSending() {
        return sender.isOpen();
    }

    public boolean isEager() {
        return connection != null && getMode() == LinkMode.EAGER;
    }

    public void setOwnMode(LinkMode mode) {
        ownMode = mode;
    }

    /** Returns the name hashes of the members that the peer claims to reach. */
    public Set<Integer> getPresence() {
        return receivedPresence;
    }

    /** Returns whether the peer has announced its tips at or after {@code millis}. */
    public boolean hasAnnouncedSince(long millis) {
        return announcedTips.getLastAnnouncedMillis() >= millis;
    }

    /** Returns whether the peer has a joined user in the room. */
    boolean isMember() {
        if (rightsVersion != local.rights().getVersion()) {
            rightsVersion = local.rights().getVersion();
            member = local.isMember(peer.getName());
        }
        return member;
    }

    LinkMode getOwnMode() {
        return ownMode;
    }

    LinkMode getPeerMode() {
        return peerMode;
    }

    void setPeerMode(LinkMode mode) {
        peerMode = mode;
    }

    void recordPresence(Collection<Integer> memberHashes) {
        receivedPresence = HashSet.newHashSet(memberHashes.size());
        receivedPresence.addAll(memberHashes);
    }

    /** Returns the length that the peer expects its log to reach, or 0 if it reports no backlog. */
    int getReportedLength() {
        return reportedLength;
    }

    /** Returns whether the peer reports a backlog that crosses a slow link. */
    boolean reportsSlowLink() {
        return reportedLength > 0 && reportedSlowLink;
    }

    void recordBacklog(int expectedLength, boolean slowLink) {
        reportedLength = expectedLength;
        reportedSlowLink = slowLink;
    }

    /** Returns the servers that the peer named in its last stream status. */
    public List<String> getReferrals() {
        return referrals;
    }

    /** Returns the bytes of packs that the peer has sent on open streams. */
    public long getReceivedByteCount() {
        return receivedByteCount;
    }

    void addReceivedBytes(int byteCount) {
        receivedByteCount += byteCount;
    }

    void setReferrals(List<String> serverNames) {
        referrals = serverNames;
    }

    /** A server that is joined knows the members, and believes no other peer. */
    boolean isCredible() {
        return isMember() || !local.isJoined();
    }

    /** Adopts the peer's present connection, and forgets the reports of the former one. */
    void resetConnection() {
        connection = peer.getConnection();
        peerMode = LinkMode.NONE;
        receivedPresence = Set.of();
        reportedLength = 0;
        referrals = List.of();
        announcedTips.clear();
    }
}
