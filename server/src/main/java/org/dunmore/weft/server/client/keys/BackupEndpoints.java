package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.client.common.SlicedLoop;
import org.dunmore.weft.server.client.keys.BackupKeys.Backup;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The endpoints under {@code /room_keys}: the versions of a user's key backup, and their keys. */
final class BackupEndpoints {
    private static final int MAX_VERSIONS_PER_USER = 64;
    private static final int MAX_KEYS_PER_USER = 200_000;
    private static final int MAX_AUTH_DATA_BYTES = 32 << 10;
    private static final int MAX_KEY_BYTES = 4096;
    private static final String VERSION = "version";

    /** In place of a user ID, it starts the key of the row with a user's deleted versions. */
    private static final String DELETED_KEY = "deleted";

    private static final String ALGORITHM = "algorithm";
    private static final String AUTH_DATA = "auth_data";

    /** The property of a request body that holds the children of a path, by the length of that path. */
    private static final List<String> CHILD_PROPERTIES = List.of("rooms", "sessions");

    private final ServerContext context;
    private final ReplicatedTable versions;
    private final BackupKeys keys;

    /** The backups whose deletion is running. */
    private final Set<Backup> deletingBackups = new HashSet<>();

    BackupEndpoints(ServerContext context) {
        this.context = context;
        versions = new ReplicatedTable(context, Table.BACKUP_VERSIONS);
        keys = new BackupKeys(context);
    }

    void addRoutes(SessionRouter routes) {
        routes.addWriteRoute("POST", "/room_keys/version", this::createVersion);
        routes.addAsyncRoute("GET", "/room_keys/version", this::getVersion);
        routes.addAsyncRoute("GET", "/room_keys/version/{version}", this::getVersion);
        routes.addWriteRoute("PUT", "/room_keys/version/{version}", this::updateVersion);
        routes.addAsyncWriteRoute("DELETE", "/room_keys/version/{version}", this::deleteVersion);
        for (String suffix : List.of("", "/{roomId}", "/{roomId}/{sessionId}")) {
            routes.addRoute("GET", "/room_keys/keys" + suffix, this::getKeys);
            routes.addAsyncWriteRoute("PUT", "/room_keys/keys" + suffix, this::putKeys);
            routes.addAsyncWriteRoute("DELETE", "/room_keys/keys" + suffix, this::deleteKeys);
        }
    }

    private Response createVersion(Request request, Session session) {
        ObjectNode row = parseVersion(JsonFields.parseBody(request));
        versions.requireCountBelow(MAX_VERSIONS_PER_USER, "backup versions for a user", session.userId());
        // After a wipe the serial numbers restart from the clock, and the highest version is the current one.
        long lastVersion = Stream.concat(
                        streamBackups(session).map(Backup::version), listDeletedVersions(session.userId()).stream())
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
        String version = Long.toString(Math.max(
                lastVersion + 1,
                SerialNumbers.createNumber(
                        context.gateway().getReplicatedStore(), context.time().getWallMillis())));
        versions.put(row.put(VERSION, version), session.userId(), version);
        return Response.fromJson(Map.of(VERSION, version));
    }

    private CompletableFuture<Response> getVersion(Request request, Session session) {
        Backup backup = getBackup(session, request.findPathParameter(VERSION));
        ObjectNode row = readVersion(backup);
        return renderSummary(backup).thenApply(summary -> Response.fromJson(row.setAll(summary)));
    }

    private Response updateVersion(Request request, Session session) {
        Backup backup = getBackup(session, request.getPathParameter(VERSION));
        JsonFields body = JsonFields.parseBody(request);
        ObjectNode row = parseVersion(body);
        if (!body.getString(VERSION, backup.version()).equals(backup.version())
                || !row.get(ALGORITHM).equals(readVersion(backup).get(ALGORITHM))) {
            throw MatrixException.createInvalidParameterError("version and algorithm must equal those of the backup");
        }
        versions.put(row.put(VERSION, backup.version()), backup.userId(), backup.version());
        return Response.EMPTY_OBJECT;
    }

