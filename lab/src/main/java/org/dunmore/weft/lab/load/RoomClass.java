package org.dunmore.weft.lab.load;

import java.util.random.RandomGenerator;

/** A class of rooms in a scenario. {@code weight} is its share of the traffic. */
public record RoomClass(String name, int count, Range servers, Range users, double weight) {
    /** An inclusive range from which each room draws its size. */
    public record Range(int min, int max) {
        int drawValue(RandomGenerator random) {
            return random.nextInt(min, max + 1);
        }
    }
}
