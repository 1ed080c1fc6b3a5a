package org.dunmore.weft.federation.erasure;

import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.view.Redactions;
import org.dunmore.weft.core.view.ReportedRedactions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.PullTopic;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/**
 * Lets a server without a joined user hide the events whose redactions it may not read, until their proofs exist. It believes
 * only the {@link TopLevelServers} of its last state, who could redact those events anyway.
 */
final class RedactionPulls implements PullTopic {
    private static final int PAGE_LENGTH = 256;

    /** Ends the pull of a source that always has a next page. */
    private static final int MAX_PAGE_COUNT = 4096;

    /** The answer of a source that lacks the room. Unlike an empty list, it leaves the source's last report in force. */
    private static final byte[] NO_REPORT = {};

    private static final int REQUEST_COST = 10_000;
    private static final long NOTICE_DELAY_MILLIS = 2000;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Pulls pulls;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final ProofPublisher unconfirmedRedactions;
    private final ProofIndex index;
    private final ProofAnnouncer announcer;
    private final BooleanSupplier storageAvailable;
    private final Alarm noticeAlarm;
    private final Map<PullTarget, PartialReport> partialReports = new HashMap<>();

    /** By room, the positions of the redactions since the last notices. */
    private final Map<Room, IntSortedSet> unannouncedPositions = new LinkedHashMap<>();

    private record PartialReport(IntSortedSet positions, int cursor, int pageCount) {}

    RedactionPulls(
            NodeContext context,
            RoomGateway gateway,
            Pulls pulls,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers,
            ProofPublisher unconfirmedRedactions,
            ProofIndex index,
            ProofAnnouncer announcer,
            BooleanSupplier storageAvailable) {
        this.context = context;
        this.gateway = gateway;
        this.pulls = pulls;
        this.views = views;
        this.topLevelServers = topLevelServers;
        this.unconfirmedRedactions = unconfirmedRedactions;
        this.index = index;
        this.announcer = announcer;
        this.storageAvailable = storageAvailable;
        noticeAlarm = new Alarm(context.scheduler(), this::sendNotices);
    }

    void startPulling() {
        pulls.addTopic(PullSubject.REDACTIONS, this);
        context.rooms().addTypeListener(EventTypes.REDACTION, (room, redaction) -> {
            unannouncedPositions.computeIfAbsent(room, _ -> new IntAVLTreeSet()).add(redaction.getPosition());
            noticeAlarm.wakeAfter(NOTICE_DELAY_MILLIS);
        });
        context.rooms().addAppendListener(room -> {
            ReportedRedactions reports = views.apply(room).getReportedRedactions();
            if (!reports.isEmpty() && room.getServers().isJoined(context.getServerName())) {
                reports.deleteReports();
            }
        });
    }

    @Override
    public Collection<PullTarget> listTargets() {
        return context.rooms().getRooms().stream()
                .filter(this::needsReports)
                .flatMap(room -> topLevelServers.getServerNames(room).stream()
                        .sorted()
                        .map(name -> new PullTarget(room.getId(), name)))
                .toList();
    }

    @Override
    public Collection<PullTarget> listBundleTargets(String serverName) {
        return List.of();
    }

    @Override
    public long estimateCost(PullStep step, int payloadBytes) {
        return step == PullStep.REQUEST ? REQUEST_COST : payloadBytes;
    }

    @Override
    public byte @Nullable [] createRequest(PullTarget source) {
        Room room = findReportedRoom(source);
        PartialReport report = partialReports.get(source);
        return room == null
                ? null
                : new ProofPullRequest(
                                ProofPullRequest.listHeadWords(room),
                                new ProofPullRequest.Cursor(report == null ? 0 : report.cursor, 0))
                        .encodePayload();
    }

