package org.dunmore.weft.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.dunmore.weft.lab.load.RunClock;
import org.dunmore.weft.lab.load.Tasks;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HostGroupTest {
    private static final List<Integer> INDEXES = List.of(0, 1, 2);

    private final List<HostGroup> groups = new ArrayList<>();
    private final List<RunClock> clocks = new ArrayList<>();

    @BeforeEach
    void connectHosts() throws IOException {
        // While a socket is bound to the port, Linux assigns it to no other process.
        try (Socket reservation = new Socket()) {
            reservation.setReuseAddress(true);
            reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            int port = reservation.getLocalPort();
            for (int index : INDEXES) {
                clocks.add(new RunClock());
                groups.add(new HostGroup(Collections.nCopies(3, "127.0.0.1"), index, port, clocks.get(index)));
                groups.get(index).connectToCoordinator();
            }
        }
    }

    @AfterEach
    void closeHosts() {
        groups.reversed().forEach(HostGroup::close);
    }

    @Test
    void everyHostReceivesEveryValueOfEachBarrier() {
        for (int round = 0; round < 20; round++) {
            String prefix = round + ":";
            assertThat(Tasks.mapItems(
                            INDEXES,
                            3,
                            index -> groups.get(index)
                                    .gatherElements(Collections.nCopies(index, prefix + index), String[].class)))
                    .containsOnly(List.of(prefix + 1, prefix + 2, prefix + 2));
        }
    }

    @Test
    void clocksAgreeWithinTheReportedError() {
        long beforeMicros = clocks.get(0).getMicros();
        long micros = clocks.get(2).getMicros();
        long errorMicros = groups.get(2).getClockErrorMicros() + 2;
        assertThat(micros).isBetween(beforeMicros - errorMicros, clocks.get(0).getMicros() + errorMicros);
    }

    @Test
    void failureOfOneHostEndsTheBarriersOfTheOthers() {
        groups.get(2).reportFailure(new IOException("disk full"));
        assertThatThrownBy(groups.get(1)::awaitBarrier).hasMessage("host 2 failed: disk full");
    }
}
