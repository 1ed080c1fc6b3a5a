package org.dunmore.weft.federation.erasure;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RedactionReport;
import org.dunmore.weft.core.event.RedactionReport.Statement;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.view.ReportedRedactions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.PullTopic;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/**
 * Asks the {@link TopLevelServers} of a room that this server has left which of its events are redacted, and writes each answer
 * with news as a {@link RedactionReport}. It also answers such pulls.
 */
final class RedactionPulls implements PullTopic {
    /** Further top-level servers are asked only after their notices, or about their earlier reports. */
    private static final int MAX_SOURCE_COUNT = 3;

    private static final int MAX_HIDDEN_COUNT = 4096;
    private static final int PAGE_LENGTH = 512;

    /** Ends the pull of a source that always has a next page. */
    private static final int MAX_PAGE_COUNT = 4096;

    private static final int REQUEST_COST = 10_000;

    /** A word takes 8 bytes, a look-up in the ID index and the evaluation of its redactions. */
    private static final int COST_PER_REQUEST_BYTE = 4;

    /** A source can make this server write at most one event in this time. */
    private static final long WRITE_INTERVAL_MILLIS = 1000;

    private static final byte[] NO_ANSWER = {};

    /**
     * The payload of a request.
     *
     * @param citationHash that of the event which the requester would write
     * @param hiddenWords the events that the source's reports hide
     * @param cursor the position of a redaction in the source's log, or 0
     */
    private record Request(List<Long> headWords, byte[] citationHash, List<Long> hiddenWords, int cursor) {
        static Request read(ByteReader in) {
            return new Request(
                    in.readList(ProofPullRequest.MAX_HEAD_COUNT, "head count", ByteReader::readLong),
                    in.readBytes(Sha256.BYTES),
                    in.readList(MAX_HIDDEN_COUNT, "hidden count", ByteReader::readLong),
                    in.readVarint());
        }

        byte[] encodePayload() {
            ByteWriter out = RedactionReport.writeWords(headWords, new ByteWriter());
            return RedactionReport.writeWords(hiddenWords, out.writeBytes(citationHash))
                    .writeVarint(cursor)
                    .toByteArray();
        }
    }

    /** What this server remembers of one source until it stops. */
    private static final class Progress {
        int cursor;
        int pageCount;
        long nextWriteMillis = Scheduler.DISTANT_PAST;

        /** Whether a notice came after the first page, so that the earlier pages may be outdated. */
        boolean needsRepetition;

        boolean isPostponed;
    }

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Pulls pulls;
    private final Function<Room, RoomView> views;
    private final TopLevelServers topLevelServers;
    private final RedactionAnnouncer announcer;
    private final BooleanSupplier storageAvailable;
    private final Map<PullTarget, Progress> progressBySource = new HashMap<>();

    RedactionPulls(
            NodeContext context,
            RoomGateway gateway,
            Pulls pulls,
            Function<Room, RoomView> views,
            TopLevelServers topLevelServers,
            RedactionAnnouncer announcer,
            BooleanSupplier storageAvailable) {
        this.context = context;
        this.gateway = gateway;
        this.pulls = pulls;
        this.views = views;
        this.topLevelServers = topLevelServers;
        this.announcer = announcer;
        this.storageAvailable = storageAvailable;
    }

    void startPulling() {
        pulls.addTopic(PullSubject.REDACTIONS, this);
        context.rooms()
                .addDeletionListener(room -> progressBySource
                        .keySet()
                        .removeIf(source -> source.roomId().equals(room.getId())));
        announcer.startAnnouncing();
    }

    /** Pulls for {@code room}, whose new events may have ended the reports. */
    void requestPulls(Room room) {
        selectSources(room).forEach(this::requestPull);
    }

    @Override
    public Collection<PullTarget> listTargets() {
        return context.rooms().getRooms().stream().flatMap(this::selectSources).toList();
    }

    @Override
    public Collection<PullTarget> listBundleTargets(String serverName) {
        return context.rooms().getRooms().stream()
                .map(room -> new PullTarget(room.getId(), serverName))
                .filter(source -> findPulledRoom(source) != null)
                .toList();
    }

    @Override
    public long estimateCost(PullStep step, int payloadBytes) {
        return step == PullStep.REQUEST ? REQUEST_COST + (long) COST_PER_REQUEST_BYTE * payloadBytes : payloadBytes;
    }

    @Override
    public boolean handleNotice(PullTarget source, ByteReader notice) {
        requestPull(source);
        return false;
    }

