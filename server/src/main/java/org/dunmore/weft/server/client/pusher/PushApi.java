package org.dunmore.weft.server.client.pusher;

import java.util.function.Function;
import java.util.function.Predicate;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.render.TimelineServices;
import org.dunmore.weft.server.client.unread.MessageIndex;

/** The part of the client API that alerts devices through push gateways (docs/reference/push.md). */
public final class PushApi {
    private PushApi() {}

    /** Adds the routes. No notification of a room leaves while {@code awaitsKeys} holds for it. */
    public static void startPushing(
            ServerContext context,
            SessionRouter routes,
            Devices devices,
            TimelineServices timeline,
            Function<Room, MessageIndex> messageIndexes,
            Predicate<Room> awaitsKeys) {
        Pushers pushers = new Pushers(context, devices);
        new PusherEndpoints(pushers).addRoutes(routes);
        if (context.config().client().pushGateways().isEmpty()) {
            return;
        }
        RoomGaps gaps = new RoomGaps(context);
        PushSender sender = new PushSender(
                context, pushers, new Notifications(context, timeline, messageIndexes), gaps, awaitsKeys);
        InviteScanner invites = new InviteScanner(context, pushers, sender);
        context.feed()
                .addConsumer(
                        "push",
                        new PushScanner(
                                timeline,
                                context,
                                pushers,
                                sender,
                                invites,
                                gaps,
                                new SkippedEvents(context.store()),
                                messageIndexes));
        context.eventLoop().execute(() -> {
            sender.resumeQueues();
            invites.startScanning();
        });
    }
}
