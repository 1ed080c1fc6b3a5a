package org.dunmore.weft.server.client.keys;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Answers {@code /keys/query} and {@code /keys/claim}. A client skips every user of a server in {@code failures}, so that names
 * a server only if it is unreachable and a user's keys are unknown. Such a user also gets an empty list, because matrix-sdk-crypto would
 * otherwise query no user of that server for up to 15 minutes. The arrival of the record is reported as a change.
 */
final class KeyQueries {
    private static final int MAX_USERS_PER_REQUEST = 10_000;

    /** 250 members with 100 devices each. matrix-js-sdk claims the keys of a whole room in one request. */
    private static final int MAX_CLAIMS_PER_REQUEST = 25_000;

    /** The records that one response reads. Further users are omitted, so clients query them again. */
    private static final int MAX_RESPONSE_BYTES = 4 << 20;

    /** A server's further users follow those of all other servers. */
    private static final int FIRST_BYTES_PER_SERVER = 1 << 20;

    private static final String FAILURES = "failures";
    static final String ONE_TIME_KEYS = "one_time_keys";

    private final ServerContext context;
    private final LocalKeys localKeys;
    private final RemoteKeys remoteKeys;
    private final OneTimeKeys oneTimeKeys;
    private final CrossSigning crossSigning;

    /** The local users for whom an answer has differed from this disk's rows. The completion of the server log changes it. */
    private final Set<String> supplementedUserIds = new HashSet<>();

    KeyQueries(
            ServerContext context,
            LocalKeys localKeys,
            RemoteKeys remoteKeys,
            OneTimeKeys oneTimeKeys,
            CrossSigning crossSigning,
            DeviceListChanges changes) {
        this.context = context;
        this.localKeys = localKeys;
        this.remoteKeys = remoteKeys;
        this.oneTimeKeys = oneTimeKeys;
        this.crossSigning = crossSigning;
        context.gateway().getServerLog().addCompletionListener(() -> {
            supplementedUserIds.forEach(changes::handleKeyChange);
            supplementedUserIds.clear();
        });
    }

    @Nullable
    UserKeys findUserKeys(String userId) {
        if (!isLocal(userId)) {
            return remoteKeys.findUserKeys(userId);
        }
        // The record that other servers have returned can name devices which this disk has lost.
        UserKeys published = context.gateway().getServerLog().mayLackRows()
                ? remoteKeys.findUserKeys(userId, localKeys.createPatch(userId).toBody())
                : null;
        UserKeys keys = localKeys.getUserKeys(userId);
        if (published != null) {
            ObjectNode storedKeys = keys.object().deepCopy();
            keys.applyPatch(new JsonFields(published.object()));
            localKeys.removeLoggedOutDevices(userId, keys);
            if (!keys.object().equals(storedKeys)) {
                supplementedUserIds.add(userId);
            }
        }
        return keys;
    }

