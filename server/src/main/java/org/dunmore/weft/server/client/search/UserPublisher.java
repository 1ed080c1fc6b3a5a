package org.dunmore.weft.server.client.search;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.federation.report.ListedUser;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.AccountState;
import org.dunmore.weft.server.client.account.Accounts;
import org.dunmore.weft.server.client.room.Profiles;

/**
 * Publishes this server's active accounts to the federation's user directory. It reads them in rotation, because accounts
 * also change through the server log, a restore and a repair.
 */
public final class UserPublisher {
    private static final int STEP_SECONDS = 5;
    private static final int USERS_PER_STEP = 200;

    private final ServerContext context;
    private final Accounts accounts;
    private final Profiles profiles;
    private final ArrayDeque<String> unreadUserIds = new ArrayDeque<>();
    private final List<ListedUser> users = new ArrayList<>();

    private UserPublisher(ServerContext context, Accounts accounts, Profiles profiles) {
        this.context = context;
        this.accounts = accounts;
        this.profiles = profiles;
    }

    public static void startPublishing(ServerContext context, Accounts accounts, Profiles profiles) {
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        new UserPublisher(context, accounts, profiles)::readUsers,
                        STEP_SECONDS,
                        STEP_SECONDS,
                        TimeUnit.SECONDS);
    }

    /** Returns whether users who share no room with {@code userId} may find it. The ID of a bridge's user often has a phone number. */
    static boolean isListed(ServerContext context, String userId) {
        return context.config().client().applicationServices().stream()
                .noneMatch(service -> service.users().reservesId(userId));
    }

    private void readUsers() {
        if (!context.gateway().getServerLog().areRowsReady()) {
            return;
        }
        if (unreadUserIds.isEmpty() && context.config().federation().publishUsers()) {
            accounts.listUserIds(AccountState.ACTIVE).stream()
                    .filter(userId -> isListed(context, userId))
                    .forEach(unreadUserIds::add);
        }
        for (int count = 0; count < USERS_PER_STEP && !unreadUserIds.isEmpty(); count++) {
            String userId = unreadUserIds.remove();
            users.add(new ListedUser(
                    userId.substring(1, userId.indexOf(':')),
                    profiles.getLocalProfile(userId).path("displayname").stringValue("")));
        }
        if (unreadUserIds.isEmpty()) {
            context.gateway().getUserDirectory().publishUsers(List.copyOf(users));
            users.clear();
        }
    }
}
