package org.dunmore.weft.federation.salvage;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RelationIndex;
import org.dunmore.weft.core.view.Replacements;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.erasure.BackgroundJobs;
import org.dunmore.weft.federation.erasure.ProofSigner;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Writes the events that reissued events need, once their room has recovered: the {@link Replacement}s, the last edit of a
 * returned message, and the {@linkplain SupersededState repair} after returned state events.
 */
public final class ReissueReview {
    private static final long REVIEW_DELAY_MILLIS = 500;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Function<Room, RoomView> views;
    private final ProofSigner signer;
    private final BackgroundJobs jobs;
    private final Map<Room, RoomReview> reviews = new HashMap<>();

    public ReissueReview(
            NodeContext context,
            RoomGateway gateway,
            Function<Room, RoomView> views,
            ProofSigner signer,
            BackgroundJobs jobs) {
        this.context = context;
        this.gateway = gateway;
        this.views = views;
        this.signer = signer;
        this.jobs = jobs;
        context.rooms().addDeletionListener(reviews::remove);
        // A redaction erases the latest copy, and a state original still has the same text.
        context.rooms().addErasureListener((room, position, _) -> {
            StoredEvent event = room.getEvent(position);
            if (event.isState()
                    && signer.maySign(room, event)
                    && !views.apply(room)
                            .getRedactions()
                            .getReplacements()
                            .listOriginalIds(event)
                            .isEmpty()) {
                requestReview(room);
            }
        });
    }

    /** Call it when an original, a copy, an edit of an original or the row that links them may have appeared. */
    public void requestReview(Room room) {
        RoomReview review = reviews.computeIfAbsent(room, RoomReview::new);
        review.isRequested = true;
        review.erasedStateCount = 0;
        review.alarm.wakeAfter(REVIEW_DELAY_MILLIS);
    }

    /** One pass over the rows of a room after each request. */
    private final class RoomReview implements BackgroundJobs.Job {
        final Alarm alarm = new Alarm(context.scheduler(), () -> jobs.addJob(this));
        boolean isRequested;

        /** The number of state events at the last search for erasable originals during a recovery, or 0 after a request. */
        int erasedStateCount;

        private final Room room;
        private final Replacements replacements;

        /** Null between two passes. */
        private @Nullable EventId lastId;

        RoomReview(Room room) {
            this.room = room;
            replacements = views.apply(room).getRedactions().getReplacements();
        }

        @Override
        public boolean runSlice() {
            if (room.isDeleted() || (lastId == null && !isRequested)) {
                return false;
            }
            // A change that has yet to return may replace the one that would be sent again.
            if (gateway.getRecovery().isRecovering(room.getId())
                    || !gateway.getRecovery().isReady(room.getId())
                    || gateway.hasPendingEvents(room.getId())) {
                if (erasedStateCount != room.getStateGraph().getCommittedEventCount()) {
                    erasedStateCount = room.getStateGraph().getCommittedEventCount();
                    listStateOriginals().forEach(this::eraseIfCopyIsErased);
                }
                alarm.wakeAfter(REVIEW_DELAY_MILLIS);
                return false;
            }
            if (lastId == null) {
                isRequested = false;
                reviewState();
            }
            List<EventId> ids =
                    EventReissuer.listFormerIds(context.store(), room.getId(), lastId, Replacement.MAX_PER_EVENT);
            if (!ids.stream().allMatch(this::reviewEdits)) {
                return true;
            }
            // Earlier releases stated none, and a gap can have destroyed one.
            EventReissuer.stateReplacements(
                    context,
                    room,
                    ids.stream()
                            .filter(id ->
                                    !replacements.isRecorded(id, context.getServerName()) && !isHeldStateEvent(id))
                            .toList());
            lastId = ids.isEmpty() ? null : ids.getLast();
            return true;
        }

        /** A replacement that follows its original marks the repair as done, so no start or restore repeats that. */
        private void reviewState() {
            List<StateEvent> originals = listStateOriginals();
            originals.forEach(this::eraseIfCopyIsErased);
            List<StateEvent> unrepairedOriginals = originals.stream()
                    .filter(original -> !replacements.isMerged(original.getId(), context.getServerName()))
                    .toList();
            if (!unrepairedOriginals.isEmpty()) {
                SupersededState.repairRoom(context, views.apply(room), unrepairedOriginals);
                EventReissuer.stateReplacements(
                        context,
                        room,
                        unrepairedOriginals.stream().map(StateEvent::getId).toList());
            }
        }

        private boolean isHeldStateEvent(EventId id) {
            int position = room.findPosition(id);
            return position >= 0 && room.getEvent(position).isState();
        }

