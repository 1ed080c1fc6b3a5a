package org.dunmore.weft.lab.network;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Gives servers their addresses, and drops or counts the federation traffic between them. */
public interface Network {
    /** Sets the network up. Call it once, before any server starts. */
    void configureNetwork() throws IOException;

    ServerAddresses getAddresses(int serverIndex);

    /** Returns the command that a server's command is appended to, in order to run it in this network. */
    List<String> getCommandPrefix(int serverIndex);

    /**
     * Atomically replaces the rules. Packets of {@code dropped} vanish without an error to their sender. Other packets
     * of {@code counted} add to {@link #readCountedBytes}.
     */
    void setRules(List<Flow> dropped, List<Flow> counted) throws IOException;

    /** Returns the bytes of the counted flows that this host's servers received since {@link #setRules}. */
    long readCountedBytes() throws IOException;

    /** Returns the federation bytes that each server of this host has sent and received, by index. */
    Map<Integer, Long> readServerBytes() throws IOException;

    /** Starts to count the bytes of each of {@code flows}. Call it once. */
    default void addFlowCounters(List<Flow> flows) throws IOException {
        throw createUnsupportedError("count flows");
    }

    /** Returns the bytes that this host's servers received, by index in the flows of {@link #addFlowCounters}. */
    default Map<Integer, Long> readFlowBytes() throws IOException {
        throw createUnsupportedError("count flows");
    }

    /** Returns the bytes that the open federation connections have delivered. */
    default Map<ServerPair, Long> readConnectionBytes() throws IOException {
        throw createUnsupportedError("list connections");
    }

    /** Changes the conditions of the existing link between the sites of {@code link}. */
    default void changeLink(Link link) throws IOException {
        throw createUnsupportedError("change a link");
    }

    private IOException createUnsupportedError(String operation) {
        return new IOException("cannot " + operation + " in a network with " + describeMethod());
    }

    String describeMethod();

    /** Removes everything that creating this network added to the host. */
    void destroyNetwork() throws IOException;

    /** Runs the installer's {@code initial-window.sh} on the routes of the emulated links. */
    default void applyInitialWindow() throws IOException {
        throw new UnsupportedOperationException("this network emulates no links");
    }
}
