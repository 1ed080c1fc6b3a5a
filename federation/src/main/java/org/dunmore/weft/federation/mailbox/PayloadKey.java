package org.dunmore.weft.federation.mailbox;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/** The key of a payload that this server has sent or will send. {@code byteCount} is its size in the sender's quota. */
record PayloadKey(String destination, long payloadId, int byteCount, String senderId) {
    static PayloadKey decodeKey(byte[] bytes, int offset) {
        ByteReader reader = new ByteReader(bytes, offset, bytes.length);
        return new PayloadKey(
                reader.readTrustedString(), reader.readLong(), reader.readVarint(), reader.readTrustedString());
    }

    static byte[] createPrefix(String destination) {
        return new ByteWriter().writeString(destination).toByteArray();
    }

    byte[] encodeKey() {
        return ByteWriter.wrap(createPrefix(destination))
                .writeLong(payloadId)
                .writeVarint(byteCount)
                .writeString(senderId)
                .toByteArray();
    }
}
