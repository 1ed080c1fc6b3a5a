package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The properties of the simulated network on which the results of all other simulations depend. */
class TcpSocketTest {
    private static final int RECORD_BYTES = 16_000;

    private final Simulation simulation = new Simulation(1, 2);
    private final SimulatedNetwork network = simulation.getNetwork();
    private final Recorder sender = new Recorder(0, 1);
    private final Recorder receiver = new Recorder(1, 0);

    @Test
    void deliversInOrderAtLinkRateDespiteLoss() {
        connect(2_000_000, 0.02);

        writeRecords(sender, 250);
        long elapsedMillis =
                simulation.runUntil(() -> receiver.records.size() == 250, 60_000, receiver.records::toString);

        assertThat(receiver.records).isEqualTo(IntStream.range(0, 250).boxed().toList());
        assertThat(receiver.partialCount).isGreaterThan(250);
        // The payload alone takes 16 s.
        assertThat(elapsedMillis).isBetween(16_500L, 22_000L);
        assertThat(network.countBytes(simulation.selectServers(0), simulation.selectServers(1)))
                .isBetween(4_140_000L, 4_400_000L);
    }

    /** {@code realMillis} is when the last transfer of {@code LinkBenchmark} ends with the kernel's BBR. The first row has a probed start. */
    @ParameterizedTest
    @CsvSource({
        "10, 600, 0.001, 1, 24200",
        "10, 600, 0.001, 4, 26100",
        "1, 700, 0.01, 1, 25000",
        "1, 700, 0.01, 4, 24600",
        "20, 50, 0.01, 1, 21800",
        "20, 50, 0.01, 4, 21100"
    })
    void sharesALinkAsBbrDoes(
            int megabitsPerSecond, int roundTripMillis, double lossProbability, int senderCount, long realMillis) {
        network.addLink(
                simulation.selectServers(0),
                simulation.selectServers(1),
                megabitsPerSecond * 1_000_000L,
                roundTripMillis,
                lossProbability);
        int recordCount = 20 * megabitsPerSecond * 125_000 / senderCount / RECORD_BYTES;
        List<Recorder> targets = new ArrayList<>();
        for (int index = 1; index <= senderCount; index++) {
            Recorder source = new Recorder(0, 1);
            Recorder target = new Recorder(1, 0);
            targets.add(target);
            source.socket.connect(1_000_000, () -> target.socket);
            simulation.scheduleAction(8000 + 2000L * index, () -> writeRecords(source, recordCount));
        }
        simulation.runFor(10_000);
        long lastMillis = simulation.runUntil(
                () -> targets.stream().allMatch(target -> target.records.size() == recordCount),
                60_000,
                () -> "a transfer did not end");

        assertThat(lastMillis).isBetween(realMillis * 85 / 100, realMillis * 115 / 100);
    }

    @Test
    void receiverThatDoesNotReadStopsWrites() {
        connect(2_000_000, 0);
        receiver.socket.setReading(false);

        writeRecords(sender, 100);
        simulation.runFor(60_000);
        assertThat(receiver.records).isEmpty();
        assertThat(sender.writtenCount).isBetween(1, 20);

        receiver.socket.setReading(true);
        simulation.runFor(60_000);
        assertThat(receiver.records).hasSize(100);
        assertThat(sender.writtenCount).isEqualTo(100);
    }

    @Test
    void staysSilentAfterLongCutUntilRetransmission() {
        connect(2_000_000, 0);
        network.isolateServer(simulation.getServer(0));
        writeRecords(sender, 1);
        simulation.runFor(300_000);

        network.healNetwork();

        assertThat(simulation.runUntil(() -> !receiver.records.isEmpty(), 121_000, () -> "no record"))
                .isGreaterThan(10_000);
    }

    @Test
    void lostResetLeavesConnectionHalfOpenUntilNextWrite() {
        connect(2_000_000, 0);
        network.isolateServer(simulation.getServer(0));
        receiver.socket.close(true);
        network.healNetwork();
        simulation.runFor(60_000);
        assertThat(sender.reset).isFalse();

        writeRecords(sender, 1);
        simulation.runFor(1000);

        assertThat(sender.reset).isTrue();
        assertThat(receiver.records).isEmpty();
    }

    private void connect(long bitsPerSecond, double lossProbability) {
        network.addLink(simulation.selectServers(0), simulation.selectServers(1), bitsPerSecond, 100, lossProbability);
        sender.socket.connect(1_000_000, () -> receiver.socket);
        simulation.runUntil(() -> sender.connected, 10_000, () -> "no connection");
    }

    private static void writeRecords(Recorder source, int count) {
        IntStream.range(0, count).forEach(index -> source.socket.write(index, RECORD_BYTES));
        source.socket.flush();
    }

    private final class Recorder implements TcpSocket.Listener {
        final TcpSocket socket;
        final List<Object> records = new ArrayList<>();
        int writtenCount;
        int partialCount;
        boolean connected;
        boolean reset;

        Recorder(int localIndex, int remoteIndex) {
            SimulatedServer local = simulation.getServer(localIndex);
            SimulatedServer remote = simulation.getServer(remoteIndex);
            socket = new TcpSocket(
                    simulation.queue, network.getRoute(local, remote), network.getRoute(remote, local), this);
        }

        @Override
        public void onConnected() {
            connected = true;
        }

        @Override
        public void onRecord(Object payload) {
            records.add(payload);
        }

        @Override
        public void onPartialRecord() {
            partialCount++;
        }

        @Override
        public void onWritten(Object payload) {
            writtenCount++;
        }

        @Override
        public void onReset() {
            reset = true;
        }
    }
}
