package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Gives the servers of a random run their sites, links and settings. */
final class RandomTopology {
    private record LinkType(long bitsPerSecond, int roundTripMillis, double lossProbability) {}

    private static final List<LinkType> LINK_TYPES = List.of(
            new LinkType(100_000_000, 10, 0),
            new LinkType(20_000_000, 60, 0),
            new LinkType(10_000_000, 600, 0),
            new LinkType(10_000_000, 600, 0.005),
            new LinkType(2_000_000, 150, 0.01),
            new LinkType(256_000, 400, 0));

    private RandomTopology() {}

    /** Configures the servers, and returns the rate of the slowest link in bits a second. */
    static long configureServers(Simulation simulation) {
        RandomGenerator random = simulation.getRandom();
        int siteCount = random.nextInt(1, 4);
        boolean labeled = random.nextBoolean();
        boolean hasSingleSeed = random.nextBoolean();
        boolean hasNat = random.nextInt(4) == 0;
        boolean hasMetered = random.nextInt(4) == 0;
        List<List<SimulatedServer>> sites = Stream.<List<SimulatedServer>>generate(ArrayList::new)
                .limit(siteCount)
                .toList();
        SimulatedServer publicServer =
                simulation.getServer(random.nextInt(simulation.getServers().size()));
        for (SimulatedServer server : simulation.getServers()) {
            int siteIndex = random.nextInt(siteCount);
            boolean behindNat = hasNat && !server.equals(publicServer) && random.nextInt(3) == 0;
            boolean metered = hasMetered && random.nextInt(3) == 0;
            sites.get(siteIndex).add(server);
            server.setSite(labeled ? "site" + siteIndex : "");
            server.setBehindNat(behindNat);
            server.setMetered(metered);
            if (hasSingleSeed) {
                server.setSeeds(List.of(publicServer));
            }
            server.setWorkerCount(sites.get(siteIndex).size() % 3);
            server.setSyncMillis(random.nextInt(4) == 0 ? random.nextInt(20, 300) : 2);
            simulation.writeTrace(() -> server + ": site " + siteIndex + ", labeled=" + labeled + ", NAT=" + behindNat
                    + ", metered=" + metered);
        }
        long minBitsPerSecond = Long.MAX_VALUE;
        for (int firstIndex = 0; firstIndex < siteCount; firstIndex++) {
            List<SimulatedServer> first = sites.get(firstIndex);
            for (List<SimulatedServer> second : sites.subList(0, firstIndex)) {
                LinkType type = LINK_TYPES.get(random.nextInt(LINK_TYPES.size()));
                simulation
                        .getNetwork()
                        .addLink(first, second, type.bitsPerSecond, type.roundTripMillis, type.lossProbability);
                simulation.writeTrace(() -> "link " + first + " " + second + " " + type);
                minBitsPerSecond = Math.min(minBitsPerSecond, type.bitsPerSecond);
            }
        }
        return minBitsPerSecond;
    }
}
