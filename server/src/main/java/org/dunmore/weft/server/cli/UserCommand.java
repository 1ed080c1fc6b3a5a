package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.TextFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(name = "user", description = "Manages the accounts of a running server.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class UserCommand {
    /** Omits characters that look alike on paper. 16 of these carry 79 bits. */
    private static final String PASSWORD_ALPHABET = "abcdefghjkmnpqrstuvwxyz23456789";

    private static final int PASSWORD_LENGTH = 16;

    @Spec
    CommandSpec spec;

    @Option(
            names = "--password-stdin",
            scope = ScopeType.INHERIT,
            description = "Reads a password from a line of standard input instead of generating one.")
    boolean readsPassword;

    private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8.newDecoder()));

    @Command(name = "add", description = "Creates accounts and prints their passwords.")
    int addUsers(
            @Mixin ConfigOption config, @Parameters(paramLabel = "USERNAME", arity = "1..*") List<String> usernames)
            throws IOException {
        JsonClient client = JsonClient.forAdminApi(config.loadConfig());
        int exitStatus = 0;
        for (String username : usernames) {
            String password = choosePassword();
            try {
                JsonNode response = createUser(client, Map.of("username", username, "password", password));
                printAccount(response.path("user_id").asString(), password);
            } catch (ConfigException e) {
                spec.commandLine().getErr().println("weft: cannot add \"" + username + "\": " + e.getMessage());
                exitStatus = 1;
            }
        }
        return exitStatus;
    }

    @Command(
            name = "import",
            description =
                    "Creates the accounts of a CSV file, joins them to its rooms, and prints generated passwords.")
    int importUsers(
            @Mixin ConfigOption config,
            @Option(
                            names = "--require-new-password",
                            description = "Users must change their password before they can write.")
                    boolean requiresNewPassword,
            @Parameters(
                            paramLabel = "FILE",
                            description = "Has the column username, and optionally displayname, password and rooms.")
                    Path file) {
        if (readsPassword) {
            throw new ConfigException("--password-stdin does not apply to an import; use the column \"password\"");
        }
        UserTable table = UserTable.readTable(file);
        PrintWriter errors = spec.commandLine().getErr();
        table.ignoredColumns().forEach(column -> errors.println("weft: ignoring the column \"" + column + "\""));
        JsonClient client = JsonClient.forAdminApi(config.loadConfig());
        Set<String> existingUserIds = client.get("/users")
                .path("user_ids")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.toSet());
        Map<String, Integer> numbersByUserId = new HashMap<>();
        List<ValidatedRow> rows = new ArrayList<>();
        List<String> problems = new ArrayList<>(table.problems());
        for (UserTable.Row row : table.rows()) {
            try {
                ValidatedRow validated = validateRow(client, row, requiresNewPassword);
                rows.add(validated);
                Integer firstNumber = numbersByUserId.putIfAbsent(validated.userId, row.number());
                if (firstNumber != null) {
                    problems.add("row %d repeats the username \"%s\" of row %d"
                            .formatted(row.number(), row.username(), firstNumber));
                }
            } catch (ConfigException e) {
                problems.add(describeFailure(row, e));
            }
        }
        if (!problems.isEmpty()) {
            problems.forEach(problem -> errors.println("weft: " + problem));
            throw new ConfigException(
                    "no account was created; correct these rows of " + file + " and repeat the import");
        }
        int exitStatus = 0;
        for (ValidatedRow row : rows) {
            exitStatus |= importRow(client, row, existingUserIds.contains(row.userId));
        }
        return exitStatus;
    }

    /** {@code account} is the body of the request that creates the user. */
    private record ValidatedRow(UserTable.Row source, Map<String, Object> account, String userId) {}

    private static ValidatedRow validateRow(JsonClient client, UserTable.Row row, boolean requiresNewPassword) {
        String password = row.password().isEmpty() ? generatePassword() : row.password();
        Map<String, Object> account = new HashMap<>(
                Map.of("username", row.username(), "password", password, "temporary_password", requiresNewPassword));
        if (!row.displayName().isEmpty()) {
            account.put("displayname", row.displayName());
        }
        JsonNode response = client.post("/users/validate", account);
        return new ValidatedRow(row, account, response.path("user_id").asString());
    }

    /** An existing account is joined too, so that a repeated import completes the joins that failed. */
    private int importRow(JsonClient client, ValidatedRow row, boolean exists) {
        int exitStatus = 0;
        try {
            createUser(client, row.account);
            spec.commandLine()
                    .getOut()
                    .println(
                            row.source.password().isEmpty()
                                    ? row.userId + " " + row.account.get("password")
                                    : row.userId);
        } catch (ConfigException e) {
            spec.commandLine().getErr().println("weft: " + describeFailure(row.source, e));
            if (!exists) {
                return 1;
            }
            exitStatus = 1;
        }
        return exitStatus | joinRooms(client, row.userId, row.source.rooms(), false);
    }

    private JsonNode createUser(JsonClient client, Map<String, Object> account) {
        JsonNode response = client.post("/users", account);
        if (response.has("warning")) {
            spec.commandLine()
                    .getErr()
                    .println("weft: " + response.get("warning").asString());
        }
        return response;
    }

    private static String describeFailure(UserTable.Row row, ConfigException failure) {
        return "row " + row.number() + ": cannot add \"" + row.username() + "\": " + failure.getMessage();
    }

    @Command(name = "join", description = "Joins a user to rooms that are public or have invited them.")
    int joinUser(
            @Mixin ConfigOption config,
            @Parameters(paramLabel = "USERNAME", index = "0") String username,
            @Parameters(paramLabel = "ROOM", index = "1..*", arity = "1..*") List<String> rooms) {
        return joinRooms(JsonClient.forAdminApi(config.loadConfig()), username, rooms, true);
    }

    private int joinRooms(JsonClient client, String user, List<String> rooms, boolean allowsRejoin) {
        int exitStatus = 0;
        for (String room : rooms) {
            try {
                client.post("/users/join", Map.of("username", user, "room", room, "allow_rejoin", allowsRejoin));
            } catch (ConfigException e) {
                spec.commandLine()
                        .getErr()
                        .println("weft: cannot join " + user + " to " + room + ": " + e.getMessage());
                exitStatus = 1;
            }
        }
        return exitStatus;
    }

    @Command(name = "reset-password", description = "Sets a new password and logs out the user's devices.")
    void resetPassword(
            @Mixin ConfigOption config,
            @Parameters(paramLabel = "USERNAME", arity = "0..1") @Nullable String username,
            @Option(names = "--all", description = "Does so for every active user.") boolean resetsAll)
            throws IOException {
        if (resetsAll == (username != null)) {
            throw new ConfigException("give either USERNAME or --all");
        }
        for (String user : username != null ? List.of(username) : listActiveUserIds(config)) {
            setPassword(config, "/users/reset_password", user);
        }
    }

    private static List<String> listActiveUserIds(ConfigOption config) {
        JsonNode response = JsonClient.forAdminApi(config.loadConfig()).get("/users");
        requireCompleteList(response);
        Set<JsonNode> inactiveIds = Stream.of("suspended_user_ids", "deactivated_user_ids")
                .flatMap(name -> response.path(name).valueStream())
                .collect(Collectors.toSet());
        return response.path("user_ids")
                .valueStream()
                .filter(userId -> !inactiveIds.contains(userId))
                .map(JsonNode::asString)
                .toList();
    }

    @Command(
            name = "confirm",
            description = "States that accounts added after a data loss went to the former holders of their names.")
    void confirmHolders(
            @Mixin ConfigOption config, @Parameters(paramLabel = "USERNAME", arity = "1..*") List<String> usernames) {
        usernames.forEach(username -> changeUser(config, "/users/confirm", username, "Confirmed"));
    }

    @Command(name = "suspend", description = "Ends the user's logins until a reactivation. They stay in their rooms.")
    void suspendUser(@Mixin ConfigOption config, @Parameters(paramLabel = "USERNAME") String username) {
        changeUser(config, "/users/suspend", username, "Suspended");
    }

    @Command(
            name = "deactivate",
            description = "Ends the user's logins and memberships. This cannot be undone. Their messages stay.")
    void deactivateUser(@Mixin ConfigOption config, @Parameters(paramLabel = "USERNAME") String username) {
        for (JsonNode roomId :
                changeUser(config, "/users/deactivate", username, "Deactivated").path("rooms_without_administrator")) {
            spec.commandLine()
                    .getOut()
                    .println("Warning: no remaining member of " + roomId.asString()
                            + " can change its power levels; its members need a new room");
        }
    }

    @Command(
            name = "reactivate",
            description = "Gives a suspended user a new password. Give another person a new account instead.")
    void reactivateUser(@Mixin ConfigOption config, @Parameters(paramLabel = "USERNAME") String username)
            throws IOException {
        setPassword(config, "/users/reactivate", username);
    }

    @Command(name = "list", description = "Lists the user IDs.")
    void listUsers(@Mixin ConfigOption config) {
        JsonNode response = JsonClient.forAdminApi(config.loadConfig()).get("/users");
        Map<JsonNode, String> labelsByUser = new HashMap<>();
        for (String state : List.of("suspended", "deactivated")) {
            response.path(state + "_user_ids").forEach(userId -> labelsByUser.put(userId, " (" + state + ")"));
        }
        for (JsonNode userId : response.path("user_ids")) {
            spec.commandLine().getOut().println(userId.asString() + labelsByUser.getOrDefault(userId, ""));
        }
        requireCompleteList(response);
    }

    private static void requireCompleteList(JsonNode response) {
        if (!response.path("complete").asBoolean(true)) {
            throw new ConfigException(
                    "the list may lack accounts after a data loss; \"weft doctor\" says what the server waits for");
        }
    }

    private JsonNode changeUser(ConfigOption config, String path, String username, String resultLabel) {
        JsonNode response = JsonClient.forAdminApi(config.loadConfig()).post(path, Map.of("username", username));
        spec.commandLine()
                .getOut()
                .println(resultLabel + " " + response.path("user_id").asString());
        return response;
    }

    private void setPassword(ConfigOption config, String path, String username) throws IOException {
        String password = choosePassword();
        JsonClient.forAdminApi(config.loadConfig()).post(path, Map.of("username", username, "password", password));
        printAccount(username, password);
    }

    private static String generatePassword() {
        return new SecureRandom()
                .ints(PASSWORD_LENGTH, 0, PASSWORD_ALPHABET.length())
                .mapToObj(index -> PASSWORD_ALPHABET.substring(index, index + 1))
                .collect(Collectors.joining());
    }

    private String choosePassword() throws IOException {
        if (!readsPassword) {
            return generatePassword();
        }
        String line;
        try {
            line = input.readLine();
        } catch (CharacterCodingException _) {
            throw new ConfigException("--password-stdin: standard input is not valid UTF-8");
        }
        if (line == null || line.isEmpty()) {
            throw new ConfigException("--password-stdin: standard input has no line with a password");
        }
        return TextFiles.removeByteOrderMark(line);
    }

    private void printAccount(String user, String password) {
        spec.commandLine().getOut().println(readsPassword ? user : user + " " + password);
    }
}
