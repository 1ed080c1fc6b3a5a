package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After random partitions, bundles and restores, a redacted text is erased on all servers unless its moderator was concurrently demoted. */
class QuarantinePropertyTest {
    private static final int CREATOR = 0;
    private static final int MODERATOR = 1;
    private static final int ADMINISTRATOR = 2;
    private static final int AUTHOR = 3;
    private static final int SERVER_COUNT = 5;
    private static final int PARTITION_COUNT = 4;
    private static final int PARTITION_MILLIS = Integer.getInteger("weft.partition.millis", 100_000);
    private static final int QUARANTINE_MILLIS = 600_000;
    private static final int SETTLE_MILLIS = QUARANTINE_MILLIS + 180_000;

    private Fixture fixture;

    static IntStream getSeeds() {
        return IntStream.range(0, Integer.getInteger("weft.erasure.seeds", 24));
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void erasesExactlyIfNoDemotionIsConcurrent(int seed) {
        Random random = new Random(seed * 7919L);
        boolean isDemoted = seed % 2 == 0;
        fixture = Fixture.createFixture(
                new Simulation(seed, SERVER_COUNT).setErasureQuarantine(Duration.ofMillis(QUARANTINE_MILLIS)),
                SERVER_COUNT);
        setModeratorLevel(CREATOR, 50);
        EventId target = fixture.sendMessage(AUTHOR);
        fixture.awaitConvergence(IntStream.range(0, SERVER_COUNT).toArray());

        IntStream.range(0, SERVER_COUNT).forEach(fixture::splitNetwork);
        if (isDemoted) {
            setModeratorLevel(random.nextBoolean() ? CREATOR : ADMINISTRATOR, 0);
        }
        if (seed / 2 % 3 == 1) {
            fixture.setMembership(AUTHOR, AUTHOR, "leave");
        } else if (seed / 2 % 3 == 2) {
            fixture.setMembership(MODERATOR, AUTHOR, "ban");
        }
        fixture.redactEvent(MODERATOR, target);
        for (int index = 0; index < PARTITION_COUNT; index++) {
            fixture.getNetwork().healNetwork();
            int sideMask = random.nextInt(1, (1 << SERVER_COUNT) - 1);
            fixture.splitNetwork(IntStream.range(0, SERVER_COUNT)
                    .filter(server -> (sideMask >> server & 1) == 1)
                    .toArray());
            if (random.nextInt(3) == 0) {
                int writerIndex = random.nextInt(SERVER_COUNT);
                int recipientIndex = (writerIndex + random.nextInt(1, SERVER_COUNT)) % SERVER_COUNT;
                List<byte[]> chunks = BundleTransport.exportBundle(fixture, writerIndex, recipientIndex, false);
                BundleTransport.importBundle(
                        fixture,
                        recipientIndex,
                        chunks.subList(0, random.nextInt(chunks.size() / 2, chunks.size() + 1)));
            }
            SimulatedServer.Snapshot snapshot = fixture.getServer(AUTHOR).takeSnapshot();
            fixture.simulation().runFor(PARTITION_MILLIS);
            if (random.nextInt(6) == 0) {
                fixture.restartServer(AUTHOR, server -> server.restoreBackup(snapshot));
            }
            if (random.nextInt(3) == 0) {
                fixture.restartServer(random.nextInt(SERVER_COUNT), _ -> {});
            }
        }
        fixture.getNetwork().healNetwork();
        fixture.simulation().runFor(SETTLE_MILLIS);

        long erasedCount = IntStream.range(0, SERVER_COUNT)
                .filter(server -> fixture.isErased(server, target))
                .count();
        assertThat(erasedCount).as("erasedCount for seed %d", seed).isEqualTo(isDemoted ? 0 : SERVER_COUNT);
    }

    private void setModeratorLevel(int senderIndex, int level) {
        fixture.simulation()
                .awaitResult(fixture.getUser(senderIndex)
                        .setPowerLevels(
                                fixture.roomId(),
                                Map.of(fixture.getUser(ADMINISTRATOR), 100, fixture.getUser(MODERATOR), level)));
    }
}
