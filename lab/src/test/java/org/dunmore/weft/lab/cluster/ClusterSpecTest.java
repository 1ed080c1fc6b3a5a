package org.dunmore.weft.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.network.Link;
import org.junit.jupiter.api.Test;

class ClusterSpecTest {
    @Test
    void parsesAndFormatsIndexRanges() {
        assertThat(IndexRanges.parseIndexes("7, 0-2,3", 8)).containsExactly(0, 1, 2, 3, 7);
        assertThat(IndexRanges.formatIndexes(Set.of(0, 1, 2, 3, 7))).isEqualTo("0-3,7");
        for (String text : List.of("", "1,", "-1", "3-2", "8", "a", "99999999999")) {
            assertThatThrownBy(() -> IndexRanges.parseIndexes(text, 8)).hasMessageContaining("server indexes");
        }
    }

    @Test
    void assignsContiguousBlocksToHosts() {
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = 7;
        spec.hosts = List.of("a", "b", "c");
        assertThat(IntStream.range(0, 7).map(spec::getHostIndexOf)).containsExactly(0, 0, 0, 1, 1, 2, 2);
        spec.hostIndex = 1;
        assertThat(spec.listLocalIndexes()).containsExactly(3, 4);
        spec.hasDedicatedCoordinator = true;
        assertThat(IntStream.range(0, 7).map(spec::getHostIndexOf)).containsExactly(1, 1, 1, 1, 2, 2, 2);
    }

    @Test
    void rejectsInconsistentSitesAndLinks() {
        ClusterSpec spec = new ClusterSpec();
        spec.serverCount = 2;
        spec.sites = Map.of("west", Set.of(0), "east", Set.of(0, 1));
        assertThatThrownBy(spec::validateFields).hasMessageContaining("server 0 in site");
        spec.sites = Map.of("west", Set.of(0), "east", Set.of(1));
        spec.links = List.of(new Link("west", "north", 1, 1, 0));
        assertThatThrownBy(spec::validateFields).hasMessageContaining("north");
        spec.links = List.of(new Link("west", "east", 1, 1, 0));
        spec.validateFields();
        spec.hosts = List.of("a", "b");
        assertThatThrownBy(spec::validateFields).hasMessageContaining("single-host");
    }
}
