package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.federation.wire.DensePacks;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Server 0 is behind a slow link. Servers 1 and 2 share a local network. */
class DensePackTest {
    @Test
    void densePacksResumeOverShortContactsAndAreRelayedAsOrdinaryOnes() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1, 2), 64_000, 600, 0);
        Fixture fixture = Fixture.createFixture(simulation, 3);
        fixture.splitNetwork(0);
        EventId lastEventId = sendWords(fixture, 10_000);
        List<PackChunk> distantChunks = new ArrayList<>();
        List<PackChunk> localChunks = new ArrayList<>();
        Map<List<Integer>, Integer> firstOffsetsByStream = new HashMap<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (MessageCodec.decode(frame) instanceof PackChunk chunk) {
                (source.getIndex() == 0 ? distantChunks : localChunks).add(chunk);
                if (source.getIndex() == 0) {
                    firstOffsetsByStream.putIfAbsent(List.of(target.getIndex(), chunk.streamId()), chunk.offset());
                }
            }
        });

        for (int contactCount = 0; !fixture.hasEvent(1, lastEventId); contactCount++) {
            assertThat(contactCount).isLessThan(30);
            simulation.runFor(60_000);
            fixture.getNetwork().healNetwork();
            simulation.runFor(25_000);
            fixture.splitNetwork(0);
        }

        assertThat(firstOffsetsByStream.values()).anyMatch(offset -> offset > 0);
        assertThat(distantChunks)
                .filteredOn(chunk -> chunk.offset() == 0 && chunk.packLength() > PackChunk.MAX_BYTES)
                .isNotEmpty()
                .allMatch(chunk -> DensePacks.isDense(chunk.bytes()));
        assertThat(localChunks)
                .filteredOn(chunk -> chunk.offset() == 0)
                .isNotEmpty()
                .noneMatch(chunk -> DensePacks.isDense(chunk.bytes()));
        fixture.awaitEvent(2, lastEventId);
    }

    @Test
    void eachOfSeveralGapsOnOneConnectionGetsAModel() {
        Simulation simulation = new Simulation(2, 2);
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), 256_000, 600, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        List<PackChunk> modeledChunks = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof PackChunk chunk
                    && chunk.offset() == 0
                    && DensePacks.isModeled(chunk.bytes())) {
                modeledChunks.add(chunk);
            }
        });

        for (int gap = 0; gap < 4; gap++) {
            modeledChunks.clear();
            fixture.awaitEvent(1, sendWords(fixture, 8000));
            assertThat(modeledChunks).hasSizeGreaterThan(1);
        }
    }

    @ParameterizedTest
    @CsvSource({"1000000, true", "500000000, false"})
    void shortPathCarriesDensePacksOnlyIfItIsFull(long bitsPerSecond, boolean expectsDensePacks) {
        Simulation simulation = new Simulation(3, 2);
        simulation.getServer(0).setSite("a");
        simulation.getServer(1).setSite("b");
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1), bitsPerSecond, 8, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        List<Boolean> denseFlags = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof PackChunk chunk
                    && chunk.offset() == 0
                    && chunk.packLength() > PackChunk.MAX_BYTES) {
                denseFlags.add(DensePacks.isDense(chunk.bytes()));
            }
        });

        fixture.awaitEvent(1, sendWords(fixture, 8000));

        assertThat(denseFlags.subList(1, denseFlags.size())).containsOnly(expectsDensePacks);
    }

    private static EventId sendWords(Fixture fixture, int messageCount) {
        Random random = new Random(1);
        List<String> words = random.ints(3000, 0, 1 << 20)
                .mapToObj(value -> Integer.toString(value, 36))
                .toList();
        SimulatedUser user = fixture.getUser(0);
        List<EventBody> bodies = Stream.generate(() -> random.ints(30, 0, words.size())
                        .mapToObj(words::get)
                        .collect(Collectors.joining(" ", "{\"msgtype\":\"m.text\",\"body\":\"", "\"}")))
                .limit(messageCount)
                .map(content -> user.createBody(EventTypes.MESSAGE, null, content))
                .toList();
        return fixture.simulation().awaitResult(user.sendEvents(fixture.roomId(), bodies));
    }
}
