package org.dunmore.weft.federation;

/** Work that the protocol asks of its driver, to be performed in order. */
public sealed interface Effect {
    /**
     * Opens a TCP connection without TLS. Answered by {@link Protocol#onDialed} or {@link Protocol#onClosed}. The
     * protocol applies its own timeout, with {@link Close}.
     */
    record Dial(long connectionId, String address) implements Effect {}

    /** Starts TLS on a dialed connection. Answered by {@link Protocol#onSecured} or {@link Protocol#onClosed}. */
    record Secure(long connectionId) implements Effect {}

    /** Sends one frame. Answered by {@link Protocol#onWritten} when the socket has taken it. */
    record Send(long connectionId, byte[] frame) implements Effect {}

    /** Says that the link's scheduler has granted the next {@code byteCount} bytes, so that they need no pacing. */
    record GrantBytes(long connectionId, int byteCount) implements Effect {}

    /** Stops or resumes reading from the socket. Frames that were already read may still be delivered. */
    record SetReading(long connectionId, boolean enabled) implements Effect {}

    /** Stops reading for good, and closes the receive window, so that the peer's TCP stops sending. */
    record RefuseInput(long connectionId) implements Effect {}

    /** Aborts a connection in any phase, discarding unsent bytes. It is not answered. */
    record Close(long connectionId) implements Effect {}

    /** Makes all earlier writes to the store durable. Answered by {@link Protocol#onSynced}, in order. */
    record Sync(long token) implements Effect {}

    /**
     * Runs {@code task} on any thread, and afterwards {@code completion} as an input of the protocol. The task uses none of
     * the protocol's state. Completions may come in any order.
     */
    record Compute(Runnable task, Runnable completion) implements Effect {}
}
