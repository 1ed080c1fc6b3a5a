package org.dunmore.weft.lab.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.jspecify.annotations.Nullable;

/**
 * The users and rooms of a scenario, a function of its seed. User {@code u} lives on server {@code u % serverCount}.
 * The first user of a server has the server's index and is its observer: a member of all the server's rooms who is
 * never a moderation target.
 */
public record Population(int serverCount, int userCount, Set<Integer> hostileServers, List<Room> rooms) {
    /** Keeps a room's power levels far below the 64 KiB content limit. */
    private static final int MAX_MODERATORS = 64;

    private static final int USERS_PER_MODERATOR = 8;

    /**
     * One room.
     *
     * @param version null for the servers' default
     * @param servers the member servers, ascending
     * @param creator an honest server's index, and so also its observer's
     * @param users the members, the most frequent sender first
     * @param targets the users whom state changes affect: the moderators and as many other members
     * @param weight the room's share of the traffic
     */
    public record Room(
            int index,
            String className,
            @Nullable RoomVersion version,
            double weight,
            List<Integer> servers,
            int creator,
            List<Integer> users,
            List<Integer> moderators,
            List<Integer> targets) {}

    public static Population createPopulation(
            long seed, int serverCount, int userCount, Set<Integer> hostile, List<RoomClass> classes, double roomZipf) {
        List<Room> rooms = new ArrayList<>();
        Population population = new Population(serverCount, userCount, hostile, Collections.unmodifiableList(rooms));
        RandomGenerator random = new SplittableRandom(seed);
        for (RoomClass roomClass : classes) {
            double totalWeight = IntStream.rangeClosed(1, roomClass.count())
                    .mapToDouble(rank -> StrictMath.pow(rank, -roomZipf))
                    .sum();
            for (int rank = 1; rank <= roomClass.count(); rank++) {
                double weight = roomClass.weight() * StrictMath.pow(rank, -roomZipf) / totalWeight;
                rooms.add(population.drawRoom(rooms.size(), roomClass, weight, random));
            }
        }
        return population;
    }

    public int getServerOf(int user) {
        return user % serverCount;
    }

    public boolean isHonest(int server) {
        return !hostileServers.contains(server);
    }

    /** Returns the users of {@code server}, its observer first. */
    public List<Integer> listUsersOf(int server) {
        return IntStream.iterate(server, user -> user < userCount, user -> user + serverCount)
                .boxed()
                .toList();
    }

    private Room drawRoom(int index, RoomClass roomClass, double weight, RandomGenerator random) {
        List<Integer> candidates =
                shuffleIndexes(IntStream.range(0, serverCount).boxed(), random);
        int creator = candidates.stream().filter(this::isHonest).findFirst().orElseThrow();
        Set<Integer> servers = new TreeSet<>(index == 0 ? hostileServers : Set.of());
        servers.add(creator);
        int roomServerCount = roomClass.servers().drawValue(random);
        for (Iterator<Integer> iterator = candidates.iterator(); servers.size() < roomServerCount; ) {
            servers.add(iterator.next());
        }

        List<Integer> otherUsers = shuffleIndexes(
                servers.stream().flatMap(server -> listUsersOf(server).stream().skip(1)), random);
        int otherUserCount = Math.clamp(roomClass.users().drawValue(random) - servers.size(), 0, otherUsers.size());
        otherUsers = otherUsers.subList(0, otherUserCount);
        List<Integer> users = shuffleIndexes(Stream.concat(servers.stream(), otherUsers.stream()), random);

        int moderatorCount = Math.clamp(users.size() / USERS_PER_MODERATOR, 2, MAX_MODERATORS);
        List<Integer> honestUsers =
                otherUsers.stream().filter(user -> isHonest(getServerOf(user))).toList();
        List<Integer> targets = honestUsers.stream().limit(2L * moderatorCount).toList();
        List<Integer> moderators = targets.stream().limit(moderatorCount).toList();
        return new Room(
                index,
                roomClass.name(),
                roomClass.version(),
                weight,
                List.copyOf(servers),
                creator,
                users,
                moderators,
                targets);
    }

    private static List<Integer> shuffleIndexes(Stream<Integer> indexes, RandomGenerator random) {
        List<Integer> list = indexes.collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(list, random);
        return list;
    }
}
