package org.dunmore.weft.server.client;

import org.dunmore.weft.core.view.OriginProbe;
import org.jspecify.annotations.Nullable;

/** A probe whose answers and link conditions the test sets. */
public final class FakeOriginProbe implements OriginProbe {
    public boolean isOffering;
    public boolean isConnected = true;
    public boolean isBacklogPending;
    public boolean hasIgnoredRequest;

    /** Whether the server delivers its events itself while it is connected, and while it is not. */
    public boolean deliversEvents = true;

    public boolean usesShortConnections;
    public @Nullable Holdings holdings;

    @Override
    public void startOffer() {
        isOffering = true;
    }

    @Override
    public void stopOffer() {
        isOffering = false;
    }

    @Override
    public @Nullable Holdings takeHoldings() {
        Holdings result = holdings;
        holdings = null;
        return result;
    }

    @Override
    public boolean hasIgnoredRequest() {
        return hasIgnoredRequest;
    }

    @Override
    public boolean hasDeliveredEvent(int position) {
        return isConnected ? deliversEvents : usesShortConnections;
    }

    @Override
    public boolean isConnected() {
        return isConnected;
    }

    @Override
    public boolean hasIdleConnection() {
        return isConnected;
    }

    @Override
    public boolean isBacklogPending() {
        return isBacklogPending;
    }
}
