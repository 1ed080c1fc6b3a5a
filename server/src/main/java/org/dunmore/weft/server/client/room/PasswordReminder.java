package org.dunmore.weft.server.client.room;

import java.util.Map;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;

/** Tells a user why a temporary password cannot send, because most clients do not show the refusal's text. */
public final class PasswordReminder {
    private static final long INTERVAL_MILLIS = 86_400_000;
    private static final int MAX_USER_COUNT = 4096;
    private static final String TEXT = "Your password is temporary, so you cannot send messages yet."
            + " Change it in your account settings, and then send again.";

    private final ServerContext context;
    private final ServerNotices notices;
    private final Map<String, Long> lastMillisByUser = new LruMap<>(MAX_USER_COUNT);

    public PasswordReminder(ServerContext context, ServerNotices notices) {
        this.context = context;
        this.notices = notices;
    }

    /** The notice is written in a later task, because the refused request must write nothing. */
    public void remindUser(String userId) {
        long nowMillis = context.time().getMonotonicMillis();
        Long lastMillis = lastMillisByUser.get(userId);
        if (lastMillis == null || nowMillis - lastMillis >= INTERVAL_MILLIS) {
            lastMillisByUser.put(userId, nowMillis);
            context.eventLoop().execute(() -> {
                if (context.commitGate().isStorageAvailable()) {
                    var _ = notices.sendNotice(
                            userId,
                            JsonFields.createObject().put("msgtype", "m.text").put("body", TEXT));
                }
            });
        }
    }
}
