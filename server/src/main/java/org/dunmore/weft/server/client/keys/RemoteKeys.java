package org.dunmore.weft.server.client.keys;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.mailbox.MailboxGateway;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Freshness;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.RemoteQueries;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The keys of other servers' users: their replicated records, and the one-time keys that a reachable origin issues. */
final class RemoteKeys {
    static final String CLAIM_QUERY = RemoteQueries.KEY_CLAIM_TYPE;

    private static final long CLAIM_TIMEOUT_MILLIS = 2000;

    /** A query holds 4,096 bytes. A further device takes at most 800. */
    private static final int MAX_CLAIM_QUERY_BYTES = 3072;

    /** A request about more servers asks only those of users without a record. */
    private static final int MAX_REFRESHED_SERVERS = 4;

    private final ServerContext context;
    private final MailboxGateway mailbox;
    private final RemoteQueries queries;

    RemoteKeys(ServerContext context, RemoteQueries queries) {
        this.context = context;
        this.queries = queries;
        mailbox = context.gateway().getMailbox();
    }

    /** Returns null if the user has no record, or a malformed one, which could make a client reject a whole response. */
    @Nullable
    UserKeys findUserKeys(String userId) {
        return mailbox.hasRecord(userId) ? findUserKeys(userId, mailbox.findPatchBody(userId)) : null;
    }

    /** Returns whether the user has no record, and the user's server has once confirmed that. */
    boolean isKeyless(String userId) {
        return !mailbox.hasRecord(userId) && mailbox.getFreshness(userId) != Freshness.UNCONFIRMED;
    }

    boolean hasRecordOrIsKeyless(String userId) {
        return mailbox.hasRecord(userId) || isKeyless(userId);
    }

    boolean isUnknownAndUnreachable(String userId) {
        return !hasRecordOrIsKeyless(userId)
                && mailbox.getAvailability(Identifiers.getServerName(userId)) != Availability.REACHABLE;
    }

    boolean hasFallbackKey(String userId) {
        UserKeys keys = findUserKeys(userId);
        return keys != null && !keys.object().path(UserKeys.FALLBACK_KEYS).isEmpty();
    }

    /** Call it when {@link #refreshRecords} has found the server of a new member reachable. */
    void confirmIfKeyless(String userId) {
        if (!Identifiers.isUserOfServer(userId, context.serverName()) && !hasRecordOrIsKeyless(userId)) {
            mailbox.setFreshness(userId, Freshness.CONFIRMED);
        }
    }

    /** Returns the replicated record with {@code patchBody} applied, or null if either is malformed. */
    @Nullable
    UserKeys findUserKeys(String userId, byte @Nullable [] patchBody) {
        try {
            JsonFields record = parseBody(mailbox.findRecordBody(userId));
            new UserKeys(record.object()).applyPatch(parseBody(patchBody));
            return validateRecord(userId, record);
        } catch (MatrixException _) {
            return null;
        }
    }

    /**
     * Asks the servers of the remote users among {@code userIds} for newer records, and completes with the availability of
     * each. If a server is {@code REACHABLE}, those of its users who have no record have no keys. It waits for a server that
     * is marked unreachable only if one of its users fails {@code isAnswerable}.
     */
    CompletableFuture<Map<String, Availability>> refreshRecords(
            String requesterId, Collection<String> userIds, Predicate<String> isAnswerable) {
        Map<String, List<String>> usersByServer =
                new HashMap<>(userIds.stream().collect(Collectors.groupingBy(Identifiers::getServerName)));
        usersByServer.remove(context.serverName());
        Map<String, Availability> availabilities = new HashMap<>();
        List<CompletableFuture<?>> fetches = new ArrayList<>();
        usersByServer.forEach((serverName, users) -> {
            Availability availability = mailbox.getAvailability(serverName);
            availabilities.put(serverName, availability);
            if ((availability == Availability.REACHABLE && usersByServer.size() <= MAX_REFRESHED_SERVERS)
                    || !users.stream()
                            .allMatch(availability == Availability.REACHABLE ? mailbox::hasRecord : isAnswerable)) {
                fetches.add(context.remoteWaits()
                        .startWait(requesterId, serverName, () -> mailbox.fetchRecords(serverName, users))
                        .thenAccept(result -> availabilities.put(serverName, result)));
            } else if (availability == Availability.UNREACHABLE && usersByServer.size() <= MAX_REFRESHED_SERVERS) {
                // The mark may be older than a heal. A late record is reported as a change of the device list.
                var _ = mailbox.fetchRecords(serverName, users);
            }
        });
        CompletableFuture<Void> completion = CompletableFuture.allOf(fetches.toArray(CompletableFuture[]::new));
        // A reply arrives in a task of the protocol, in which the caller must not append events.
        return completion.isDone()
                ? CompletableFuture.completedFuture(availabilities)
                : completion.thenApplyAsync(_ -> availabilities, context.eventLoop());
    }

