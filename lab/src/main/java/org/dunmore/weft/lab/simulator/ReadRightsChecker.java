package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** Checks every pack that an honest server sends against the rights in docs/spec/protocol.md. */
final class ReadRightsChecker {
    private record StreamKey(SimulatedServer source, SimulatedServer subscriber, int streamId) {}

    private record ReaderKey(SimulatedServer subscriber, RoomId roomId) {}

    private record EventKey(ServerKey origin, int sequence, long timestamp) {}

    private static final class PartialPack {
        final ByteWriter bytes = new ByteWriter();

        /** What the subscriber could read at the first chunk for which it lacked the full right; null without such a chunk. */
        @Nullable
        Set<EventKey> permittedKeys;
    }

    private final Map<StreamKey, Message.Subscribe> subscriptions = new HashMap<>();
    private final PackExpander<StreamKey> expander = new PackExpander<>();
    private final Map<StreamKey, PartialPack> currentPacks = new HashMap<>();

    /** The packs of several chunks that any source has started. */
    private final Map<ReaderKey, Set<PartialPack>> resumablePacks = new HashMap<>();

    private final Map<ReaderKey, Set<List<EventId>>> announcements = new HashMap<>();

    void checkMessage(SimulatedServer source, SimulatedServer target, Message message) {
        switch (message) {
            case Message.Subscribe subscribe -> {
                subscriptions.put(new StreamKey(target, source, subscribe.streamId()), subscribe);
                currentPacks.remove(new StreamKey(target, source, subscribe.streamId()));
            }
            case Message.Announce announce ->
                announcements
                        .computeIfAbsent(new ReaderKey(source, announce.roomId()), _ -> new LinkedHashSet<>())
                        .add(announce.tips());
            case Message.StreamStatus status -> expander.endBacklog(new StreamKey(source, target, status.streamId()));
            case Message.PackChunk chunk -> checkChunk(new StreamKey(source, target, chunk.streamId()), chunk);
            case Message.DirectPack direct
            when source.isHonest() -> {
                Room room = source.getRoom(direct.roomId());
                if (!new RemovalRule(source, room, target.getName())
                        .findAdmittingServers(room.getCurrentState())
                        .contains(target.getName())) {
                    throw new AssertionError(source + " sent a direct pack to " + target + ", which may not read it");
                }
            }
            default -> {}
        }
    }

    private void checkChunk(StreamKey key, Message.PackChunk chunk) {
        Message.Subscribe subscribe = subscriptions.get(key);
        if (subscribe == null) {
            if (key.source.isHonest()) {
                throw new AssertionError("a pack was sent without a subscription: " + key);
            }
            return;
        }
        ReaderKey reader = new ReaderKey(key.subscriber, subscribe.roomId());
        Set<PartialPack> resumable = resumablePacks.computeIfAbsent(reader, _ -> new LinkedHashSet<>());
        PartialPack pack = chunk.offset() == 0 ? null : currentPacks.get(key);
        if (pack == null) {
            pack = new PartialPack();
            pack.bytes.writeBytes(findResumedBytes(resumable, subscribe.resumePoint(), chunk.offset()));
            currentPacks.put(key, pack);
            resumable.add(pack);
        }
        pack.bytes.writeBytes(chunk.bytes());
        if (key.source.isHonest() && pack.permittedKeys == null && !hasFullRight(key, subscribe)) {
            Room room = key.source.getRoom(subscribe.roomId());
            RemovalRule rule = new RemovalRule(key.source, room, key.subscriber.getName());
            IntStream positions = IntStream.concat(
                    IntStream.concat(rule.findEndsOfJoins(), rule.findReopeningJoins()),
                    rule.findLastEventOfDroppedJoin());
            pack.permittedKeys = collectKeys(room, rule.computeCausalPast(positions));
        }
        if (chunk.offset() + chunk.bytes().length == chunk.packLength()) {
            currentPacks.remove(key);
            byte[] bytes = pack.bytes.toByteArray();
            if (key.source.isHonest() && bytes.length == chunk.packLength()) {
                bytes = expander.expandPack(key, bytes, chunk);
            }
            if (pack.permittedKeys != null) {
                checkRestrictedPack(key.source, reader, bytes, pack.permittedKeys);
            }
            // The last chunks of a pack can be lost with their connection, so only a single chunk is never resumed.
            if (chunk.offset() == 0) {
                resumable.remove(pack);
            }
        }
    }

    private static byte[] findResumedBytes(
            Set<PartialPack> packs, Message.@Nullable ResumePoint resumePoint, int length) {
        return packs.stream()
                .filter(pack -> length > 0 && pack.bytes.size() >= length)
                .map(pack -> Arrays.copyOf(pack.bytes.toByteArray(), length))
                .filter(prefix -> resumePoint != null && Arrays.equals(Sha256.hash(prefix), resumePoint.digest()))
                .findAny()
                .orElse(new byte[0]);
    }

    /** An event outside {@code permittedKeys} must be in the past of a removal that the reader's announced tips lacked. */
    private void checkRestrictedPack(
            SimulatedServer source, ReaderKey reader, byte[] pack, Set<EventKey> permittedKeys) {
        Room room = source.getRoom(reader.roomId);
        Set<EventKey> forbiddenKeys = AbbreviatedPacks.decodePack(pack, room).entries().stream()
                .map(entry -> new EventKey(entry.origin(), entry.sequence(), entry.timestamp()))
                .filter(key -> !permittedKeys.contains(key))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        RemovalRule rule = new RemovalRule(source, room, reader.subscriber.getName());
        for (List<EventId> tips :
                List.copyOf(announcements.getOrDefault(reader, Set.of())).reversed()) {
            BitSet knownEvents = forbiddenKeys.isEmpty() ? null : rule.findCausalPast(tips);
            if (knownEvents != null) {
                forbiddenKeys.removeAll(
                        collectKeys(room, rule.computeCausalPast(rule.findUnknownRemovals(knownEvents))));
            }
        }
        if (!forbiddenKeys.isEmpty()) {
            throw new AssertionError(source + " sent "
                    + forbiddenKeys.iterator().next() + " to " + reader.subscriber + ", which may not read it");
        }
    }

    private static Set<EventKey> collectKeys(Room room, BitSet positions) {
        return positions.stream()
                .mapToObj(room::getEvent)
                .map(event -> new EventKey(
                        room.getOrigin(event).getCertificate().key(), event.getSequence(), event.getTimestamp()))
                .collect(Collectors.toSet());
    }

    private static boolean hasFullRight(StreamKey key, Message.Subscribe subscribe) {
        Room room = key.source.getRoom(subscribe.roomId());
        RoomState state = room.getCurrentState();
        RemovalRule rule = new RemovalRule(key.source, room, key.subscriber.getName());
        Set<String> admittingServers = rule.findAdmittingServers(state);
        Membership membership = state.getMembership(subscribe.joiningUser());
        return admittingServers.contains(key.subscriber.getName())
                || (admittingServers.contains(key.source.getName())
                        && RemovalRule.getServerName(subscribe.joiningUser()).equals(key.subscriber.getName())
                        && requireNonNull(Json.parseObject(
                                        room.getEvent(0).getBody().content()))
                                .path("m.federate")
                                .booleanValue(true)
                        && membership != Membership.BAN
                        && (rule.hasCountingInvite(state, subscribe.joiningUser())
                                || state.getJoinRule().equals("public")));
    }
}
