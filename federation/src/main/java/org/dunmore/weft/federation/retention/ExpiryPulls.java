package org.dunmore.weft.federation.retention;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.EventSet;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedExpiry.ChainEnd;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.PullTopic;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.Pull;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.dunmore.weft.federation.wire.Message.PullSubject;
import org.jspecify.annotations.Nullable;

/**
 * Asks members before a join which messages have expired there (docs/reference/retention.md). An answer hides a message only if
 * its timestamp is a lifetime old too, so neither a hostile member nor a wrong clock alone hides one early. It erases nothing.
 */
public final class ExpiryPulls implements PullTopic {
    private static final int MAX_SOURCE_COUNT = 3;
    private static final int MAX_TIP_COUNT = 256;
    private static final int MAX_ORIGIN_COUNT = 8192;
    private static final long JOIN_TIMEOUT_MILLIS = 10_000;
    private static final long ANSWER_TIMEOUT_MILLIS = 300_000;

    /** Covers a walk of the causal past, and a scan of 4,096 rows. */
    private static final long REQUEST_COST = 5000;

    private final NodeContext context;
    private final Pulls pulls;
    private final Function<Room, RoomView> views;
    private final RetentionEnforcer enforcer;
    private final Map<RoomId, Request> requests = new HashMap<>();

    /** {@code completion} completes at the first answer. */
    private record Request(List<EventId> tipIds, long wallMillis, CompletableFuture<Void> completion) {}

    public ExpiryPulls(NodeContext context, Pulls pulls, Function<Room, RoomView> views, RetentionEnforcer enforcer) {
        this.context = context;
        this.pulls = pulls;
        this.views = views;
        this.enforcer = enforcer;
    }

