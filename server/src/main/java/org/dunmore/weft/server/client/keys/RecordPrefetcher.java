package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Freshness;
import org.dunmore.weft.server.ServerContext;

/** Fetches the records of the members of encrypted rooms before a client needs them, because a metered server gets no others. */
final class RecordPrefetcher {
    private static final long INTERVAL_MILLIS = 2000;
    private static final int MAX_SERVERS_PER_ROUND = 8;
    private static final int MAX_USERS_PER_SERVER = 1024;

    /** Nothing else may dial a server that is marked unreachable, so one round in this many asks those too. */
    private static final int ROUNDS_PER_RETRY = 15;

    private final ServerContext context;
    private final EncryptedRooms rooms;
    private final MailboxGateway mailbox;
    private final Map<String, Set<String>> usersByServer = new LinkedHashMap<>();
    private int roundCount;

    RecordPrefetcher(ServerContext context, EncryptedRooms rooms) {
        this.context = context;
        this.rooms = rooms;
        mailbox = context.gateway().getMailbox();
    }

    void startPrefetching() {
        rooms.addMembershipListener((room, userId) -> {
            if (room.hasMember(userId)) {
                invalidateUser(userId);
            }
        });
        // No server has sent this one the changes during its absence.
        rooms.setEntryListener(room -> room.streamMembers().forEach(this::invalidateUser));
        scheduleRound(() -> rooms.streamRooms()
                .filter(room -> !room.localMembers.isEmpty())
                .flatMap(EncryptedRooms.IndexedRoom::streamMembers)
                .filter(userId -> !mailbox.hasRecord(userId) || mailbox.getFreshness(userId) == Freshness.OUTDATED)
                .forEach(this::addUser));
    }

    /** The stored mark repeats the request after a restart. */
    private void invalidateUser(String userId) {
        if (!Identifiers.isUserOfServer(userId, context.serverName())
                && (mailbox.hasRecord(userId) || mailbox.getFreshness(userId) == Freshness.CONFIRMED)) {
            mailbox.setFreshness(userId, Freshness.OUTDATED);
        }
        addUser(userId);
    }

    private void addUser(String userId) {
        String serverName = Identifiers.getServerName(userId);
        if (!serverName.equals(context.serverName()) && mailbox.getAvailability(serverName) != Availability.UNKNOWN) {
            Set<String> users = usersByServer.computeIfAbsent(serverName, _ -> new HashSet<>());
            if (users.size() < MAX_USERS_PER_SERVER) {
                users.add(userId);
            }
        }
    }

    private void scheduleRound(Runnable task) {
        var _ = context.eventLoop()
                .schedule(
                        () -> {
                            scheduleRound(this::fetchRecords);
                            task.run();
                        },
                        INTERVAL_MILLIS,
                        TimeUnit.MILLISECONDS);
    }

    private void fetchRecords() {
        rooms.updateIndex();
        boolean isRetry = ++roundCount % ROUNDS_PER_RETRY == 0;
        for (String serverName : usersByServer.keySet().stream()
                .filter(name -> mailbox.getAvailability(name) == Availability.REACHABLE
                        || (isRetry && mailbox.getAvailability(name) == Availability.UNREACHABLE))
                .limit(MAX_SERVERS_PER_ROUND)
                .toList()) {
            Set<String> users = requireNonNull(usersByServer.remove(serverName));
            var _ = context.gateway()
                    .getMailbox()
                    .fetchRecords(serverName, users)
                    .thenAccept(availability -> {
                        if (availability == Availability.UNREACHABLE) {
                            users.forEach(this::addUser);
                        } else if (availability == Availability.REACHABLE) {
                            users.removeAll(usersByServer.getOrDefault(serverName, Set.of()));
                            users.forEach(userId -> mailbox.setFreshness(userId, Freshness.CONFIRMED));
                        }
                    });
        }
    }
}
