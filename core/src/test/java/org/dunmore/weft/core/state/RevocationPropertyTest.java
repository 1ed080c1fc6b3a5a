package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.state.RevocationProperty.Result;
import org.dunmore.weft.core.state.RevocationProperty.Violation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The {@link RevocationProperty} for the replay alone, without the repairs that servers write. */
class RevocationPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.revocation.seeds", 2000);

    private static final List<List<Result>> RESULTS_BY_SEED = IntStream.range(0, SEED_COUNT)
            .mapToObj(seed -> RevocationProperty.checkHistory(new ModerationHistory(seed, 2 + seed % 2)))
            .toList();

    @Test
    void holdsWithoutExemptionsIfNoEventsAreConcurrent() {
        assertThat(IntStream.range(0, 200)
                        .mapToObj(seed -> RevocationProperty.checkHistory(new ModerationHistory(seed, 1)))
                        .flatMap(List::stream))
                .isNotEmpty()
                .allMatch(result ->
                        result.exemption() == null && result.violations().isEmpty());
    }

    @Test
    void exemptsAtMostAFifthOfTheRevocations() {
        List<Result> results = RESULTS_BY_SEED.stream().flatMap(List::stream).toList();

        assertThat(results.stream().filter(result -> result.exemption() != null).count())
                .isBetween(1L, results.size() / 5L);
    }

    @Test
    @ExpectedToFail("the replay takes a concurrent kick for an unban; servers repair that")
    void keepsBans() {
        assertNoViolation(Violation.LOST_BAN);
    }

    @Test
    @ExpectedToFail("the replay takes a concurrent profile change for a rejoin; servers repair that")
    void keepsKicks() {
        assertNoViolation(Violation.LOST_KICK);
    }

    @Test
    @ExpectedToFail("concurrent power levels replace the whole map; servers repair that")
    void keepsDemotions() {
        assertNoViolation(Violation.LOST_DEMOTION);
    }

    @Test
    @ExpectedToFail("the seal event of the lower user is replayed last; servers repair that")
    void keepsSeals() {
        assertNoViolation(Violation.LOST_SEAL);
    }

    @Test
    @ExpectedToFail("the replay keeps the changes of a user whose revocation is overridden or is replayed late")
    void cancelsConcurrentChangesOfTheTarget() {
        assertNoViolation(Violation.KEPT_CHANGE_OF_TARGET);
    }

    @Test
    @ExpectedToFail("the replay decides a power event before the invite and the join that it needs")
    void cancelsDependentChanges() {
        assertNoViolation(Violation.KEPT_DEPENDENT_CHANGE);
    }

    private static void assertNoViolation(Violation violation) {
        assertThat(IntStream.range(0, SEED_COUNT)
                        .filter(seed -> RESULTS_BY_SEED.get(seed).stream()
                                .anyMatch(result -> result.exemption() == null
                                        && result.violations().contains(violation))))
                .as("seeds with %s", violation)
                .isEmpty();
    }
}
