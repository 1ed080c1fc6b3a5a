package org.dunmore.weft.federation.erasure;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.ReportedRedactions;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.migration.ReportMigration;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.PullTopic;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/**
 * Asks members of a room that this server has left which of its events are redacted, and stores their answers as
 * {@link ReportedRedactions}. It also answers such pulls.
 */
final class RedactionPulls implements PullTopic {
    // Further members are asked only after their notices, or about their earlier reports.
    private static final int MAX_TOP_LEVEL_SOURCE_COUNT = 3;
    private static final int MAX_OTHER_SOURCE_COUNT = 2;

    private static final int MAX_HIDDEN_COUNT = 4096;
    private static final int PAGE_LENGTH = 512;

    /** Ends the pull of a source that always has a next page. */
    private static final int MAX_PAGE_COUNT = 4096;

    private static final int REQUEST_COST = 10_000;

    /** A word takes 8 bytes, a look-up in the ID index and the evaluation of its redactions. */
    private static final int COST_PER_REQUEST_BYTE = 4;

    private static final long RETRY_MILLIS = 5000;

    private static final byte[] NO_ANSWER = {};

    /**
     * The payload of a request.
     *
     * @param citationHash that of the event which a requester of release 0.5.0 would write; otherwise zero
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
            ByteWriter out = RedactionStatement.writeWords(headWords, new ByteWriter());
            return RedactionStatement.writeWords(hiddenWords, out.writeBytes(citationHash))
                    .writeVarint(cursor)
                    .toByteArray();
        }
    }

    /** What this server remembers of one source until it stops. */
    private static final class Progress {
        int cursor;
        int pageCount;

        /** Whether a notice came after the first page, so that the earlier pages may be outdated. */
        boolean needsRepetition;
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
        context.rooms().addDeletionListener(room -> {
            progressBySource.keySet().removeIf(source -> source.roomId().equals(room.getId()));
            context.store()
                    .listKeys(ReportedRedactions.startKey(room.getId()).toByteArray())
                    .forEach(context.store()::delete);
        });
        context.store().addListener(Table.REPORTED_REDACTIONS, key -> {
            Room room = context.rooms().findRoom(RoomId.read(new ByteReader(key, 1, key.length)));
            if (room != null) {
                getReports(room).loadRow(key);
            }
        });
        ReportMigration.readStatements(context, this::applyStatement);
        announcer.startAnnouncing();
    }

    /** Pulls for {@code room}, whose new events may be the targets of redactions. */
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
        List<Long> hiddenWords = getReports(room).getSourceNamesByWord().entrySet().stream()
                .filter(entry -> entry.getValue().equals(source.serverName()))
                .map(Map.Entry::getKey)
                .limit(MAX_HIDDEN_COUNT)
                .toList();
        return new Request(
                        ProofPullRequest.listHeadWords(room),
                        new byte[Sha256.BYTES],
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
        // Release 0.5.0 takes a statement for one event, so a bundle has one page.
        return Stream.ofNullable(createAnswer(requester, Request.read(request), RedactionStatement.MAX_WORD_COUNT))
                .toList();
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        Room room = findPulledRoom(source);
        if (room == null || answer.getRemaining() == 0) {
            return false;
        }
        RedactionStatement statement = RedactionStatement.read(answer);
        var _ = answer.readBytes(Sha256.BYTES);
        int nextCursor = answer.readVarint();
        if (!storageAvailable.getAsBoolean()) {
            context.scheduler().scheduleAction(context.scheduler().getNow() + RETRY_MILLIS, () -> requestPull(source));
            return false;
        }
        if (applyStatement(source, statement)) {
            // Another member may still hold an effective redaction of a restored event.
            context.scheduler().scheduleAction(context.scheduler().getNow() + RETRY_MILLIS, () -> requestPulls(room));
        }
        Progress progress = getProgress(source);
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
                .limit(RedactionStatement.MAX_WORD_COUNT)
                .toList();
        return new RedactionStatement(redactedWords, restoredWords)
                .writeSigned(context.identity(), request.citationHash, new ByteWriter())
                .writeBytes(request.citationHash)
                .writeVarint(page.nextPosition())
                .toByteArray();
    }

