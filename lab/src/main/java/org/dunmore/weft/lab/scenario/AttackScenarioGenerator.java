package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.lab.hostile.Behavior;

/** Draws two sites on a satellite link, with one hostile server for each {@link Behavior}. */
final class AttackScenarioGenerator extends FieldScenario {
    private static final int LOAD_RATE = 30;

    /** Hostile servers write during the fills too, so a short one saves the simulator minutes. */
    private static final int FILL_SECONDS = 15;

    AttackScenarioGenerator(long seed) {
        super(seed, "attack", 0.5);
        List<Set<Integer>> sites =
                List.of(addSite("west", random.nextInt(14, 25)), addSite("east", random.nextInt(14, 25)));
        putServerCount();
        double mbit = addSatelliteLink(2, 8, 0.5);
        List<Integer> candidates = new ArrayList<>(listServers(0, serverCount));
        Collections.shuffle(candidates, random);
        for (Behavior behavior : Behavior.values()) {
            source.withArrayProperty("hostile")
                    .addObject()
                    .put("server", candidates.removeLast())
                    .put("behavior", behavior.toString());
        }
        addFeature(Feature.HOSTILE, true);
        addRoomClass("operations", 2, serverCount, serverCount, 0.4);
        addRoomClass("team", 2 * serverCount, 2, 12, 0.6);

        addSplit(sites, LOAD_RATE);
        double messageCount =
                Math.min(countGapMessages(mbit * drawLogUniform(random, 5, 12)), FILL_SECONDS * MAX_FILL_RATE);
        sites.forEach(site -> addFill(site, messageCount, Double.MAX_VALUE));
        addLoad(LOAD_RATE, 6);
        addStep("heal");
        addAwait();
        addFinalAwait();
    }
}
