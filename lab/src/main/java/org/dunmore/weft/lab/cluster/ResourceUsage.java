package org.dunmore.weft.lab.cluster;

/** What one server has used, over all its restarts. {@code rssMib} is its present resident memory. */
public record ResourceUsage(double rssMib, double peakRssMib, double cpuSeconds) {
    ResourceUsage combineWith(ResourceUsage later) {
        return new ResourceUsage(later.rssMib, Math.max(peakRssMib, later.peakRssMib), cpuSeconds + later.cpuSeconds);
    }
}
