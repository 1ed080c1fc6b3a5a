package org.dunmore.weft.federation.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PublishedSitesTest {
    private final PublishedSites sites = new PublishedSites();

    @Test
    void classVersionChangesOnlyWhenASiteOutgrowsACampOrDoubles() {
        List<Integer> changedSizes = new ArrayList<>();

        for (int size = 1; size <= 100; size++) {
            int formerVersion = sites.getClassVersion();
            sites.moveServer("", "hub");
            sites.moveServer("", "camp-" + size);
            if (sites.getClassVersion() != formerVersion) {
                changedSizes.add(size);
            }
        }

        assertThat(changedSizes).containsExactly(4, 8, 16, 32, 64);
        assertThat(sites.countNonCampSites()).isOne();
    }

    @Test
    void siteBecomesACampWhenAServerMovesAway() {
        for (int count = 0; count < 4; count++) {
            sites.moveServer("", "west");
        }
        int formerVersion = sites.getClassVersion();

        sites.moveServer("west", "east");

        assertThat(sites.getClassVersion()).isNotEqualTo(formerVersion);
        assertThat(sites.countNonCampSites()).isZero();
        assertThat(List.of(sites.getSize("west"), sites.getSize("east"), sites.getSize("")))
                .containsExactly(3, 1, 0);
    }
}
