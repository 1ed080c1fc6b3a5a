package org.dunmore.weft.server.client.search;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.report.UserDirectory;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.room.Profiles;
import org.dunmore.weft.server.http.FairScheduler;
import org.dunmore.weft.server.http.Response;
import tools.jackson.databind.node.ObjectNode;

/** {@code /user_directory/search}: this server's active users, the members of the searcher's and of public rooms, and the users that other servers publish. */
public final class UserSearch {
    private static final int DEFAULT_LIMIT = 10;
    private static final int MAX_LIMIT = 100;

    /** Other servers' member events can hold a name of any length. */
    private static final int MAX_NAME_LENGTH = 256;

    private static final int MAX_AVATAR_URL_LENGTH = 512;

    private final ServerContext context;
    private final Accounts accounts;
    private final Profiles profiles;
    private final Function<Room, RoomView> views;

    public UserSearch(ServerContext context, Accounts accounts, Profiles profiles, Function<Room, RoomView> views) {
        this.context = context;
        this.accounts = accounts;
        this.profiles = profiles;
        this.views = views;
    }

    public void addRoutes(SessionRouter routes) {
        routes.addAsyncRoute("POST", "/user_directory/search", (request, session) -> {
            Scan scan = new Scan(JsonFields.parseBody(request), session.userId(), request.getExecutor());
            request.setDisconnectListener(() -> scan.response.complete(Response.EMPTY_OBJECT));
            scan.runSlice();
            return scan.response;
        });
    }

    /** A lower {@code rank} is a better match. */
    private record Result(int rank, String userId, ObjectNode json) {}

    private final class Scan {
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private final SearchTerms terms;
        private final int limit;
        private final String searcherId;
        private final Executor executor;
        private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
        private final Map<String, Result> resultsByUserId = new HashMap<>();
        private final TreeSet<Result> results =
                new TreeSet<>(Comparator.comparingInt(Result::rank).thenComparing(Result::userId));
        private final Map<String, Boolean> revocationsByServer = new HashMap<>();
        private boolean limited;

        Scan(JsonFields body, String searcherId, Executor executor) {
            this.searcherId = searcherId;
            this.executor = executor;
            terms = new SearchTerms(body.getString("search_term"));
            limit = Math.min(body.getCount("limit", DEFAULT_LIMIT), MAX_LIMIT);
            accounts.listUserIds().forEach(userId -> steps.add(() -> examineLocalUser(userId)));
            context.rooms().getRooms().forEach(room -> steps.add(() -> examineRoom(room)));
            UserDirectory directory = context.gateway().getUserDirectory();
            IntStream.range(0, directory.countParts())
                    .forEach(index -> steps.add(
                            () -> directory.visitPart(index, (userId, name) -> examineUser(userId, name, ""))));
        }

        void runSlice() {
            long startNanos = System.nanoTime();
            try {
                while (!steps.isEmpty() && !response.isDone()) {
                    steps.remove().run();
                    if (System.nanoTime() - startNanos > FairScheduler.SLICE_NANOS) {
                        executor.execute(this::runSlice);
                        return;
                    }
                }
                response.complete(Response.fromJson(
                        Map.of("results", results.stream().map(Result::json).toList(), "limited", limited)));
            } catch (RuntimeException e) {
                response.completeExceptionally(e);
            }
        }

        private void examineLocalUser(String userId) {
            if (accounts.canBeMember(userId) && UserPublisher.isListed(context, userId)) {
                examineProfile(userId, profiles.getLocalProfile(userId));
            }
        }

        private void examineRoom(Room room) {
            RoomState state = room.getCurrentState();
            if (state.getMembership(searcherId) == Membership.JOIN
                    || (state.getJoinRule().equals("public")
                            && state.getMembership(searcherId) != Membership.BAN
                            && room.getServers().isJoined(context.serverName()))) {
                state.forEach(event -> {
                    if (event.getMembership() == Membership.JOIN) {
                        steps.addFirst(() -> examineMember(room, event));
                    }
                });
            }
        }

        /** A user can have another name in each room. The result has the first of the best matches. */
        private void examineMember(Room room, StateEvent member) {
            String userId = member.getStateKey();
            if (Identifiers.isUserOfServer(userId, context.serverName()) && !accounts.canBeMember(userId)) {
                return;
            }
            examineProfile(
                    userId,
                    views.apply(room).isShownInFull(member.getPosition())
                            ? Contents.parseContent(
                                    room.getEvent(member.getPosition()).getBody())
                            : JsonFields.createObject());
        }

        private void examineProfile(String userId, ObjectNode profile) {
            examineUser(
                    userId,
                    profile.path("displayname").stringValue(""),
                    profile.path("avatar_url").stringValue(""));
        }

        private void examineUser(String userId, String name, String avatarUrl) {
            boolean hasName = !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
            if (!terms.matchesText(hasName ? userId + " " + name : userId)
                    || revocationsByServer.computeIfAbsent(
                            Identifiers.getServerName(userId), context.gateway()::isServerRevoked)) {
                return;
            }
            int rank = Stream.of(hasName ? name : userId, userId, userId.substring(0, userId.indexOf(':')))
                    .mapToInt(terms::rankName)
                    .min()
                    .orElseThrow();
            Result earlier = resultsByUserId.get(userId);
            if (earlier != null && earlier.rank <= rank) {
                return;
            }
            if (earlier != null) {
                results.remove(earlier);
            }
            ObjectNode json = JsonFields.createObject().put("user_id", userId);
            if (hasName) {
                json.put("display_name", name);
            }
            if (avatarUrl.startsWith("mxc://") && avatarUrl.length() <= MAX_AVATAR_URL_LENGTH) {
                json.put("avatar_url", avatarUrl);
            }
            Result result = new Result(rank, userId, json);
            results.add(result);
            resultsByUserId.put(userId, result);
            if (results.size() > limit) {
                resultsByUserId.remove(results.removeLast().userId);
                limited = true;
            }
        }
    }
}
