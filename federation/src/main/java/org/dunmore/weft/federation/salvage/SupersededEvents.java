package org.dunmore.weft.federation.salvage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.erasure.BackgroundJobs;
import org.dunmore.weft.federation.erasure.ProofSigner;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Erases a message that {@link EventReissuer} has sent again, if it returns after all, from a backup or a late member. It
 * would otherwise be shown twice, and outlast a redaction of its copy.
 */
public final class SupersededEvents implements BackgroundJobs.Job {
    private static final int EVENTS_PER_SLICE = 16;

    private final NodeContext context;
    private final ProofSigner signer;
    private final ReissueReview review;
    private final Room room;
    private final Set<EventId> salvagedIds = new HashSet<>();
    private @Nullable EventId lastId;
    private long returnedCount = -1;

    private SupersededEvents(NodeContext context, ProofSigner signer, ReissueReview review, Room room) {
        this.context = context;
        this.signer = signer;
        this.review = review;
        this.room = room;
    }

    /** Erases the held ones before the server answers, and the others when events of this server, or the rows that name them, return. */
    public static void startErasing(
            NodeContext context, ProofSigner signer, ReissueReview review, BackgroundJobs jobs) {
        Runnable pass = () -> context.rooms()
                .getRooms()
                .forEach(room -> new SupersededEvents(context, signer, review, room).eraseHeldEvents());
        pass.run();
        // The start's task goes on to merge the rows of the data that a restore has replaced.
        context.scheduler().scheduleAction(0, pass);
        Map<Room, SupersededEvents> jobsByRoom = new HashMap<>();
        context.rooms().addAppendListener(room -> {
            if (room.hasRecoveredOwnEvents()) {
                SupersededEvents job =
                        jobsByRoom.computeIfAbsent(room, _ -> new SupersededEvents(context, signer, review, room));
                if (job.restartIfEventsReturned()) {
                    jobs.addJob(job);
                }
            }
        });
        Consumer<Room> restart = room -> {
            SupersededEvents job =
                    jobsByRoom.computeIfAbsent(room, _ -> new SupersededEvents(context, signer, review, room));
            job.lastId = null;
            jobs.addJob(job);
        };
        context.store()
                .addListener(
                        Table.REISSUED_EVENTS,
                        key -> Optional.ofNullable(context.rooms().findRoom(EventReissuer.readRoomId(key)))
                                .ifPresent(restart));
        context.rooms().addTypeListener(EventTypes.ERASURE, (room, event) -> {
            if (!context.rooms().isAppendingOwnEvent() && EventReissuer.restoreRows(context, room, event)) {
                restart.accept(room);
            }
        });
    }

    /** A copy that awaits its import counts as held. A peer could otherwise fetch the original before its erasure. */
    private void eraseHeldEvents() {
        if (EventReissuer.listFormerIds(context.store(), room.getId(), null, 1).isEmpty()) {
            return;
        }
        for (byte[] key = SalvagedEvents.findNextKey(context.store(), room.getId(), null);
                key != null;
                key = SalvagedEvents.findNextKey(context.store(), room.getId(), key)) {
            SalvagedEvents.readChunk(context.store(), key).stream()
                    .filter(salvaged -> salvaged.stub() == null && !salvaged.isAbandoned() && !salvaged.lacksSender())
                    .forEach(salvaged -> salvagedIds.add(salvaged.event().id()));
        }
        while (runSlice()) {}
    }

    @Override
    public boolean runSlice() {
        List<EventId> ids = EventReissuer.listFormerIds(context.store(), room.getId(), lastId, EVENTS_PER_SLICE);
        if (lastId == null && !ids.isEmpty()) {
            review.requestReview(room);
        }
        for (EventId id : ids) {
            int position = room.findPosition(id);
            StoredEvent event = position < 0 ? null : room.getEvent(position);
            if (event != null
                    && !event.isState()
                    && event.getErasureProof() == null
                    && EventReissuer.findCopyId(context.store(), room, id, salvagedIds) != null
                    && signer.maySign(room, event)) {
                signer.eraseOwnEvent(room, event);
                review.requestReview(room);
            }
            lastId = id;
        }
        return !ids.isEmpty();
    }

    /** The copies have forked this server's chain, so their originals return to another branch than the one that it extends. */
    private boolean restartIfEventsReturned() {
        Branch activeBranch =
                context.rooms().hasAuthoredSinceStart(room) ? context.rooms().findOwnBranch(room) : null;
        long count = room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(context.getServerName()))
                .flatMap(origin -> origin.getBranches().stream())
                .filter(branch -> !branch.equals(activeBranch))
                .mapToLong(Branch::getHeadSequence)
                .sum();
        if (count == returnedCount) {
            return false;
        }
        returnedCount = count;
        lastId = null;
        return !EventReissuer.listFormerIds(context.store(), room.getId(), null, 1)
                .isEmpty();
    }
}
