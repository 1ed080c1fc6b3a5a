package org.dunmore.weft.lab.load;

import java.util.random.RandomGenerator;
import org.dunmore.weft.core.auth.RoomVersion;
import org.jspecify.annotations.Nullable;

/**
 * A class of rooms in a scenario.
 *
 * @param weight its share of the traffic
 * @param version null for the servers' default
 */
public record RoomClass(
        String name,
        int count,
        Range servers,
        Range users,
        double weight,
        @Nullable RoomVersion version) {
    /** An inclusive range from which each room draws its size. */
    public record Range(int min, int max) {
        int drawValue(RandomGenerator random) {
            return random.nextInt(min, max + 1);
        }
    }
}
