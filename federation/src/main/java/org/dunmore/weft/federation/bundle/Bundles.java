package org.dunmore.weft.federation.bundle;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.invite.InviteBundles;
import org.dunmore.weft.federation.invite.Invites;
import org.dunmore.weft.federation.mailbox.Mailbox;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.receipt.ReceiptExchange;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.reconcile.RoomReplica;
import org.dunmore.weft.federation.recovery.RoomRecovery;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.jspecify.annotations.Nullable;

/** Starts the exports and imports of one server's bundles. Use it on the protocol's thread. */
public final class Bundles {
    final NodeContext context;
    final Directory directory;
    final Replicator replicator;
    final KnownHoldings holdings;
    final StagedRooms stagedRooms;
    final UnjoinedRooms unjoinedRooms;

    final InviteBundles inviteBundles;
    final Pulls pulls;
    final ReceiptExchange readReceipts;
    final Supplier<Eraser> eraser;
    final Supplier<Mailbox> mailbox;
    final ErasureReceipts erasureReceipts;
    final RoomRecovery recovery;
    final RecoveryRequests recoveryRequests;
    final Invites invites;

    public Bundles(
            NodeContext context,
            Directory directory,
            Replicator replicator,
            Invites invites,
            Pulls pulls,
            RoomRecovery recovery,
            ReceiptExchange readReceipts,
            Supplier<Eraser> eraser,
            Supplier<Mailbox> mailbox) {
        this.mailbox = mailbox;
        this.context = context;
        this.directory = directory;
        this.replicator = replicator;
        this.invites = invites;
        inviteBundles = invites.getBundles();
        this.pulls = pulls;
        this.eraser = eraser;
        this.readReceipts = readReceipts;
        this.recovery = recovery;
        recoveryRequests = new RecoveryRequests(context.store());
        erasureReceipts = new ErasureReceipts(context.store());
        holdings = new KnownHoldings(context.store());
        context.rooms().addDeletionListener(holdings::removeRoom);
        unjoinedRooms = new UnjoinedRooms(context, replicator, invites, recovery, holdings);
        stagedRooms = new StagedRooms(context, directory, replicator, holdings, invites, eraser);
        invites.addListener(_ -> stagedRooms.scheduleSweep());
    }

    /**
     * Starts a bundle for {@code serverName}. Throws {@link MalformedDataException} if it has no valid, current certificate.
     *
     * @param encodedCertificate the recipient's certificate, or null for the one in the directory
     * @param wholeHistory whether to include what the recipient is known to hold
     */
    public BundleExport startExport(String serverName, byte @Nullable [] encodedCertificate, boolean wholeHistory) {
        if (serverName.equals(context.getServerName())) {
            throw new MalformedDataException(
                    serverName + " is this server; name the server that will import the bundle");
        }
        ServerCertificate recipient = encodedCertificate == null
                ? directory.findCertificate(serverName)
                : context.trustRoot().verifyCertificate(encodedCertificate);
        if (recipient == null) {
            throw new MalformedDataException("this server has no certificate of " + serverName
                    + "; check the name, or pass its server.crt with --certificate");
        }
        if (!recipient.name().equals(serverName)) {
            throw new MalformedDataException("the certificate is for " + recipient.name() + ", not for " + serverName);
        }
        requireCurrent(recipient);
        return new BundleExport(this, recipient, wholeHistory);
    }

    public UnjoinedRooms getUnjoinedRooms() {
        return unjoinedRooms;
    }

    public BundleImport startImport() {
        return new BundleImport(this);
    }

    /** Records what a member holds, so that the first bundle after its link fails omits that. */
    public void handleAnnounce(String serverName, Announce announce) {
        RoomReplica replica = replicator.findReplica(announce.roomId());
        if (replica != null && replica.isMember(serverName)) {
            holdings.recordTips(replica.getRoom().getId(), serverName, announce.tips());
        }
    }

    /** Imports the history that bundles or the mailbox brought for the invite of {@code userId}. Completes with whether the join needs no link. */
    public CompletableFuture<Boolean> prepareJoin(RoomId roomId, String userId) {
        return invites.findInviteId(userId, roomId)
                .map(_ -> stagedRooms.importRoom(roomId))
                .orElseGet(() -> CompletableFuture.completedFuture(null))
                .thenApply(_ -> canJoinOffline(roomId, userId));
    }

    /** Returns the servers that can serve the history of {@code roomId}, according to the camps that have mailed its invites. */
    public List<String> listMemberNames(RoomId roomId) {
        return stagedRooms.listMemberNames(roomId);
    }

    /** Returns whether a bundle or the mailbox brought the history with a pending invite of {@code userId}, and no member is connected. */
    private boolean canJoinOffline(RoomId roomId, String userId) {
        RoomReplica replica = replicator.findReplica(roomId);
        return replica != null
                && !replica.isJoined()
                && holdings.hasStoredHeads(roomId)
                && replica.getRoom().getCurrentState().getMembership(userId) == Membership.INVITE
                && !invites.isInviteWithdrawn(userId, roomId)
                && replica.getMembers().stream().noneMatch(Peer::isConnected);
    }

    void requireCurrent(ServerCertificate certificate) {
        if (!directory.isCurrent(certificate)) {
            throw new MalformedDataException("generation " + certificate.generation() + " of the key of "
                    + certificate.name() + " is revoked or replaced");
        }
    }
}
