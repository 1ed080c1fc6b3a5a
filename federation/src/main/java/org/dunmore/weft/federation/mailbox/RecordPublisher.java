package org.dunmore.weft.federation.mailbox;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.runtime.Alarm;
import org.jspecify.annotations.Nullable;

/** Signs the records of this server, and sends each to the servers that share an encrypted room with its subject. */
final class RecordPublisher {
    private static final long POLL_MILLIS = 1000;
    private static final int USERS_PER_SLICE = 16;

    private final MailboxContext context;
    private final RecoveryGate recovery;
    private final OutboundQueues queues;
    private final Alarm alarm;
    private final SequencedSet<String> changedUsers = new LinkedHashSet<>();

    /** The users whose record may be newer than their rows. They are checked once the server log has returned all rows. */
    private final Set<String> deferredUsers = new LinkedHashSet<>();

    private final RecordBudget budget = new RecordBudget();

    /** The users with a change that waits for the {@link #budget}. */
    private final Set<String> throttledUsers = new LinkedHashSet<>();

    /** The origins that have claimed a loss of their batches in this run, and those of them that no notice names yet. */
    private final Set<String> claimingOrigins = new HashSet<>();

    private final Set<String> unnotifiedOrigins = new LinkedHashSet<>();

    private boolean hasPublishedLoss;
    private boolean hasLostBatches;

    RecordPublisher(MailboxContext context, RecoveryGate recovery, OutboundQueues queues) {
        this.context = context;
        this.recovery = recovery;
        this.queues = queues;
        alarm = new Alarm(context.getScheduler(), this::publishChanges);
    }

    /** A crash or a new key may have left any record outdated. */
    void startPublishing() {
        context.getHandler().listLocalUsers().forEach(changedUsers::add);
        // A user whose last device is gone has only a record.
        changedUsers.addAll(context.records().listUserIds(context.getServerName()));
        alarm.wakeNow();
    }

    void invalidateRecord(String userId) {
        changedUsers.add(userId);
        alarm.wakeNow();
    }

    /** Checks a stored record of this server, which may come from a run that this disk has lost. */
    void handleOwnRecord(DeviceRecord record) {
        if (record.isOfUser()) {
            changedUsers.add(record.getOwner());
        } else {
            hasPublishedLoss = false;
            // It may have replaced the notice of this run, which clears this set after storing its own record.
            unnotifiedOrigins.addAll(claimingOrigins);
        }
    }

    void reportLostBatches() {
        hasLostBatches = true;
        alarm.wakeNow();
    }

    /** Makes only {@code origin} repeat its payloads, because its claim that this server has lost them has no proof. */
    void reportClaimedLoss(String origin) {
        if (claimingOrigins.add(origin) && !hasPublishedLoss) {
            unnotifiedOrigins.add(origin);
            alarm.wakeNow();
        }
    }

    private void publishChanges() {
        alarm.wakeAfter(POLL_MILLIS);
        // A full disk admits only the removal of keys, which must not wait for space.
        if (!context.serverLog().areRowsReady()) {
            return;
        }
        if (!deferredUsers.isEmpty() && hasAllRows()) {
            changedUsers.addAll(deferredUsers);
            deferredUsers.clear();
        }
        long now = context.getScheduler().getNow();
        if (changedUsers.isEmpty()) {
            throttledUsers.stream()
                    .filter(userId -> budget.isAvailable(userId, now))
                    .forEach(changedUsers::add);
        }
        for (int count = 0; count < USERS_PER_SLICE && !changedUsers.isEmpty(); count++) {
            String userId = changedUsers.removeFirst();
            if (budget.isAvailable(userId, now)) {
                throttledUsers.remove(userId);
                updateRecord(userId);
            } else {
                throttledUsers.add(userId);
            }
        }
        String serverName = context.getServerName();
        if (!changedUsers.isEmpty()) {
            alarm.wakeAfter(1);
        } else if (!hasPublishedLoss
                && context.isStorageAvailable()
                && (hasLostBatches || recovery.isLossSuspected() || !unnotifiedOrigins.isEmpty())
                // A server without device keys stays silent, unless a receipt proves that it has lost messages.
                && (hasLostBatches || context.records().hasOrigin(serverName))
                && recovery.isReady(null)) {
            publishLossNotice(serverName);
        }
    }

