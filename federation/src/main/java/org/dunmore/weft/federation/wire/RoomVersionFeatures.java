package org.dunmore.weft.federation.wire;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;

/** The features by which a {@link Message.Hello} names the room versions that its sender supports. */
public final class RoomVersionFeatures {
    private RoomVersionFeatures() {}

    /** Returns the features of this release's room versions, followed by {@code otherFeatures}. */
    public static List<String> listFeatures(String... otherFeatures) {
        return Stream.concat(streamOptionalVersions().map(RoomVersionFeatures::getFeature), Stream.of(otherFeatures))
                .toList();
    }

    /** Returns the versions that a peer with {@code features} lacks, oldest first. Every release names some feature. */
    public static List<RoomVersion> listMissingVersions(Collection<String> features) {
        return streamOptionalVersions()
                .filter(version -> !features.isEmpty() && !features.contains(getFeature(version)))
                .toList();
    }

    private static Stream<RoomVersion> streamOptionalVersions() {
        return Arrays.stream(RoomVersion.values()).filter(version -> version != RoomVersion.MATRIX_12);
    }

    static String getFeature(RoomVersion version) {
        return version == RoomVersion.WEFT_1 ? "ranked-rooms" : version.getIdentifier();
    }
}
