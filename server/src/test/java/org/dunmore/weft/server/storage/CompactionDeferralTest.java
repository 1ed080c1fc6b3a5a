package org.dunmore.weft.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.storage.CompactionDeferral.DEFERRAL_NANOS;
import static org.dunmore.weft.server.storage.CompactionDeferral.MIN_BULK_BATCH_BYTES;

import org.junit.jupiter.api.Test;

class CompactionDeferralTest {
    @Test
    void raisesTriggerUntilDeferralAfterLastBulkBatchEnds() {
        CompactionDeferral deferral = new CompactionDeferral();
        assertThat(deferral.recordBatch(MIN_BULK_BATCH_BYTES - 1, 0)).isFalse();
        assertThat(deferral.recordBatch(MIN_BULK_BATCH_BYTES, 0)).isTrue();
        assertThat(deferral.recordBatch(MIN_BULK_BATCH_BYTES, 1)).isFalse();
        assertThat(deferral.recordBatch(100, DEFERRAL_NANOS)).isFalse();
        assertThat(deferral.getTrigger()).isEqualTo(CompactionDeferral.DEFERRED_TRIGGER);

        assertThat(deferral.recordBatch(100, DEFERRAL_NANOS + 1)).isTrue();
        assertThat(deferral.getTrigger()).isEqualTo(CompactionDeferral.NORMAL_TRIGGER);
    }
}
