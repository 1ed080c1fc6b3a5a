package org.dunmore.weft.server.http;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The compression of a response body. A body is a sequence of parts, which several responses can share. */
public enum ContentCoding {
    IDENTITY,
    GZIP,
    /** Takes a quarter of the CPU time of gzip, at both ends. */
    ZSTD;

    private static final Pattern ZERO_WEIGHT = Pattern.compile("(?i)\\s*;\\s*q=0(\\.0*)?\\s*");

    private final String token = name().toLowerCase(Locale.ROOT);

    /** Returns the cheapest coding that the value of an {@code Accept-Encoding} header names with a non-zero weight. */
    static ContentCoding selectCoding(String acceptEncoding) {
        ContentCoding selected = IDENTITY;
        for (String element : acceptEncoding.split(",", -1)) {
            String coding = element.strip();
            if (ZSTD.isAcceptedBy(coding)) {
                return ZSTD;
            }
            selected = GZIP.isAcceptedBy(coding) ? GZIP : selected;
        }
        return selected;
    }

    /** Returns whether the value of an {@code Accept-Encoding} header names this coding with a non-zero weight. */
    public boolean isAcceptedByHeader(@Nullable String acceptEncoding) {
        return acceptEncoding != null
                && Arrays.stream(acceptEncoding.split(",", -1))
                        .map(String::strip)
                        .anyMatch(this::isAcceptedBy);
    }

    /** Returns the value for the {@code Content-Encoding} header. */
    String getToken() {
        return token;
    }

    /** Compresses the content of {@code input} without reference to any other part. */
    public BodyPart encodePart(ByteWriter input) {
        return switch (this) {
            case IDENTITY -> new BodyPart(input.toByteArray(), input.size(), 0);
            case GZIP -> GzipWriter.encodePart(input);
            case ZSTD -> ZstdWriter.encodePart(input);
        };
    }

    /** Returns a writer for one body, with an initial buffer of {@code capacityBytes}. */
    public BodyWriter createWriter(int capacityBytes) {
        return switch (this) {
            case IDENTITY -> new BodyWriter(this, capacityBytes);
            case GZIP -> new GzipWriter(capacityBytes);
            case ZSTD -> new ZstdWriter(capacityBytes);
        };
    }

    private boolean isAcceptedBy(String element) {
        if (!element.regionMatches(true, 0, token, 0, token.length())) {
            return false;
        }
        String parameters = element.substring(token.length());
        return parameters.isEmpty()
                || (parameters.strip().startsWith(";")
                        && !ZERO_WEIGHT.matcher(parameters).matches());
    }
}
