package org.dunmore.weft.server.client.keys;

import java.security.SecureRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.account.LoginEndpoints;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.sync.SyncExtension;

/** The part of the client API that end-to-end encryption needs (docs/reference/encryption.md). */
public final class KeysApi {
    /** A client sends a room key to 250 devices in one request of about 540 kB. */
    private static final int MAX_BODY_BYTES = 1 << 20;

    private final DeviceSync sync;
    private final EncryptionPolicy policy;
    private final KeyCitations citations;
    private final ServerMessages serverMessages;

    /** Adds the routes. The wakers make the waiting sync requests of a user, or of a room's members, check for updates. */
    public KeysApi(
            ServerContext context,
            SessionRouter routes,
            Devices devices,
            LoginEndpoints logins,
            RemoteQueries remoteQueries,
            Consumer<String> userWaker,
            Consumer<Room> roomWaker) {
        long runId = new SecureRandom().nextLong();
        EncryptedRooms rooms = new EncryptedRooms(context.rooms());
        DeviceListChanges changes = new DeviceListChanges(rooms, userWaker);
        LocalKeys localKeys = new LocalKeys(context, devices);
        OneTimeKeys oneTimeKeys = new OneTimeKeys(context, localKeys, runId);
        CrossSigning crossSigning = new CrossSigning(context, localKeys, logins, changes);
        RemoteKeys remoteKeys = new RemoteKeys(context, remoteQueries);
        KeyQueries queries = new KeyQueries(context, localKeys, remoteKeys, oneTimeKeys, crossSigning, changes);
        DeviceInboxes inboxes = new DeviceInboxes(context, userWaker);
        serverMessages = new ServerMessages(context);
        ToDeviceMessages messages = new ToDeviceMessages(context, routes, devices, inboxes, serverMessages);
        citations = new KeyCitations(context, roomWaker);
        sync = new DeviceSync(context.time(), localKeys, oneTimeKeys, inboxes, changes, citations, runId);
        policy = new EncryptionPolicy(context, remoteKeys);

        new RecordPrefetcher(context, rooms).startPrefetching();
        KeyMailboxHandler handler = new KeyMailboxHandler(context, localKeys, changes, messages, rooms);
        context.gateway().getMailbox().startMailbox(handler);
        handler.startAnsweringInvites();
        remoteQueries.addHandler(RemoteKeys.CLAIM_QUERY, queries::answerRemoteClaim);
        localKeys.addChangeListener(userId -> context.gateway().getMailbox().invalidateRecord(userId));
        localKeys.addChangeListener(changes::handleKeyChange);
        devices.addDeletionListener((userId, deviceId) -> {
            DeviceAddress device = new DeviceAddress(userId, deviceId);
            localKeys.deleteDeviceKeys(device);
            oneTimeKeys.deleteKeys(device);
            inboxes.deleteMessages(device);
            messages.deleteTransactions(device);
        });

        routes.addWriteRoute(
                "POST", "/keys/upload", new KeyUploadEndpoint(devices, localKeys, oneTimeKeys)::uploadKeys);
        routes.addAsyncRoute("POST", "/keys/query", queries::queryKeys);
        routes.addAsyncWriteRoute("POST", "/keys/claim", queries::claimKeys);
        routes.addRoute("GET", "/keys/changes", sync::getChanges);
        routes.addAsyncWriteRoute("POST", "/keys/device_signing/upload", crossSigning::uploadKeys);
        routes.addWriteRoute(
                "POST",
                "/keys/signatures/upload",
                (request, session) -> crossSigning.uploadSignatures(request, session, queries::findUserKeys));
        routes.addRoute("PUT", "/sendToDevice/{eventType}/{txnId}", messages::sendMessages);
        new BackupEndpoints(context).addRoutes(routes);
        routes.getRouter()
                .raiseBodyLimit(Pattern.compile("/_matrix/client/\\w+/(keys|room_keys|sendToDevice)/"), MAX_BODY_BYTES);
    }

    public SyncExtension getSyncExtension() {
        return sync;
    }

    public ServerMessages getServerMessages() {
        return serverMessages;
    }

    public KeyCitations getCitations() {
        return citations;
    }

    public EncryptionPolicy getPolicy() {
        return policy;
    }
}
