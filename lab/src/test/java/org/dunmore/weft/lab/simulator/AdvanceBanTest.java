package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers 0 and 1 write a backlog and then a ban. Servers 2 to 4 receive them over a thin link. */
class AdvanceBanTest {
    private static final int MODERATOR = 1;
    private static final int ADMINISTRATOR = 2;
    private static final int TARGET = 3;

    private final Simulation simulation = new Simulation(1, 5);
    private final Fixture fixture;

    AdvanceBanTest() {
        simulation.getServers().forEach(server -> server.setSite(server.getIndex() < 2 ? "west" : "east"));
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0, 1), simulation.selectServers(2, 3, 4), 256_000, 600, 0);
        fixture = Fixture.createFixture(simulation, 5);
        fixture.awaitEvent(ADMINISTRATOR, setModeratorLevel(0, 50));
        fixture.awaitConvergence(0, 1, 2, 3, 4);
        fixture.splitNetwork(0, 1);
        fixture.awaitEvent(MODERATOR, fixture.sendMessages(0, 20_000));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void banActsBeforeHalfOfTheBacklogAlthoughItsOriginIsDown(int target) {
        fixture.awaitEvent(0, fixture.setMembership(MODERATOR, target, "ban"));
        fixture.getServer(MODERATOR).kill();

        receiveHalfOfBacklog(target);

        assertThat(findBanSender(target)).isEqualTo(fixture.getUser(MODERATOR).id());
        assertThat(findBanSender(ADMINISTRATOR)).isNull();
        fixture.awaitConvergence(0, ADMINISTRATOR);
        simulation.runFor(10_000);
        assertThat(fixture.getMembership(ADMINISTRATOR, target)).isEqualTo(Membership.BAN);
    }

    @Test
    void bansThatAreWrittenDuringTheHealActBeforeItsEnd() {
        fixture.getNetwork().healNetwork();
        for (int target : new int[] {3, 4}) {
            awaitLength(target, fixture.getRoom(target).getLength() + 2000);
            fixture.setMembership(MODERATOR, target, "ban");
            awaitLength(target, fixture.getRoom(target).getLength() + 5000);

            assertThat(findBanSender(target))
                    .isEqualTo(fixture.getUser(MODERATOR).id());
        }
    }

    @Test
    void laterBansDisplaceNoEarlierOne() {
        fixture.setMembership(MODERATOR, TARGET, "ban");
        banStrangers(MODERATOR);
        receiveHalfOfBacklog(TARGET);
        assertThat(findBanSender(TARGET)).isNotNull();
    }

    @Test
    void bansOfTheReceivingSideDisplaceNoMissingOne() {
        fixture.setMembership(MODERATOR, TARGET, "ban");
        banStrangers(ADMINISTRATOR);
        receiveHalfOfBacklog(TARGET);
        assertThat(findBanSender(TARGET)).isNotNull();
    }

    @Test
    void banActsOnAUserWhoHasLeftAndMayJoinAgain() {
        fixture.setMembership(MODERATOR, TARGET, "ban");
        EventId leaveId = fixture.setMembership(TARGET, TARGET, "leave");
        fixture.awaitEvent(ADMINISTRATOR, leaveId);
        receiveHalfOfBacklog(ADMINISTRATOR);
        assertThat(fixture.getServer(ADMINISTRATOR)
                        .getNode()
                        .findAdvanceBanSender(
                                fixture.getRoom(ADMINISTRATOR),
                                fixture.getUser(TARGET).id()))
                .isNotNull();
    }

    @Test
    void banActsOnTheOnlyMemberOfAServerThatReceivesTheBacklogDirectly() {
        fixture.getServer(ADMINISTRATOR).kill();
        fixture.getServer(4).kill();
        fixture.awaitEvent(0, fixture.setMembership(MODERATOR, TARGET, "ban"));
        receiveHalfOfBacklog(TARGET);
        assertThat(findBanSender(TARGET)).isNotNull();
    }

    private void banStrangers(int senderIndex) {
        SimulatedUser sender = fixture.getUser(senderIndex);
        simulation.awaitResult(sender.sendEvents(
                fixture.roomId(),
                IntStream.range(0, 40)
                        .mapToObj(index -> sender.createBody(
                                EventTypes.MEMBER, "@stranger" + index + ":other.test", "{\"membership\":\"ban\"}"))
                        .toList()));
        simulation.runFor(5000);
    }

    @Test
    void demotionOfItsSenderEndsAnAdvanceBan() {
        fixture.setMembership(MODERATOR, TARGET, "ban");
        receiveHalfOfBacklog(TARGET);
        assertThat(findBanSender(TARGET)).isNotNull();

        fixture.awaitEvent(TARGET, setModeratorLevel(ADMINISTRATOR, 0));

        assertThat(findBanSender(TARGET)).isNull();
    }

    @Test
    void banWithAWrongSignatureHasNoEffect() {
        fixture.awaitEvent(0, fixture.setMembership(MODERATOR, TARGET, "ban"));
        simulation.runFor(5000);
        for (int index : new int[] {0, 1}) {
            fixture.restartServer(index, server -> Fixture.rewriteMessages(server, AdvanceBanTest::damageSignature));
        }

        receiveHalfOfBacklog(TARGET);

        assertThat(findBanSender(TARGET)).isNull();
    }

    private static Message damageSignature(Message message) {
        if (message instanceof Message.Pull pull
                && pull.subject() == Message.PullSubject.BANS
                && pull.payload().length > 64) {
            pull.payload()[pull.payload().length - 64] ^= 1;
        }
        return message;
    }

    private void receiveHalfOfBacklog(int index) {
        fixture.getNetwork().healNetwork();
        awaitLength(index, 10_000);
    }

    private void awaitLength(int index, int eventCount) {
        simulation.runUntil(
                () -> fixture.getRoom(index).getLength() > eventCount,
                Simulation.CONVERGENCE_MILLIS,
                () -> "the backlog has not arrived");
        assertThat(fixture.getMembership(index, index)).isEqualTo(Membership.JOIN);
    }

    private String findBanSender(int index) {
        return fixture.getServer(index)
                .getNode()
                .findAdvanceBanSender(
                        fixture.getRoom(index), fixture.getUser(index).id());
    }

    private EventId setModeratorLevel(int senderIndex, int level) {
        return simulation.awaitResult(fixture.getUser(senderIndex)
                .setPowerLevels(
                        fixture.roomId(),
                        Map.of(fixture.getUser(MODERATOR), level, fixture.getUser(ADMINISTRATOR), 100)));
    }
}
