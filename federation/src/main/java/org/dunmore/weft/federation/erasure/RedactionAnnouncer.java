package org.dunmore.weft.federation.erasure;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Redactions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.PullSubject;

/**
 * Lists the events that other users' unconfirmed redactions hide, and notifies the departed servers that may hold one when that
 * list changes. An author's redaction is omitted, because its proof follows at once.
 */
final class RedactionAnnouncer {
    private static final long REVIEW_DELAY_MILLIS = 2000;
    private static final int SLICE_LENGTH = 128;

    /** {@code nextPosition} is 0 on the last page. */
    record Page(List<StoredEvent> targets, int nextPosition) {}

    private final NodeContext context;
    private final Pulls pulls;
    private final BackgroundJobs jobs;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final ProofPublisher unconfirmedRedactions;
    private final ProofAnnouncer proofAnnouncer;
    private final Map<Room, RoomReview> reviews = new HashMap<>();

    RedactionAnnouncer(
            NodeContext context,
            Pulls pulls,
            BackgroundJobs jobs,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers,
            ProofPublisher unconfirmedRedactions,
            ProofAnnouncer proofAnnouncer) {
        this.context = context;
        this.pulls = pulls;
        this.jobs = jobs;
        this.views = views;
        this.topLevelServers = topLevelServers;
        this.unconfirmedRedactions = unconfirmedRedactions;
        this.proofAnnouncer = proofAnnouncer;
    }

    void startAnnouncing() {
        context.rooms().addDeletionListener(reviews::remove);
        context.rooms().addTypeListener(EventTypes.REDACTION, (room, event) -> {
            getReview(room).hasOwnRedaction |= Identifiers.isUserOfServer(event.getSender(), context.getServerName());
            getReview(room).scheduleReview();
        });
        context.rooms().addTypeListener(EventTypes.ERASURE, (room, event) -> {
            if (!Replacement.parseBody(event.getBody()).isEmpty()) {
                getReview(room).scheduleReview();
            }
        });
        context.rooms().addAppendListener(room -> {
            RoomReview review = reviews.get(room);
            if (review != null && review.frontier != room.getCurrentFrontier()) {
                review.scheduleReview();
            }
        });
        context.rooms().getRooms().stream()
                .filter(room -> !unconfirmedRedactions.listEntries(room, 0, 1).isEmpty())
                .forEach(room -> getReview(room).scheduleReview());
    }

    /** Notifies {@code serverName} until this server stops, even if its departure has not arrived. */
    void addSubscriber(Room room, String serverName) {
        getReview(room).subscriberNames.add(serverName);
    }

    /** Reads at most {@code maxCount} redactions and targets, from the one at {@code startPosition} on, or from the first if that is 0. */
    Page readPage(Room room, int startPosition, int maxCount) {
        List<Integer> positions = unconfirmedRedactions.listEntries(room, startPosition, maxCount + 1);
        Redactions redactions = views.apply(room).getRedactions();
        List<StoredEvent> targets = new ArrayList<>();
        for (int position : positions.subList(0, Math.min(maxCount, positions.size()))) {
            StoredEvent redaction = room.getEvent(position);
            List<StoredEvent> hiddenEvents = redactions.listTargets(redaction).stream()
                    .filter(target -> target.getErasureProof() == null
                            && !Redactions.isByAuthor(redaction, target)
                            && redactions.computeEffect(redaction, target) == Redactions.Effect.APPLIED)
                    .toList();
            if (targets.size() + hiddenEvents.size() > maxCount) {
                return new Page(targets, position);
            }
            targets.addAll(hiddenEvents);
        }
        return new Page(targets, positions.size() > maxCount ? positions.getLast() : 0);
    }

    private RoomReview getReview(Room room) {
        return reviews.computeIfAbsent(room, RoomReview::new);
    }

    /** Reads the list in slices, and then examines one recipient in a slice. */
    private final class RoomReview implements BackgroundJobs.Job {
        private final Room room;
        private final Alarm alarm = new Alarm(context.scheduler(), this::startReview);
        private final Set<String> subscriberNames = new LinkedHashSet<>();
        private final ArrayDeque<String> recipientNames = new ArrayDeque<>();
        private int frontier;
        private int nextPosition;
        private boolean isReading;

        /** Whether a user of this server has redacted in this run. It then notifies each departed server. */
        private boolean hasOwnRedaction;

        private IntSet announcedPositions = IntSet.of();
        private IntSet readPositions = IntSet.of();
        private int[] changedPositions = {};

        RoomReview(Room room) {
            this.room = room;
            frontier = room.getCurrentFrontier();
        }

        void scheduleReview() {
            alarm.wakeAfter(REVIEW_DELAY_MILLIS);
        }

        private void startReview() {
            if (room.isDeleted()) {
                return;
            }
            if (!recipientNames.isEmpty()) {
                scheduleReview();
                return;
            }
            frontier = room.getCurrentFrontier();
            if (announcedPositions.isEmpty()
                    && unconfirmedRedactions.listEntries(room, 0, 1).isEmpty()) {
                return;
            }
            Stream.concat(
                            subscriberNames.stream(),
                            proofAnnouncer.listDepartedNames(room).stream()
                                    .filter(name -> hasOwnRedaction
                                            || topLevelServers.includedServerAtRemoval(
                                                    room, context.getServerName(), name)))
                    .distinct()
                    .forEach(recipientNames::add);
            if (!recipientNames.isEmpty()) {
                isReading = true;
                readPositions = new IntOpenHashSet();
                jobs.addJob(this);
            }
        }

        @Override
        public boolean runSlice() {
            if (room.isDeleted()) {
                return false;
            }
            if (isReading) {
                readSlice();
            } else {
                PullTarget recipient = new PullTarget(room.getId(), recipientNames.remove());
                if (changedPositions.length > 0
                        && IntStream.of(changedPositions)
                                .mapToObj(room::getEvent)
                                .anyMatch(
                                        proofAnnouncer.inferHoldings(recipient).mayHoldEvent())) {
                    pulls.notifyChange(PullSubject.REDACTIONS, recipient);
                }
            }
            return !recipientNames.isEmpty();
        }

        private void readSlice() {
            Page page = readPage(room, nextPosition, SLICE_LENGTH);
            page.targets.forEach(target -> readPositions.add(target.getPosition()));
            nextPosition = page.nextPosition;
            isReading = nextPosition > 0;
            if (!isReading) {
                changedPositions = IntStream.concat(
                                readPositions.intStream().filter(position -> !announcedPositions.contains(position)),
                                announcedPositions
                                        .intStream()
                                        .filter(position -> !readPositions.contains(position)
                                                && room.getEvent(position).getErasureProof() == null))
                        .toArray();
                announcedPositions = readPositions;
            }
        }
    }
}
