package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A release number. It only informs operators: a peer's features decide what is sent to it. */
public record Release(int major, int minor, int patch) {
    /** The property {@code revision} of the root {@code pom.xml}. */
    public static final Release CURRENT = loadCurrent();

    /** Returns the release of the sender of {@code hello}. Releases before 0.4.0 name none, and differ in their features. */
    public static Release fromHello(Message.Hello hello) {
        if (hello.release() != null) {
            return hello.release();
        }
        return new Release(0, hello.features().contains(RoomVersionFeatures.getFeature(RoomVersion.WEFT_1)) ? 3 : 2, 0);
    }

    /** Returns the release that uses the incompatible {@code wireFormat}, or null if it is unknown. */
    public static @Nullable Release findByWireFormat(@Nullable String wireFormat) {
        return "weft/2".equals(wireFormat) ? new Release(0, 1, 0) : null;
    }

    public static Release read(ByteReader reader) {
        return new Release(reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(major).writeVarint(minor).writeVarint(patch);
    }

    @Override
    public String toString() {
        return major + "." + minor + "." + patch;
    }

    private static Release loadCurrent() {
        try (InputStream stream = requireNonNull(Release.class.getResourceAsStream("release.txt"), "release.txt")) {
            String[] parts = new String(stream.readAllBytes(), UTF_8).split("\\D", -1);
            return new Release(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
