package org.dunmore.weft.server.client.keys;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.server.client.account.Session;

/** One device of one user. */
record DeviceAddress(String userId, String deviceId) {
    static DeviceAddress fromSession(Session session) {
        return new DeviceAddress(session.userId(), session.requireDevice().deviceId());
    }

    static DeviceAddress read(ByteReader reader) {
        return new DeviceAddress(
                reader.readString(Identifiers.MAX_BYTES, "user ID length"),
                reader.readString(Identifiers.MAX_BYTES, "device ID length"));
    }

    ByteWriter write(ByteWriter writer) {
        return writer.writeString(userId).writeString(deviceId);
    }

    /** Returns the key of the device's row in a {@code JsonTable}. */
    String[] toKey() {
        return new String[] {userId, deviceId};
    }
}
