package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.admission.ForkFloods;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Server 0 forks its chain by restores in splits, and server 1 is a member throughout. */
class ForkProbationTest {
    /** The judged times are {@code intervalMillis} apart. */
    @ParameterizedTest
    @CsvSource({"3600000, false", "60000, true"})
    void onlyFrequentForksAreAFlood(long intervalMillis, boolean isFlood) {
        Fixture fixture = Fixture.createFixture(2);
        ServerKey key = fixture.getServer(0).getIdentity().certificate().key();
        TimeSource time = new TimeSource() {
            @Override
            public long getMonotonicMillis() {
                return fixture.simulation().getNowMillis();
            }

            @Override
            public long getWallMillis() {
                return 0;
            }
        };
        ForkFloods floods =
                new ForkFloods(fixture.getRoom(1), new MemoryStore(), new Scheduler(time, new SplittableRandom(1)));
        for (int count = 1; count <= 36; count++) {
            fixture.simulation().runFor(3_600_000);
            fixture.forkByRestore();

            assertThat(floods.isFlooding(key, true, count * intervalMillis))
                    .as("a flood after %d forks", count)
                    .isEqualTo(isFlood && count >= 32);
        }
    }
}
