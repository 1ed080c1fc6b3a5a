package org.dunmore.weft.lab.cluster;

/** The speed of a block device. A sync of an appended file takes two flushes. */
public record DiskSpeed(double flushMillis, double writeMegabytesPerSecond) {}
