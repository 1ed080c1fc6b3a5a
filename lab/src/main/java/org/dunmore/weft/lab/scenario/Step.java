package org.dunmore.weft.lab.scenario;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.lab.network.Link;

/** One step of a scenario. */
sealed interface Step {
    record Load(double rate) implements Step {}

    record Wait(double seconds) implements Step {}

    record Cut(List<Set<Integer>> groups, boolean oneWay) implements Step {}

    /** Each pair has two sets of servers. */
    record Block(List<List<Set<Integer>>> pairs) implements Step {}

    record Heal() implements Step {}

    record ChangeLink(Link link) implements Step {}

    /** {@code action} is a kill or a pause. It stops the sending end of a transfer if {@code stopsSource}, else the other. */
    record Interrupt(Action action, boolean stopsSource, long afterBytes, double timeoutSeconds) implements Step {}

    record Fill(String roomClass, Set<Integer> servers, int messageCount, double rate) implements Step {}

    /** {@code losesPower} is true only for a kill. */
    record ServerFault(Action action, Set<Integer> servers, boolean losesPower) implements Step {}

    record AwaitConvergence(double timeoutSeconds) implements Step {}

    /** Each of {@code groups} in turn reaches the servers that are in none, after a pause in which all are offline. */
    record AwaitDelivery(List<Set<Integer>> groups, double contactSeconds, double pauseSeconds, int maxContactCount)
            implements Step {}

    /** Returns whether this step restarts the clock of the next await. */
    default boolean restartsClock() {
        return this instanceof Cut
                || this instanceof Heal
                || this instanceof AwaitDelivery
                || (this instanceof ServerFault fault
                        && (fault.action == Action.START || fault.action == Action.RESUME));
    }

    enum Action {
        KILL,
        START,
        PAUSE,
        RESUME,
        SNAPSHOT_DISK,
        RESTORE_DISK,
        WIPE_DISK
    }
}