    @Override
    public byte @Nullable [] createRequest(PullTarget source) {
        Room room = findPulledRoom(source);
        if (room == null) {
            return null;
        }
        List<Long> hiddenWords = getReports(room)
                .streamWords(source.serverName())
                .filter(word -> isUnerased(room, word))
                .limit(MAX_HIDDEN_COUNT)
                .toList();
        return new Request(
                        ProofPullRequest.listHeadWords(room),
                        hashCitations(room),
                        hiddenWords,
                        getProgress(source).cursor)
                .encodePayload();
    }

    @Override
    public byte @Nullable [] answerRequest(PullTarget requester, ByteReader request) {
        return createAnswer(requester, Request.read(request), PAGE_LENGTH);
    }

    @Override
    public List<byte[]> answerBundleRequest(PullTarget requester, ByteReader request) {
        // A statement is valid for one event, so a bundle has one page.
        return Stream.ofNullable(createAnswer(requester, Request.read(request), RedactionReport.MAX_WORD_COUNT))
                .toList();
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        Room room = findPulledRoom(source);
        if (room == null || answer.getRemaining() == 0) {
            return false;
        }
        Statement statement = Statement.read(answer);
        byte[] citationHash = answer.readBytes(Sha256.BYTES);
        int nextCursor = answer.readVarint();
        Progress progress = getProgress(source);
        if (hasNews(room, source, statement) && !writeReport(room, source, statement, citationHash)) {
            return false;
        }
        boolean hasNextPage = nextCursor > 0 && ++progress.pageCount < MAX_PAGE_COUNT;
        boolean continues = hasNextPage || progress.needsRepetition;
        progress.cursor = hasNextPage ? nextCursor : 0;
        if (!hasNextPage) {
            progress.pageCount = 0;
            progress.needsRepetition = false;
        }
        return continues;
    }

    private byte @Nullable [] createAnswer(PullTarget requester, Request request, int pageLength) {
        if (gateway.getRecovery().isRecovering(requester.roomId())) {
            return null;
        }
        Room room = context.rooms().findRoom(requester.roomId());
        List<StoredEvent> heads =
                room == null ? List.of() : streamEvents(room, request.headWords).toList();
        if (room == null || heads.isEmpty()) {
            return NO_ANSWER;
        }
        EventSet heldEvents = new EventSet(room);
        heads.forEach(heldEvents::add);
        announcer.addSubscriber(room, requester.serverName());
        RoomView view = views.apply(room);
        Set<Long> hiddenWords = new HashSet<>(request.hiddenWords);
        RedactionAnnouncer.Page page =
                announcer.readPage(room, request.cursor < room.getLength() ? request.cursor : 0, pageLength);
        List<Long> redactedWords = page.targets().stream()
                .filter(target -> heldEvents.contains(target)
                        || ProofIndex.isWrittenBy(room, target.getPosition(), requester.serverName()))
                .map(target -> target.getId().getLeadingWord())
                .filter(word -> !hiddenWords.contains(word))
                .distinct()
                .toList();
        // A server that lacks the redaction, as after a restore, says nothing of its target.
        List<Long> restoredWords = streamEvents(room, request.cursor == 0 ? request.hiddenWords : List.of())
                .filter(event -> event.isAccepted()
                        && !event.isMerge()
                        && view.isRedactionTarget(event)
                        && view.showContent(event.getPosition(), view.createDependencies())
                                        .redaction()
                                == null)
                .map(event -> event.getId().getLeadingWord())
                .limit(RedactionReport.MAX_WORD_COUNT)
                .toList();
        return Statement.signStatement(context.identity(), request.citationHash, redactedWords, restoredWords)
                .write(new ByteWriter())
                .writeBytes(request.citationHash)
                .writeVarint(page.nextPosition())
                .toByteArray();
    }

    private boolean hasNews(Room room, PullTarget source, Statement statement) {
        ReportedRedactions reports = getReports(room);
        Set<Long> restoredWords = new HashSet<>(statement.restoredWords());
        return statement.redactedWords().stream()
                        .anyMatch(word -> !reports.containsWord(word) && isUnerased(room, word))
                || reports.streamWords(source.serverName()).anyMatch(restoredWords::contains);
    }

