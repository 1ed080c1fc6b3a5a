package org.dunmore.weft.server.client.appservice;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.ExpiredEvents;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.account.ServiceSessions;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.sync.TimelineApi;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** Sends events to the application services, and answers their pings (docs/reference/application-services.md). */
public final class ServiceApi {
    private final ServerContext context;
    private final ServiceSessions sessions;
    private final TimelineApi timeline;
    private final Map<ApplicationService, EventSelector> selectors = new HashMap<>();
    private final Map<ApplicationService, TransactionSender> senders = new HashMap<>();

    /** {@code aliasFinder} returns this server's aliases of a room. */
    public ServiceApi(
            ServerContext context,
            ServiceSessions sessions,
            Accounts accounts,
            TimelineApi timeline,
            Function<RoomId, List<String>> aliasFinder) {
        this.context = context;
        this.sessions = sessions;
        this.timeline = timeline;
        for (ApplicationService service : context.config().client().applicationServices()) {
            EventSelector selector = new EventSelector(context, service, aliasFinder, timeline::getView);
            selectors.put(service, selector);
            if (service.url() != null) {
                startSender(service, accounts, selector);
            }
        }
    }

    /** Returns the test for the positions of the events that concern {@code service}. It is valid until the next append. */
    public IntPredicate createFilter(ApplicationService service, Room room) {
        EventSelector selector = requireNonNull(selectors.get(service));
        BiPredicate<StoredEvent, EventBody> filter = selector.createFilter(room);
        ExpiredEvents expiredEvents = timeline.getView(room).getExpiredEvents();
        return position -> {
            StoredEvent event = room.getEvent(position);
            if (filter == null || expiredEvents.containsEvent(event) || !filter.test(event, event.getLocalBody())) {
                return false;
            }
            if (selector.needsUnconfirmedAlias(room, event)) {
                throw ClientErrors.createCatchingUpError("records", "retry later");
            }
            return true;
        };
    }

    public void addRoutes(SessionRouter routes) {
        routes.getRouter()
                .addAsyncRoute(
                        "POST",
                        "/_matrix/client/v1/appservice/{serviceId}/ping",
                        routes.wrapHandler((request, _) -> pingService(request)));
    }

    private void startSender(ApplicationService service, Accounts accounts, EventSelector selector) {
        InviteTransactions invites = new InviteTransactions(context);
        RoomTransactions rooms = new RoomTransactions(context, service, timeline, selector, invites);
        TransactionSender sender = new TransactionSender(
                context,
                new ServiceClient(service, context.eventLoop()),
                accounts,
                timeline.getServices().workQueue());
        senders.put(service, sender);
        Consumer<Room> roomListener = room -> sender.addSource(rooms.getSource(room));
        Consumer<String> inviteListener = userId -> {
            if (selector.ownsUser(userId)) {
                sender.addSource(invites.getSource(userId));
            }
        };
        context.feed().addBatchListener(roomListener);
        context.rooms().addErasureListener((room, _, _) -> roomListener.accept(room));
        context.gateway().addInviteListener(inviteListener);
        // The events that returned before their room's alias have waited for it.
        ReplicatedTable aliases = new ReplicatedTable(context, Table.ALIASES);
        Consumer<String> roomIdListener =
                roomId -> Optional.ofNullable(context.rooms().findRoom(RoomId.parse(roomId)))
                        .ifPresent(roomListener);
        aliases.addReturnListener(key -> Optional.ofNullable(aliases.findLocal(key))
                .ifPresent(entry -> roomIdListener.accept(entry.get("room_id").stringValue())));
        new ReplicatedTable(context, Table.ROOM_ALIASES).addReturnListener(key -> roomIdListener.accept(key[0]));
        context.gateway()
                .getServerLog()
                .addCompletionListener(() -> context.rooms().getRooms().forEach(roomListener));
        context.eventLoop().execute(() -> {
            context.rooms().getRooms().forEach(roomListener);
            context.gateway().listInvitedUserIds().forEach(inviteListener);
        });
    }

    private CompletableFuture<Response> pingService(Request request) {
        ApplicationService service = sessions.authenticateService(request);
        if (!service.id().equals(request.getPathParameter("serviceId"))) {
            throw MatrixException.createForbiddenError("the access token belongs to " + service);
        }
        TransactionSender sender = senders.get(service);
        if (sender == null) {
            throw new MatrixException(400, "M_URL_NOT_SET", service + " has no url");
        }
        String transactionId =
                JsonFields.parseOptionalBody(request).findString("transaction_id", Identifiers.MAX_BYTES);
        Map<String, String> body = transactionId == null ? Map.of() : Map.of("transaction_id", transactionId);
        long startMillis = context.time().getMonotonicMillis();
        return new ServiceClient(service, context.eventLoop())
                .postPing(Json.MAPPER.writeValueAsBytes(body))
                .handle((response, failure) -> {
                    if (failure != null) {
                        throw failure.getCause() instanceof CancellationException
                                ? new MatrixException(
                                        504, "M_CONNECTION_TIMEOUT", service.url() + " has not answered in time")
                                : new MatrixException(
                                        502,
                                        "M_CONNECTION_FAILED",
                                        "the request to " + service.url() + " failed: " + failure.getMessage());
                    }
                    sender.retryNow();
                    return renderPingResult(response, context.time().getMonotonicMillis() - startMillis);
                });
    }

    private static Response renderPingResult(HttpResponse<byte[]> response, long durationMillis) {
        return response.statusCode() / 100 == 2
                ? Response.fromJson(Map.of("duration_ms", durationMillis))
                : Response.fromJson(JsonFields.createObject()
                                .put("errcode", "M_BAD_STATUS")
                                .put("error", "the application service answered with status " + response.statusCode())
                                .put("status", response.statusCode())
                                .put("body", new String(response.body(), UTF_8)))
                        .withStatus(502);
    }
}
