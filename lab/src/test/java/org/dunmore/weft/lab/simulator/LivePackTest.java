package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.wire.CiphertextCodec;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.lab.load.MegolmContent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LivePackTest {
    private static final int FIRST_PREFIX_OFFSET = 3;

    /** Of a body of 80 bytes. */
    private static final int CIPHERTEXT_BYTES = 286;

    private final Simulation simulation = new Simulation(1, 2);
    private final List<byte[]> livePacks = new ArrayList<>();
    private final List<String> ciphertextSamples = new ArrayList<>();
    private final Random contentRandom = new Random(1);
    private final RoomId roomId;
    private int subscribeCount;

    /** Replaces the first ID prefix of the next live pack that server 1 receives. */
    private byte[] replacementPrefix = {};

    /** Whether server 0 receives the messages of server 1 as release 0.5.0 writes them. */
    private boolean imitatesEarlierRelease;

    LivePackTest() {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 2_000_000, 600, 0);
        filterReceivedMessages(0, message -> imitatesEarlierRelease ? convertToEarlierRelease(message) : message);
        filterReceivedMessages(1, this::recordLivePack);
        simulation.startServers();
        roomId = simulation.createRoom(simulation.getServers());
        simulation.runFor(10_000);
        livePacks.clear();
        simulation.addFrameListener(
                (_, _, frame) -> subscribeCount += MessageCodec.decode(frame) instanceof Message.Subscribe ? 1 : 0);
    }

    @Test
    void messageIsShorterThanItsSignatureAndText() {
        String text = "The second water truck has left the port and should reach the northern camp before dark.";
        sendEvent("m.room.message", "{\"msgtype\":\"m.text\",\"body\":\"" + text + "\",\"m.mentions\":{}}");
        assertThat(livePacks).singleElement().satisfies(pack -> assertThat(pack).hasSizeLessThan(64 + text.length()));
    }

    @Test
    void messagesWithinAQuarterOfTheRoundTripShareAPack() {
        for (int index = 0; index < 3; index++) {
            simulation.awaitResult(simulation.getUser(0).sendMessage(roomId));
            simulation.runFor(30);
        }
        simulation.awaitConvergence(roomId, simulation.getServers());
        assertThat(livePacks).map(PackCodec::readEventCount).containsExactly(3);
    }

    @Test
    void eventsOfEveryShapeArriveWithoutResynchronization() {
        sendVariedEvents();
        assertThat(livePacks).hasSize(5);
        assertThat(subscribeCount).isZero();
    }

    @Test
    void prefixOfAnotherEventCausesResynchronizationAndNoSuspension() {
        replacementPrefix = getPrefixOfOldEvent();
        sendEvent("m.room.message", "{}");
        assertThat(subscribeCount).isOne();
        assertThat(simulation.getServer(1).getNode().getSuspensions()).isEmpty();
    }

    @Test
    void smallGapArrivesAsALivePack() {
        healGap(10);
        assertThat(livePacks).map(PackCodec::readEventCount).containsExactly(10);
    }

    @Test
    void prefixOfAnotherEventInAGapCausesOneRepetitionInColumnsAndNoSuspension() {
        replacementPrefix = getPrefixOfOldEvent();
        healGap(10);
        assertThat(livePacks).hasSize(1);
        assertThat(simulation.getServer(1).getNode().getSuspensions()).isEmpty();
    }

    @Test
    void subscriberOfAnEarlierReleaseReceivesItsGapInColumns() {
        imitatesEarlierRelease = true;
        healGap(10);
        assertThat(livePacks).isEmpty();
    }

    @Test
    void encryptedMessageTakesItsKeysFromItsSendersLastOne() {
        SimulatedUser otherUser = simulation.getServer(0).getUser("other");
        simulation.awaitResult(otherUser.joinRoom(roomId));
        sendEncrypted(simulation.getUser(0), 1);
        sendEncrypted(otherUser, 1);
        sendEncrypted(simulation.getUser(0), 1);
        assertThat(livePacks.getLast()).hasSizeLessThanOrEqualTo(CIPHERTEXT_BYTES + Ed25519.SIGNATURE_BYTES + 32);
        assertThat(subscribeCount).isZero();
    }

    @Test
    void baseThatOnlyTheReceiverHasErasedCausesResynchronizationAndNoSuspension() {
        sendEncrypted(simulation.getUser(0), 1);
        Room room = simulation.getServer(1).getRoom(roomId);
        room.eraseContent(room.getLength() - 1, null);
        sendEncrypted(simulation.getUser(0), 1);
        assertThat(subscribeCount).isOne();
        assertThat(simulation.getServer(1).getNode().getSuspensions()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 20", "false, 2000", "true, 1", "true, 20", "true, 2000"})
    void encryptedEventsAreBinaryUnlessTheReceiverIsOfAnEarlierRelease(boolean isEarlierRelease, int eventCount) {
        imitatesEarlierRelease = isEarlierRelease;
        // The new connection has a new Hello.
        healGap(1);
        List<Boolean> binaryFlags = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.PackChunk chunk && chunk.offset() == 0) {
                binaryFlags.add(hasBinaryCiphertext(chunk.bytes()));
            }
        });
        sendEncrypted(simulation.getUser(0), eventCount);
        assertThat(binaryFlags).isNotEmpty().containsOnly(!isEarlierRelease);
    }

    @Test
    void mutatedPackIsRefusedOrIsAValidColumnarPack() {
        sendVariedEvents();
        sendEncrypted(simulation.getUser(0), 1);
        sendEncrypted(simulation.getUser(0), 3);
        Room room = simulation.getServer(1).getRoom(roomId);
        Random random = new Random(1);
        int refusedCount = 0;
        for (int index = 0; index < 20_000; index++) {
            byte[] original = livePacks.get(index % livePacks.size());
            byte[] bytes =
                    Arrays.copyOf(original, index % 7 == 0 ? 1 + random.nextInt(original.length + 4) : original.length);
            random.ints(1 + random.nextInt(3), 0, bytes.length)
                    .forEach(offset -> bytes[offset] = (byte) random.nextInt());
            Pack pack;
            try {
                pack = LivePackCodec.decode(bytes, room);
            } catch (MalformedDataException e) {
                refusedCount++;
                continue;
            }
            byte[] columnar = PackCodec.encode(pack);
            assertThat(PackCodec.encode(PackCodec.decode(columnar))).isEqualTo(columnar);
        }
        assertThat(refusedCount).isBetween(1000, 19_000);
    }

    private void filterReceivedMessages(int serverIndex, UnaryOperator<Message> filter) {
        simulation.getServer(serverIndex).setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public void onFrame(long connectionId, byte[] frame) {
                super.onFrame(connectionId, MessageCodec.encode(filter.apply(MessageCodec.decode(frame))));
            }

            @Override
            public long poll() {
                return delegate.poll();
            }

            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects();
            }
        });
    }

    private Message recordLivePack(Message message) {
        if (message instanceof Message.PackChunk chunk && LivePackCodec.isLivePack(chunk.bytes())) {
            livePacks.add(chunk.bytes());
            System.arraycopy(replacementPrefix, 0, chunk.bytes(), FIRST_PREFIX_OFFSET, replacementPrefix.length);
            replacementPrefix = new byte[0];
        }
        return message;
    }

    private static Message convertToEarlierRelease(Message message) {
        return switch (message) {
            case Message.Subscribe m ->
                new Message.Subscribe(
                        m.roomId(),
                        m.streamId(),
                        m.follow(),
                        m.joiningUser(),
                        m.heads(),
                        m.resumePoint(),
                        m.creditBytes());
            case Message.Hello hello ->
                new Message.Hello(
                        hello.features().stream()
                                .filter(name -> !name.equals(CiphertextCodec.FEATURE))
                                .toList(),
                        hello.siteName(),
                        hello.run(),
                        hello.release());
            default -> message;
        };
    }

    private byte[] getPrefixOfOldEvent() {
        return Arrays.copyOf(
                simulation.getServer(1).getRoom(roomId).getEvent(1).getId().toBytes(), EventId.PREFIX_BITS / Byte.SIZE);
    }

    private void healGap(int eventCount) {
        simulation.getNetwork().isolateServer(simulation.getServer(1));
        simulation.runFor(60_000);
        simulation.awaitResult(simulation.getUser(0).sendMessages(roomId, eventCount, 10));
        simulation.getNetwork().healNetwork();
        simulation.awaitConvergence(roomId, simulation.getServers());
    }

    private void sendEncrypted(SimulatedUser user, int eventCount) {
        List<EventBody> bodies = Stream.generate(() -> MegolmContent.createContent(
                        List.of("x".repeat(80)), 0, user.toString().length(), 0, contentRandom))
                .limit(eventCount)
                .map(content -> user.createBody(EventTypes.ENCRYPTED, null, content.toString()))
                .toList();
        bodies.forEach(body -> recordCiphertext(new String(body.content(), UTF_8)));
        simulation.awaitResult(user.sendEvents(roomId, bodies));
        simulation.awaitConvergence(roomId, simulation.getServers());
    }

    /** Records 12 bytes of a ciphertext for each offset at which the encoder's first group can start. */
    private void recordCiphertext(String content) {
        for (int offset = 100; offset < 104; offset++) {
            ciphertextSamples.add(
                    new String(Base64.getDecoder().decode(content.substring(offset, offset + 16)), ISO_8859_1));
        }
    }

    private boolean hasBinaryCiphertext(byte[] chunk) {
        return ciphertextSamples.stream().anyMatch(new String(chunk, ISO_8859_1)::contains);
    }

    private void sendVariedEvents() {
        sendEvent("m.room.message", "{\"body\":\"ሰላም ለዓለም\",\"msgtype\":\"m.text\"}");
        sendEvent("m.room.message", "{\"msgtype\":\"m.text\",\"body\":\"\"}");
        sendEvent(
                "org.example.type",
                "{\"m.relates_to\":{\"rel_type\":\"m.thread\"},\"displayname\":\"Zoé 0123456789\"}");
        SimulatedUser user = simulation.getUser(0);
        simulation.awaitResult(
                user.sendEvents(roomId, List.of(user.createBody("m.room.topic", "", "{\"topic\":\"water\"}"))));
        simulation.runFor(1000);
        simulation.awaitResult(simulation.getUser(1).sendMessage(roomId));
        simulation.runFor(1000);
        simulation.awaitResult(user.sendMessages(roomId, 3, 10));
        simulation.awaitConvergence(roomId, simulation.getServers());
    }

    private void sendEvent(String type, String content) {
        SimulatedUser user = simulation.getUser(0);
        EventId eventId =
                simulation.awaitResult(user.sendEvents(roomId, List.of(user.createBody(type, null, content))));
        simulation.runUntil(() -> simulation.getServer(1).hasEvent(roomId, eventId), 5000, () -> "event " + eventId);
    }
}