    /** Completes with the keys that reachable servers have issued within the timeout for the remote devices in {@code algorithms}. */
    CompletableFuture<Map<DeviceAddress, ObjectNode>> claimKeys(
            String requesterId, Map<DeviceAddress, String> algorithms) {
        Map<DeviceAddress, ObjectNode> claimedKeys = new HashMap<>();
        List<CompletableFuture<?>> claims = new ArrayList<>();
        Map<String, ObjectNode> requestsByServer = new HashMap<>();
        FallbackKeys fallbackKeys = new FallbackKeys(this);
        return SlicedLoop.runActions(context, algorithms.entrySet(), claim -> {
                    DeviceAddress device = claim.getKey();
                    String serverName = Identifiers.getServerName(device.userId());
                    if (!serverName.equals(context.serverName())
                            && (mailbox.getAvailability(serverName) == Availability.REACHABLE
                                    || (mailbox.getAvailability(serverName) == Availability.UNREACHABLE
                                            && fallbackKeys.findKey(device, claim.getValue()) == null))) {
                        ObjectNode request =
                                requestsByServer.computeIfAbsent(serverName, _ -> JsonFields.createObject());
                        request.withObjectProperty(device.userId()).put(device.deviceId(), claim.getValue());
                        if (JsonFields.serializeValue(request).length > MAX_CLAIM_QUERY_BYTES) {
                            requestsByServer.remove(serverName);
                            claims.add(sendClaim(requesterId, serverName, request, claimedKeys));
                        }
                    }
                })
                .thenCompose(_ -> {
                    requestsByServer.forEach((serverName, request) ->
                            claims.add(sendClaim(requesterId, serverName, request, claimedKeys)));
                    return awaitClaims(claims, algorithms, claimedKeys);
                });
    }

    private CompletableFuture<Map<DeviceAddress, ObjectNode>> awaitClaims(
            List<CompletableFuture<?>> claims,
            Map<DeviceAddress, String> algorithms,
            Map<DeviceAddress, ObjectNode> claimedKeys) {
        CompletableFuture<Map<DeviceAddress, ObjectNode>> result = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(claims.toArray(CompletableFuture[]::new))
                .whenCompleteAsync((_, _) -> result.complete(claimedKeys), context.eventLoop());
        var _ = context.eventLoop()
                .schedule(
                        () -> {
                            if (!result.isDone()) {
                                // A device without a fallback key is worth the full timeout of the query.
                                var _ = hasKeyForEachDevice(algorithms, claimedKeys)
                                        .thenAccept(hasKeys -> {
                                            if (hasKeys) {
                                                result.complete(claimedKeys);
                                            }
                                        });
                            }
                        },
                        CLAIM_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS);
        return result;
    }

    /** Completes with whether each remote device in {@code algorithms} has a claimed key or a fallback key. */
    private CompletableFuture<Boolean> hasKeyForEachDevice(
            Map<DeviceAddress, String> algorithms, Map<DeviceAddress, ObjectNode> claimedKeys) {
        FallbackKeys fallbackKeys = new FallbackKeys(this);
        AtomicBoolean hasKeys = new AtomicBoolean(true);
        return SlicedLoop.runActions(context, algorithms.entrySet(), claim -> {
                    DeviceAddress device = claim.getKey();
                    hasKeys.set(hasKeys.get()
                            && (claimedKeys.containsKey(device)
                                    || Identifiers.isUserOfServer(device.userId(), context.serverName())
                                    || fallbackKeys.findKey(device, claim.getValue()) != null));
                })
                .thenApply(_ -> hasKeys.get());
    }

    private CompletableFuture<?> sendClaim(
            String requesterId, String serverName, ObjectNode request, Map<DeviceAddress, ObjectNode> claimedKeys) {
        return queries.limitWaitInSplit(
                serverName,
                queries.sendQuery(
                        requesterId,
                        serverName,
                        CLAIM_QUERY,
                        JsonFields.createObject().set(KeyQueries.ONE_TIME_KEYS, request),
                        response -> {
                            request.forEachEntry((userId, devices) -> devices.forEachEntry((deviceId, algorithm) -> {
                                ObjectNode keys = KeyUploadEndpoint.parsePrekeys(
                                        response.getObject(KeyQueries.ONE_TIME_KEYS)
                                                .getObjectOrEmpty(userId),
                                        deviceId);
                                ObjectNode key = UserKeys.selectKey(keys, algorithm.stringValue());
                                if (key != null) {
                                    claimedKeys.put(new DeviceAddress(userId, deviceId), key);
                                }
                            }));
                            return response;
                        }));
    }

    private static JsonFields parseBody(byte @Nullable [] body) {
        ObjectNode object = body == null || body.length == 0 ? JsonFields.createObject() : Json.parseObject(body);
        if (object == null) {
            throw MatrixException.createBadJsonError("the record is no JSON object");
        }
        return new JsonFields(object);
    }

    private static UserKeys validateRecord(String userId, JsonFields record) {
        JsonFields devices = record.getObjectOrEmpty(UserKeys.DEVICE_KEYS);
        for (String deviceId : devices.object().propertyNames()) {
            KeyUploadEndpoint.validateIdentity(
                    new DeviceAddress(
                            userId, JsonFields.requireMaxBytes("a device ID", deviceId, Identifiers.MAX_BYTES)),
                    devices.getObject(deviceId),
                    MailboxGateway.MAX_BODY_BYTES);
            KeyUploadEndpoint.parsePrekeys(record.getObjectOrEmpty(UserKeys.FALLBACK_KEYS), deviceId);
        }
        if (devices.object().size() > Devices.MAX_DEVICES_PER_USER * 2) {
            throw MatrixException.createTooLargeError(
                    "the record has " + devices.object().size() + " devices");
        }
        for (KeyUsage usage : UserKeys.PUBLIC_USAGES) {
            JsonFields key = record.findObject(usage.getPropertyName());
            if (key != null) {
                CrossSigning.validateKey(userId, usage, key, MailboxGateway.MAX_BODY_BYTES);
            }
        }
        record.object().remove(KeyUsage.USER_SIGNING.getPropertyName());
        return new UserKeys(record.object());
    }
}