    CompletableFuture<Response> queryKeys(Request request, Session session) {
        JsonFields requested = parseUsers(JsonFields.parseBody(request), UserKeys.DEVICE_KEYS);
        Map<String, List<String>> deviceIdsByUser = new LinkedHashMap<>();
        requested.object().propertyNames().forEach(userId -> deviceIdsByUser.put(userId, requested.getStrings(userId)));
        ObjectNode response = JsonFields.createObject();
        List.of(UserKeys.DEVICE_KEYS, FAILURES).forEach(response::putObject);
        Stream.of(KeyUsage.values()).forEach(usage -> response.putObject(getSectionName(usage)));
        Map<String, Integer> byteCounts = new HashMap<>();
        AtomicInteger totalBytes = new AtomicInteger();
        Map<String, List<String>> deferredUsers = new LinkedHashMap<>();
        return remoteKeys
                .refreshRecords(session.userId(), deviceIdsByUser.keySet(), remoteKeys::hasRecordOrIsKeyless)
                .thenCompose(availabilities -> {
                    BiConsumer<String, List<String>> addUser = (userId, deviceIds) -> {
                        String serverName = Identifiers.getServerName(userId);
                        if (totalBytes.get() <= MAX_RESPONSE_BYTES) {
                            Availability availability = availabilities.getOrDefault(serverName, Availability.REACHABLE);
                            int byteCount = answerQuery(response, session.userId(), userId, deviceIds, availability);
                            byteCounts.merge(serverName, byteCount, Integer::sum);
                            totalBytes.addAndGet(byteCount);
                        } else if (byteCounts.getOrDefault(serverName, 0) > 0) {
                            // A failure blocks no server of which the response has a user.
                            addFailure(response, userId);
                        }
                    };
                    return runInSlices(deviceIdsByUser, (userId, deviceIds) -> {
                                if (byteCounts.getOrDefault(Identifiers.getServerName(userId), 0)
                                        > FIRST_BYTES_PER_SERVER) {
                                    deferredUsers.put(userId, deviceIds);
                                } else {
                                    addUser.accept(userId, deviceIds);
                                }
                            })
                            .thenCompose(_ -> runInSlices(deferredUsers, addUser));
                })
                .thenApply(_ -> Response.fromJson(response));
    }

    /** Adds the keys of {@code userId} or a failure, and returns the size of the user's record. */
    private int answerQuery(
            ObjectNode response, String requesterId, String userId, List<String> deviceIds, Availability availability) {
        UserKeys keys = findUserKeys(userId);
        int byteCount = keys == null ? 0 : JsonFields.serializeValue(keys.object()).length;
        // An earlier release stores no keys.
        boolean isKnown = keys != null
                || remoteKeys.isKeyless(userId)
                || availability == Availability.REACHABLE
                || availability == Availability.UNSUPPORTED;
        // An empty list would delete the devices that the client has from a lost record.
        if (isKnown || (availability == Availability.UNREACHABLE && !mayHaveLostRecord(userId))) {
            addUserKeys(
                    response,
                    requesterId,
                    userId,
                    deviceIds,
                    keys != null ? keys : new UserKeys(JsonFields.createObject()));
        }
        if (!isKnown) {
            addFailure(response, userId);
        }
        return byteCount;
    }

    /** The acceptance of a data loss ends the wait for the user's server, but returns none of that server's records. */
    private boolean mayHaveLostRecord(String userId) {
        return context.gateway().getServerLog().mayRowsReturn()
                || context.gateway()
                        .getRecovery()
                        .getStatus()
                        .uncomparedServerNames()
                        .contains(Identifiers.getServerName(userId));
    }

    /** A remote device whose server issues no key in time gets its replicated fallback key. */
    CompletableFuture<Response> claimKeys(Request request, Session session) {
        Map<DeviceAddress, String> algorithms = parseClaims(JsonFields.parseBody(request));
        ObjectNode response = JsonFields.createObject();
        List.of(ONE_TIME_KEYS, FAILURES).forEach(response::putObject);
        FallbackKeys fallbackKeys = new FallbackKeys(remoteKeys);
        return remoteKeys
                .claimKeys(session.userId(), algorithms)
                .thenCompose(claimedKeys -> runInSlices(algorithms, (device, algorithm) -> {
                    if (isLocal(device.userId())) {
                        addClaimedKey(response, device, oneTimeKeys.claimKey(device, algorithm, context.serverName()));
                        return;
                    }
                    ObjectNode key = claimedKeys.containsKey(device)
                            ? claimedKeys.get(device)
                            : fallbackKeys.findKey(device, algorithm);
                    addClaimedKey(response, device, key);
                    if (key == null && remoteKeys.isUnknownAndUnreachable(device.userId())) {
                        addFailure(response, device.userId());
                    }
                }))
                .thenApply(_ -> Response.fromJson(response));
    }

