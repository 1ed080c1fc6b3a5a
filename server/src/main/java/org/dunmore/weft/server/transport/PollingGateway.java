package org.dunmore.weft.server.transport;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import org.dunmore.weft.federation.RoomGateway;

/** Polls the protocol after each call to its {@link RoomGateway}, because any call can leave it with effects. */
public final class PollingGateway {
    private PollingGateway() {}

    public static RoomGateway wrapGateway(RoomGateway gateway, ProtocolDriver driver) {
        InvocationHandler handler = (_, method, arguments) -> {
            driver.requestPoll();
            try {
                return method.invoke(gateway, arguments);
            } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
            }
        };
        return (RoomGateway)
                Proxy.newProxyInstance(RoomGateway.class.getClassLoader(), new Class<?>[] {RoomGateway.class}, handler);
    }
}
