package org.dunmore.weft.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Server processes and the firewall between them. Methods take indexes of the whole cluster and act on those that run
 * on this host, so in a multi-host run every host makes the same calls. Thread-safe.
 */
public final class Cluster implements AutoCloseable {
    private Cluster() {}

    /** Starts this host's servers in {@code directory} and returns when all serve. They end with this process. */
    public static Cluster launch(ClusterSpec spec, Path directory) throws IOException { throw new UnsupportedOperationException(); }

    /** Returns the servers of all hosts, by index. */
    public List<ServerEndpoint> getServers() { throw new UnsupportedOperationException(); }

    /** Returns the PEM file of the federation's root certificate. */
    public Path getRootCertificateFile() { throw new UnsupportedOperationException(); }

    /** Atomically replaces the last cut. With {@code oneWay}, drops only what a group sends to the groups after it. */
    public void cutGroups(List<? extends Set<Integer>> groups, boolean oneWay) throws IOException { throw new UnsupportedOperationException(); }

    /** Also drops the packets between {@code first} and {@code second}, in both directions, until the next heal. */
    public void blockPair(Set<Integer> first, Set<Integer> second) throws IOException { throw new UnsupportedOperationException(); }

    /** Removes the cut and the blocks, and restarts the count of {@link #readCutBytes}. */
    public void healNetwork() throws IOException { throw new UnsupportedOperationException(); }

    /** Returns the IP bytes that this host's servers received across the last healed cut since its heal. */
    public long readCutBytes() throws IOException { throw new UnsupportedOperationException(); }

    /** Sends SIGKILL and waits for the exits. */
    public void killServers(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    /** Starts those that are not running, and returns when they serve. */
    public void startServers(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    public void pauseServers(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    public void resumeServers(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    public void snapshotDisks(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    public void restoreDisks(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    public void wipeDisks(Set<Integer> indexes) throws IOException { throw new UnsupportedOperationException(); }

    /** Returns the usage of this host's servers, by index. */
    public Map<Integer, ResourceUsage> readResourceUsage() throws IOException { throw new UnsupportedOperationException(); }

    /** Returns one message, with the end of its log, for each server of this host that exited without being killed. */
    public List<String> describeCrashes() throws IOException { throw new UnsupportedOperationException(); }

    /** Names the method of cuts and link conditions, for a report. */
    public String describeMethod() { throw new UnsupportedOperationException(); }

    /** Returns the default TCP congestion control of the servers' network, for a report. */
    public String readCongestionControl() throws IOException { throw new UnsupportedOperationException(); }

    /** Kills the servers and removes the network. The directory stays. */
    @Override
    public void close() throws IOException { throw new UnsupportedOperationException(); }
}
