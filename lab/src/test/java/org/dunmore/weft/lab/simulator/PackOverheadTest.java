package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.PackBuilder;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.DensePacks;
import org.dunmore.weft.federation.wire.LivePackCodec;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.junit.jupiter.api.Test;

/** A site in which every server writes sends a gap over a slow link to a site of four. */
class PackOverheadTest {
    private static final int WRITER_COUNT = 24;
    private static final int READER_COUNT = 4;

    private final Simulation simulation = new Simulation(1, WRITER_COUNT + READER_COUNT);
    private final Fixture fixture;

    /** The first chunk of each pack that crosses the link and is no live pack. */
    private final List<PackChunk> firstChunks = new ArrayList<>();

    private UnaryOperator<Message> rewriter = UnaryOperator.identity();

    PackOverheadTest() {
        List<SimulatedServer> servers = simulation.getServers();
        servers.forEach(server -> server.setSite(server.getIndex() < WRITER_COUNT ? "hub" : "town"));
        simulation
                .getNetwork()
                .addLink(
                        simulation.selectServers(
                                IntStream.range(0, WRITER_COUNT).toArray()),
                        simulation.selectServers(listReaders()),
                        256_000,
                        600,
                        0);
        servers.forEach(server -> Fixture.rewriteMessages(server, message -> rewriter.apply(message)));
        fixture = Fixture.createFixture(simulation, servers.size());
        simulation.runFor(30_000);
        simulation.addFrameListener((source, target, frame) -> {
            if (source.getIndex() < WRITER_COUNT
                    && target.getIndex() >= WRITER_COUNT
                    && MessageCodec.decode(frame) instanceof PackChunk chunk
                    && chunk.offset() == 0
                    && !LivePackCodec.isLivePack(chunk.bytes())) {
                firstChunks.add(chunk);
            }
        });
    }

    @Test
    void gapOfManyOriginsCrossesInFewAbbreviatedPacks() {
        healGap(1440);
        assertThat(firstChunks).hasSizeBetween(1, 2).allMatch(chunk -> AbbreviatedPacks.hasPrefixes(chunk.bytes()));
    }

    @Test
    void receiverOfAnEarlierReleaseGetsWholeIds() {
        rewriter = message -> message instanceof Message.Hello hello
                ? new Message.Hello(
                        hello.features().stream()
                                .filter(name -> !name.equals(AbbreviatedPacks.FEATURE))
                                .toList(),
                        hello.siteName(),
                        hello.run(),
                        hello.release())
                : message;
        healGap(240);
        assertThat(firstChunks).isNotEmpty().noneMatch(chunk -> AbbreviatedPacks.hasPrefixes(chunk.bytes()));
    }

    @Test
    void prefixOfAnotherEventCausesARepetitionWithWholeIdsAndNoSuspension() {
        Room room = fixture.getRoom(0);
        byte[] citedPrefix = getPrefix(room.getTipIds().getFirst());
        byte[] otherPrefix = getPrefix(room.getEvent(1).getId());
        rewriter = message -> {
            if (message instanceof PackChunk chunk
                    && !LivePackCodec.isLivePack(chunk.bytes())
                    && AbbreviatedPacks.hasPrefixes(chunk.bytes())) {
                IntStream.range(0, chunk.bytes().length - citedPrefix.length)
                        .filter(offset -> Arrays.equals(
                                chunk.bytes(), offset, offset + citedPrefix.length, citedPrefix, 0, citedPrefix.length))
                        .forEach(offset -> System.arraycopy(otherPrefix, 0, chunk.bytes(), offset, otherPrefix.length));
            }
            return message;
        };
        healGap(240);
        assertThat(firstChunks)
                .map(chunk -> AbbreviatedPacks.hasPrefixes(chunk.bytes()))
                .startsWith(true)
                .endsWith(false);
        assertThat(simulation.getServers())
                .allMatch(server -> server.getNode().getSuspensions().isEmpty());
    }

    @Test
    void abbreviationSavesMostOfAnIdAndAKeyForEachOriginAndIsUndoneExactly() {
        Pack pack = buildPack(240);
        byte[] ordinary = PackCodec.encode(pack);
        for (byte[] form : List.of(ordinary, DensePacks.compactPack(ordinary))) {
            byte[] abbreviated = AbbreviatedPacks.abbreviatePack(form, pack);
            assertThat(form.length - abbreviated.length).isGreaterThanOrEqualTo(55 * WRITER_COUNT);
            assertThat(PackCodec.encode(AbbreviatedPacks.decodePack(abbreviated, fixture.getRoom(1))))
                    .isEqualTo(ordinary);
        }
    }

    @Test
    void mutatedPackIsRefusedOrDecoded() {
        Pack pack = buildPack(WRITER_COUNT);
        byte[] original = AbbreviatedPacks.abbreviatePack(PackCodec.encode(pack), pack);
        Random random = new Random(1);
        int refusedCount = 0;
        for (int index = 0; index < 10_000; index++) {
            byte[] bytes = Arrays.copyOf(original, index % 7 == 0 ? random.nextInt(original.length) : original.length);
            random.ints(bytes.length == 0 ? 0 : 2, 0, Math.clamp(bytes.length, 1, 300))
                    .forEach(offset -> bytes[offset] = (byte) random.nextInt());
            try {
                var _ = AbbreviatedPacks.citesMissingEvent(bytes, fixture.getRoom(1));
                assertThat(AbbreviatedPacks.decodePack(bytes, fixture.getRoom(1))
                                .entries())
                        .isNotEmpty();
            } catch (MalformedDataException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1000, 9900);
    }

    private Pack buildPack(int eventCount) {
        Room room = fixture.getRoom(0);
        int startPosition = room.getLength();
        sendInTurns(eventCount);
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
        return PackBuilder.buildPack(room, startPosition, room.getLength(), eventCount, _ -> false)
                .pack();
    }

    private void healGap(int eventCount) {
        fixture.splitNetwork(listReaders());
        simulation.runFor(60_000);
        sendInTurns(eventCount);
        simulation.runFor(5000);
        fixture.getNetwork().healNetwork();
        simulation.awaitConvergence(fixture.roomId(), simulation.getServers());
    }

    private void sendInTurns(int eventCount) {
        int runLength = Math.ceilDiv(eventCount, 10 * WRITER_COUNT);
        IntStream.range(0, eventCount / runLength).forEach(run -> fixture.sendMessages(run % WRITER_COUNT, runLength));
    }

    private static int[] listReaders() {
        return IntStream.range(WRITER_COUNT, WRITER_COUNT + READER_COUNT).toArray();
    }

    private static byte[] getPrefix(EventId id) {
        return Arrays.copyOf(id.toBytes(), EventId.PREFIX_BITS / Byte.SIZE);
    }
}