    /** Returns whether {@code statement} has restored an event. Only the source of a report can withdraw it. */
    private boolean applyStatement(PullTarget source, RedactionStatement statement) {
        Room room = requireNonNull(context.rooms().findRoom(source.roomId()));
        ReportedRedactions reports = getReports(room);
        Map<Long, String> sourceNamesByWord = reports.getSourceNamesByWord();
        List<Long> restoredWords = statement.restoredWords().stream()
                .filter(word -> source.serverName().equals(sourceNamesByWord.get(word)))
                .filter(word -> !statement.redactedWords().contains(word))
                .toList();
        restoredWords.forEach(word -> reports.removeWord(context.store(), word));
        List<Long> newWords = statement.redactedWords().stream()
                .filter(word -> !sourceNamesByWord.containsKey(word)
                        && streamEvents(room, List.of(word)).anyMatch(event -> event.getErasure() == null))
                .toList();
        if (sourceNamesByWord.size() + newWords.size() > ReportedRedactions.MAX_COUNT) {
            streamEvents(room, List.copyOf(sourceNamesByWord.keySet()))
                    .filter(event -> event.getErasure() != null)
                    .forEach(event ->
                            reports.removeWord(context.store(), event.getId().getLeadingWord()));
        }
        newWords.forEach(word -> reports.addWord(context.store(), word, source.serverName()));
        context.scheduler().runAfterSync(() -> {});
        return !restoredWords.isEmpty();
    }

    private void requestPull(PullTarget source) {
        if (findPulledRoom(source) != null) {
            Progress progress = getProgress(source);
            progress.needsRepetition |= progress.cursor > 0;
            pulls.requestPull(PullSubject.REDACTIONS, source);
        }
    }

    private Stream<PullTarget> selectSources(Room room) {
        if (room.isDeleted() || !needsReports(room)) {
            return Stream.of();
        }
        Set<String> topLevelNames = topLevelServers.getServerNames(room);
        Stream<String> otherNames =
                room.getServers().getJoinedServers().stream().filter(name -> !topLevelNames.contains(name));
        return Stream.of(
                        drawNames(topLevelNames.stream(), MAX_TOP_LEVEL_SOURCE_COUNT),
                        drawNames(otherNames, MAX_OTHER_SOURCE_COUNT),
                        getReports(room).getSourceNamesByWord().values().stream())
                .flatMap(names -> names)
                .distinct()
                .map(name -> new PullTarget(room.getId(), name));
    }

    private Stream<String> drawNames(Stream<String> names, int maxCount) {
        List<String> sortedNames = names.sorted().toList();
        int startIndex = sortedNames.size() > maxCount ? context.scheduler().drawRandom(sortedNames.size()) : 0;
        return IntStream.range(0, Math.min(maxCount, sortedNames.size()))
                .mapToObj(index -> sortedNames.get((startIndex + index) % sortedNames.size()));
    }

    /** A server without a chain has no former member. */
    private boolean needsReports(Room room) {
        return !room.hasLocalMember()
                && room.getChains().getOrigins().stream()
                        .anyMatch(origin -> origin.getCertificate().name().equals(context.getServerName()));
    }

    /** Returns the room if this server believes the statements of {@code source} for it. */
    private @Nullable Room findPulledRoom(PullTarget source) {
        Room room = context.rooms().findRoom(source.roomId());
        return room != null
                        && needsReports(room)
                        && (room.getServers().isJoined(source.serverName())
                                || getReports(room).getSourceNamesByWord().containsValue(source.serverName()))
                ? room
                : null;
    }

    private Progress getProgress(PullTarget source) {
        return progressBySource.computeIfAbsent(source, _ -> new Progress());
    }

    private ReportedRedactions getReports(Room room) {
        return views.apply(room).getReportedRedactions();
    }

    private static Stream<StoredEvent> streamEvents(Room room, List<Long> words) {
        return words.stream()
                .mapToInt(word -> ProofPullRequest.findPosition(room, word))
                .filter(position -> position >= 0)
                .mapToObj(room::getEvent);
    }
}
