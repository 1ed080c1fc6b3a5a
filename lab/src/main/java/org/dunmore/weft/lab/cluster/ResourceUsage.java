package org.dunmore.weft.lab.cluster;

/** What one server has used, over all its restarts. */
public record ResourceUsage(double peakRssMib, double cpuSeconds) {
    ResourceUsage combineWith(ResourceUsage other) {
        return new ResourceUsage(Math.max(peakRssMib, other.peakRssMib), cpuSeconds + other.cpuSeconds);
    }
}
