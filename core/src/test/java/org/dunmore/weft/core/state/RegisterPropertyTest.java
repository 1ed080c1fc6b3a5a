package org.dunmore.weft.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.state.RegisterProperties.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** journal/registers.md has the counts of a longer run, and the causes of the remaining violations. */
class RegisterPropertyTest {
    private static final int SEED_COUNT = 1000;

    /** With fewer, the sampling error of LOST_REMOVAL exceeds the difference between the versions. */
    private static final int COMPARISON_SEED_COUNT = 10_000;

    /** Most violations of these follow from the protection of higher users, which both versions have. */
    private static final Set<Property> SHARED_VIOLATIONS = Set.of(Property.LOST_REMOVAL, Property.JOIN_SUPPORT);

    @Test
    void violatesEveryPropertyLessOftenThanTheRankedReplayOnHonestHistories() {
        Map<Property, List<String>> ranked =
                RegisterProperties.collectViolations(RoomVersion.WEFT_1, COMPARISON_SEED_COUNT, false);

        for (RoomVersion version : List.of(RoomVersion.WEFT_2, RoomVersion.WEFT_3)) {
            Map<Property, List<String>> registers =
                    RegisterProperties.collectViolations(version, COMPARISON_SEED_COUNT, false);

            assertThat(registers.get(Property.REVOCATION)).isNull();
            registers.forEach((property, examples) -> assertThat(examples.size())
                    .as("%s in %s", property, version)
                    .isLessThan(ranked.getOrDefault(property, List.of()).size()
                            / (SHARED_VIOLATIONS.contains(property) ? 1 : 2)));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WEFT_2", "WEFT_3"})
    void forksChangeNothingAfterABanByTheCreatorOrOfAUserWithoutASelfDemotion(RoomVersion version) {
        assertThat(RegisterProperties.collectViolations(version, SEED_COUNT, true)
                        .keySet())
                .doesNotContain(Property.CREATOR_BAN, Property.BAN_WITHOUT_SELF_DEMOTION);
    }
}
