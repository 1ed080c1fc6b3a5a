package org.dunmore.weft.federation.erasure;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.Table;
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
 * Pulls the proofs of rooms that this server holds without a joined user, and answers such pulls. The requester stores the
 * cursor, so a rollback of its data that brings a text back also brings back a cursor that precedes the text's proof.
 */
final class ProofPulls implements PullTopic {
    /** A room is pulled once it has not grown for this long. */
    private static final long IDLE_DELAY_MILLIS = 5000;

    /** One pull takes at most this many pages beyond one for each stored event. The next pull continues at its cursor. */
    private static final int MAX_EXTRA_PAGES = 1024;

    /** Bounds one slice of an export. The requester's next bundle asks for the rest. */
    private static final int MAX_BUNDLE_PAGES = 32;

    /** A head takes 8 bytes and a look-up in the ID index. */
    private static final int COST_PER_REQUEST_BYTE = 12;

    private final NodeContext context;
    private final RoomGateway gateway;
    private final Pulls pulls;
    private final BackgroundJobs jobs;
    private final ProofIndex index;
    private final ProofAnnouncer announcer;
    private final ReceivedProofs receivedProofs;

    private final TopLevelTimeouts timeouts;
    private final Alarm idleAlarm;
    private final Map<RoomId, Long> lastAppendMillis = new LinkedHashMap<>();
    private final Map<PullTarget, Integer> pageCounts = new HashMap<>();
    private Consumer<Room> idleListener = _ -> {};

    ProofPulls(
            NodeContext context,
            RoomGateway gateway,
            Pulls pulls,
            BackgroundJobs jobs,
            ProofIndex index,
            ProofAnnouncer announcer,
            ReceivedProofs receivedProofs,
            TopLevelTimeouts timeouts) {
        this.context = context;
        this.gateway = gateway;
        this.pulls = pulls;
        this.jobs = jobs;
        this.index = index;
        this.announcer = announcer;
        this.receivedProofs = receivedProofs;

        this.timeouts = timeouts;
        idleAlarm = new Alarm(context.scheduler(), this::pullIdleRooms);
    }

    /** {@code idleListener} receives each room that has stopped growing. */
    void startPulling(Consumer<Room> idleListener) {
        this.idleListener = idleListener;
        pulls.addTopic(PullSubject.PROOFS, this);
        context.rooms().addAppendListener(room -> {
            lastAppendMillis.put(room.getId(), context.scheduler().getNow());
            idleAlarm.wakeAfter(IDLE_DELAY_MILLIS);
        });
    }

    @Override
    public Collection<PullTarget> listTargets() {
        return context.rooms().getRooms().stream().flatMap(this::selectSources).toList();
    }

    @Override
    public Collection<PullTarget> listBundleTargets(String serverName) {
        return context.rooms().getRooms().stream()
                .filter(room -> listMemberNames(room).contains(serverName))
                .map(room -> new PullTarget(room.getId(), serverName))
                .toList();
    }

    @Override
    public byte @Nullable [] createRequest(PullTarget source) {
        Room room = context.rooms().findRoom(source.roomId());
        return room == null || !needsPulls(room)
                ? null
                : buildRequest(room, source).encodePayload();
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        long requestHash = answer.readLong();
        List<ProofEntry> proofs = ErasureEvents.readProofList(answer);
        ProofPullRequest.Cursor nextCursor = ProofPullRequest.Cursor.read(answer);
        boolean hasNextPage = answer.readBoolean();
        boolean judgesRedactions = answer.readBoolean();
        int pageCount = 1 + Objects.requireNonNullElse(pageCounts.remove(source), 0);
        Room room = context.rooms().findRoom(source.roomId());
        if (room == null) {
            return false;
        }
        if (judgesRedactions) {
            timeouts.recordAnswer(source);
        }
        if (!receivedProofs.applyProofs(source.roomId(), proofs)) {
            jobs.addJob(new PostponedPull(pulls, source));
            return false;
        }
        ProofPullRequest request = buildRequest(room, source);
        // An answer to other heads or to another cursor may omit proofs that this copy needs.
        boolean isCurrent = requestHash == request.computeHash();
        if (isCurrent && !nextCursor.equals(request.cursor())) {
            context.store()
                    .put(
                            createCursorKey(room, source),
                            nextCursor.write(new ByteWriter()).toByteArray());
            context.scheduler().runAfterSync(() -> {});
        }
        boolean continues = (hasNextPage || !isCurrent) && pageCount - MAX_EXTRA_PAGES < room.getLength();
        if (continues) {
            pageCounts.put(source, pageCount);
        }
        return continues;
    }

