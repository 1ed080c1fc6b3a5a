package org.dunmore.weft.lab.scenario;

import java.util.List;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.network.Link;
import tools.jackson.databind.JsonNode;

/**
 * A validated scenario file.
 *
 * @param source the file's JSON
 * @param cluster the servers; the command line adds its options
 * @param links the links of the file, even if the network between the hosts provides them
 */
record Scenario(
        JsonNode source,
        String name,
        ClusterSpec cluster,
        List<Link> links,
        Population population,
        Traffic traffic,
        List<Step> steps) {
    JsonNode getStepSource(int index) {
        return source.get("steps").get(index);
    }
}
