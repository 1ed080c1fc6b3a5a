package org.dunmore.weft.lab.load;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoopGroup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.lab.cluster.ServerEndpoint;
import org.dunmore.weft.lab.matrix.HttpEndpoint;
import org.dunmore.weft.lab.matrix.MatrixClient;

/** The logins of this host's users and the IDs of all rooms. Thread-safe. */
public final class Accounts implements AutoCloseable {
    /** At 2,000 sends a second to one server, this keeps the load open-loop up to a latency of 128 ms. */
    private static final int MAX_SEND_CONNECTIONS = 256;

    private static final int MAX_READ_CONNECTIONS = 16;
    private static final int CONCURRENT_REGISTRATIONS = 8;
    private static final int CORES_PER_THREAD = 16;

    private final EventLoopGroup sendLoops = HttpEndpoint.createEventLoops(
            "send", Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD));
    private final EventLoopGroup readLoops = HttpEndpoint.createEventLoops("read", 2);
    private final Population population;
    private final List<ServerEndpoint> servers;
    private final Map<Integer, HttpEndpoint> sendEndpoints = new TreeMap<>();
    private final Map<Integer, HttpEndpoint> readEndpoints = new HashMap<>();
    private final Map<Integer, MatrixClient> clients = new ConcurrentHashMap<>();
    private final Map<Integer, String> roomIds = new ConcurrentHashMap<>();
    private final Map<String, Integer> roomIndexes = new ConcurrentHashMap<>();

    public Accounts(Population population, List<ServerEndpoint> servers, List<Integer> localServers) {
        this.population = population;
        this.servers = servers;
        for (int server : localServers) {
            sendEndpoints.put(
                    server, new HttpEndpoint(sendLoops, getServer(server).clientUrl(), MAX_SEND_CONNECTIONS));
            readEndpoints.put(
                    server, new HttpEndpoint(readLoops, getServer(server).clientUrl(), MAX_READ_CONNECTIONS));
        }
    }

    public Population getPopulation() {
        return population;
    }

    public ServerEndpoint getServer(int server) {
        return servers.get(server);
    }

    public boolean isLocal(int server) {
        return sendEndpoints.containsKey(server);
    }

    public List<Integer> listLocalServers() {
        return List.copyOf(sendEndpoints.keySet());
    }

    public List<Integer> listHonestLocalServers() {
        return listLocalServers().stream().filter(population::isHonest).toList();
    }

    public void registerUsers(int server) {
        HttpEndpoint endpoint = requireNonNull(sendEndpoints.get(server));
        Tasks.processItems(
                population.listUsersOf(server),
                CONCURRENT_REGISTRATIONS,
                user -> clients.put(
                        user,
                        MatrixClient.registerUser(endpoint, getUsername(user), null)
                                .join()));
    }

    /** Logs {@code user} in again, after the operator has recreated the account with {@code password}. */
    public void logInUser(int user, String password) {
        HttpEndpoint endpoint = getClient(user).endpoint();
        clients.put(
                user,
                MatrixClient.logInUser(endpoint, getUsername(user), password).join());
    }

    public MatrixClient getClient(int user) {
        return requireNonNull(clients.get(user));
    }

    /** Returns the observer of {@code server} on connections and threads that neither sends nor syncs delay. */
    public MatrixClient getReader(int server) {
        return getClient(server).withEndpoint(requireNonNull(readEndpoints.get(server)));
    }

    public String getUserId(int user) {
        return "@" + getUsername(user) + ":"
                + getServer(population.getServerOf(user)).name();
    }

    public static String getUsername(int user) {
        return "user" + user;
    }

    public void putRoomId(int room, String roomId) {
        roomIds.put(room, roomId);
        roomIndexes.put(roomId, room);
    }

    public String getRoomId(int room) {
        return requireNonNull(roomIds.get(room));
    }

    boolean hasRoom(String roomId) {
        return roomIndexes.containsKey(roomId);
    }

    int getRoomIndex(String roomId) {
        return requireNonNull(roomIndexes.get(roomId), () -> "room " + roomId + " is not in the scenario");
    }

    @Override
    public void close() {
        sendLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        readLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
