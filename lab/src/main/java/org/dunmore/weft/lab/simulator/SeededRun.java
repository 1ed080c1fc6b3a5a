package org.dunmore.weft.lab.simulator;

/** A simulation that one seed determines. */
interface SeededRun {
    Simulation getSimulation();

    /** Runs the seed. Throws {@link AssertionError} for a broken promise, and whatever a node throws. */
    RandomRun.Summary runSeed();
}
