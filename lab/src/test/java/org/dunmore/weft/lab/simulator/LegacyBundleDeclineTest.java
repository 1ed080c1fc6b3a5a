package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.bundle.LegacyBundles;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class LegacyBundleDeclineTest {
    @Test
    @ExpectedToFail(
            value = "only the resolved state shows that the room is an invitee's",
            withExceptions = AssertionFailedError.class)
    void formerMemberStoresNoHistoryOfADeclinedInvite() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.awaitEvent(0, fixture.setMembership(2, 2, "leave"));
        fixture.setJoinRule("invite");
        EventId privateId = fixture.sendMessage(0);
        fixture.splitNetwork(2);
        fixture.awaitEvent(1, fixture.setMembership(0, 2, "invite"));
        BundleTransport.importBundle(fixture, 2, BundleTransport.exportBundle(fixture, 0, 2, false));
        byte[] bundle = LegacyBundles.convertBundle(
                BundleTransport.exportBundle(fixture, 1, 2, false),
                fixture.getServer(1).getIdentity(),
                fixture.getServer(2).getIdentity());
        fixture.getUser(2).declineInvite(fixture.roomId());
        fixture.simulation().runFor(5000);
        if (fixture.hasEvent(2, privateId)) {
            throw new IllegalStateException("server 2 has the message before the import");
        }

        BundleTransport.importBundle(fixture, 2, List.of(bundle));
        fixture.simulation().runFor(120_000);

        assertThat(fixture.hasEvent(2, privateId))
                .as("the message from after the leave is stored")
                .isFalse();
    }
}
