package org.dunmore.weft.server.http;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares a limited resource, such as bytes of buffers, among clients. One client may take all that is unused.
 *
 * <p>A full pool evicts from the client that holds the most. It refuses the requesting user unless another client holds
 * an eighth more, so that similar users do not abort each other's transfers in turn. An address may stand for many
 * people behind a NAT or a reverse proxy, so it loses its own oldest large lease instead of being refused.
 */
public final class FairPool {
    private final long capacity;
    private final Map<String, Holder> holdersByClientId = new HashMap<>();
    private long usedAmount;

    public FairPool(long capacity) {
        this.capacity = capacity;
    }

    long getUsedAmount() {
        return usedAmount;
    }

    /** Returns an empty lease. {@code evictionListener} runs after an eviction closed it, and must free the resource. */
    public Lease openLease(String clientId, Runnable evictionListener) {
        return new Lease(clientId, evictionListener);
    }

    /** The amount that one connection or request holds. */
    public final class Lease {
        private final Runnable evictionListener;
        private String clientId;

        /** Null while {@code amount} is 0. */
        private @Nullable Holder holder;

        private long amount;
        private boolean closed;

        private Lease(String clientId, Runnable evictionListener) {
            this.clientId = clientId;
            this.evictionListener = evictionListener;
        }

        /** Returns false, and keeps the previous amount, if {@code newAmount} is refused or the lease is closed. */
        public boolean trySetAmount(long newAmount) {
            if (closed) {
                return false;
            }
            long previousAmount = amount;
            recordAmount(newAmount);
            // A lease may exceed the capacity while it is the only one.
            while (amount > previousAmount && usedAmount > Math.max(capacity, amount)) {
                Lease victim = selectVictim();
                if (victim.equals(this)) {
                    recordAmount(previousAmount);
                    return false;
                }
                victim.close();
                victim.evictionListener.run();
            }
            return !closed;
        }

        /** Returns the sum over all leases of this lease's client. */
        long getClientAmount() {
            Holder own = holdersByClientId.get(clientId);
            return own == null ? 0 : own.amount;
        }

        void setClientId(String newClientId) {
            long movedAmount = amount;
            recordAmount(0);
            clientId = newClientId;
            recordAmount(movedAmount);
        }

        public void close() {
            recordAmount(0);
            closed = true;
        }

        /** Returns this lease if its request is to be refused. */
        private Lease selectVictim() {
            Holder largest = Collections.max(holdersByClientId.values(), Comparator.comparingLong(each -> each.amount));
            Holder own = requireNonNull(holder);
            if (largest.amount > own.amount + own.amount / 8) {
                return largest.getOldestLargeLease();
            }
            return ClientIds.isUser(clientId) ? this : own.getOldestLargeLease();
        }

        private void recordAmount(long newAmount) {
            if (newAmount == amount) {
                return;
            }
            if (holder == null) {
                holder = holdersByClientId.computeIfAbsent(clientId, _ -> new Holder());
                holder.leases.add(this);
            }
            holder.amount += newAmount - amount;
            usedAmount += newAmount - amount;
            amount = newAmount;
            if (amount == 0) {
                holder.leases.remove(this);
                if (holder.leases.isEmpty()) {
                    holdersByClientId.remove(clientId);
                }
                holder = null;
            }
        }
    }

    private static final class Holder {
        final Set<Lease> leases = new LinkedHashSet<>(2);
        long amount;

        /** Returns the oldest lease of at least the mean amount. */
        Lease getOldestLargeLease() {
            return leases.stream()
                    .filter(lease -> lease.amount * leases.size() >= amount)
                    .findFirst()
                    .orElseThrow();
        }
    }
}
