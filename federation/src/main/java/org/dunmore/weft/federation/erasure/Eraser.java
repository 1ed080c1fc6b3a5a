package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RedactionScan;
import org.dunmore.weft.core.view.Redactions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.gateway.Outbox;
import org.dunmore.weft.federation.migration.ReplacementScan;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.retention.ExpiryPulls;
import org.dunmore.weft.federation.retention.RetentionEnforcer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.salvage.EventReissuer;
import org.dunmore.weft.federation.salvage.ReissueReview;
import org.dunmore.weft.federation.salvage.SupersededEvents;
import org.dunmore.weft.federation.wire.Message.ErasureReceipt;
import org.dunmore.weft.federation.wire.Message.ErasureRequest;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/** Confirms the redactions of this server's events, and erases what any origin has confirmed (docs/spec/erasure.md). */
public final class Eraser {
    /** The default time in which a concurrent demotion can still cancel the redaction of another user's event. */
    public static final Duration DEFAULT_QUARANTINE = Duration.ofDays(7);

    /**
     * The mean time after which this server publishes a proof that came in a pack but in no erasure event, so that all
     * servers erase the same events. It varies among servers, so that the first one spares the others.
     */
    private static final int REPUBLICATION_DELAY_MILLIS = 20_000;

    /** How long a peer's mere claim of a backlog can postpone the publication of a proof that already exists. */
    private static final long MAX_BACKLOG_WAIT_MILLIS = 20_000;

    private static final int MAX_DELETIONS_PER_SLICE = 1024;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Function<Room, RoomView> views;
    private final long quarantineMillis;
    private final TopLevelServers topLevelServers = new TopLevelServers();
    private final TopLevelTimeouts timeouts;
    private final StoredTimers timers;
    private final BackgroundJobs jobs;
    private final ProofPublisher confirmer;
    private final ProofPublisher republisher;
    private final ProofRequests requests;
    private final ProofSigner signer;
    private @Nullable ForgottenRoomDeleter roomDeleter;
    private final ReceivedProofs receivedProofs;
    private final BundleNotices notices;
    private final ExpiryPulls expiryPulls;

    /** The queued events of {@link #republisher} whose proof only this server has, and which therefore skip its delay. */
    private final Set<EventId> requestedIds = new HashSet<>();

    public Eraser(
            NodeContext context,
            RoomGateway gateway,
            Outbox outbox,
            Pulls pulls,
            Function<Room, RoomView> views,
            Duration quarantine,
            BooleanSupplier storageAvailable) {
        this.context = context;
        this.gateway = gateway;
        this.views = views;
        quarantineMillis = quarantine.toMillis();
        BooleanSupplier permitsCleanup = context.scheduler().getDisk().createCleanupCheck(storageAvailable);
        timers = new StoredTimers(context, permitsCleanup, gateway.getRecovery()::isLossSuspected);
        timeouts = new TopLevelTimeouts(
                context, pulls, topLevelServers, timers, quarantineMillis, this::streamQueuedRedactions);
        jobs = new BackgroundJobs(context.scheduler(), permitsCleanup);
        confirmer = new ProofPublisher(
                context,
                gateway,
                jobs,
                Table.UNCONFIRMED_REDACTIONS,
                timers,
                (room, _) -> !gateway.getRecovery().isRecovering(room.getId()),
                this::evaluateRedaction);
        requests = new ProofRequests(context, outbox, topLevelServers, new AnswerListener());
        republisher = new ProofPublisher(
                context,
                gateway,
                jobs,
                Table.UNPUBLISHED_PROOFS,
                timers,
                this::permitsRepublication,
                new RepublicationPolicy());
        signer = new ProofSigner(
                context, gateway, outbox, topLevelServers, timeouts, views, republisher, timers, quarantineMillis);
        context.rooms()
                .addTypeListener(EventTypes.REDACTION, (room, event) -> confirmer.addEntry(room, event.getPosition()));
        context.rooms().addTypeListener(EventTypes.ERASURE, this::queueRedactionsOfOriginals);
        context.rooms().setImportedProofListener(republisher::addEntry);
        new ProofApplier(context, views, republisher).startApplying(jobs);
        new OperatorErasures(context.rooms(), jobs, this::eraseForOperator).startErasing(context.store());
        receivedProofs = new ReceivedProofs(context, republisher, permitsCleanup);
        ProofIndex index = new ProofIndex(context);
        ProofAnnouncer announcer = new ProofAnnouncer(context, pulls, jobs, index, views, topLevelServers);
        notices = new BundleNotices(context, index, announcer);
        RedactionPulls redactionPulls = new RedactionPulls(
                context,
                gateway,
                pulls,
                views,
                topLevelServers,
                new RedactionAnnouncer(context, pulls, jobs, views, topLevelServers, confirmer, announcer),
                storageAvailable);
        redactionPulls.startPulling();
        new ProofPulls(context, gateway, pulls, jobs, index, announcer, receivedProofs, timeouts)
                .startPulling(redactionPulls::requestPulls);
        announcer.startAnnouncing();
        ReissueReview review = new ReissueReview(context, gateway, views, signer, jobs);
        new EditEraser(context, views, signer, review).startErasing(jobs);
        SupersededEvents.startErasing(context, signer, review, jobs);
        RetentionEnforcer enforcer =
                new RetentionEnforcer(context, gateway, views, jobs, timers, signer, quarantineMillis);
        enforcer.startEnforcing();
        expiryPulls = new ExpiryPulls(context, pulls, views, enforcer);
        pulls.addTopic(PullSubject.EXPIRY, expiryPulls);
        queueEarlierRedactions();
        ReplacementScan.startScan(context, jobs, (room, event) -> {
            views.apply(room).indexReplacements(event);
            queueRedactionsOfOriginals(room, event);
        });
        jobs.addJob(this::deleteObsoleteRows);
        PackExpiry.startExpiring(context, jobs, timers);
    }

