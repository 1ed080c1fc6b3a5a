package org.dunmore.weft.server.admin;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.server.client.account.AccountState;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.RegistrationTokens;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.room.MembershipEndpoints;
import org.dunmore.weft.server.client.room.Profiles;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The operator's control of users and registration tokens. */
record AccountEndpoints(
        Accounts accounts,
        Profiles profiles,
        MembershipEndpoints memberships,
        RegistrationTokens tokens,
        RoomRegistry rooms,
        String serverName) {
    private static final int DEFAULT_TOKEN_HOURS = 7 * 24;

    Response listUsers() {
        return Response.fromJson(Map.of(
                "user_ids", accounts.listUserIds(),
                "complete", !accounts.mayLackUsers(),
                "suspended_user_ids", accounts.listUserIds(AccountState.SUSPENDED),
                "deactivated_user_ids", accounts.listUserIds(AccountState.DEACTIVATED)));
    }

    CompletableFuture<Response> createUser(Request request) {
        JsonFields body = parseAccount(request);
        ObjectNode profile = Profiles.parseProfile(body);
        boolean isNew = !accounts.hasUser(accounts.toUserId(getUsername(body)));
        return accounts.createUser(
                        getUsername(body), body.getString("password"), body.getBoolean("temporary_password", false))
                .thenApply(userId -> {
                    if (isNew) {
                        profiles.initializeProfile(userId, profile);
                    }
                    String warning = isNew ? findWarning(userId) : null;
                    return Response.fromJson(
                            warning == null
                                    ? Map.of("user_id", userId)
                                    : Map.of("user_id", userId, "warning", warning));
                });
    }

    private @Nullable String findWarning(String userId) {
        String advice = "\"weft user confirm\" says that this is the same person";
        if (accounts.isHolderInDoubt(userId)) {
            return "stored rooms show that " + userId + " had a holder. The account reads and writes nothing until "
                    + advice;
        }
        return accounts.isRecoveringAccounts()
                ? "a lost account may have the ID " + userId
                        + ". If that returns, the new one reads and writes nothing until " + advice
                : null;
    }

    Response validateUser(Request request) {
        JsonFields body = parseAccount(request);
        var _ = Profiles.parseProfile(body);
        String userId = accounts.validateUser(getUsername(body), body.getString("password"));
        return Response.fromJson(Map.of("user_id", userId));
    }

    private static JsonFields parseAccount(Request request) {
        return JsonFields.parseBody(request)
                .requireOnlyProperties("username", "password", "displayname", "temporary_password");
    }

    CompletableFuture<Response> joinRoom(Request request) {
        JsonFields body = JsonFields.parseBody(request).requireOnlyProperties("username", "room", "allow_rejoin");
        return memberships
                .joinForOperator(
                        accounts.getExistingUserId(getUsername(body)),
                        body.getString("room"),
                        body.getBoolean("allow_rejoin", true))
                .thenApply(_ -> Response.EMPTY_OBJECT);
    }

    CompletableFuture<Response> resetPassword(Request request) {
        return setPassword(request, accounts::resetPassword);
    }

    CompletableFuture<Response> reactivateUser(Request request) {
        return setPassword(request, accounts::reactivateUser);
    }

    private CompletableFuture<Response> setPassword(
            Request request, BiFunction<String, String, CompletableFuture<Void>> operation) {
        JsonFields body = JsonFields.parseBody(request).requireOnlyProperties("username", "password");
        return operation.apply(getUsername(body), body.getString("password")).thenApply(_ -> Response.EMPTY_OBJECT);
    }

    Response confirmHolder(Request request) {
        return changeUser(request, accounts::confirmHolder);
    }

    Response suspendUser(Request request) {
        return changeUser(request, accounts::suspendUser);
    }

    Response deactivateUser(Request request) {
        String username = getUsername(JsonFields.parseBody(request).requireOnlyProperties("username"));
        String userId = accounts.toUserId(username);
        List<String> roomIds = rooms.getRooms().stream()
                .filter(room -> isLastAdministrator(room, userId))
                .map(room -> room.getId().toString())
                .sorted()
                .toList();
        return Response.fromJson(
                Map.of("user_id", accounts.deactivateUser(username), "rooms_without_administrator", roomIds));
    }

    /** Returns whether {@code userId} is the only member who may change the levels of a room that has other members. */
    private static boolean isLastAdministrator(Room room, String userId) {
        RoomState state = room.getCurrentState();
        if (state.getMembership(userId) != Membership.JOIN) {
            return false;
        }
        PowerLevels levels = state.getPowerLevels();
        long requiredLevel = levels.getRequiredLevel(EventTypes.POWER_LEVELS, true);
        return levels.getUserLevel(userId) >= requiredLevel
                && levels.getDefaultUserLevel() < requiredLevel
                && levels.listUsersAbove(requiredLevel - 1).stream()
                        .noneMatch(
                                otherId -> !otherId.equals(userId) && state.getMembership(otherId) == Membership.JOIN)
                && state.listEvents(event -> event.getMembership() == Membership.JOIN)
                                .size()
                        > 1;
    }

    private Response changeUser(Request request, UnaryOperator<String> operation) {
        JsonFields body = JsonFields.parseBody(request).requireOnlyProperties("username");
        return Response.fromJson(Map.of("user_id", operation.apply(getUsername(body))));
    }

    Response createToken(Request request) {
        JsonFields body = JsonFields.parseOptionalBody(request).requireOnlyProperties("use_count", "lifetime_hours");
        long lifetimeMillis = TimeUnit.HOURS.toMillis(body.getCount("lifetime_hours", DEFAULT_TOKEN_HOURS));
        return Response.fromJson(Map.of("token", tokens.createToken(body.getCount("use_count", 1), lifetimeMillis)));
    }

    Response deleteToken(Request request) {
        if (!tokens.deleteToken(JsonFields.parseBody(request).getString("token"))) {
            throw MatrixException.createNotFoundError("no such registration token");
        }
        return Response.EMPTY_OBJECT;
    }

    /** Also accepts a user ID of this server, as the other responses give it. */
    private String getUsername(JsonFields body) {
        String user = body.getString("username");
        String suffix = ":" + serverName;
        return user.startsWith("@") && user.endsWith(suffix)
                ? user.substring(1, user.length() - suffix.length())
                : user;
    }
}