    private void publishLossNotice(String serverName) {
        if (hasLostBatches || recovery.isLossSuspected()) {
            publishRecord(
                    "", serverName, new byte[0], context.getHandler().listSharedRoomServers(serverName, serverName));
            hasPublishedLoss = true;
        } else {
            // A restored disk may lack the last notice, so the epoch cannot be derived from that alone.
            long epoch = SerialNumbers.createNumber(
                    context.getStore(), context.getScheduler().getWallMillis());
            byte[] body = LossNotice.fromRecord(context.records().findRecord(serverName))
                    .encodeWithOrigins(unnotifiedOrigins, epoch);
            publishRecord("", serverName, body, new LinkedHashSet<>(unnotifiedOrigins));
        }
        unnotifiedOrigins.clear();
    }

    /**
     * Any start may follow a rollback of the volume, which only a replica can rule out. After a replacement of the key none
     * can, and the undelivered records of the old key are void, so only the comparison of rooms is awaited.
     */
    private boolean hasAllRows() {
        return !context.serverLog().mayLackRows()
                && (!context.serverLog().mayBeRolledBack()
                        || (context.serverLog().isKeyReplaced()
                                && recovery.isReady(null)
                                && !recovery.isLossSuspected()));
    }

    private void updateRecord(String userId) {
        if (!context.peerManager()
                .getDirectory()
                .isCurrent(context.node().identity().certificate())) {
            return;
        }
        MailboxHandler handler = context.getHandler();
        DeviceRecord patch = context.records().findPatch(userId);
        if (hasAllRows()) {
            byte[] body = handler.createRecordBody(userId);
            if (patch != null || !hasBody(context.records().findRecord(userId), body)) {
                publishRecord("", userId, body, handler.listRoomServers(userId));
            }
            handler.clearPatch(userId);
        } else {
            deferredUsers.add(userId);
            byte[] body = handler.createPatchBody(userId);
            if (body.length > 0 && !hasBody(patch, body)) {
                publishRecord(DeviceRecord.PATCH_PREFIX, userId, body, handler.listRoomServers(userId));
            }
        }
    }

    private boolean hasBody(@Nullable DeviceRecord record, byte[] body) {
        return record == null
                ? body.length == 0
                : record.hasGeneration(context.node().identity().certificate())
                        && record.isListed() == isListed(record.getOwner())
                        && Arrays.equals(record.readBody(), body);
    }

    /** A user who was listed stays so, because every server would keep the last listed keys. */
    private boolean isListed(String owner) {
        return !Identifiers.isUserId(owner)
                || context.getHandler().publishesUsers()
                || DeviceRecord.streamIds(owner).anyMatch(context.records()::isListed);
    }

    private void publishRecord(String subjectPrefix, String owner, byte[] body, Set<String> recipients) {
        DeviceRecord record = DeviceRecord.signRecord(
                context.node(),
                context.signatures(),
                subjectPrefix + owner,
                context.records().getLastVersion(owner),
                body,
                isListed(owner));
        context.records().putRecord(record);
        budget.chargeUser(
                owner,
                MailboxContext.countBytes(record.signedBytes()),
                context.getScheduler().getNow());
        Set<String> allRecipients = new LinkedHashSet<>(recipients);
        if (record.isOfUser() && record.isListed()) {
            allRecipients.addAll(listDistantHomes());
        }
        queueRecord(record, allRecipients);
    }

    /** Gossip takes no record from a metered camp, and may take none in a short contact. The homes pass it on. */
    private List<String> listDistantHomes() {
        return context.getHomes().listOwnCandidates().stream()
                .sorted(Comparator.comparing(peer -> !peer.isConnected()))
                .limit(Homes.HOME_COUNT)
                .filter(peer -> peer.isShared()
                        || peer.isOverWan()
                        || context.node().settings().metered())
                .map(Peer::getName)
                .toList();
    }

    void queueRecord(DeviceRecord record, Collection<String> recipients) {
        String owner = record.getOwner();
        for (String recipient : recipients) {
            Availability availability = context.peers().getAvailability(recipient);
            if (!recipient.equals(context.getServerName())
                    && (availability == Availability.REACHABLE || availability == Availability.UNREACHABLE)
                    && queues.hasQuota(owner, recipient)) {
                queues.addPayload(owner, recipient, Payloads.wrapRecord(record));
            }
        }
    }
}
