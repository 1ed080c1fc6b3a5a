package org.dunmore.weft.core.view;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.EvasionEvidence.Batch;
import org.dunmore.weft.core.view.EvasionEvidence.Verdict;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Covers the limit that is too large for a test with stored events. {@code AutoSealTest} has the other rules. */
class EvasionEvidenceTest {
    private static final int PACK_EVENT_COUNT = 4000;

    private static final class BacklogProbe implements OriginProbe {
        @Override
        public void startOffer() {}

        @Override
        public void stopOffer() {}

        @Override
        public @Nullable Holdings takeHoldings() {
            return null;
        }

        @Override
        public boolean hasIgnoredRequest() {
            return false;
        }

        @Override
        public boolean hasDeliveredEvent(int position) {
            return true;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public boolean hasIdleConnection() {
            return true;
        }

        @Override
        public boolean isBacklogPending() {
            return true;
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"BULK", "FULL_PACK", "PARTIAL"})
    void backlogOfOverAMillionEventsCausesAProvisionalSeal(Batch batch) {
        SigningKey key = SigningKey.fromSeed(new byte[32]);
        ServerIdentity identity = new ServerIdentity(
                new CertificateAuthority(key).issueCertificate("west.test", key.getPublicKey(), 1), key);
        Room room = new RoomRegistry(new MemoryStore(), identity, () -> 1_800_000_000_000L)
                .createRoom("@user:west.test", "{}".getBytes(UTF_8));
        EvasionEvidence evidence =
                new EvasionEvidence(room, room.getStateGraph().getEvent(0), new BacklogProbe());
        int position = 0;
        for (long pollIndex = 0; position < 1_000_000; pollIndex += 60) {
            for (int index = 0; index < PACK_EVENT_COUNT; index++) {
                evidence.recordEvent(position++);
            }
            assertThat(evidence.pollVerdict(pollIndex, batch)).isEqualTo(Verdict.NONE);
        }
        evidence.recordEvent(position);

        assertThat(evidence.pollVerdict(1_000_000, batch)).isEqualTo(Verdict.PROVISIONAL);
    }
}
