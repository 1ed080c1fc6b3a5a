package org.dunmore.weft.federation.relay;

import java.util.List;
import org.dunmore.weft.core.crypto.ServerCertificate;

/** The mutual TLS and the framing of a federation connection, over bytes in memory instead of a socket. */
public interface TlsSession {
    /** Throws {@link MalformedDataException} if {@code bytes} violate TLS or the framing. */
    void receiveBytes(byte[] bytes);

    /** Encrypts {@code frames} together, so that they share TLS records. Call it only after {@link Listener#onSecured}. */
    void sendFrames(List<byte[]> frames);

    /** Releases the session's buffers. */
    void close();

    /** Receives a session's output, during the calls that cause it. */
    interface Listener {
        /** Receives bytes to send to the other end. */
        void onOutput(byte[] bytes);

        void onSecured(ServerCertificate certificate);

        void onFrame(byte[] frame);
    }

    /** Creates sessions with this server's identity. */
    @FunctionalInterface
    interface Factory {
        /** A {@code client} starts the handshake at once. The caller compares {@code peerName} with the certificate. */
        TlsSession createSession(boolean client, String peerName, Listener listener);
    }
}
