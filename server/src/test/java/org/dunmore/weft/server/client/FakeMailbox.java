package org.dunmore.weft.server.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.federation.mailbox.MailboxHandler;

/** A mailbox that reads records from, and delivers on demand to, the mailboxes in {@code peers}. */
final class FakeMailbox implements MailboxGateway {
    final Map<String, FakeMailbox> peers = new HashMap<>();
    final Map<String, MailboxGateway.Availability> availabilities = new HashMap<>();
    final Map<String, byte[]> recordBodies = new HashMap<>();
    final Map<String, byte[]> patchBodies = new HashMap<>();
    final Map<String, Freshness> freshnessByUser = new HashMap<>();

    /** The servers that are marked unreachable until they are dialed. */
    final Set<String> healedNames = new HashSet<>();

    MailboxHandler handler;
    boolean isFull;
    int recordReadCount;
    private final List<Runnable> deliveries = new ArrayList<>();
    private long appliedCount;

    @Override
    public void startMailbox(MailboxHandler value) {
        handler = value;
    }

    @Override
    public void invalidateRecord(String userId) {}

    @Override
    public void sendRecord(String userId, Set<String> destinations) {}

    @Override
    public Freshness getFreshness(String userId) {
        return freshnessByUser.getOrDefault(userId, Freshness.UNCONFIRMED);
    }

    @Override
    public void setFreshness(String userId, Freshness freshness) {
        freshnessByUser.put(userId, freshness);
    }

    @Override
    public boolean hasRecord(String userId) {
        return recordBodies.containsKey(userId);
    }

    @Override
    public byte[] findPatchBody(String userId) {
        return patchBodies.get(userId);
    }

    @Override
    public byte[] findRecordBody(String userId) {
        recordReadCount++;
        return recordBodies.get(userId);
    }

    @Override
    public CompletableFuture<MailboxGateway.Availability> fetchRecords(String serverName, Collection<String> userIds) {
        if (healedNames.remove(serverName)) {
            availabilities.put(serverName, MailboxGateway.Availability.REACHABLE);
        }
        if (getAvailability(serverName) == MailboxGateway.Availability.REACHABLE) {
            for (String userId : userIds) {
                byte[] body = peers.get(serverName).handler.createRecordBody(userId);
                // An origin publishes no record of a user who has never had keys.
                if (body.length > 0 || hasRecord(userId)) {
                    recordBodies.put(userId, body);
                }
            }
        }
        return CompletableFuture.completedFuture(getAvailability(serverName));
    }

    @Override
    public MailboxGateway.Availability getAvailability(String serverName) {
        return availabilities.getOrDefault(serverName, MailboxGateway.Availability.UNKNOWN);
    }

    @Override
    public boolean hasQuota(String senderId, String destination) {
        return !isFull;
    }

    @Override
    public void sendPayload(String senderId, String destination, byte[] payload) {
        FakeMailbox peer = peers.get(destination);
        deliveries.add(() -> {
            peer.handler.deliverPayload(Identifiers.getServerName(senderId), payload);
            peer.appliedCount++;
        });
    }

    @Override
    public long findLastPendingPayload(String senderId, String destination) {
        return peers.containsKey(destination) && !deliveries.isEmpty()
                ? peers.get(destination).appliedCount + deliveries.size()
                : 0;
    }

    @Override
    public boolean hasAppliedPayload(String origin, long payloadId) {
        return payloadId <= appliedCount;
    }

    void deliverPayloads() {
        ApiFixture.runOnLoop(() -> deliveries.forEach(Runnable::run));
        deliveries.clear();
    }
}
