package org.dunmore.weft.lab.scenario;

import java.util.Locale;

/** The generators of networks. See docs/internals/simulator.md. */
enum NetworkKind {
    MESH,
    CAMPS,
    LINE,
    CONTACTS,
    FAILURES,
    ATTACK,
    MANY_ROOMS,

    /** The other kinds in turn, by the seed. */
    MIXED;

    /** Returns the kind of the network with {@code seed}, which is never {@link #MIXED}. */
    NetworkKind selectKind(long seed) {
        return this == MIXED ? values()[Math.floorMod(seed, values().length - 1)] : this;
    }

    GeneratedScenario generateScenario(long seed) {
        return switch (this) {
            case MESH -> new ScenarioGenerator(seed);
            case CAMPS -> new CampScenarioGenerator(seed);
            case LINE -> new LineScenarioGenerator(seed);
            case CONTACTS -> new ContactScenarioGenerator(seed);
            case FAILURES -> new FailureScenarioGenerator(seed);
            case ATTACK -> new AttackScenarioGenerator(seed);
            case MANY_ROOMS -> new ManyRoomsScenarioGenerator(seed);
            case MIXED -> selectKind(seed).generateScenario(seed);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
