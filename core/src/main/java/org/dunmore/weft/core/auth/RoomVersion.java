package org.dunmore.weft.core.auth;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@code room_version} of a room's root, which selects the state resolution (docs/spec/resolution.md). */
public enum RoomVersion {
    /** The legacy or the causal replay, by event format. */
    MATRIX_12("12"),
    /** The ranked replay. The authorization rules are those of {@link #MATRIX_12}. */
    WEFT_1("org.dunmore.weft.1"),
    /** Each level, threshold and membership is its own register (docs/spec/registers.md). */
    WEFT_2("org.dunmore.weft.2"),
    /** The registers of {@link #WEFT_2}, with corrected readings. */
    WEFT_3("org.dunmore.weft.3");

    private final String identifier;

    RoomVersion(String identifier) {
        this.identifier = identifier;
    }

    public static @Nullable RoomVersion findVersion(String identifier) {
        return Arrays.stream(values())
                .filter(version -> version.identifier.equals(identifier))
                .findFirst()
                .orElse(null);
    }

    /** Returns the newest version of a peer that lacks {@code missingVersions}. Every release has {@link #MATRIX_12}. */
    public static RoomVersion getNewestSupported(Collection<RoomVersion> missingVersions) {
        return Arrays.stream(values())
                .filter(version -> !missingVersions.contains(version))
                .reduce(MATRIX_12, (_, newer) -> newer);
    }

    public static List<String> listIdentifiers() {
        return Arrays.stream(values()).map(RoomVersion::getIdentifier).toList();
    }

    /** Returns whether the state is resolved by docs/spec/registers.md. */
    public boolean hasRegisters() {
        return this == WEFT_2 || this == WEFT_3;
    }

    public String getIdentifier() {
        return identifier;
    }
}
