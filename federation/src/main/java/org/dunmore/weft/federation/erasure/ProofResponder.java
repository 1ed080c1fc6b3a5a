package org.dunmore.weft.federation.erasure;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.ErasureEvents;
import org.dunmore.weft.core.event.ErasureEvents.ProofEntry;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;

/** Answers one pull of proofs, for the events that the requester's heads show it to hold. */
final class ProofResponder {
    /** Bounds the states that one request reads. Further power events count as a revocation. */
    private static final int MAX_POWER_EVENT_COUNT = 64;

    private final ProofIndex index;
    private final Room room;
    private final String requesterName;
    private final EventSet heldEvents;
    private final boolean judgesRedactions;

    /** The positions of the requester's heads, with -1 for each that this server lacks. */
    private final int[] headPositions;

    private ProofPullRequest request;
    private boolean hasNextPage = true;

    ProofResponder(ProofIndex index, Room room, String serverName, String requesterName, ProofPullRequest request) {
        this.index = index;
        this.room = room;
        this.requesterName = requesterName;
        this.request = request;
        headPositions = request.headWords().stream()
                .mapToInt(word -> ProofPullRequest.findPosition(room, word))
                .toArray();
        heldEvents = new EventSet(room);
        IntStream.of(headPositions)
                .filter(position -> position >= 0)
                .mapToObj(room::getEvent)
                .forEach(heldEvents::add);
        judgesRedactions = room.getServers().isJoined(serverName) || holdsMissingRevocation();
    }

    /** The answer for an unknown room, and for a requester that names none of its events. */
    static byte[] createEmptyAnswer(ProofPullRequest request) {
        return encodeAnswer(request, List.of(), ProofPullRequest.Cursor.START, false, false);
    }

    /** Returns the highest position of a head of the requester, or -1 if this server has none. */
    int findLastHeadPosition() {
        return IntStream.of(headPositions).max().orElse(-1);
    }

    boolean hasNextPage() {
        return hasNextPage;
    }

    /** Returns the answer to the request, and on later calls to the request that follows the last answer. */
    byte[] readAnswer() {
        ProofPullRequest.Cursor cursor = request.cursor();
        boolean isValid = cursor.position() <= room.getLength() && cursor.equals(createCursor(cursor.position()));
        ProofIndex.Page page = index.readPage(
                room,
                isValid ? cursor.position() : 0,
                requesterName,
                new ProofIndex.Holdings(heldEvents::contains, heldEvents::contains));
        hasNextPage = page.hasNextPage();
        ProofPullRequest.Cursor nextCursor = createCursor(page.nextPosition());
        byte[] answer = encodeAnswer(request, page.proofs(), nextCursor, hasNextPage, judgesRedactions);
        request = new ProofPullRequest(request.headWords(), nextCursor, request.userHashes());
        return answer;
    }

    private static byte[] encodeAnswer(
            ProofPullRequest request,
            List<ProofEntry> proofs,
            ProofPullRequest.Cursor nextCursor,
            boolean hasNextPage,
            boolean judgesRedactions) {
        ByteWriter out = ErasureEvents.writeProofList(proofs, new ByteWriter().writeLong(request.computeHash()));
        return nextCursor
                .write(out)
                .writeBoolean(hasNextPage)
                .writeBoolean(judgesRedactions)
                .toByteArray();
    }

    /** Returns whether the requester may lack an event that takes the right to redact from a user whom it names, other than its sender. */
    private boolean holdsMissingRevocation() {
        StateGraph graph = room.getStateGraph();
        List<StateEvent> missingEvents = IntStream.range(0, graph.getCommittedEventCount())
                .mapToObj(graph::getEvent)
                .filter(event -> event.isPowerEvent() && !heldEvents.contains(room.getEvent(event.getPosition())))
                .limit(MAX_POWER_EVENT_COUNT + 1)
                .toList();
        return missingEvents.size() > MAX_POWER_EVENT_COUNT
                || missingEvents.stream().anyMatch(this::mayRevokeRedactRight);
    }

    private boolean mayRevokeRedactRight(StateEvent event) {
        PowerLevels before = room.getState(event.getFrontierBefore()).getPowerLevels();
        PowerLevels after = room.getState(event.getFrontierAfter()).getPowerLevels();
        return switch (event.getType()) {
            case EventTypes.JOIN_RULES -> false;
            case EventTypes.MEMBER ->
                before.permitsRedaction(event.getStateKey()) && request.mayDependOnUser(event.getStateKey());
            case EventTypes.POWER_LEVELS -> {
                long levelBefore = getRedactionLevel(before);
                long levelAfter = getRedactionLevel(after);
                yield before.getDefaultUserLevel() >= levelBefore
                        || before.listUsersAbove(levelBefore - 1).stream()
                                .anyMatch(userId -> !userId.equals(event.getSender())
                                        && after.getUserLevel(userId) < levelAfter
                                        && request.mayDependOnUser(userId));
            }
            default -> true;
        };
    }

    private static long getRedactionLevel(PowerLevels levels) {
        return Math.max(levels.getRedactLevel(), levels.getRequiredLevel(EventTypes.REDACTION, false));
    }

    /** The cursor holds a hash in place of the event's ID, which the requester may not learn. */
    private ProofPullRequest.Cursor createCursor(int position) {
        if (position == 0) {
            return ProofPullRequest.Cursor.START;
        }
        ByteWriter input =
                new ByteWriter().writeBytes(room.getEvent(position - 1).getId().toBytes());
        request.headWords().forEach(input::writeLong);
        IntStream.of(headPositions).forEach(input::writeInt);
        return new ProofPullRequest.Cursor(position, ByteReader.getLong(Sha256.hash(input.toByteArray()), 0));
    }
}
