package org.dunmore.weft.core.event;

import java.util.regex.Pattern;

/** The grammar of server names and user IDs. */
public final class Identifiers {
    public static final int MAX_BYTES = 255;

    private static final String SERVER_NAME = "[a-z0-9][a-z0-9.-]*(?::[0-9]{1,5})?";
    private static final Pattern SERVER_NAME_PATTERN = Pattern.compile(SERVER_NAME);
    private static final Pattern USER_ID_PATTERN = Pattern.compile("@[!-9;-~]+:" + SERVER_NAME);

    private Identifiers() {}

    public static boolean isServerName(String text) {
        return text.length() <= MAX_BYTES && SERVER_NAME_PATTERN.matcher(text).matches();
    }

    public static boolean isUserId(String text) {
        return text.length() <= MAX_BYTES && USER_ID_PATTERN.matcher(text).matches();
    }

    public static boolean isUserOfServer(String userId, String serverName) {
        return isUserId(userId) && getServerName(userId).equals(serverName);
    }

    /** Returns the text after the first colon of {@code userId}. */
    public static String getServerName(String userId) {
        return userId.substring(userId.indexOf(':') + 1);
    }
}
