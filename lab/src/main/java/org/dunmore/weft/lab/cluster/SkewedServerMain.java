package org.dunmore.weft.lab.cluster;

import java.nio.file.Path;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.config.ServerConfig;

/** An honest server on a {@link SkewedClock}. Arguments: {@code --config FILE}. */
public final class SkewedServerMain {
    private SkewedServerMain() {}

    public static void main(String[] arguments) {
        Server.start(ServerConfig.load(Path.of(arguments[1])), new SkewedClock())
                .runUntilShutdown();
    }
}
