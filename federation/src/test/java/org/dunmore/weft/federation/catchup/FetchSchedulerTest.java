package org.dunmore.weft.federation.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FetchSchedulerTest {
    /** The plan of a gap's ranges divides by the result. */
    @Test
    void eventOfAPackWithLessThanAByteForEachCountsAsOneByte() {
        FetchScheduler scheduler = new FetchScheduler(new StoredBacklog());

        scheduler.setEventBytes(0);

        assertThat(scheduler.getEventBytes()).isOne();
    }
}
