package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.catchup.ChainVector;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.ChainLength;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.HoldersQuery;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.RangeAction;
import org.dunmore.weft.federation.wire.Message.RangeEnd;
import org.dunmore.weft.federation.wire.Message.RangeRequest;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.dunmore.weft.federation.wire.Message.Response;
import org.dunmore.weft.federation.wire.Message.ResumePoint;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.dunmore.weft.federation.wire.Message.Unsubscribe;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages that decode, with real IDs in senseless combinations. An exception in any node fails the simulation. */
class RandomMessageTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void honestServersSurviveRandomMessages(long seed) {
        AttackFixture fixture = new AttackFixture(seed, 4, List.of(new Attacker(1, RandomMessages::new, 1)));
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(30_000)).isLessThan(15_000);
        fixture.stopAttacksAndConverge();
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void honestServersSurviveRandomRanges(long seed) {
        AttackFixture fixture = new AttackFixture(seed, 4, List.of(new Attacker(1, RandomRanges::new, 1)));
        fixture.startAttacks();

        assertThat(fixture.measureDelivery(30_000)).isLessThan(15_000);
        fixture.stopAttacksAndConverge();
        assertThat(fixture.getThrottledHonestPeers()).isEmpty();
    }

    /** Opens a stream before its requests, because those for another stream ID are ignored. */
    private record RandomRanges(AttackContext context) implements Attack {
        @Override
        public void attackPeer(PeerConnection peer) {
            RandomMessages values = new RandomMessages(context);
            RoomId roomId = context.room.getId();
            int streamId = 1_000_000 + context.random.nextInt(1000);
            peer.sendMessage(new Subscribe(roomId, streamId, true, "", List.of(), null, values.drawNumber()));
            for (int count = 0; count < 8; count++) {
                peer.sendMessage(new RangeRequest(
                        roomId,
                        streamId,
                        values.pickElement(List.of(RangeAction.values())),
                        Math.min(values.drawNumber(), RangeRequest.MAX_EVENTS),
                        values.drawList(values::drawChainLength),
                        values.drawList(values::drawChainLength)));
            }
            peer.sendMessage(new RangeEnd(
                    peer.getStreamId(context.room),
                    context.random.nextInt(50) == 0,
                    values.drawNumber(),
                    values.drawNumber(),
                    values.drawList(values::drawChainLength)));
        }
    }

    /** Avoids what closes the connection, so that most messages are handled. */
    private record RandomMessages(AttackContext context) implements Attack {
        private static final List<String> CONTENTS = List.of(
                "{}",
                "[]",
                "{\"membership\":\"invite\"}",
                "{\"membership\":\"join\"}",
                "{\"membership\":{}}",
                "{\"users\":{\"\":1e99}}",
                "{\"redacts\":7}");

        @Override
        public void attackPeer(PeerConnection peer) {
            for (int count = 0; count < 8; count++) {
                peer.sendMessage(drawMessage(peer));
            }
            if (peer.isSubscribed(context.room) && context.random.nextInt(20) == 0) {
                peer.sendPack(context.room, drawPack(), drawNumber());
            }
            if (context.random.nextInt(100) == 0) {
                peer.sendMessage(new Message.DirectPack(context.room.getId(), drawPack()));
            }
        }

        private Message drawMessage(PeerConnection peer) {
            RandomGenerator random = context.random;
            RoomId roomId = random.nextInt(10) == 0 ? new RoomId(drawId()) : context.room.getId();
            return switch (random.nextInt(15)) {
                case 0 -> new Link(roomId, pickElement(List.of(LinkMode.values())));
                case 1 -> new Announce(roomId, drawList(this::drawId));
                case 2 -> new Presence(roomId, drawList(random::nextInt));
                case 3 -> new Unsubscribe(roomId);
                case 4 -> new Heads(roomId, drawList(this::drawHead));
                case 5 -> new UnknownRoom(roomId);
                case 6 -> new Offer(roomId, drawId());
                case 7 -> new Receipt(roomId, drawId(), random.nextBoolean(), List.of(drawId()));
                case 8 -> new HoldersQuery(roomId, drawNumber(), drawId(), random.nextInt(10_001), 0);
                case 9 -> new Response(drawNumber(), new byte[random.nextInt(3)]);
                case 10 ->
                    new Invite(
                            roomId,
                            drawId(),
                            List.of(AttackContext.createBody(
                                    context.userId,
                                    EventTypes.MEMBER,
                                    "@u0:" + peer.serverName,
                                    pickElement(CONTENTS.subList(2, 5)))));
                case 12 -> new Message.RemovalHint(roomId, "s" + random.nextInt(6) + ".weft.test");
                case 13 -> new Message.Credit(roomId, 1_000_000 + random.nextInt(1000), drawNumber());
                case 11 ->
                    new StreamStatus(
                            peer.getStreamId(context.room),
                            pickElement(List.of(Status.values()).subList(1, 4)));
                default ->
                    new Subscribe(
                            roomId,
                            1_000_000 + random.nextInt(1000),
                            random.nextBoolean(),
                            drawUserId(),
                            drawList(this::drawHead),
                            random.nextBoolean()
                                    ? null
                                    : new ResumePoint(random.nextInt(3), random.nextInt(3), Sha256.hash(new byte[0])),
                            drawNumber());
            };
        }

        private byte[] drawPack() {
            String type = pickElement(List.of(
                    EventTypes.MEMBER,
                    EventTypes.CREATE,
                    EventTypes.POWER_LEVELS,
                    EventTypes.REDACTION,
                    EventTypes.SEAL));
            Event previous = context.room.rebuildEvent(context.room.getEvent(
                    context.getOwnOrigin().getLatestBranch().getHeadPosition()));
            return context.encodeChain(List.of(context.createSuccessor(
                    previous,
                    drawList(() -> drawEvent().getId()).stream().distinct().toList(),
                    AttackContext.createBody(
                            context.userId,
                            type,
                            context.random.nextInt(4) == 0 ? null : drawUserId(),
                            pickElement(CONTENTS)))));
        }

        private Head drawHead() {
            return new Head(
                    context.room.getOrigin(drawEvent()).getCertificate().key(),
                    drawNumber(),
                    drawId(),
                    context.random.nextInt(8) > 0);
        }

        private ChainLength drawChainLength() {
            return new ChainLength(ChainVector.getKeyPrefix(context.room.getOrigin(drawEvent())), drawNumber());
        }

        private StoredEvent drawEvent() {
            return context.room.getEvent(context.random.nextInt(context.room.getLength()));
        }

        private EventId drawId() {
            return pickElement(List.of(drawEvent().getId(), drawEvent().getId(), context.drawEventId(), EventId.ZERO));
        }

        private String drawUserId() {
            return pickElement(List.of(
                    "",
                    "@",
                    ":",
                    "@x",
                    "user:",
                    context.userId,
                    drawEvent().getBody().sender()));
        }

        private int drawNumber() {
            return pickElement(List.of(0, 1, context.random.nextInt(100), Integer.MAX_VALUE));
        }

        private <T> List<T> drawList(Supplier<T> elementSupplier) {
            return Stream.generate(elementSupplier)
                    .limit(context.random.nextInt(5))
                    .toList();
        }

        private <T> T pickElement(List<T> elements) {
            return elements.get(context.random.nextInt(elements.size()));
        }
    }
}
