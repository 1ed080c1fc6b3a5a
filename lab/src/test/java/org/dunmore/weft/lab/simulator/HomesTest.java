package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To-device messages between two camps that are never online together. */
class HomesTest {
    private static final int HUB_SIZE = 6;
    private static final long CONTACT_MILLIS = 12_000;

    enum Federation {
        LABELED,
        METERED,
        BEHIND_NAT,
        /** Nothing but the seeds tells the hub from the camps. */
        ONE_UNLABELED_HUB;

        Consumer<SimulatedServer> createConfigurer(int hubSize) {
            return server -> {
                boolean isCamp = server.getIndex() >= hubSize;
                server.setMetered(isCamp && this == METERED);
                server.setBehindNat(isCamp && this == BEHIND_NAT);
                if (this == ONE_UNLABELED_HUB) {
                    server.setSite("");
                }
            };
        }
    }

    private final Set<String> hostileNames = new HashSet<>();
    private HomesFixture homes;
    private MailboxFixture mail;
    private SimulatedServer origin;
    private SimulatedServer destination;

    @ParameterizedTest
    @EnumSource
    void eachBatchCrossesBothLinksOnceInAlternatingContacts(Federation federation) {
        int hubSize = federation == Federation.ONE_UNLABELED_HUB ? 1 : HUB_SIZE;
        startFederation(hubSize, federation.createConfigurer(hubSize));
        sendMessages(10);

        homes.runContact(origin, CONTACT_MILLIS);
        assertThat(listHolders()).isNotEmpty();
        assertThat(homes.getStatus(origin).pendingDestinations()).containsExactly(destination.getName());
        mail.sendMessages(destination.getIndex(), origin.getIndex(), 3);
        homes.runContact(destination, CONTACT_MILLIS);
        assertDelivered();
        homes.runContact(origin, CONTACT_MILLIS);
        homes.runContact(destination, CONTACT_MILLIS);

        assertThat(mail.listReceived(destination.getIndex(), origin.getIndex())).containsExactly(11, 12, 13);
        assertThat(homes.sentBatchCounts[origin.getIndex()]).isEqualTo(10);
        assertThat(homes.receivedBatchCounts[destination.getIndex()]).isEqualTo(10);
        assertThat(homes.hub).allMatch(home -> homes.receivedBatchCounts[home.getIndex()] <= 13);
        assertThat(mail.countQueuedBatches()).isZero();
    }

    @Test
    void backlogKeepsItsProgressAcrossContactsAndRestartsOfTheHomes() {
        startFederation(HUB_SIZE, _ -> {});
        sendMessages(150);

        for (int contact = 0; contact < 6; contact++) {
            homes.runContact(origin, CONTACT_MILLIS);
            homes.hub.forEach(SimulatedServer::kill);
            homes.hub.forEach(SimulatedServer::start);
            homes.simulation.runFor(60_000);
        }
        homes.runContact(destination, CONTACT_MILLIS);
        homes.runContact(destination, CONTACT_MILLIS);

        assertDelivered();
        assertThat(homes.sentBatchCounts[origin.getIndex()]).isLessThan(225);
    }

