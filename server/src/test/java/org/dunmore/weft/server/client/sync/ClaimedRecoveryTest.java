package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.view.OriginProbe;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** East goes on writing for the banned Bob after it has stated that it holds the ban. */
class ClaimedRecoveryTest extends TwoServerRoom {
    @Test
    void sealStaysIfTheServerClaimsNoRecovery() {
        assertSealStays(false);
    }

    @Test
    @ExpectedToFail(
            value = "a server's report that lost events have returned cannot be verified, and prevents a final seal",
            withExceptions = AssertionError.class)
    void sealStaysAlthoughTheServerClaimsARecovery() {
        assertSealStays(true);
    }

    private void assertSealStays(boolean claimsRecovery) {
        creator.setMembership(room, bob, "ban");
        for (int index = 0; index < 30; index++) {
            bob.sendText(room, "evasion " + index);
            west.pullFrom(east, room);
            west.advanceSeconds(1);
            west.probes.getLast().holdings =
                    new OriginProbe.Holdings(1, west.getRoom(room).getTipIds(), 0, claimsRecovery);
            west.advanceSeconds(1);
        }
        assertThat(alice.readTexts(room)).doesNotContain("evasion 29");

        west.advanceSeconds(60);

        assertThat(alice.readTexts(room))
                .as("the messages after a quiet minute")
                .doesNotContain("evasion 29");
    }
}
