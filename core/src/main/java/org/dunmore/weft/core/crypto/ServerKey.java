package org.dunmore.weft.core.crypto;

import java.util.Arrays;
import java.util.Base64;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The 32 bytes of an Ed25519 public key. */
public final class ServerKey {
    public static final int BYTES = 32;

    private final byte[] bytes;
    private final int hashCode;

    public ServerKey(byte[] bytes) {
        if (bytes.length != BYTES) {
            throw new MalformedDataException("public key has " + bytes.length + " bytes, expected " + BYTES);
        }
        this.bytes = bytes.clone();
        hashCode = Arrays.hashCode(bytes);
    }

    public static ServerKey read(ByteReader reader) {
        return new ServerKey(reader.readBytes(BYTES));
    }

    public void write(ByteWriter writer) {
        writer.writeBytes(bytes);
    }

    /** Returns the first four bytes. */
    public int getPrefix() {
        return ByteReader.getInt(bytes, 0);
    }

    public byte[] toBytes() {
        return bytes.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof ServerKey key && Arrays.equals(bytes, key.bytes));
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    @Override
    public String toString() {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
