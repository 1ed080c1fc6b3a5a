package org.dunmore.weft.federation.wire;

/** A message between a relay and one end of a relayed connection. docs/internals/relays.md defines each. */
public sealed interface RelayMessage {
    /** Asks the receiver to keep this connection open, because the sender has no address. */
    record Register() implements RelayMessage {}

    /**
     * Asks for a {@link Route} to {@code serverName}, now if there is one and whenever it changes. If that server has an
     * address, the receiver also dials it.
     */
    record Watch(String serverName) implements RelayMessage {}

    /** Ends a {@link Watch}. */
    record Unwatch(String serverName) implements RelayMessage {}

    /** The round trip of the sender's direct connection to {@code serverName}; 0 if that connection has ended. */
    record Route(String serverName, int roundTripMillis) implements RelayMessage {}

    /** A message about a byte stream within one connection. Its ID is even if the sender opened it, else that ID + 1. */
    sealed interface CircuitMessage extends RelayMessage {
        int circuitId();
    }

    /**
     * Opens a circuit.
     *
     * @param forward if true, the receiver relays to {@code serverName}; otherwise the sender relays from it
     */
    record Open(int circuitId, boolean forward, String serverName) implements CircuitMessage {}

    /**
     * Opens one hop of a circuit between two sites. The hashes are those of {@code Peer.getNameHash}.
     *
     * @param withinSite whether this hop joins an end to its gateway, which sets its initial credit
     */
    record TrunkOpen(int circuitId, boolean withinSite, long callerHash, long targetHash) implements CircuitMessage {
        public static final String FEATURE = "trunks";
    }

    record Data(int circuitId, byte[] bytes) implements CircuitMessage {
        public static final int MAX_BYTES = Message.PackChunk.MAX_BYTES;
    }

    /** Permits {@code byteCount} more bytes of {@link Data}. */
    record Credit(int circuitId, int byteCount) implements CircuitMessage {}

    record Close(int circuitId) implements CircuitMessage {}
}