    @Override
    public byte @Nullable [] answerRequest(PullTarget requester, ByteReader request) {
        List<byte[]> answers = readAnswers(requester, ProofPullRequest.read(request), 1);
        return answers.isEmpty() ? null : answers.getFirst();
    }

    @Override
    public List<byte[]> answerBundleRequest(PullTarget requester, ByteReader request) {
        return readAnswers(requester, ProofPullRequest.read(request), MAX_BUNDLE_PAGES);
    }

    @Override
    public long estimateCost(PullStep step, int payloadBytes) {
        return switch (step) {
            case REQUEST -> ProofIndex.PAGE_COST + (long) COST_PER_REQUEST_BYTE * payloadBytes;
            case ANSWER -> payloadBytes;
            default -> 0;
        };
    }

    /** Returns no answer if this server cannot answer yet. */
    private List<byte[]> readAnswers(PullTarget requester, ProofPullRequest request, int maxCount) {
        Room room = context.rooms().findRoom(requester.roomId());
        if (gateway.getRecovery().isRecovering(requester.roomId()) || (room != null && !index.isComplete(room))) {
            return List.of();
        }
        ProofResponder responder = room == null
                ? null
                : new ProofResponder(index, room, context.getServerName(), requester.serverName(), request);
        if (responder == null || responder.findLastHeadPosition() < 0) {
            return List.of(ProofResponder.createEmptyAnswer(request));
        }
        announcer.addSubscriber(requester, responder.findLastHeadPosition());
        List<byte[]> answers = new ArrayList<>();
        while (responder.hasNextPage() && answers.size() < maxCount) {
            answers.add(responder.readAnswer());
        }
        return answers;
    }

    private void pullIdleRooms() {
        long now = context.scheduler().getNow();
        lastAppendMillis.entrySet().removeIf(entry -> {
            if (now - entry.getValue() < IDLE_DELAY_MILLIS || gateway.hasPendingEvents(entry.getKey())) {
                idleAlarm.wakeAfter(IDLE_DELAY_MILLIS);
                return false;
            }
            Room room = context.rooms().findRoom(entry.getKey());
            if (room != null) {
                selectSources(room).forEach(source -> pulls.requestPull(PullSubject.PROOFS, source));
                idleListener.accept(room);
            }
            return true;
        });
    }

    private boolean needsPulls(Room room) {
        return room.getLength() > 0 && !room.getServers().isJoined(context.getServerName());
    }

    /** Returns the other members of the last stored state, or none if the room needs no pulls. */
    private List<String> listMemberNames(Room room) {
        return needsPulls(room)
                ? room.getServers().getAdmittingServers().stream()
                        .filter(name -> !name.equals(context.getServerName()))
                        .toList()
                : List.of();
    }

    /** Selects a top-level server and a random other member, so that a dead or hostile source only delays the proofs. */
    private Stream<PullTarget> selectSources(Room room) {
        List<String> names = listMemberNames(room).stream()
                .sorted(Comparator.comparing(name -> !announcer.isTopLevel(room, name)))
                .toList();
        Stream<PullTarget> sources = (names.size() <= 2
                        ? names.stream()
                        : Stream.of(
                                names.getFirst(),
                                names.get(1 + context.scheduler().drawRandom(names.size() - 1))))
                .map(name -> new PullTarget(room.getId(), name));
        return Stream.concat(sources, timeouts.startPulls(room)).distinct();
    }

    private ProofPullRequest buildRequest(Room room, PullTarget source) {
        byte[] cursor = context.store().get(createCursorKey(room, source));
        return new ProofPullRequest(
                ProofPullRequest.listHeadWords(room),
                cursor == null ? ProofPullRequest.Cursor.START : ProofPullRequest.Cursor.read(new ByteReader(cursor)),
                timeouts.listDecidingUserHashes(room));
    }

    private static byte[] createCursorKey(Room room, PullTarget source) {
        return Table.PROOF_CURSORS
                .startKey()
                .writeInt(room.getNumber())
                .writeString(source.serverName())
                .toByteArray();
    }

    /** Runs once the disk has space. */
    private record PostponedPull(Pulls pulls, PullTarget source) implements BackgroundJobs.Job {
        @Override
        public boolean runSlice() {
            pulls.requestPull(PullSubject.PROOFS, source);
            return false;
        }
    }
}
