package org.dunmore.weft.federation.live;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.federation.live.ParentExchange.Failure;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParentExchangeTest {
    @ParameterizedTest
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            parent remote, candidate remote, failure, better path, expected
            true,          false,            NONE,    false,       IMMEDIATE
            true,          false,            SILENT,  false,       IMMEDIATE
            true,          false,            DEMOTED, true,        WHEN_IDLE
            false,         false,            NONE,    false,       WHEN_IDLE
            false,         false,            SILENT,  false,       NEVER
            false,         false,            DEMOTED, false,       NEVER
            true,          true,             NONE,    true,        WHEN_IDLE
            true,          true,             SILENT,  true,        WHEN_IDLE
            true,          true,             DEMOTED, true,        NEVER
            true,          true,             NONE,    false,       NEVER
            false,         true,             NONE,    false,       NEVER
            """)
    void exchangeDependsOnSitesAndFailures(
            boolean isParentRemote,
            boolean isCandidateRemote,
            Failure failure,
            boolean hasBetterPath,
            ParentExchange expected) {
        assertThat(ParentExchange.decideExchange(isParentRemote, isCandidateRemote, failure, hasBetterPath))
                .isEqualTo(expected);
    }
}
