package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.state.RevocationProperty.Result;
import org.dunmore.weft.core.state.RevocationProperty.Violation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The {@link RevocationProperty} for the replays alone, without the repairs that servers write. */
class RevocationPropertyTest {
    private static final int SEED_COUNT = Integer.getInteger("weft.revocation.seeds", 2000);

    /** The lists are by seed. */
    private static final Map<RoomVersion, List<List<Result>>> RESULTS = new EnumMap<>(RoomVersion.class);

    static {
        for (RoomVersion version : List.of(RoomVersion.MATRIX_12, RoomVersion.WEFT_1)) {
            RESULTS.put(
                    version,
                    IntStream.range(0, SEED_COUNT)
                            .mapToObj(seed ->
                                    RevocationProperty.checkHistory(new ModerationHistory(version, seed, 2 + seed % 2)))
                            .toList());
        }
    }

    @ParameterizedTest
    @EnumSource(
            value = RoomVersion.class,
            names = {"MATRIX_12", "WEFT_1"})
    void holdsWithoutExemptionsIfNoEventsAreConcurrent(RoomVersion version) {
        assertThat(IntStream.range(0, 200)
                        .mapToObj(seed -> RevocationProperty.checkHistory(new ModerationHistory(version, seed, 1)))
                        .flatMap(List::stream))
                .isNotEmpty()
                .allMatch(result ->
                        result.exemption() == null && result.violations().isEmpty());
    }