    /** Starts to delete the rooms that {@code usage} permits, unless one holds an unconfirmed redaction of an own event. */
    public void startDeletingRooms(ForgottenRoomDeleter.Usage usage) {
        roomDeleter = new ForgottenRoomDeleter(
                context,
                gateway,
                jobs,
                timers,
                topLevelServers,
                quarantineMillis,
                usage.addCondition(
                        room -> streamQueuedRedactions(room).noneMatch(redaction -> targetsOwnEvent(room, redaction))));
        roomDeleter.startDeleting();
    }

    public ForgottenRoomDeleter getRoomDeleter() {
        return Objects.requireNonNull(roomDeleter);
    }

    /** Completes once the fetched history of a room may be shown, because its expired messages are hidden. */
    public CompletableFuture<Void> fetchExpiry(RoomId roomId, List<Connection> connections) {
        return expiryPulls.fetchExpiry(roomId, connections);
    }

    /** Such a redaction has left the queue if its original was erased before the copy was known. */
    private void queueRedactionsOfOriginals(Room room, StoredEvent erasureEvent) {
        for (Replacement replacement : Replacement.parseBody(erasureEvent.getBody())) {
            int position = room.findPosition(replacement.originalId());
            if (position >= 0) {
                views.apply(room)
                        .getRedactions()
                        .listPositions(room.getEvent(position))
                        .forEach((int redactionPosition) -> confirmer.addEntry(room, redactionPosition));
            }
        }
    }

    /** Returns what has expired in a room, for the bundle of an invitee. */
    public byte[] encodeExpiry(RoomId roomId) {
        Room room = context.rooms().findRoom(roomId);
        return expiryPulls.encodeExpiry(room, room == null ? List.of() : room.getTipIds());
    }

    /** Hides what has expired on {@code writerName}, whose bundle has brought {@code room} for a join. */
    public void applyExpiry(Room room, String writerName, byte[] expiry) {
        expiryPulls.applyBundleExpiry(room, writerName, expiry);
    }

    private Stream<StoredEvent> streamQueuedRedactions(Room room) {
        return confirmer.streamEntries(room);
    }

    private boolean targetsOwnEvent(Room room, StoredEvent redaction) {
        StoredEvent target = views.apply(room).getRedactions().findLatestTarget(redaction);
        return target != null && signer.maySign(room, target);
    }

    /** Returns whether everything that the stored events allow to be confirmed and erased by now has been. */
    public boolean isIdle() {
        return jobs.isIdle() && !confirmer.hasDueEntries();
    }

    /** Erases the event of {@code request} if the peer may ask for that, and answers. */
    public void handleRequest(Connection connection, ErasureRequest request) {
        signer.handleRequest(connection, request);
    }

    /** Erases {@code target} without a quarantine: on all servers if this server is its origin, and otherwise on this one. */
    public void eraseForOperator(Room room, StoredEvent target) {
        if (target.getErasureProof() != null) {
            return;
        }
        if (signer.maySign(room, target)) {
            signer.eraseOwnEvent(room, target);
            requestedIds.add(target.getId());
        } else if (target.getErasure() == null) {
            room.eraseContent(target.getPosition(), null);
        }
        context.rooms().getErasureCodes().recordErasure(room.getId(), room.getEvent(target.getPosition()));
    }

