package org.dunmore.weft.federation;

import org.dunmore.weft.core.crypto.ServerCertificate;

/** The base of a decorator: it passes all input to another {@link Protocol}. */
public abstract class ForwardingProtocol implements Protocol {
    protected final Protocol delegate;

    protected ForwardingProtocol(Protocol delegate) {
        this.delegate = delegate;
    }

    @Override
    public void onDialed(long connectionId, int roundTripMillis) {
        delegate.onDialed(connectionId, roundTripMillis);
    }

    @Override
    public void onSecured(long connectionId, ServerCertificate certificate) {
        delegate.onSecured(connectionId, certificate);
    }

    @Override
    public long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
        return delegate.onAccepted(certificate, roundTripMillis, handshakeMillis);
    }

    @Override
    public void onFrame(long connectionId, byte[] frame) {
        delegate.onFrame(connectionId, frame);
    }

    @Override
    public void onPartialFrame(long connectionId) {
        delegate.onPartialFrame(connectionId);
    }

    @Override
    public void onWritten(long connectionId, int frameBytes) {
        delegate.onWritten(connectionId, frameBytes);
    }

    @Override
    public void onClosed(long connectionId) {
        delegate.onClosed(connectionId);
    }

    @Override
    public void onSynced(long token) {
        delegate.onSynced(token);
    }

    @Override
    public void setStorageAvailable(boolean available) {
        delegate.setStorageAvailable(available);
    }
}