    /** Completes at the first answer of a member among {@code connections}, after a timeout, or at once if none is needed. */
    public CompletableFuture<Void> fetchExpiry(RoomId roomId, List<Connection> connections) {
        Room room = context.rooms().findRoom(roomId);
        if (room == null || !needsExpiry(room)) {
            return CompletableFuture.completedFuture(null);
        }
        Request running = requests.get(roomId);
        if (running != null && !running.completion.isDone()) {
            return running.completion;
        }
        List<PullTarget> sources = connections.stream()
                .filter(connection -> connection.hasFeature(Pull.EXPIRY_FEATURE))
                .map(connection -> new PullTarget(roomId, connection.getPeer().getName()))
                .filter(source -> room.getServers().isJoined(source.serverName()))
                .limit(MAX_SOURCE_COUNT)
                .toList();
        if (sources.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Request request = new Request(
                room.getTipIds().stream().limit(MAX_TIP_COUNT).toList(),
                context.scheduler().getWallMillis(),
                new CompletableFuture<>());
        requests.put(roomId, request);
        sources.forEach(source -> pulls.requestPull(PullSubject.EXPIRY, source));
        long nowMillis = context.scheduler().getNow();
        context.scheduler().scheduleAction(nowMillis + JOIN_TIMEOUT_MILLIS, () -> request.completion.complete(null));
        context.scheduler().scheduleAction(nowMillis + ANSWER_TIMEOUT_MILLIS, () -> {
            if (requests.remove(roomId, request)) {
                sources.forEach(source -> pulls.cancelDeliveries(PullSubject.EXPIRY, source));
            }
        });
        return request.completion;
    }

    @Override
    public Collection<PullTarget> listTargets() {
        return List.of();
    }

    @Override
    public long estimateCost(PullStep step, int payloadBytes) {
        return step == PullStep.REQUEST ? REQUEST_COST : 0;
    }

    @Override
    public boolean handleNotice(PullTarget source, ByteReader notice) {
        return false;
    }

    @Override
    public byte @Nullable [] createRequest(PullTarget source) {
        Request request = requests.get(source.roomId());
        return request == null
                ? null
                : new ByteWriter().writeList(request.tipIds, EventId::write).toByteArray();
    }

    /** Names only ancestors of the requester's tips, so a server without the history learns nothing. */
    @Override
    public byte[] answerRequest(PullTarget requester, ByteReader request) {
        List<EventId> tipIds = request.readList(MAX_TIP_COUNT, "tip count", EventId::read);
        return encodeExpiry(context.rooms().findRoom(requester.roomId()), tipIds);
    }

    /** Returns the last expired sequence of each origin of {@code room}, among the ancestors of {@code tipIds}. */
    public byte[] encodeExpiry(@Nullable Room room, List<EventId> tipIds) {
        Map<ServerKey, Integer> sequences = new LinkedHashMap<>();
        if (room != null && enforcer.getLifetimeMillis(room) > 0) {
            EventSet past = computeCausalPast(room, tipIds);
            views.apply(room).getExpiredEvents().computeChainEnds(room, 0).forEach((key, end) -> {
                Origin origin = room.getChains().findOrigin(key);
                int sequence = origin == null ? 0 : Math.min(past.findMaxSequence(origin), end.sequence());
                if (sequence > 0 && sequences.size() < MAX_ORIGIN_COUNT) {
                    sequences.put(key, sequence);
                }
            });
        }
        ByteWriter answer = new ByteWriter().writeVarint(sequences.size());
        sequences.forEach((key, sequence) -> {
            key.write(answer);
            answer.writeVarint(sequence);
        });
        return answer.toByteArray();
    }

    @Override
    public boolean applyAnswer(PullTarget source, ByteReader answer) {
        List<Map.Entry<ServerKey, Integer>> sequences = readSequences(answer);
        Request request = requests.get(source.roomId());
        Room room = context.rooms().findRoom(source.roomId());
        if (request == null || room == null || !room.getServers().isJoined(source.serverName())) {
            return false;
        }
        hideMessages(room, sequences, request.tipIds, request.wallMillis);
        request.completion.complete(null);
        return false;
    }

    /** Applies the result of {@link #encodeExpiry} from a bundle whose packs this server has just imported for a join. */
    public void applyBundleExpiry(Room room, String writerName, byte[] expiry) {
        if (room.getServers().isJoined(writerName) && needsExpiry(room)) {
            try {
                hideMessages(
                        room,
                        readSequences(new ByteReader(expiry)),
                        room.getTipIds(),
                        context.scheduler().getWallMillis());
            } catch (MalformedDataException _) {
                // The import stored the record without reading it.
            }
        }
    }

    private boolean needsExpiry(Room room) {
        return enforcer.getLifetimeMillis(room) > 0
                && (!room.getServers().isJoined(context.getServerName()) || room.awaitsOwnEvents());
    }

    private static List<Map.Entry<ServerKey, Integer>> readSequences(ByteReader answer) {
        return answer.readList(MAX_ORIGIN_COUNT, "origin count", in -> Map.entry(ServerKey.read(in), in.readVarint()));
    }

    private void hideMessages(
            Room room, List<Map.Entry<ServerKey, Integer>> sequences, List<EventId> tipIds, long wallMillis) {
        long lifetimeMillis = enforcer.getLifetimeMillis(room);
        EventSet past = computeCausalPast(room, tipIds);
        Map<ServerKey, ChainEnd> chainEnds = new LinkedHashMap<>();
        for (Map.Entry<ServerKey, Integer> entry : sequences) {
            Origin origin = room.getChains().findOrigin(entry.getKey());
            if (origin != null && lifetimeMillis > 0) {
                chainEnds.put(
                        entry.getKey(),
                        new ChainEnd(
                                Math.min(entry.getValue(), past.findMaxSequence(origin)), wallMillis - lifetimeMillis));
            }
        }
        if (!chainEnds.isEmpty()) {
            enforcer.addExpiredChains(room, chainEnds);
        }
    }

    private static EventSet computeCausalPast(Room room, List<EventId> tipIds) {
        return EventSet.computeCausalPast(
                room,
                tipIds.stream()
                        .mapToInt(room::findPosition)
                        .filter(position -> position >= 0)
                        .toArray());
    }
}
