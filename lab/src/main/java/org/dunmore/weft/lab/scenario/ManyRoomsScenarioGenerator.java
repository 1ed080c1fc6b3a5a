package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

/** Draws small sites behind uplinks of 160 to 512 kbit/s, with thousands of rooms and no split. The await drains the load. */
final class ManyRoomsScenarioGenerator extends FieldScenario {
    private static final double MIN_UPLINK_MBIT = 0.16;
    private static final double MAX_UPLINK_MBIT = 0.512;

    /** About the other sites that receive a message. */
    private static final double MEAN_CROSSING_COUNT = 3;

    ManyRoomsScenarioGenerator(long seed) {
        super(seed, "many-rooms", 0.5);
        int siteCount = random.nextInt(5, 11);
        for (int index = 0; index < siteCount; index++) {
            var _ = addSite("camp-" + index, random.nextInt(3, 6));
            double upMbit = drawLogUniform(random, MIN_UPLINK_MBIT, MAX_UPLINK_MBIT);
            addUplink("camp-" + index, upMbit * random.nextInt(1, 5), upMbit);
        }
        putServerCount();
        int roomCount = (int) (serverCount * drawLogUniform(random, 40, 190));
        addRoomClass("sector", roomCount / 50, 5, 12, 0.2);
        addRoomClass("team", roomCount, 2, 4, 0.8);
        source.withObjectProperty("traffic").put("room_zipf", 0.5);

        // At its floor, the load takes this share of the thinnest uplink.
        double linkShare = random.nextDouble(0.08, 0.2);
        addLoad(linkShare * countLiveMessages(MIN_UPLINK_MBIT) * siteCount / MEAN_CROSSING_COUNT, 40);
        addFinalAwait();
    }
}
