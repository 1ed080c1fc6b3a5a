package org.dunmore.weft.federation.erasure;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.gateway.Delivery;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Answer;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ProofList;
import org.dunmore.weft.federation.wire.Message.ProofListRequest;

/**
 * Sends proofs that nobody has pulled: to a server of an earlier release, and in bundles, whose recipient may never answer.
 * A notice is an unsettled {@link ErasureReceipt} with a proof.
 */
final class LegacyNotices {
    private final NodeContext context;
    private final RoomGateway gateway;
    private final Outbox outbox;
    private final BackgroundJobs jobs;
    private final ProofIndex index;
    private final ProofAnnouncer announcer;
    private final Map<PullTarget, NoticeSender> senders = new HashMap<>();
    private final Set<PullTarget> pendingRequests = new HashSet<>();

    LegacyNotices(
            NodeContext context,
            RoomGateway gateway,
            Outbox outbox,
            BackgroundJobs jobs,
            ProofIndex index,
            ProofAnnouncer announcer) {
        this.context = context;
        this.gateway = gateway;
        this.outbox = outbox;
        this.jobs = jobs;
        this.index = index;
        this.announcer = announcer;
        context.rooms()
                .addDeletionListener(room ->
                        senders.keySet().removeIf(target -> target.roomId().equals(room.getId())));
    }

    /** Sends the notices that {@code recipient} has not settled since this server's start. */
    void sendNotices(PullTarget recipient) {
        jobs.addJob(senders.computeIfAbsent(recipient, NoticeSender::new));
    }

    /** Makes {@code source} repeat all its notices. */
    void requestNotices(PullTarget source) {
        if (pendingRequests.add(source)) {
            outbox.addDelivery(new ListRequestDelivery(source), Delivery.Priority.NORMAL);
        }
    }

    /** Passes {@code consumer} one page of notices. Returns the position at which to continue, or 0 at the end. */
    int readNotices(PullTarget recipient, int startPosition, Consumer<ErasureReceipt> consumer) {
        ProofIndex.Page page = readPage(recipient, startPosition);
        page.proofs().forEach(entry -> consumer.accept(createNotice(recipient, entry)));
        return page.hasNextPage() ? page.nextPosition() : 0;
    }

    /** An earlier release asks for a list after a data loss, and applies each proof in it. */
    ProofList answerListRequest(String requesterName, ProofListRequest request) {
        Room room = context.rooms().findRoom(request.roomId());
        ProofIndex.Page page = readPage(new PullTarget(request.roomId(), requesterName), request.cursor());
        return new ProofList(
                request.roomId(),
                request.cursor(),
                !gateway.getRecovery().isRecovering(request.roomId()) && (room == null || index.isComplete(room)),
                page.proofs(),
                page.hasNextPage() ? page.nextPosition() : 0);
    }

    private ProofIndex.Page readPage(PullTarget recipient, int startPosition) {
        Room room = context.rooms().findRoom(recipient.roomId());
        return room == null || !index.hasEvents(room) || announcer.findLastChangePosition(recipient) < 0
                ? new ProofIndex.Page(List.of(), startPosition, false)
                : index.readPage(room, startPosition, recipient.serverName(), announcer.inferHoldings(recipient));
    }

    private static ErasureReceipt createNotice(PullTarget recipient, ProofEntry entry) {
        return new ErasureReceipt(recipient.roomId(), entry.targetId(), false, entry.proof());
    }

    /** Sends one page at a time. */
    private final class NoticeSender implements BackgroundJobs.Job {
        private final PullTarget recipient;
        private int changePosition;
        private int nextPosition;
        private int unsettledCount;

        NoticeSender(PullTarget recipient) {
            this.recipient = recipient;
        }

        @Override
        public boolean runSlice() {
            if (unsettledCount > 0 || context.rooms().findRoom(recipient.roomId()) == null) {
                return false;
            }
            int newChangePosition = announcer.findLastChangePosition(recipient);
            ProofIndex.Page page = readPage(recipient, newChangePosition == changePosition ? nextPosition : 0);
            changePosition = newChangePosition;
            nextPosition = page.nextPosition();
            unsettledCount = page.proofs().size();
            page.proofs()
                    .forEach(
                            entry -> outbox.addDelivery(new NoticeDelivery(this, entry), Delivery.Priority.BACKGROUND));
            return page.hasNextPage();
        }
    }

    private final class NoticeDelivery extends Delivery {
        private final NoticeSender sender;
        private final ProofEntry entry;

        NoticeDelivery(NoticeSender sender, ProofEntry entry) {
            super(Kind.ERASURE_NOTICE, sender.recipient.serverName(), entry.targetId());
            this.sender = sender;
            this.entry = entry;
        }

        /** A recipient that lacks the feature pulls after its upgrade. */
        @Override
        protected void sendMessage(Connection connection) {
            if (connection.lacksFeature(Protocol.PROOF_NOTICES_FEATURE)) {
                outbox.cancelDelivery(this);
                senders.remove(sender.recipient, sender);
            } else {
                connection.sendMessage(createNotice(sender.recipient, entry));
            }
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            boolean isSettled = answer instanceof ErasureReceipt receipt && receipt.settled();
            if (isSettled && --sender.unsettledCount == 0) {
                jobs.addJob(sender);
            }
            return isSettled;
        }
    }

    private final class ListRequestDelivery extends Delivery {
        private final PullTarget source;

        ListRequestDelivery(PullTarget source) {
            super(Kind.PROOF_LIST_REQUEST, source.serverName(), source.roomId().createEventId());
            this.source = source;
        }

        @Override
        protected void sendMessage(Connection connection) {
            if (connection.lacksFeature(ProofListRequest.FEATURE)) {
                outbox.cancelDelivery(this);
                pendingRequests.remove(source);
            } else {
                connection.sendMessage(new ProofListRequest(source.roomId(), 0));
            }
        }

        @Override
        protected boolean handleAnswer(Answer answer) {
            return answer instanceof ProofList list && list.settled() && pendingRequests.remove(source);
        }
    }
}
