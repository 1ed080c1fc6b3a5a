package org.dunmore.weft.lab.cluster;

/** What one server has used, over all its restarts. */
public record ResourceUsage(double peakRssMib, double cpuSeconds) {}