    /**
     * Answers a request that came without a connection.
     *
     * @param holdsPowerEvents tests whether the server {@code requesterName} holds all stored power events of a room
     */
    public ErasureReceipt answerRequest(
            String requesterName, ErasureRequest request, Predicate<Room> holdsPowerEvents) {
        return signer.answerRequest(requesterName, request, holdsPowerEvents);
    }

    private boolean applyNotice(ErasureReceipt notice) {
        return receivedProofs.applyProofs(
                notice.roomId(), List.of(new ProofEntry(notice.eventId(), requireNonNull(notice.proof()))));
    }

    /** Passes {@code consumer} some notices for {@code serverName}. Returns the next {@code cursor}, or 0 at the end. */
    public int readNotices(Room room, String serverName, int cursor, Consumer<ErasureReceipt> consumer) {
        return notices.readNotices(new PullTarget(room.getId(), serverName), cursor, consumer);
    }

    /** Returns the requests that {@code originName} has not answered. After a start, all are known once {@link #isIdle}. */
    public List<ErasureRequest> listRequests(String originName) {
        return requests.listRequests(originName);
    }

    /** Applies a notice or an answer that came without a connection. An answer has no effect unless its request is pending. */
    public void applyReceipt(String writerName, ErasureReceipt receipt) {
        if (!receipt.settled() && receipt.proof() != null) {
            applyNotice(receipt);
        } else {
            requests.applyReceipt(writerName, receipt);
        }
    }

    /** Queues the redactions that a release without erasure stored. A crash repeats the scan. */
    private void queueEarlierRedactions() {
        byte[] markerKey = Table.EARLIER_REDACTIONS_QUEUED.createKey();
        if (context.store().get(markerKey) != null) {
            return;
        }
        RedactionScan scan = new RedactionScan(context.store(), context.rooms());
        jobs.addJob(() -> scan.scanSliceAndMarkEnd(markerKey, confirmer::addEntry));
    }

    /** Deletes some rows that only data format 6 uses, and returns whether there were any. */
    private boolean deleteObsoleteRows() {
        List<byte[]> keys = new ArrayList<>();
        for (Table table : List.of(Table.REDACTION_SOURCES, Table.INCOMPLETE_TRANSFERS, Table.UNRECOVERED_PROOFS)) {
            context.store()
                    .scanPrefix(table.createKey(), (key, _) -> keys.add(key) && keys.size() < MAX_DELETIONS_PER_SLICE);
        }
        keys.forEach(context.store()::delete);
        return !keys.isEmpty();
    }

    /** The missing events may include an erasure event with the same proof. */
    private boolean permitsRepublication(Room room, long delayEndMillis) {
        return !gateway.getRecovery().isRecovering(room.getId())
                && (gateway.getRoomStatus(room.getId()).pendingEventCount() == 0
                        || (context.scheduler().getNow() - delayEndMillis >= MAX_BACKLOG_WAIT_MILLIS
                                && gateway.getCatchUpState() == RoomGateway.CatchUpState.NONE));
    }

    private ProofPublisher.@Nullable Request evaluateRedaction(Room room, StoredEvent redaction) {
        StoredEvent target = findUnerasedTarget(room, redaction);
        if (target == null) {
            return null;
        }
        boolean ownTarget = signer.maySign(room, target);
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        if (!ownTarget && levels.exceedsServer(levels.getRedactLevel(), context.getServerName())) {
            // Most members have no moderator. They judge and request only what is left after a second quarantine.
            return new ProofPublisher.Request(
                    target, 2 * quarantineMillis, () -> requestIfApplied(room, redaction, target));
        }
        Redactions.Effect effect = judgeRedaction(room, redaction, target);
        if (ownTarget
                && effect == Redactions.Effect.SUPPRESSED
                && !room.getServers().isJoined(context.getServerName())) {
            timeouts.startWaiting(room);
        }
        if (effect != Redactions.Effect.APPLIED) {
            requests.cancelRequest(room, redaction.getPosition(), target);
            // A contested redaction that takes effect stays queued, because RedactionAnnouncer reports the entries.
            return effect == Redactions.Effect.INVALID
                            && views.apply(room).getRedactions().computeEffect(redaction, target)
                                    != Redactions.Effect.APPLIED
                    ? null
                    : ProofPublisher.Request.createSuspended(target);
        }
        long delayMillis = Redactions.isByAuthor(redaction, target) ? 0 : quarantineMillis;
        if (!ownTarget) {
            return new ProofPublisher.Request(
                    target, delayMillis, () -> requests.requestProof(room, redaction, target));
        }
        return new ProofPublisher.Request(
                target,
                delayMillis,
                context.rooms().canMerge(room) ? null : () -> eraseWithoutEvent(room, redaction, target));
    }

