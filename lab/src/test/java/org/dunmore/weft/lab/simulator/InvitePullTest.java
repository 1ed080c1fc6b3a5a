package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers 0 and 1 share a room, to which server 0 invites the user of server 2. Server 3 is in no room. */
class InvitePullTest {
    private static final long DAY_MILLIS = 24 * 3_600_000L;

    private final Simulation simulation = new Simulation(1, 4);
    private final Fixture fixture = Fixture.createFixture(simulation, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inviteReturnsAfterADataLossOfItsRecipient(boolean isWiped) {
        SimulatedServer.Snapshot backup = fixture.getServer(2).takeSnapshot();
        EventId inviteId = changeMembership("invite");

        fixture.restartServer(2, isWiped ? SimulatedServer::wipeDisk : server -> server.restoreBackup(backup));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
    }

    @Test
    void inviteReturnsWithinADayOfAnUnnoticedRollback() {
        simulation.runFor(10_000);
        SimulatedServer.Snapshot snapshot = fixture.getServer(2).takeSnapshot();
        EventId inviteId = fixture.setMembership(1, 2, "invite");
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        fixture.restartServer(2, server -> server.restoreDisk(snapshot));
        simulation.runFor(DAY_MILLIS);

        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackOfTheRecipientRevivesNoEndedInvite(boolean isDeclined) {
        changeMembership("invite");
        SimulatedServer.Snapshot snapshot = fixture.getServer(2).takeSnapshot();
        if (isDeclined) {
            fixture.getUser(2).declineInvite(fixture.roomId());
            simulation.runFor(10_000);
        } else {
            changeMembership("leave");
        }

        fixture.restartServer(2, server -> server.restoreDisk(snapshot));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.listInviteIds(2)).isEmpty();
        assertThat(fixture.getServer(2)
                        .getNode()
                        .listInviteRoomIds(fixture.getUser(2).id()))
                .containsExactly(fixture.roomId());
    }

    @Test
    void lostInviteEndsWhileAServerOutsideTheRoomIsDown() {
        simulation.runFor(10_000);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.getServer(3).cutPower();
        fixture.splitNetwork(1);
        assertThat(List.of(changeMembership("invite"))).isEqualTo(fixture.listInviteIds(2));

        fixture.restartServer(0, server -> server.restoreBackup(backup));
        healNetwork();

        assertThat(fixture.listInviteIds(2)).isEmpty();
    }

    @Test
    void lostInviteReturnsWithAMemberThatHoldsIt() {
        simulation.runFor(10_000);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        EventId inviteId = changeMembership("invite");
        fixture.splitNetwork(1);
        fixture.restartServer(0, server -> server.restoreBackup(backup));
        simulation.runFor(2 * Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.listInviteIds(2)).isEmpty();

        healNetwork();

        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
    }

    @Test
    void wipedInviterStillWithdrawsItsInvite() {
        EventId inviteId = fixture.setMembership(1, 2, "invite");
        simulation.runFor(10_000);
        fixture.restartServer(1, SimulatedServer::wipeDisk);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2, 3));

        changeMembership("leave");

        assertThat(fixture.listInviteIds(2)).isEmpty();
    }

    @Test
    void bundlesEndAnInviteThatARestoreLost() {
        simulation.runFor(10_000);
        SimulatedServer.Snapshot backup = fixture.getServer(0).takeSnapshot();
        fixture.splitNetwork(0);
        changeMembership("invite");
        BundleTransport.exchangeBundles(fixture, 0, 2);
        assertThat(fixture.listInviteIds(2)).hasSize(1);

        fixture.restartServer(0, server -> server.restoreBackup(backup));
        BundleTransport.exchangeBundles(fixture, 2, 0);

        assertThat(fixture.listInviteIds(2)).isEmpty();
    }

    @Test
    void lateBundleRevivesNoWithdrawnInvite() {
        simulation.runFor(10_000);
        fixture.splitNetwork(2);
        changeMembership("invite");
        List<byte[]> lateBundle = BundleTransport.exportBundle(fixture, 0, 2, false);
        changeMembership("leave");

        BundleTransport.exchangeBundles(fixture, 1, 2);
        BundleTransport.importBundle(fixture, 2, lateBundle);

        assertThat(fixture.listInviteIds(2)).isEmpty();
    }

    @Test
    void pullRepeatsNoReportThatTheRecipientHoldsOrHasEvicted() {
        simulation.disableEventChecks();
        for (int index = 0; index < 300; index++) {
            fixture.setMembership(0, 2, "invite");
            fixture.setMembership(0, 2, "leave");
        }
        EventId inviteId = changeMembership("invite");
        List<Message> sent = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> sent.add(MessageCodec.decode(frame)));

        fixture.restartServer(0, _ -> {});
        fixture.restartServer(2, _ -> {});
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(sent).anyMatch(Message.Pull.class::isInstance).noneMatch(Message.InviteReport.class::isInstance);
        assertThat(fixture.listInviteIds(2)).containsExactly(inviteId);
    }

    private EventId changeMembership(String membership) {
        EventId eventId = fixture.setMembership(0, 2, membership);
        simulation.runFor(10_000);
        return eventId;
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }
}