    /** The version is deleted last, so that a crash leaves no keys that no request can delete. */
    private CompletableFuture<Response> deleteVersion(Request request, Session session) {
        String version = request.getPathParameter(VERSION);
        if (listDeletedVersions(session.userId()).contains(version)) {
            return CompletableFuture.completedFuture(Response.EMPTY_OBJECT);
        }
        Backup backup = getBackup(session, version);
        deletingBackups.add(backup);
        return keys.deleteKeys(backup, List.of())
                .whenComplete((_, _) -> deletingBackups.remove(backup))
                .thenApply(_ -> {
                    ObjectNode row = JsonFields.createObject();
                    Stream.concat(Stream.of(version), listDeletedVersions(backup.userId()).stream())
                            .limit(MAX_VERSIONS_PER_USER)
                            .forEach(row.putArray(VERSION)::add);
                    versions.put(row, DELETED_KEY, backup.userId());
                    versions.delete(backup.userId(), backup.version());
                    return Response.EMPTY_OBJECT;
                });
    }

    /** Returns the versions that the user has deleted last, whose deletion a client may repeat. */
    private List<String> listDeletedVersions(String userId) {
        ObjectNode row = versions.findLocal(DELETED_KEY, userId);
        return row == null ? List.of() : new JsonFields(row).getStrings(VERSION);
    }

    private Response getKeys(Request request, Session session) {
        Backup backup = getBackup(session, request.getQueryParameter(VERSION));
        List<String> path = parsePath(request);
        if (path.size() < CHILD_PROPERTIES.size()) {
            if (context.gateway().getServerLog().mayLackAccountRows()) {
                throw ClientErrors.createCatchingUpError("key backups", "retry later");
            }
            return Response.fromChunks("application/json", keys.renderKeys(backup, path));
        }
        JsonNode key = keys.findKey(backup, path);
        if (key == null) {
            throw createAbsenceError("the backup has no key of this session");
        }
        return Response.fromJson(key);
    }

    private CompletableFuture<Response> putKeys(Request request, Session session) {
        String version = request.getQueryParameter(VERSION);
        Backup backup = getBackup(session, null);
        if (!backup.version().equals(version)) {
            ObjectNode error = JsonFields.createObject()
                    .put("errcode", "M_WRONG_ROOM_KEYS_VERSION")
                    .put("error", "query parameter version is not the current version of the backup")
                    .put("current_version", backup.version());
            return CompletableFuture.completedFuture(Response.fromJson(error).withStatus(403));
        }
        Map<List<String>, JsonNode> keysByPath = new LinkedHashMap<>();
        collectKeys(parsePath(request), JsonFields.parseBody(request), keysByPath);
        return requireSpace(session, keysByPath.size())
                .thenCompose(_ -> SlicedLoop.runActions(
                        context, keysByPath.entrySet(), entry -> putKey(backup, entry.getKey(), entry.getValue())))
                .thenCompose(_ -> renderSummary(backup))
                .thenApply(Response::fromJson);
    }

    /** An upload runs in slices, and no request could delete a key that it stores after the deletion of its backup. */
    private void putKey(Backup backup, List<String> sessionPath, JsonNode key) {
        if (deletingBackups.contains(backup) || versions.findLocal(backup.userId(), backup.version()) == null) {
            throw MatrixException.createNotFoundError(
                    "version " + backup.version() + " was deleted during the request");
        }
        keys.mergeKey(backup, sessionPath, key);
    }