    /** Returns the latest copy, and after its erasure each other duplicate of a state event. An origin that has deleted the room knows of none. */
    private @Nullable StoredEvent findUnerasedTarget(Room room, StoredEvent redaction) {
        Redactions redactions = views.apply(room).getRedactions();
        StoredEvent latest = redactions.findLatestTarget(redaction);
        Stream<StoredEvent> targets = latest != null && latest.isState() && latest.getErasureProof() != null
                ? redactions.listTargets(redaction).stream()
                : Stream.ofNullable(latest);
        return targets.filter(target ->
                        target.isErasable() && target.hasVerifiableRemnant() && target.getErasureProof() == null)
                .findFirst()
                .orElse(null);
    }

    private void requestIfApplied(Room room, StoredEvent redaction, StoredEvent target) {
        switch (judgeRedaction(room, redaction, target)) {
            case APPLIED -> requests.requestProof(room, redaction, target);
            case INVALID -> confirmer.removeEntry(room, redaction.getPosition());
            case SUPPRESSED -> {}
        }
    }

    /** A server that has left receives no demotion, so its quarantine runs only if no member could have written one. */
    private Redactions.Effect judgeRedaction(Room room, StoredEvent redaction, StoredEvent target) {
        Redactions.Effect effect = views.apply(room).getRedactions().computeErasureEffect(redaction, target);
        return effect == Redactions.Effect.APPLIED
                        && !Redactions.isByAuthor(redaction, target)
                        && !room.getServers().isJoined(context.getServerName())
                        && topLevelServers.outranksUser(room, redaction.getSender())
                ? Redactions.Effect.SUPPRESSED
                : effect;
    }

    /** A new key without a joined user cannot write an erasure event. Its proof leaves in the answer to a request. */
    private void eraseWithoutEvent(Room room, StoredEvent redaction, StoredEvent target) {
        signer.eraseOwnEvent(room, target);
        confirmer.removeEntry(room, redaction.getPosition());
    }

    private final class RepublicationPolicy implements ProofPublisher.Policy {
        @Override
        public ProofPublisher.Request evaluateEntry(Room room, StoredEvent erased) {
            if (receivedProofs.postponesPublication(room, erased.getPosition())) {
                return ProofPublisher.Request.createSuspended(erased);
            }
            int delayMillis = REPUBLICATION_DELAY_MILLIS / 2
                    + Math.floorMod(context.identity().certificate().key().hashCode(), REPUBLICATION_DELAY_MILLIS);
            // No other server knows that a reissued event is to be erased.
            boolean isUrgent = requestedIds.remove(erased.getId())
                    || EventReissuer.findCopyId(context.store(), room, erased.getId()) != null;
            return new ProofPublisher.Request(erased, isUrgent ? 0 : delayMillis, null);
        }

        @Override
        public void onEntryRemoved(Room room, int position) {
            receivedProofs.removeMark(room, position);
        }
    }

    private final class AnswerListener implements ProofRequests.Listener {
        @Override
        public @Nullable Long measureEffectiveMillis(Room room, int redactionPosition, StoredEvent target) {
            StoredEvent redaction = room.getEvent(redactionPosition);
            if (judgeRedaction(room, redaction, target) != Redactions.Effect.APPLIED) {
                return null;
            }
            // An origin that has lost its author's redaction applies no quarantine to it either.
            return Redactions.isByAuthor(redaction, target)
                    ? Scheduler.NEVER
                    : confirmer.measureWaitMillis(room, redactionPosition);
        }

        @Override
        public void onProof(Room room, StoredEvent target, ErasureProof proof) {
            if (target.getErasureProof() == null) {
                room.eraseContent(target.getPosition(), proof);
                republisher.addEntry(room, target.getPosition());
                requestedIds.add(target.getId());
            }
        }

        @Override
        public void onPostponed(Room room, int redactionPosition) {
            confirmer.addEntry(room, redactionPosition);
        }

        @Override
        public void onRefused(Room room, int redactionPosition) {
            confirmer.removeEntry(room, redactionPosition);
        }

        @Override
        public void onDrained() {
            confirmer.reevaluateEntries();
        }
    }
}
