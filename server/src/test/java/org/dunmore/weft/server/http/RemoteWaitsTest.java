package org.dunmore.weft.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RemoteWaitsTest {
    private static final String USER_ID = "@amal:a.test";

    private final RemoteWaits waits = new RemoteWaits(() -> true, name -> name.startsWith("known"));
    private final CompletableFuture<Void> response = new CompletableFuture<>();

    @Test
    void fullDestinationRefusesOnlyItsOwnWaitsOfThatUser() {
        startWaits("dead.test", 32);

        assertThatThrownBy(() -> startWaits("dead.test", 1)).isInstanceOf(MatrixException.class);
        assertThat(waits.mayWait(USER_ID, "other.test")).isTrue();
        assertThat(waits.mayWait("@bo:a.test", "dead.test")).isTrue();
        response.complete(null);
        assertThat(waits.mayWait(USER_ID, "dead.test")).isTrue();
        assertThat(waits.countWaits(USER_ID)).isZero();
    }

    @Test
    void manyDeadDestinationsLeaveAShareToEachKnownOne() {
        for (int index = 0; index < 8; index++) {
            startWaits("dead" + index + ".test", 32);
        }

        startWaits("known.test", 2);

        assertThat(waits.mayWait(USER_ID, "known.test")).isFalse();
        assertThat(waits.mayWait(USER_ID, "invented.test")).isFalse();
    }

    private void startWaits(String destination, int count) {
        for (int index = 0; index < count; index++) {
            var _ = waits.startWait(USER_ID, destination, () -> response);
        }
    }
}
