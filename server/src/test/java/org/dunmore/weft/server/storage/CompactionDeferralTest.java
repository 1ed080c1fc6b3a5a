package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.storage.CompactionDeferral.DEFERRAL_NANOS;

import org.junit.jupiter.api.Test;

class CompactionDeferralTest {
    @Test
    void raisesTriggerUntilLastDeferralEnds() {
        CompactionDeferral deferral = new CompactionDeferral(0);
        assertThat(deferral.updateTrigger(0)).isFalse();
        deferral.extendDeferral(0);
        assertThat(deferral.updateTrigger(0)).isTrue();
        deferral.extendDeferral(1);
        assertThat(deferral.updateTrigger(DEFERRAL_NANOS)).isFalse();
        assertThat(deferral.getTrigger()).isEqualTo(CompactionDeferral.DEFERRED_TRIGGER);

        assertThat(deferral.updateTrigger(DEFERRAL_NANOS + 1)).isTrue();
        assertThat(deferral.getTrigger()).isEqualTo(CompactionDeferral.NORMAL_TRIGGER);
    }
}
