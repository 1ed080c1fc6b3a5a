package org.dunmore.weft.core.auth;

/** The levels that the authorization rules read from a state, with defaults applied. */
public interface Levels {
    /** Returns {@link PowerLevels#INFINITE} for a creator. */
    long getUserLevel(StateKey user);

    /** Returns the level needed to send an event of {@code type}, other than a member event or a seal. */
    long getRequiredLevel(String type, boolean isState);

    long getBanLevel();

    long getKickLevel();

    long getInviteLevel();

    /** Returns whether {@code level} exceeds the default level and that of every user of {@code serverName}. */
    boolean exceedsServer(long level, String serverName);
}
