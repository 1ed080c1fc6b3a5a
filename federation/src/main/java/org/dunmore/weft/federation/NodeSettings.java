package org.dunmore.weft.federation;

import java.util.List;

/**
 * What an operator configures for federation.
 *
 * @param addresses this server's {@code host:port} addresses; empty behind NAT
 * @param site a label shared by servers with one uplink; empty if there is none
 * @param metered whether peers should avoid this server as a relay and probe it rarely
 * @param seeds the {@code host:port} addresses through which this server learns of the others
 */
public record NodeSettings(List<String> addresses, String site, boolean metered, List<String> seeds) {
    /** Returns whether no peer can dial this server. */
    public boolean isBehindNat() {
        return addresses.isEmpty();
    }
}
