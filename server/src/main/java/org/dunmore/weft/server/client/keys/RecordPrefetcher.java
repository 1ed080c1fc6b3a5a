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
import org.dunmore.weft.server.ServerContext;

/** Fetches the records of the members of encrypted rooms before a client needs them, because a metered server gets no others. */
final class RecordPrefetcher {
    private static final long INTERVAL_MILLIS = 2000;
    private static final int MAX_SERVERS_PER_ROUND = 8;
    private static final int MAX_USERS_PER_SERVER = 1024;

    private final ServerContext context;
    private final EncryptedRooms rooms;
    private final MailboxGateway mailbox;
    private final Map<String, Set<String>> usersByServer = new LinkedHashMap<>();

    RecordPrefetcher(ServerContext context, EncryptedRooms rooms) {
        this.context = context;
        this.rooms = rooms;
        mailbox = context.gateway().getMailbox();
    }

    void startPrefetching() {
        rooms.addMembershipListener((room, userId) -> {
            if (room.hasMember(userId)) {
                addUser(userId);
            }
        });
        scheduleRound(() -> rooms.streamRooms()
                .filter(room -> !room.localMembers.isEmpty())
                .flatMap(EncryptedRooms.IndexedRoom::streamMembers)
                .filter(userId -> !mailbox.hasRecord(userId))
                .forEach(this::addUser));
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
        for (String serverName : usersByServer.keySet().stream()
                .filter(name -> mailbox.getAvailability(name) == Availability.REACHABLE)
                .limit(MAX_SERVERS_PER_ROUND)
                .toList()) {
            Set<String> users = requireNonNull(usersByServer.remove(serverName));
            var _ = context.gateway()
                    .getMailbox()
                    .fetchRecords(serverName, users)
                    .thenAccept(availability -> {
                        if (availability == Availability.UNREACHABLE) {
                            users.forEach(this::addUser);
                        }
                    });
        }
    }
}
