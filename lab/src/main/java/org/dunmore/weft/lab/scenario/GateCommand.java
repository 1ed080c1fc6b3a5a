package org.dunmore.weft.lab.scenario;

import java.util.concurrent.Callable;
import org.dunmore.weft.lab.simulator.SeedRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code ./weft scenario gate}. */
@Command(
        name = "gate",
        description =
                "Sweeps a fixed set of networks of every kind. Exits with 1 if one breaks P4, or over a tenth miss 10 s + 1.25 times their flow floor.")
final class GateCommand implements Callable<Integer> {
    /** Three networks of each kind. */
    private static final SeedRange SEEDS = new SeedRange(1, 21);

    private static final double MAX_FLOW_MISS_SHARE = 0.1;

    @Mixin
    private Sweep sweep = new Sweep();

    @Override
    public Integer call() {
        sweep.simulateNetworks(NetworkKind.MIXED, SEEDS, _ -> true);
        boolean passes = sweep.getMissShare(SweepResult.Check.P4) == 0
                && sweep.getMissShare(SweepResult.Check.FLOW) <= MAX_FLOW_MISS_SHARE;
        System.out.println(passes ? "gate passed" : "gate failed");
        return passes ? 0 : 1;
    }
}
