package org.dunmore.weft.server.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps other servers' descriptors from directing dials at this machine's loopback services or at link-local ones, such as a
 * cloud's metadata service. Such a scope is permitted only if a configured address is in it. The filter applies to resolved
 * addresses, because a host name can stand for any.
 */
final class DialFilter {
    /** All IP addresses of a dial are in scopes that are not permitted. */
    static final class RefusedAddressException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RefusedAddressException() {
            super("it is a loopback or link-local address, and none in federation.addresses or federation.seeds is");
        }
    }

    private enum Scope {
        LOOPBACK,
        LINK_LOCAL,
        ROUTABLE
    }

    private final AddressResolver resolver;
    private final List<String> configuredAddresses;
    private final Set<Scope> permittedScopes = ConcurrentHashMap.newKeySet();

    /** {@code configuredAddresses} are this server's own and its seeds'. If there are none, every scope is permitted. */
    DialFilter(AddressResolver resolver, List<String> configuredAddresses) {
        this.resolver = resolver;
        this.configuredAddresses = configuredAddresses;
        permittedScopes.addAll(configuredAddresses.isEmpty() ? List.of(Scope.values()) : List.of(Scope.ROUTABLE));
    }

    /** Like {@link AddressResolver#resolveAddress}, but omits refused addresses, and fails if none is left. */
    CompletableFuture<List<InetSocketAddress>> resolveAddress(String address) {
        return resolver.resolveAddress(address).thenCompose(this::filterTargets);
    }

    /** Completes as soon as one target is permitted, because a split can block the look-ups of other configured names. */
    private CompletableFuture<List<InetSocketAddress>> filterTargets(List<InetSocketAddress> targets) {
        if (listPermitted(targets).size() == targets.size()) {
            return CompletableFuture.completedFuture(targets);
        }
        CompletableFuture<List<InetSocketAddress>> result = new CompletableFuture<>();
        Runnable completeIfPermitted = () -> {
            List<InetSocketAddress> permitted = listPermitted(targets);
            if (!permitted.isEmpty()) {
                result.complete(permitted);
            }
        };
        CompletableFuture<?>[] lookups = configuredAddresses.stream()
                .map(address -> resolver.resolveAddress(address)
                        .thenAccept(resolved -> resolved.forEach(entry -> permittedScopes.add(getScope(entry)))))
                .toArray(CompletableFuture<?>[]::new);
        completeIfPermitted.run();
        for (CompletableFuture<?> lookup : lookups) {
            var _ = lookup.thenRun(completeIfPermitted);
        }
        var _ = CompletableFuture.allOf(lookups).whenComplete((_, _) -> {
            completeIfPermitted.run();
            result.completeExceptionally(new RefusedAddressException());
        });
        return result;
    }

    private List<InetSocketAddress> listPermitted(List<InetSocketAddress> targets) {
        return targets.stream()
                .filter(target -> permittedScopes.contains(getScope(target)))
                .toList();
    }

    private static Scope getScope(InetSocketAddress target) {
        InetAddress address = target.getAddress();
        // A connection to the wildcard address reaches the loopback interface.
        if (address.isLoopbackAddress() || address.isAnyLocalAddress()) {
            return Scope.LOOPBACK;
        }
        return address.isLinkLocalAddress() ? Scope.LINK_LOCAL : Scope.ROUTABLE;
    }
}