        private List<StateEvent> listStateOriginals() {
            StateGraph graph = room.getStateGraph();
            return IntStream.range(0, graph.getCommittedEventCount())
                    .mapToObj(graph::getEvent)
                    .filter(event -> findCopyId(event.getId()) != null)
                    .toList();
        }

        /** A merge can cancel whatever hides or replaces a state original, so it keeps its text as long as its copy does. */
        private void eraseIfCopyIsErased(StateEvent event) {
            EventId copyId = requireNonNull(findCopyId(event.getId()));
            StoredEvent original = room.getEvent(event.getPosition());
            StoredEvent copy = room.getEvent(room.findPosition(copyId));
            if (copyId.equals(event.getId())
                    || copy.getErasureProof() != null
                    || (isCopyOfRemnant(copy, original)
                            && !EventReissuer.hasUnconfirmedRemnant(context.store(), room.getId(), event.getId()))) {
                eraseEvent(original);
            }
        }

        /** A rebuild sends only the remnant of a redacted state event again, and that copy has no proof. */
        private static boolean isCopyOfRemnant(StoredEvent copy, StoredEvent original) {
            return copy.getSender().equals(original.getSender()) && !hasErasableText(copy) && hasErasableText(original);
        }

        private static boolean hasErasableText(StoredEvent event) {
            EventBody body = event.getLocalBody();
            return !Arrays.equals(body.content(), body.eraseContent(null).content());
        }

        /** Sends the last edit of an erased original again, and erases all. Returns false while the index of edits is behind. */
        private boolean reviewEdits(EventId originalId) {
            int position = room.findPosition(originalId);
            if (position < 0
                    || position >= room.getStructuredEndPosition()
                    || room.getEvent(position).getErasureProof() == null) {
                return true;
            }
            RoomView view = views.apply(room);
            if (!view.getOrder().indexSlice()) {
                return false;
            }
            List<StoredEvent> edits = listEdits(room.getEvent(position));
            EventId copyId = findCopyId(originalId);
            int copyPosition = copyId == null ? -1 : room.findPosition(copyId);
            StoredEvent lastEdit = copyPosition >= 0 && view.isRestorable(room.getEvent(copyPosition))
                    ? findUnsentEdit(edits, room.getEvent(copyPosition))
                    : null;
            // The edit of an author who has left stays stored, and a later review tries again.
            if (lastEdit == null || EventReissuer.reissueMessage(context, room, lastEdit)) {
                edits.forEach(this::eraseEvent);
            }
            return true;
        }

        /** Clients show the edit with the greatest timestamp, so one that is sent again must not replace a later one. */
        private @Nullable StoredEvent findUnsentEdit(List<StoredEvent> edits, StoredEvent copy) {
            RoomView view = views.apply(room);
            return edits.stream()
                    .filter(edit -> findCopyId(edit.getId()) == null
                            && edit.getErasure() == null
                            && !view.isRedactionTarget(edit)
                            && !view.isVoid(edit)
                            && !view.getExpiredEvents().containsEvent(edit))
                    .max(Comparator.comparingLong(StoredEvent::getTimestamp).thenComparingInt(StoredEvent::getPosition))
                    .filter(edit ->
                            listEdits(copy).stream().allMatch(other -> findFirstTimestamp(other) < edit.getTimestamp()))
                    .orElse(null);
        }

        /** Returns the timestamp of the first stored original of {@code message}, or else its own. */
        private long findFirstTimestamp(StoredEvent message) {
            return replacements.listOriginalIds(message).reversed().stream()
                    .mapToInt(room::findPosition)
                    .filter(position -> position >= 0)
                    .mapToLong(position -> room.getEvent(position).getTimestamp())
                    .findFirst()
                    .orElse(message.getTimestamp());
        }

        private List<StoredEvent> listEdits(StoredEvent message) {
            List<StoredEvent> edits = new ArrayList<>();
            for (RelationIndex.Child child : views.apply(room)
                    .getOrder()
                    .getRelations()
                    .openChildren(RelationIndex.hashParent(message.getId()), Relation.REPLACE)
                    .readChildren(false, Integer.MAX_VALUE)) {
                StoredEvent edit = room.getEvent(child.position());
                if (child.sender().equals(message.getSender()) && !edit.isState()) {
                    edits.add(edit);
                }
            }
            return edits;
        }

        private void eraseEvent(StoredEvent event) {
            if (event.getErasureProof() == null && signer.maySign(room, event)) {
                signer.eraseOwnEvent(room, event);
            }
        }

        private @Nullable EventId findCopyId(EventId originalId) {
            return EventReissuer.findCopyId(context.store(), room, originalId);
        }
    }
}
