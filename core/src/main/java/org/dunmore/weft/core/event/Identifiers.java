package org.dunmore.weft.core.event;

import java.util.regex.Pattern;

/** The grammar of server names and user IDs. */
public final class Identifiers {
    public static final int MAX_BYTES = 255;

    private static final Pattern SERVER_NAME_PATTERN = Pattern.compile("[a-z0-9][a-z0-9.-]*(?::[0-9]{1,5})?");

    private Identifiers() {}

    public static boolean isServerName(String text) {
        return text.length() <= MAX_BYTES && SERVER_NAME_PATTERN.matcher(text).matches();
    }

    public static boolean isUserId(String text) {
        String serverName = getServerName(text);
        return isServerName(serverName) && isUserOfServer(text, serverName);
    }

    /** {@code serverName} must be valid. */
    public static boolean isUserOfServer(String userId, String serverName) {
        int colonIndex = userId.length() - serverName.length() - 1;
        if (colonIndex < 2
                || userId.length() > MAX_BYTES
                || userId.charAt(0) != '@'
                || userId.charAt(colonIndex) != ':') {
            return false;
        }
        for (int index = 1; index < colonIndex; index++) {
            char character = userId.charAt(index);
            if (character < '!' || character > '~' || character == ':') {
                return false;
            }
        }
        return userId.endsWith(serverName);
    }

    /** Returns the text after the first colon of {@code userId}. */
    public static String getServerName(String userId) {
        return userId.substring(userId.indexOf(':') + 1);
    }
}
