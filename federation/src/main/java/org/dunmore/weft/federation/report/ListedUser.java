package org.dunmore.weft.federation.report;

/** An account in its server's user list. {@code displayName} may be empty. */
public record ListedUser(String localpart, String displayName) {
    public static final int MAX_DISPLAY_NAME_BYTES = 256;
}
