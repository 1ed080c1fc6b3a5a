package org.dunmore.weft.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.dunmore.weft.core.event.EventId;
import org.junit.jupiter.api.Test;

class SendLedgerTest {
    private final SendLedger ledger = new SendLedger();

    private void addEvent(int origin, long sentMicros, long confirmedMicros) {
        ledger.addConfirmation(new SendLedger.Confirmation(0, origin, EventId.ZERO, sentMicros, confirmedMicros, 0));
    }

    @Test
    void keepsEveryEventThatCanBeLastInItsChain() {
        addEvent(0, 1, 2);
        addEvent(0, 3, 6);
        addEvent(0, 5, 7);
        addEvent(0, 1, 8);
        addEvent(0, 9, 11);
        addEvent(1, 1, 3);
        assertThat(ledger.findLastEvents(10))
                .extracting(SendLedger.Confirmation::confirmedMicros)
                .containsExactlyInAnyOrder(6L, 7L, 8L, 3L);
        ledger.removeOrigins(Set.of(1));
        assertThat(ledger.findLastEvents(Long.MAX_VALUE))
                .extracting(SendLedger.Confirmation::confirmedMicros)
                .containsExactly(11L);
    }
}