    private CompletableFuture<Void> requireSpace(Session session, int addedCount) {
        List<Integer> counts = new ArrayList<>();
        return SlicedLoop.runSteps(
                        context,
                        streamBackups(session).toList(),
                        backup -> keys.loadSummary(backup).thenAccept(summary -> counts.add(summary.rowCount())))
                .thenRun(() -> {
                    int storedCount =
                            counts.stream().mapToInt(Integer::intValue).sum();
                    if (storedCount + addedCount > MAX_KEYS_PER_USER) {
                        throw MatrixException.createTooLargeError(
                                "the user's backups have " + storedCount + " keys; the limit is " + MAX_KEYS_PER_USER);
                    }
                });
    }

    private CompletableFuture<Response> deleteKeys(Request request, Session session) {
        Backup backup = getBackup(session, request.getQueryParameter(VERSION));
        return keys.deleteKeys(backup, parsePath(request))
                .thenCompose(_ -> renderSummary(backup))
                .thenApply(Response::fromJson);
    }

    private static void collectKeys(List<String> path, JsonFields body, Map<List<String>, JsonNode> keysByPath) {
        if (path.size() < CHILD_PROPERTIES.size()) {
            JsonFields children = body.getObject(CHILD_PROPERTIES.get(path.size()));
            for (String name : children.object().propertyNames()) {
                collectKeys(
                        Stream.concat(path.stream(), Stream.of(name)).toList(), children.getObject(name), keysByPath);
            }
            return;
        }
        path.forEach(id -> JsonFields.requireMaxBytes("a room ID or session ID", id, Identifiers.MAX_BYTES));
        ObjectNode key = JsonFields.createObject().put("is_verified", body.getBoolean("is_verified", false));
        for (String name : List.of("first_message_index", "forwarded_count")) {
            key.put(name, body.requireProperty(name).getCount(name, 0));
        }
        key.set("session_data", body.getObject("session_data").object());
        JsonFields.requireSize("the key of session " + path.getLast(), JsonFields.serializeValue(key), MAX_KEY_BYTES);
        keysByPath.put(path, key);
    }

    /** Returns the latest backup if {@code version} is null. */
    private Backup getBackup(Session session, @Nullable String version) {
        return streamBackups(session)
                .filter(backup -> version == null || backup.version().equals(version))
                .max(Comparator.comparingLong(backup -> Long.parseLong(backup.version())))
                .orElseThrow(() -> createAbsenceError("the user has no such key backup"));
    }

    /** After a 404, a client creates a new backup, which would hide one that can still return. */
    private MatrixException createAbsenceError(String message) {
        return context.gateway().getServerLog().mayLackAccountRows()
                ? ClientErrors.createCatchingUpError("key backups", "retry later")
                : MatrixException.createNotFoundError(message);
    }

    private Stream<Backup> streamBackups(Session session) {
        return versions.listLocal(session.userId()).stream()
                .map(row -> new Backup(session.userId(), row.get(VERSION).stringValue()));
    }

    private ObjectNode readVersion(Backup backup) {
        return requireNonNull(versions.findLocal(backup.userId(), backup.version()));
    }

    private CompletableFuture<ObjectNode> renderSummary(Backup backup) {
        return keys.loadSummary(backup)
                .thenApply(summary -> JsonFields.createObject()
                        .put("count", summary.rowCount())
                        .put("etag", Long.toHexString(summary.digest())));
    }

    private static ObjectNode parseVersion(JsonFields body) {
        ObjectNode authData = body.getObject(AUTH_DATA).object();
        JsonFields.requireSize(AUTH_DATA, JsonFields.serializeValue(authData), MAX_AUTH_DATA_BYTES);
        return JsonFields.createObject()
                .put(ALGORITHM, JsonFields.requireMaxBytes(ALGORITHM, body.getString(ALGORITHM), Identifiers.MAX_BYTES))
                .set(AUTH_DATA, authData);
    }

    private static List<String> parsePath(Request request) {
        return Stream.of("roomId", "sessionId")
                .flatMap(name -> Stream.ofNullable(request.findPathParameter(name)))
                .toList();
    }
}
