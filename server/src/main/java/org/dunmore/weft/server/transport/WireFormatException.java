package org.dunmore.weft.server.transport;

import javax.net.ssl.SSLException;
import org.dunmore.weft.federation.Protocol;

/** A certified peer completed TLS with another version of the wire format. */
final class WireFormatException extends SSLException {
    private static final long serialVersionUID = 1L;

    final String serverName;
    final String wireFormat;

    WireFormatException(String serverName, String wireFormat) {
        super(serverName + " uses the wire format " + wireFormat + " and this server " + Protocol.APPLICATION_PROTOCOL
                + "; upgrade the older one");
        this.serverName = serverName;
        this.wireFormat = wireFormat;
    }
}