    ObjectNode answerRemoteClaim(JsonFields query) {
        if (!context.gateway().getServerLog().areRowsReady()) {
            throw ClientErrors.createCatchingUpError("keys", "retry later");
        }
        ObjectNode response = JsonFields.createObject();
        response.putObject(ONE_TIME_KEYS);
        context.gateway().syncBeforeResponse();
        parseClaims(query)
                .forEach((device, algorithm) -> addClaimedKey(
                        response, device, oneTimeKeys.claimKey(device, algorithm, query.getString("origin"))));
        return response;
    }

    private void addUserKeys(
            ObjectNode response, String requesterId, String userId, List<String> deviceIds, UserKeys keys) {
        ObjectNode devices = response.withObjectProperty(UserKeys.DEVICE_KEYS).putObject(userId);
        keys.getDeviceKeys().forEachEntry(devices::set);
        if (!deviceIds.isEmpty()) {
            devices.retain(deviceIds);
        }
        for (KeyUsage usage : KeyUsage.values()) {
            ObjectNode key = userId.equals(requesterId)
                    ? localKeys.findCrossSigningKey(userId, usage)
                    : keys.findCrossSigningKey(usage);
            if (key != null) {
                if (usage == KeyUsage.MASTER) {
                    crossSigning.addPrivateSignature(requesterId, userId, key);
                }
                response.withObjectProperty(getSectionName(usage)).set(userId, key);
            }
        }
    }

    private static void addClaimedKey(ObjectNode response, DeviceAddress device, @Nullable ObjectNode key) {
        if (key != null) {
            response.withObjectProperty(ONE_TIME_KEYS)
                    .withObjectProperty(device.userId())
                    .set(device.deviceId(), key);
        }
    }

    private static void addFailure(ObjectNode response, String userId) {
        response.withObjectProperty(FAILURES)
                .putObject(Identifiers.getServerName(userId))
                .put("status", 503)
                .put("message", "the keys of " + userId + " are not available on this server");
    }

    private static Map<DeviceAddress, String> parseClaims(JsonFields body) {
        JsonFields requested = parseUsers(body, ONE_TIME_KEYS);
        Map<DeviceAddress, String> algorithms = new LinkedHashMap<>();
        for (String userId : requested.object().propertyNames()) {
            JsonFields devices = requested.getObject(userId);
            devices.object()
                    .propertyNames()
                    .forEach(deviceId -> algorithms.put(
                            new DeviceAddress(
                                    userId, JsonFields.requireMaxBytes("a device ID", deviceId, Identifiers.MAX_BYTES)),
                            JsonFields.requireMaxBytes(
                                    "an algorithm", devices.getString(deviceId), Identifiers.MAX_BYTES)));
        }
        if (algorithms.size() > MAX_CLAIMS_PER_REQUEST) {
            throw MatrixException.createTooLargeError(
                    ONE_TIME_KEYS + " names " + algorithms.size() + " devices; the limit is " + MAX_CLAIMS_PER_REQUEST);
        }
        return algorithms;
    }

    private static JsonFields parseUsers(JsonFields body, String name) {
        JsonFields users = body.getObject(name);
        if (users.object().size() > MAX_USERS_PER_REQUEST) {
            throw MatrixException.createTooLargeError(
                    name + " names " + users.object().size() + " users; the limit is " + MAX_USERS_PER_REQUEST);
        }
        users.object().propertyNames().forEach(userId -> JsonFields.requireUserId("each key of " + name, userId));
        return users;
    }

    private <K, V> CompletableFuture<Void> runInSlices(Map<K, V> entries, BiConsumer<K, V> action) {
        return SlicedLoop.runActions(
                context, entries.entrySet(), entry -> action.accept(entry.getKey(), entry.getValue()));
    }

    private boolean isLocal(String userId) {
        return Identifiers.isUserOfServer(userId, context.serverName());
    }

    private static String getSectionName(KeyUsage usage) {
        return usage.getPropertyName() + "s";
    }
}
