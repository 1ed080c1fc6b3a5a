package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.bundle.LegacyBundles;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Server 0 invites the former member of server 2, and server 1 writes a bundle as release 0.3.0 does. */
class LegacyBundleDeclineTest {
    private final Fixture fixture = Fixture.createFixture(3);
    private EventId privateId;

    @Test
    void formerMemberStoresNoHistoryOfADeclinedInvite() {
        assertNoHistoryAfterDecline(2);
    }

    @Test
    @ExpectedToFail(
            value = "only the resolved state shows whether a merge has canceled the kick",
            withExceptions = AssertionFailedError.class)
    void kickedMemberStoresNoHistoryOfADeclinedInvite() {
        assertNoHistoryAfterDecline(0);
    }

    @Test
    void formerMemberStoresNoHistoryIfItDeclinesAfterTheImport() {
        BundleTransport.importBundle(fixture, 2, List.of(inviteFormerMember(2)));
        fixture.getUser(2).declineInvite(fixture.roomId());

        assertNoHistory();
    }

    @Test
    void formerMemberJoinsWithTheBundleOfAnotherMember() {
        BundleTransport.importBundle(fixture, 2, List.of(inviteFormerMember(2)));
        fixture.simulation().runFor(120_000);

        fixture.simulation().awaitResult(fixture.getUser(2).joinRoom(fixture.roomId()));

        assertThat(fixture.hasEvent(2, privateId)).isTrue();
    }

    /** Returns the bundle of server 1. Server 2 has got the invite in a bundle of server 0. */
    private byte[] inviteFormerMember(int removerIndex) {
        fixture.awaitEvent(0, fixture.setMembership(removerIndex, 2, "leave"));
        fixture.simulation().runFor(5000);
        fixture.setJoinRule("invite");
        privateId = fixture.sendMessage(0);
        fixture.splitNetwork(2);
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "invite"));
        BundleTransport.importBundle(fixture, 2, BundleTransport.exportBundle(fixture, 0, 2, false));
        if (fixture.hasEvent(2, privateId)) {
            throw new IllegalStateException("server 2 has the message before the import");
        }
        return LegacyBundles.convertBundle(
                BundleTransport.exportBundle(fixture, 1, 2, false),
                fixture.getServer(1).getIdentity(),
                fixture.getServer(2).getIdentity());
    }

    private void assertNoHistoryAfterDecline(int removerIndex) {
        byte[] bundle = inviteFormerMember(removerIndex);
        fixture.getUser(2).declineInvite(fixture.roomId());
        fixture.simulation().runFor(5000);

        BundleTransport.importBundle(fixture, 2, List.of(bundle));

        assertNoHistory();
    }

    private void assertNoHistory() {
        fixture.simulation().runFor(120_000);
        assertThat(fixture.hasEvent(2, privateId))
                .as("the message from after the leave is stored")
                .isFalse();
    }
}