    /** Returns false if the report cannot be written now. It then asks {@code source} again later. */
    private boolean writeReport(Room room, PullTarget source, Statement statement, byte[] citationHash) {
        Progress progress = getProgress(source);
        long now = context.scheduler().getNow();
        CompletableFuture<Void> permit = gateway.prepareSend(room.getId());
        if (!permit.isDone()
                || now < progress.nextWriteMillis
                || !storageAvailable.getAsBoolean()
                || !Arrays.equals(citationHash, hashCitations(room))) {
            if (!progress.isPostponed) {
                progress.isPostponed = true;
                var _ = permit.whenComplete((_, _) -> context.scheduler()
                        .scheduleAction(context.scheduler().getNow() + WRITE_INTERVAL_MILLIS, () -> {
                            progress.isPostponed = false;
                            pulls.requestPull(PullSubject.REDACTIONS, source);
                        }));
            }
            return false;
        }
        RedactionReport report = createReport(room, source.serverName(), statement, citationHash);
        if (report != null) {
            progress.nextWriteMillis = now + WRITE_INTERVAL_MILLIS;
            context.rooms().authorErasure(room, report.createBody());
            context.scheduler().runAfterSync(() -> {});
        }
        return true;
    }

    /** Returns null unless a key with which {@code signerName} has written in {@code room} has signed {@code statement}. */
    private static @Nullable RedactionReport createReport(
            Room room, String signerName, Statement statement, byte[] citationHash) {
        RoomState state = room.getCurrentState();
        List<String> moderatorIds = new ArrayList<>();
        state.forEach(event -> {
            if (event.getMembership() == Membership.JOIN
                    && Identifiers.isUserOfServer(event.getStateKey(), signerName)
                    && ReportedRedactions.isModerator(state, event.getStateKey())) {
                moderatorIds.add(event.getStateKey());
            }
        });
        return room.getChains().getOrigins().stream()
                .filter(origin -> !moderatorIds.isEmpty()
                        && origin.getCertificate().name().equals(signerName)
                        && statement.isSignedBy(origin.getCertificate().key(), citationHash))
                .map(origin -> new RedactionReport(
                        moderatorIds.getFirst(), origin.getLatestBranch().getHeadId(), statement))
                .findFirst()
                .orElse(null);
    }

    /** Hashes what the next event of this server cites. */
    private byte[] hashCitations(Room room) {
        return RedactionReport.hashCitations(
                room.getId(),
                Stream.concat(
                        room.getTipIds().stream(),
                        Stream.ofNullable(context.rooms().findOwnBranch(room)).map(Branch::getHeadId)));
    }

    private void requestPull(PullTarget source) {
        if (findPulledRoom(source) != null) {
            Progress progress = getProgress(source);
            progress.needsRepetition |= progress.cursor > 0;
            pulls.requestPull(PullSubject.REDACTIONS, source);
        }
    }

    private Stream<PullTarget> selectSources(Room room) {
        if (!needsReports(room)) {
            return Stream.of();
        }
        List<String> names =
                topLevelServers.getServerNames(room).stream().sorted().toList();
        int startIndex = names.size() > MAX_SOURCE_COUNT ? context.scheduler().drawRandom(names.size()) : 0;
        return IntStream.range(0, names.size())
                .filter(index -> Math.floorMod(index - startIndex, names.size()) < MAX_SOURCE_COUNT
                        || getReports(room)
                                .streamWords(names.get(index))
                                .findAny()
                                .isPresent())
                .mapToObj(index -> new PullTarget(room.getId(), names.get(index)));
    }

    /** A server without a chain has no former member, and one that lacks its own events would fork its chain. */
    private boolean needsReports(Room room) {
        return !room.getServers().isJoined(context.getServerName())
                && context.rooms().findOwnOrigin(room) != null
                && !room.awaitsOwnEvents();
    }

    /** Returns the room if this server writes the statements of {@code source} for it. */
    private @Nullable Room findPulledRoom(PullTarget source) {
        Room room = context.rooms().findRoom(source.roomId());
        return room != null && needsReports(room) && topLevelServers.includesServer(room, source.serverName())
                ? room
                : null;
    }

    private Progress getProgress(PullTarget source) {
        return progressBySource.computeIfAbsent(source, _ -> new Progress());
    }

    private ReportedRedactions getReports(Room room) {
        return views.apply(room).getReportedRedactions();
    }

    private static boolean isUnerased(Room room, long word) {
        return streamEvents(room, List.of(word)).anyMatch(event -> event.getErasure() == null);
    }

    private static Stream<StoredEvent> streamEvents(Room room, List<Long> words) {
        return words.stream()
                .mapToInt(word -> ProofPullRequest.findPosition(room, word))
                .filter(position -> position >= 0)
                .mapToObj(room::getEvent);
    }
}
