package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;

/** Packs that a server stores as its log grows, and serves without encoding them again. */
class StoredPackTest {
    private final Fixture fixture = Fixture.createFixture(3);

    @Test
    void gapIsServedFromStoredPacksAfterPowerLoss() {
        fixture.splitNetwork(0);
        fixture.sendMessages(0, 13_000);
        fixture.simulation().runFor(1000);
        fixture.sendMessage(0);
        List<byte[]> sourcePacks = listStoredPacks(0);
        assertThat(sourcePacks).hasSize(3);

        fixture.getServer(0).cutPower();
        fixture.getServer(0).start();
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);

        // The first pack includes the joins, which the receivers hold.
        assertThat(listStoredPacks(1)).containsAll(sourcePacks.subList(1, 3)).doesNotContain(sourcePacks.getFirst());
        assertThat(listStoredPacks(2)).containsAll(sourcePacks.subList(1, 3));
        assertThat(listStoredPacks(0)).containsExactlyElementsOf(sourcePacks);
    }

    @Test
    void partlyHeldPackIsNotSentAgain() {
        fixture.sendMessages(0, 4000);
        fixture.awaitConvergence(0, 1, 2);
        fixture.splitNetwork(0);
        fixture.sendMessages(0, 300);
        fixture.simulation().runFor(20_000);
        assertThat(listStoredPacks(0)).hasSize(1);
        long startBytes = countCutBytes();

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);

        assertThat(countCutBytes() - startBytes).isLessThan(listStoredPacks(0).getFirst().length / 2);
    }

    @Test
    void removedServerIsNotServedStoredPacks() {
        fixture.splitNetwork(2);
        fixture.sendMessages(0, 9000);
        EventId banId = fixture.setMembership(0, 2, "ban");
        int lengthAfterBan = fixture.getRoom(0).getLength();
        fixture.sendMessages(0, 9000);
        fixture.simulation().runFor(1000);
        assertThat(listStoredPacks(0)).hasSize(4);

        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(2, banId);
        fixture.simulation().runFor(30_000);

        assertThat(fixture.getRoom(2).getLength()).isEqualTo(lengthAfterBan);
    }

    @Test
    void packsExpireAfterAWeekOfRunningTimeAndTheirEventsAreStillServed() {
        fixture.splitNetwork(0);
        fixture.sendMessages(0, 9000);
        fixture.simulation().runFor(3_600_000);
        addRunningDays(6);
        assertThat(listStoredPacks(0)).hasSize(2);

        addRunningDays(1);

        assertThat(listStoredPacks(0)).isEmpty();
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);
    }

    private void addRunningDays(int dayCount) {
        KeyValueStore disk = fixture.getServer(0).getProcess().disk;
        ByteBuffer clock =
                ByteBuffer.wrap(disk.get(Table.RUNNING_TIME.createKey()).clone());
        disk.put(
                Table.RUNNING_TIME.createKey(),
                clock.putLong(0, clock.getLong(0) + TimeUnit.DAYS.toMillis(dayCount))
                        .array());
        fixture.sendMessage(0);
        fixture.restartServer(0, _ -> {});
        fixture.simulation().runFor(2_000_000);
    }

    @Test
    void historyWithoutPacksIsServedAndNotEncodedAfterStart() {
        fixture.splitNetwork(0);
        fixture.sendMessages(0, 9000);
        fixture.simulation().runFor(1000);
        KeyValueStore disk = fixture.getServer(0).getProcess().disk;
        List<byte[]> keys = new ArrayList<>();
        disk.scanPrefix(Table.PACKS.createKey(), (key, _) -> keys.add(key));
        disk.scanPrefix(Table.PACK_RANGES.createKey(), (key, _) -> keys.add(key));
        keys.forEach(disk::delete);
        fixture.sendMessage(0);

        fixture.restartServer(0, _ -> {});
        fixture.sendMessage(0);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2);

        assertThat(keys).hasSize(4);
        assertThat(listStoredPacks(0)).isEmpty();
    }

    @Test
    void largePacksOfSeveralRoomsArriveTogether() {
        Simulation simulation = fixture.simulation();
        Fixture other = new Fixture(simulation, simulation.createRoom(simulation.getServers()));
        fixture.splitNetwork(0);
        fixture.sendMessages(1, 9000);
        other.sendMessages(2, 9000);
        simulation.runFor(20_000);

        fixture.getNetwork().healNetwork();

        fixture.awaitConvergence(0, 1, 2);
        other.awaitConvergence(0, 1, 2);
        assertThat(fixture.getServer(0).getNode().getSuspensions()).isEmpty();
    }

    private long countCutBytes() {
        return fixture.getNetwork()
                .countBytes(List.of(fixture.getServer(0)), fixture.simulation().selectServers(1, 2));
    }

    private List<byte[]> listStoredPacks(int serverIndex) {
        List<byte[]> packs = new ArrayList<>();
        KeyValueStore disk = fixture.getServer(serverIndex).getProcess().disk;
        disk.scanPrefix(Table.PACKS.createKey(), (key, prefix) -> {
            byte[] textBlock = disk.get(Table.TEXT_BLOCKS
                    .startKey()
                    .writeBytes(key, 1, key.length - 1)
                    .toByteArray());
            return packs.add(
                    textBlock == null
                            ? prefix
                            : new ByteWriter()
                                    .writeBytes(prefix)
                                    .writeBytes(textBlock)
                                    .toByteArray());
        });
        return packs;
    }
}