    /** The hostile homes say that they hold each batch, and pass on neither batches nor receipts. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void oneHostileHomeOfEachCampCostsOnlyTime(int homeIndex) {
        startFederation(
                HUB_SIZE,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> hostileNames.contains(server.getName())
                                        && message instanceof Message.Mailbox(MailboxMessage body)
                                        && (body instanceof MailboxMessage.SignedBatch
                                                || body instanceof MailboxMessage.SignedReceipt)
                                ? new Message.Pong()
                                : message));
        List<String> originHomes = listHomes(origin);
        List<String> destinationHomes = listHomes(destination);
        hostileNames.add(originHomes.get(homeIndex));
        if (!destinationHomes.contains(originHomes.get(homeIndex))) {
            destinationHomes.stream()
                    .filter(name -> !originHomes.contains(name))
                    .findFirst()
                    .ifPresent(hostileNames::add);
        }
        sendMessages(5);

        for (SimulatedServer camp : List.of(origin, destination, origin)) {
            homes.runContact(camp, 20_000);
        }

        assertDelivered();
        assertThat(homes.getStatus(origin).pendingDestinations()).isEmpty();
    }

    /** The home that a camp uses first passes a batch each second, so it never counts as stalled, and would need 150 s. */
    @Test
    void homeThatTricklesLosesItsTurn() {
        startFederation(HUB_SIZE, _ -> {});
        Set<SimulatedServer> slowedCamps = new HashSet<>();
        homes.simulation.addFrameListener((source, target, frame) -> {
            SimulatedServer camp = source.equals(origin) ? source : target;
            if (homes.camps.contains(camp)
                    && MessageCodec.decode(frame) instanceof Message.Mailbox(MailboxMessage.SignedBatch _)
                    && slowedCamps.add(camp)) {
                homes.simulation.getNetwork().addOneWayLink(List.of(source), List.of(target), 13_000, 700, 0);
            }
        });
        sendMessages(150);

        homes.runContact(origin, 110_000);
        homes.runContact(destination, 110_000);

        assertThat(slowedCamps).hasSize(2);
        assertDelivered();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, HUB_SIZE})
    void originUploadsAgainAfterEveryHolderIsWiped(int hubSize) {
        startFederation(hubSize, _ -> {});
        sendMessages(5);
        homes.runContact(origin, CONTACT_MILLIS);
        for (SimulatedServer holder : listHolders()) {
            holder.kill();
            holder.emptyDirectory();
        }
        homes.simulation.startServers();
        homes.runContact(destination, 30_000);
        assertThat(mail.listReceived(origin.getIndex(), destination.getIndex())).isEmpty();

        homes.runContact(origin, 30_000);
        homes.runContact(destination, 30_000);

        assertDelivered();
    }

    @Test
    void nextCandidatesReplaceDeadHomes() {
        startFederation(HUB_SIZE, _ -> {});
        List<String> deadNames = listHomes(destination);
        homes.hub.stream()
                .filter(server -> deadNames.contains(server.getName()))
                .forEach(SimulatedServer::cutPower);
        sendMessages(5);

        homes.runContact(origin, 30_000);
        homes.runContact(destination, 30_000);

        assertDelivered();
    }

    @Test
    void serverOfTheHubLeavesItsBatchesAtTheHomesBeforeItStops() {
        startFederation(HUB_SIZE, _ -> {});
        List<String> homeNames = listHomes(destination);
        origin = homes.hub.stream()
                .filter(server -> !homeNames.contains(server.getName()))
                .findFirst()
                .orElseThrow();
        sendMessages(5);
        homes.simulation.runFor(10_000);
        origin.cutPower();

        homes.startContact(destination);
        homes.simulation.runFor(CONTACT_MILLIS);

        assertThat(mail.listReceived(origin.getIndex(), destination.getIndex())).hasSize(5);
    }

    @Test
    void homesWithoutTheFeatureDeliverInALongerContact() {
        startFederation(
                HUB_SIZE,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> message instanceof Message.Hello hello && server.getIndex() < HUB_SIZE
                                ? new Message.Hello(
                                        hello.features().stream()
                                                .filter(name -> !name.equals(MailboxMessage.HomeRequest.FEATURE))
                                                .toList(),
                                        hello.siteName())
                                : message));
        sendMessages(5);

        homes.runContact(origin, CONTACT_MILLIS);
        homes.startContact(destination);
        homes.simulation.runFor(60_000);

        assertDelivered();
        assertThat(homes.getStatus(destination).homes()).isEmpty();
    }

    @Test
    void fullHomeRefusesBatchesUntilTheDestinationHasCollectedSome() {
        startFederation(1, _ -> {});
        mail.getMailbox(0).setSpareBytes(() -> 64 * 10_000);
        sendMessages(12);

        homes.runContact(origin, CONTACT_MILLIS);
        assertThat(homes.getStatus(homes.hub.getFirst()).sumHeldUsage().byteCount())
                .isBetween(10_000L, 12_000L);
        for (SimulatedServer camp : List.of(destination, origin, destination)) {
            homes.runContact(camp, CONTACT_MILLIS);
        }

        assertDelivered();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 31})
    void batchesExpireAfterThirtyDaysOfRunningTimeInSeveralRuns(int dayCount) {
        startFederation(1, _ -> {});
        SimulatedServer home = homes.hub.getFirst();
        sendMessages(5);
        homes.runContact(origin, CONTACT_MILLIS);
        homes.camps.forEach(SimulatedServer::kill);
        byte[] runningHours = new ByteWriter().writeVarint(dayCount * 24L - 1).toByteArray();
        home.getProcess().runTask(() -> mail.getStore(0).put(Table.MAILBOX_PROGRESS.createKey(), runningHours));
        // This syncs the disk.
        mail.sendMessages(0, origin.getIndex(), 1);
        homes.simulation.runFor(10_000);

        home.kill();
        home.start();
        homes.simulation.runFor(3_700_000);

        assertThat(homes.getStatus(home).held()).hasSize(dayCount == 30 ? 1 : 0);
        assertThat(mail.getStore(0).listKeys(Table.MAILBOX_FORWARDED.createKey()))
                .hasSize(dayCount == 30 ? 5 : 0);
    }

    @Test
    void idleMeteredCampStaysConnectedWithinItsBudget() {
        startFederation(HUB_SIZE, server -> server.setMetered(server.getIndex() >= HUB_SIZE));
        homes.startContact(origin);
        homes.simulation.runFor(300_000);
        long startBytes = countBytes(origin);

        homes.simulation.runFor(600_000);

        assertThat(homes.getStatus(origin).homes()).hasSize(2);
        assertThat((countBytes(origin) - startBytes) * Byte.SIZE / 600).isLessThan(300);
    }

    private void startFederation(int hubSize, Consumer<SimulatedServer> configurer) {
        homes = new HomesFixture(1, hubSize, 3, configurer);
        mail = homes.mail;
        origin = homes.camps.get(0);
        destination = homes.camps.get(1);
        homes.simulation.runFor(600_000);
    }

    private void sendMessages(int count) {
        mail.sendMessages(origin.getIndex(), destination.getIndex(), count);
        homes.simulation.runFor(30_000);
    }

    private void assertDelivered() {
        assertThat(mail.listReceived(origin.getIndex(), destination.getIndex()))
                .isNotEmpty()
                .isEqualTo(mail.listSent(origin.getIndex(), destination.getIndex()));
    }

    private List<String> listHomes(SimulatedServer camp) {
        homes.startContact(camp);
        homes.simulation.runFor(CONTACT_MILLIS);
        List<String> names = homes.getStatus(camp).homes();
        homes.endContact(camp);
        assertThat(names).hasSize(2);
        return names;
    }

    private List<SimulatedServer> listHolders() {
        return homes.hub.stream()
                .filter(server -> homes.getStatus(server).held().containsKey(destination.getName()))
                .toList();
    }

    private long countBytes(SimulatedServer camp) {
        SimulatedNetwork network = homes.simulation.getNetwork();
        return network.countBytes(List.of(camp), homes.simulation.getServers())
                + network.countBytes(homes.hub, List.of(camp));
    }
}
