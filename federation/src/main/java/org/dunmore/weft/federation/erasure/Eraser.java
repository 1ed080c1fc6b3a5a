package org.dunmore.weft.federation.erasure;

import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RedactionScan;
import org.dunmore.weft.core.view.Redactions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** Confirms the redactions of this server's events, and erases what any origin has confirmed (docs/erasure.md). */
public final class Eraser {
    /** Lets a demotion that arrives in the same heal as a moderator's redaction suppress it. */
    private static final long CONFIRMATION_DELAY_MILLIS = 2000;

    /**
     * The mean time after which this server publishes a proof that came in a pack but in no erasure event, so that all
     * servers erase the same events. It varies among servers, so that the first one spares the others.
     */
    private static final int REPUBLICATION_DELAY_MILLIS = 20_000;

    private final NodeContext context;
    private final Function<Room, RoomView> views;
    private final BackgroundJobs jobs;
    private final ProofPublisher confirmer;

    public Eraser(
            NodeContext context,
            RoomGateway gateway,
            Function<Room, RoomView> views,
            BooleanSupplier storageAvailable) {
        this.context = context;
        this.views = views;
        jobs = new BackgroundJobs(context.scheduler(), storageAvailable);
        confirmer = new ProofPublisher(
                context,
                gateway,
                jobs,
                Table.UNCONFIRMED_REDACTIONS,
                CONFIRMATION_DELAY_MILLIS,
                this::evaluateRedaction);
        ProofPublisher republisher = new ProofPublisher(
                context,
                gateway,
                jobs,
                Table.UNPUBLISHED_PROOFS,
                REPUBLICATION_DELAY_MILLIS / 2
                        + Math.floorMod(context.identity().certificate().key().hashCode(), REPUBLICATION_DELAY_MILLIS),
                (_, erased) -> new ProofPublisher.Request(erased, ProofPublisher.Timing.AFTER_DELAY));
        context.rooms()
                .addTypeListener(EventTypes.REDACTION, (room, event) -> confirmer.addEntry(room, event.getPosition()));
        context.rooms().setImportedProofListener(republisher::addEntry);
        new ProofApplier(context, views, republisher).startApplying(jobs);
        queueEarlierRedactions();
    }

    /** Returns whether everything that the stored events allow to be confirmed and erased has been. */
    public boolean isIdle() {
        return jobs.isIdle() && !confirmer.isWaiting();
    }

    /** Queues the redactions that a release without erasure stored. A crash repeats the scan. */
    private void queueEarlierRedactions() {
        byte[] markerKey = Table.EARLIER_REDACTIONS_QUEUED.createKey();
        if (context.store().get(markerKey) != null) {
            return;
        }
        RedactionScan scan = new RedactionScan(context.store(), context.rooms());
        jobs.addJob(() -> {
            boolean unfinished = scan.scanSlice(confirmer::addEntry);
            if (!unfinished) {
                context.store().put(markerKey, new byte[0]);
            }
            return unfinished;
        });
    }

    private ProofPublisher.@Nullable Request evaluateRedaction(Room room, StoredEvent redaction) {
        Redactions redactions = views.apply(room).getRedactions();
        StoredEvent target = redactions.findTarget(redaction);
        if (target == null
                || !ErasureProof.maySign(
                        context.identity().certificate(), room.getOrigin(target).getCertificate())
                || !target.isErasable()
                || !target.hasVerifiableRemnant()
                || target.getErasureProof() != null) {
            return null;
        }
        boolean local = Identifiers.isUserOfServer(redaction.getSender(), context.getServerName());
        return switch (redactions.computeEffect(redaction, target)) {
            case APPLIED ->
                new ProofPublisher.Request(
                        target, local ? ProofPublisher.Timing.NOW : ProofPublisher.Timing.AFTER_DELAY);
            case SUPPRESSED -> new ProofPublisher.Request(target, ProofPublisher.Timing.AFTER_STATE_CHANGE);
            case INVALID -> null;
        };
    }
}