    @Override
    public byte @Nullable [] answerRequest(PullTarget requester, ByteReader payload) {
        ProofPullRequest request = ProofPullRequest.read(payload);
        if (gateway.getRecovery().isRecovering(requester.roomId())) {
            return null;
        }
        Room room = context.rooms().findRoom(requester.roomId());
        ProofResponder holdings = room == null || request.cursor().position() >= room.getLength()
                ? null
                : new ProofResponder(index, room, context.getServerName(), requester.serverName(), request);
        if (room == null || holdings == null || holdings.findLastHeadPosition() < 0) {
            return NO_REPORT;
        }
        List<Integer> positions =
                unconfirmedRedactions.listEntries(room, request.cursor().position(), PAGE_LENGTH + 1);
        Redactions redactions = views.apply(room).getRedactions();
        List<Long> targetWords = new ArrayList<>();
        positions.stream().limit(PAGE_LENGTH).map(room::getEvent).forEach(redaction -> {
            StoredEvent target = redactions.findTarget(redaction);
            if (target != null
                    && holdings.holdsEvent(target)
                    && redactions.computeEffect(redaction, target) == Redactions.Effect.APPLIED) {
                targetWords.add(target.getId().getLeadingWord());
            }
        });
        return new ByteWriter()
                .writeList(targetWords, (word, out) -> out.writeLong(word))
                .writeVarint(positions.size() > PAGE_LENGTH ? positions.getLast() : 0)
                .toByteArray();
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        PartialReport previous = partialReports.remove(source);
        Room room = findReportedRoom(source);
        if (room == null || answer.getRemaining() == 0 || !storageAvailable.getAsBoolean()) {
            return false;
        }
        List<Long> targetWords = answer.readList(PAGE_LENGTH, "event count", ByteReader::readLong);
        int nextCursor = answer.readVarint();
        IntSortedSet positions = previous == null ? new IntAVLTreeSet() : previous.positions;
        targetWords.stream()
                .mapToInt(word -> ProofPullRequest.findPosition(room, word))
                .filter(position -> position > 0)
                .forEach(positions::add);
        int pageCount = previous == null ? 1 : previous.pageCount + 1;
        if (nextCursor > 0 && pageCount < MAX_PAGE_COUNT) {
            partialReports.put(source, new PartialReport(positions, nextCursor, pageCount));
            return true;
        }
        views.apply(room).getReportedRedactions().replaceReport(source.serverName(), positions);
        context.scheduler().runAfterSync(() -> {});
        return false;
    }

    private boolean needsReports(Room room) {
        return room.getLength() > 0 && !room.getServers().isJoined(context.getServerName());
    }

    /** Returns the room if this server takes its reports from {@code source}. */
    private @Nullable Room findReportedRoom(PullTarget source) {
        Room room = context.rooms().findRoom(source.roomId());
        return room != null && needsReports(room) && topLevelServers.includesServer(room, source.serverName())
                ? room
                : null;
    }

    private void sendNotices() {
        unannouncedPositions.forEach((room, positions) -> {
            if (!room.isDeleted()) {
                announcer.listDepartedNames(room).stream()
                        .filter(name -> topLevelServers.includedServerAtRemoval(room, context.getServerName(), name))
                        .map(name -> new PullTarget(room.getId(), name))
                        .filter(recipient -> mayHoldTarget(room, recipient, positions))
                        .forEach(recipient -> pulls.notifyChange(PullSubject.REDACTIONS, recipient));
            }
        });
        unannouncedPositions.clear();
    }

    /** An author's redaction is omitted, because its proof follows at once. */
    private boolean mayHoldTarget(Room room, PullTarget recipient, IntSortedSet redactionPositions) {
        ProofIndex.Holdings holdings = announcer.inferHoldings(recipient);
        return redactionPositions.intStream().mapToObj(room::getEvent).anyMatch(redaction -> {
            StoredEvent target = views.apply(room).getRedactions().findTarget(redaction);
            return target != null
                    && !Redactions.isByAuthor(redaction, target)
                    && holdings.mayHoldEvent().test(target);
        });
    }
}
