package org.dunmore.weft.federation.wire;

import static org.dunmore.weft.core.codec.MalformedDataException.requireRule;

import java.util.Base64;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;

/** The SHA-256 of a file's manifest, in unpadded base64url. It is the last segment of an {@code mxc} URI. */
public record MediaId(String text) {
    /** The last character has two unused bits, which must be zero so that a hash has one form. */
    public static final Pattern PATTERN = Pattern.compile("[A-Za-z0-9_-]{42}[AEIMQUYcgkosw048]");

    public MediaId {
        requireRule(PATTERN.matcher(text).matches(), "a media ID must be 32 bytes in unpadded base64url");
    }

    public static MediaId fromHash(byte[] hash) {
        return new MediaId(Base64.getUrlEncoder().withoutPadding().encodeToString(hash));
    }

    public static MediaId read(ByteReader reader) {
        return fromHash(reader.readBytes(Sha256.BYTES));
    }

    public byte[] toBytes() {
        return Base64.getUrlDecoder().decode(text);
    }

    @Override
    public String toString() {
        return text;
    }
}
