package org.dunmore.weft.server.cli;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.server.Server;
import org.dunmore.weft.server.SystemTime;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HostAndPort;
import org.dunmore.weft.server.config.ServerConfig;
import tools.jackson.databind.JsonNode;

/** Servers of a new federation inside this process, on loopback ports, set up with the operator's own commands. */
final class LocalFederation implements AutoCloseable {
    private static final String ANY_LOOPBACK_PORT = "127.0.0.1:0";

    private final Path directory;
    private final Map<String, Server> runningServers = new LinkedHashMap<>();
    private final List<Socket> portReservations = new ArrayList<>();

    LocalFederation(Path directory) {
        this.directory = directory;
        if (!Files.exists(getRootDirectory())) {
            runCommand("federation", "create", "--dir", getRootDirectory());
        }
    }

    /** Returns the output of a command line. Throws {@link ConfigException} with that output if the command fails. */
    static String runCommand(Object... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        String[] strings = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
        if (Main.createCommandLine().setOut(writer).setErr(writer).execute(strings) != 0) {
            throw new ConfigException(output.toString());
        }
        return output.toString();
    }

    /** A {@link ConfigException} from {@code condition}, as from a server that is not serving, counts as false. */
    static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        ConfigException lastFailure = null;
        for (int attempt = 0; attempt < 1200; attempt++) {
            try {
                if (condition.getAsBoolean()) {
                    return;
                }
            } catch (ConfigException e) {
                lastFailure = e;
            }
            Thread.sleep(50);
        }
        throw new IllegalStateException("condition is still false after 60 s", lastFailure);
    }

    Path getRootDirectory() {
        return directory.resolve("root");
    }

    Path getConfigFile(String name) {
        return directory.resolve(name).resolve(ConfigOption.DEFAULT_FILE_NAME);
    }

    /** Creates and starts a server with open registration, and waits for its connection to a running server. */
    void addServer(String name) throws IOException, InterruptedException {
        initializeServer(name);
        startOnFreePorts(name);
        waitUntil(() -> runningServers.size() == 1
                || createAdminClient(name)
                        .get("/status")
                        .path("peers")
                        .valueStream()
                        .anyMatch(peer -> peer.path("connected").asBoolean()));
    }

    /** Creates the files of a server whose seeds are the running servers. */
    void initializeServer(String name) throws IOException {
        List<Object> arguments = new ArrayList<>(List.of("init", name, "--dir", directory.resolve(name)));
        Stream.of("federation", "client", "admin")
                .forEach(listener -> arguments.add("--" + listener + "-listen=" + ANY_LOOPBACK_PORT));
        runningServers
                .values()
                .forEach(seed -> arguments.add(
                        "--seed=" + HostAndPort.format(seed.getAddresses().federation())));
        runCommand(arguments.toArray());
        runCommand(
                "federation",
                "sign",
                "--dir",
                getRootDirectory(),
                directory.resolve(name).resolve("server.csr"));
        editConfig(name, "registration = \"closed\"", "registration = \"open\"\nrate_limit = false");
    }

    /** Replaces each port 0 in a server's configuration with a reserved port, and starts the server. */
    void startOnFreePorts(String name) throws IOException {
        while (Files.readString(getConfigFile(name)).contains(ANY_LOOPBACK_PORT)) {
            editConfig(name, ANY_LOOPBACK_PORT, "127.0.0.1:" + reservePort());
        }
        startServer(name);
    }

    /**
     * Linux assigns a bound port to no other socket, so it stays free while its server is stopped. The server can
     * listen on it, because both sockets have {@code SO_REUSEADDR} and this one does not listen.
     */
    private int reservePort() throws IOException {
        Socket reservation = new Socket();
        portReservations.add(reservation);
        reservation.setReuseAddress(true);
        reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return reservation.getLocalPort();
    }

    /** Replaces the first occurrence of {@code oldText}. */
    void editConfig(String name, String oldText, String newText) throws IOException {
        Path file = getConfigFile(name);
        Files.writeString(file, Files.readString(file).replaceFirst(Pattern.quote(oldText), newText));
    }

    Server startServer(String name) {
        Server server = Server.start(ServerConfig.load(getConfigFile(name)), new SystemTime());
        runningServers.put(name, server);
        return server;
    }

    void stopServer(String name) {
        requireNonNull(runningServers.remove(name)).close();
    }

    JsonClient createAdminClient(String name) {
        return JsonClient.forAdminApi(ServerConfig.load(getConfigFile(name)));
    }

    /** Registers a user without a password, and returns a client of the Matrix API with that user's token. */
    JsonClient registerUser(String name, String username) {
        JsonNode session = createClient(name, "")
                .post("/register", Map.of("username", username, "auth", Map.of("type", "m.login.dummy")));
        return createClient(name, session.path("access_token").asString());
    }

    JsonClient createClient(String name, String accessToken) {
        return JsonClient.forAddress(
                ServerConfig.load(getConfigFile(name)).client().listen(), "/_matrix/client/v3", accessToken);
    }

    @Override
    public void close() throws IOException {
        runningServers.values().forEach(Server::close);
        for (Socket reservation : portReservations) {
            reservation.close();
        }
    }
}
