package org.dunmore.weft.server.client.pusher;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.jspecify.annotations.Nullable;

/** The pushers of this server's users. They are in the server log, and each ends with the login that set it. */
final class Pushers {
    static final String NOTIFY_PATH = "/_matrix/push/v1/notify";
    private static final int MAX_PUSHERS_PER_USER = 16;

    private final Devices devices;
    private final ServerLogGate serverLog;
    private final List<String> gatewayUrls;
    private final ReplicatedTable rows;
    private final Map<String, List<Pusher>> pushersByUser = new HashMap<>();
    private Consumer<String> changeListener = _ -> {};

    Pushers(ServerContext context, Devices devices) {
        this.devices = devices;
        serverLog = context.gateway().getServerLog();
        gatewayUrls = context.config().client().pushGateways().stream()
                .map(url -> url + NOTIFY_PATH)
                .toList();
        rows = new ReplicatedTable(context, Table.PUSHERS, /* isRoomIndependent= */ true);
        pushersByUser.putAll(
                rows.listLocal().stream().map(Pusher::parseRow).collect(Collectors.groupingBy(Pusher::userId)));
        rows.setResolver((preferred, _, _) -> preferred);
        rows.addReturnListener(key -> reloadUser(key[0]));
        devices.addReturnListener(userId -> {
            if (pushersByUser.containsKey(userId)) {
                changeListener.accept(userId);
            }
        });
        devices.addDeletionListener((userId, deviceId) -> pushersByUser.getOrDefault(userId, List.of()).stream()
                .filter(pusher -> pusher.deviceId().equals(deviceId))
                .forEach(pusher -> deletePusher(pusher.getKey())));
    }

    void addChangeListener(Consumer<String> listener) {
        changeListener = changeListener.andThen(listener);
    }

    /** Returns false while the user's access tokens would wait too, because the server log may be about to revoke them or their holder is in doubt. */
    boolean hasKnownCredentials(String userId) {
        return serverLog.areRowsReady() && devices.hasKnownCredentials(userId) && !devices.isUnconfirmed(userId);
    }

    boolean isAllowedUrl(String url) {
        return gatewayUrls.contains(url);
    }

    Set<String> getUserIds() {
        return pushersByUser.keySet();
    }

    /** Like {@link #listPushers}, but throws a 503 while the list is probably short. */
    List<Pusher> listPushersOrRetry(String userId) {
        rows.requireCurrentLists();
        return listPushers(userId);
    }

    /** Omits a row that has outlasted its device in a merge of the server log. */
    List<Pusher> listPushers(String userId) {
        return pushersByUser.getOrDefault(userId, List.of()).stream()
                .filter(pusher ->
                        Objects.equals(devices.findDeviceNumber(userId, pusher.deviceId()), pusher.deviceNumber()))
                .toList();
    }

    /** Returns null if the pusher is deleted, or the operator no longer allows its gateway. */
    @Nullable
    Pusher findActivePusher(Pusher.Key key) {
        return listPushers(key.userId()).stream()
                .filter(pusher -> pusher.getKey().equals(key) && isAllowedUrl(pusher.getUrl()))
                .findAny()
                .orElse(null);
    }

    void putPusher(Pusher pusher) {
        if (!rows.containsLocal(pusher.getKey().toParts())) {
            rows.requireCountBelow(MAX_PUSHERS_PER_USER, "pushers for a user", pusher.userId());
        }
        rows.put(pusher.toRow(), pusher.getKey().toParts());
        reloadUser(pusher.userId());
    }

    void deletePusher(Pusher.Key key) {
        if (rows.containsLocal(key.toParts())) {
            rows.delete(key.toParts());
            reloadUser(key.userId());
        }
    }

    /** Deletes the pushers of other users that have the application and push key of {@code key}. */
    void deleteOtherUsersPushers(Pusher.Key key) {
        pushersByUser.values().stream()
                .flatMap(List::stream)
                .map(Pusher::getKey)
                .filter(other -> other.appId().equals(key.appId())
                        && other.pushKey().equals(key.pushKey())
                        && !other.equals(key))
                .toList()
                .forEach(this::deletePusher);
    }

    private void reloadUser(String userId) {
        List<Pusher> pushers =
                rows.listLocal(userId).stream().map(Pusher::parseRow).toList();
        pushersByUser.compute(userId, (_, _) -> pushers.isEmpty() ? null : pushers);
        changeListener.accept(userId);
    }
}