    @ParameterizedTest
    @EnumSource(
            value = RoomVersion.class,
            names = {"MATRIX_12", "WEFT_1"})
    void exemptsAtMostAFifthOfTheRevocations(RoomVersion version) {
        List<Result> results =
                RESULTS.get(version).stream().flatMap(List::stream).toList();

        assertThat(results.stream().filter(result -> result.exemption() != null).count())
                .isBetween(1L, results.size() / 5L);
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST_BAN", "LOST_KICK", "KEPT_CHANGE_OF_TARGET", "KEPT_DEPENDENT_CHANGE"})
    void rankedReplayKeepsRemovalsAndCancelsChanges(Violation violation) {
        assertNoViolation(RoomVersion.WEFT_1, violation);
    }

    @Test
    @ExpectedToFail(
            value =
                    "concurrent power levels of a higher user, or with another demotion, win the key; servers repair that",
            withExceptions = AssertionError.class)
    void rankedReplayKeepsDemotions() {
        assertNoViolation(RoomVersion.WEFT_1, Violation.LOST_DEMOTION);
    }

    @Test
    @ExpectedToFail(
            value = "a concurrent lift by a user of at least the same level can win the key; servers repair that",
            withExceptions = AssertionError.class)
    void rankedReplayKeepsSeals() {
        assertNoViolation(RoomVersion.WEFT_1, Violation.LOST_SEAL);
    }

    @Test
    @ExpectedToFail(
            value = "a revocation is canceled with its sender's join or lost levels, and misses a self-demoted target",
            withExceptions = AssertionError.class)
    void rankedReplayNeedsOnlyTheExemptionsOfVersion12() {
        assertThat(RESULTS.get(RoomVersion.WEFT_1).stream().flatMap(List::stream))
                .filteredOn(result ->
                        result.exemption() != null && result.exemption().isRankedOnly())
                .allMatch(result -> result.violations().isEmpty());
    }

    @Test
    void rankedReplayIgnoresTheForksOfABannedUser() {
        assertThat(IntStream.range(0, SEED_COUNT).filter(RevocationPropertyTest::changesStateAfterBan))
                .as("failing seeds")
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {8294, 15_620, 37_533, 40_642, 44_277, 46_093, 50_291, 54_592})
    void rankedReplayCancelsChangesOnSeed(int seed) {
        assertChangesAreCanceled(seed);
    }

    @Test
    @ExpectedToFail(
            value = "for example, a demotion cancels no change under a concurrent promotion to the level of its sender",
            withExceptions = AssertionError.class)
    void rankedReplayCancelsChangesOnRareSeeds() {
        IntStream.of(10_333, 48_293, 57_191, 1_031_129, 1_035_295, 1_047_627, 1_057_685)
                .forEach(this::rankedReplayCancelsChangesOnSeed);
    }

    @ParameterizedTest
    @ValueSource(ints = {42_542, 46_917})
    void rankedReplayKeepsRemovalsOnSeed(int seed) {
        assertThat(streamViolations(seed)).doesNotContain(Violation.LOST_BAN, Violation.LOST_KICK);
    }

    @Test
    @ExpectedToFail(
            value =
                    "in about one room in 15,000, a removal is dropped because an event that it depends on is canceled or lost",
            withExceptions = AssertionError.class)
    void rankedReplayKeepsRemovalsOnRareSeeds() {
        IntStream.of(11_971, 1_010_289, 1_019_883, 1_026_899, 1_031_129, 1_047_627, 1_053_373)
                .forEach(this::rankedReplayKeepsRemovalsOnSeed);
    }

    @ParameterizedTest
    @ValueSource(ints = {11_991, 30_834, 31_947, 37_043, 43_093, 45_351, 51_555, 51_741, 58_423})
    void rankedReplayIgnoresTheForksOfABannedUserOnSeed(int seed) {
        assertThat(changesStateAfterBan(seed)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "in about one room in 20,000, a fork makes the replay decide an old conflict again",
            withExceptions = AssertionError.class)
    void rankedReplayIgnoresTheForksOfABannedUserOnRareSeeds() {
        IntStream.of(33_065, 40_816, 43_615, 1_048_420, 1_051_628)
                .forEach(this::rankedReplayIgnoresTheForksOfABannedUserOnSeed);
    }

    @Test
    @ExpectedToFail(
            value = "the causal replay takes a concurrent kick for an unban; servers repair that",
            withExceptions = AssertionError.class)
    void keepsBans() {
        assertNoViolation(RoomVersion.MATRIX_12, Violation.LOST_BAN);
    }

    @Test
    @ExpectedToFail(
            value = "the causal replay takes a concurrent profile change for a rejoin; servers repair that",
            withExceptions = AssertionError.class)
    void keepsKicks() {
        assertNoViolation(RoomVersion.MATRIX_12, Violation.LOST_KICK);
    }

    @Test
    @ExpectedToFail(
            value = "concurrent power levels replace the whole map; servers repair that",
            withExceptions = AssertionError.class)
    void keepsDemotions() {
        assertNoViolation(RoomVersion.MATRIX_12, Violation.LOST_DEMOTION);
    }

    @Test
    @ExpectedToFail(
            value = "the seal event of the lower user is replayed last; servers repair that",
            withExceptions = AssertionError.class)
    void keepsSeals() {
        assertNoViolation(RoomVersion.MATRIX_12, Violation.LOST_SEAL);
    }

    @Test
    @ExpectedToFail(
            value = "the causal replay keeps the changes of a user whose revocation is overridden or is replayed late",
            withExceptions = AssertionError.class)
    void cancelsConcurrentChangesOfTheTarget() {
        assertNoViolation(RoomVersion.MATRIX_12, Violation.KEPT_CHANGE_OF_TARGET);
    }

    @Test
    @ExpectedToFail(
            value = "the causal replay decides a power event before the invite and the join that it needs",
            withExceptions = AssertionError.class)
    void cancelsDependentChanges() {
        assertNoViolation(RoomVersion.MATRIX_12, Violation.KEPT_DEPENDENT_CHANGE);
    }

    private static void assertChangesAreCanceled(int seed) {
        assertThat(streamViolations(seed))
                .doesNotContain(Violation.KEPT_CHANGE_OF_TARGET, Violation.KEPT_DEPENDENT_CHANGE);
    }

    private static Stream<Violation> streamViolations(int seed) {
        return RevocationProperty.checkHistory(new ModerationHistory(RoomVersion.WEFT_1, seed, 2 + seed % 2)).stream()
                .filter(result -> result.exemption() == null)
                .flatMap(result -> result.violations().stream());
    }

    private static boolean changesStateAfterBan(int seed) {
        ModerationHistory history = new ModerationHistory(RoomVersion.WEFT_1, seed, 2 + seed % 2);
        String userId = ModerationHistory.USERS.get(1 + seed / 2 % (ModerationHistory.USERS.size() - 1));
        history.banUser(userId);
        RoomState before = history.resolveAllEvents();
        assertThat(before.getMembership(userId)).isEqualTo(Membership.BAN);
        history.appendForks(userId, 12);
        return !Arrays.equals(before.computeDigest(), history.resolveAllEvents().computeDigest());
    }

    private static void assertNoViolation(RoomVersion version, Violation violation) {
        assertThat(IntStream.range(0, SEED_COUNT)
                        .filter(seed -> RESULTS.get(version).get(seed).stream()
                                .anyMatch(result -> result.exemption() == null
                                        && result.violations().contains(violation))))
                .as("seeds with %s", violation)
                .isEmpty();
    }
}
