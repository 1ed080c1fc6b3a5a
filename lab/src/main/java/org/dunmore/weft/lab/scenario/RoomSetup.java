package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.Moderation;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Tasks;

/** Registers the users, creates and joins the rooms, and waits until all member servers are equal. */
final class RoomSetup {
    private static final long TIMEOUT_MICROS = 600_000_000;

    /** A remote join can fail while the servers are still discovering each other. */
    private static final long JOIN_RETRY_WINDOW_MICROS = 90_000_000;

    static final int JOIN_RETRY_DELAY_MILLIS = 250;
    static final int CONCURRENT_REQUESTS_PER_SERVER = 4;

    record CreatedRoom(int index, String roomId) {}

    private record Membership(Population.Room room, int user) {}

    private final RunContext context;
    private final Accounts accounts;
    private final List<Integer> localServers;

    RoomSetup(RunContext context) {
        this.context = context;
        accounts = context.accounts();
        localServers = accounts.listLocalServers();
    }

    void setUpRooms() throws IOException {
        Tasks.processItems(localServers, Integer.MAX_VALUE, accounts::registerUsers);
        List<Population.Room> localRooms = context.getRooms().stream()
                .filter(room -> accounts.isLocal(room.creator()))
                .toList();
        List<CreatedRoom> created = Tasks.mapItems(
                localRooms, Math.max(1, CONCURRENT_REQUESTS_PER_SERVER * localServers.size()), this::createRoom);
        context.hosts()
                .gatherElements(created, CreatedRoom[].class)
                .forEach(room -> accounts.putRoomId(room.index, room.roomId));
        context.printProgress("registered %d users and created %d rooms"
                .formatted(
                        accounts.getPopulation().userCount(), context.getRooms().size()));

        // Observers join first, while a room's history is short. The other joins then need no remote server.
        joinRooms(true);
        joinRooms(false);
        awaitEqualRooms();
        context.printProgress("the rooms are equal");
    }

    void awaitEqualRooms() throws IOException {
        List<DigestComparison.Group> groups = context.getRooms().stream()
                .map(room -> new DigestComparison.Group(room.index(), room.servers()))
                .toList();
        List<String> differences = DigestComparison.awaitEqualDigests(
                        context, groups, context.hosts().awaitBarrier() + TIMEOUT_MICROS)
                .differences();
        if (!differences.isEmpty()) {
            throw new IOException(differences.size() + " rooms did not converge in set-up; " + differences.getFirst());
        }
    }

    private CreatedRoom createRoom(Population.Room room) {
        String roomId = accounts.getClient(room.creator())
                .createRoom(room.className() + " " + room.index(), room.version())
                .join();
        Moderation.appointModerators(accounts, room, roomId);
        return new CreatedRoom(room.index(), roomId);
    }

    private void joinRooms(boolean asObservers) throws IOException {
        Population population = accounts.getPopulation();
        Map<Integer, List<Membership>> membershipsByServer = context.getRooms().stream()
                .flatMap(room -> room.users().stream()
                        .filter(user -> user != room.creator() && (user == population.getServerOf(user)) == asObservers)
                        .map(user -> new Membership(room, user)))
                .filter(membership -> accounts.isLocal(population.getServerOf(membership.user)))
                .collect(Collectors.groupingBy(membership -> population.getServerOf(membership.user)));
        List<JoinTimes> times = Tasks.mapItems(membershipsByServer.entrySet(), Integer.MAX_VALUE, entry -> {
            List<JoinTimes.Join> joins =
                    Tasks.mapItems(entry.getValue(), CONCURRENT_REQUESTS_PER_SERVER, this::joinRoom);
            return JoinTimes.summarizeJoins(entry.getKey(), context.clock().getMicros(), joins);
        });
        JoinTimes.describePhase(
                        asObservers ? "first joins" : "other joins",
                        context.hosts().gatherElements(times, JoinTimes[].class))
                .forEach(context::printProgress);
    }

    private JoinTimes.Join joinRoom(Membership membership) {
        long startMicros = context.clock().getMicros();
        String via = accounts.getServer(membership.room.creator()).name();
        String lastFailure = "";
        for (int failureCount = 0; ; failureCount++) {
            try {
                accounts.getClient(membership.user)
                        .joinRoom(accounts.getRoomId(membership.room.index()), via)
                        .join();
                return new JoinTimes.Join(
                        membership.room.index(),
                        membership.room.creator(),
                        context.clock().getMicros() - startMicros,
                        failureCount,
                        lastFailure);
            } catch (CompletionException exception) {
                if (context.clock().getMicros() > startMicros + JOIN_RETRY_WINDOW_MICROS) {
                    throw exception;
                }
                lastFailure = String.valueOf(exception.getCause());
                context.clock().sleepMillis(JOIN_RETRY_DELAY_MILLIS);
            }
        }
    }
}
