package org.dunmore.weft.server.client.common;

import java.util.List;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;

/** The devices that this disk has created while lost rows could return. Their clients have seen only this disk's data. */
public final class NewLogins {
    private final EditedFields deviceEdits;

    public NewLogins(ServerContext context) {
        deviceEdits = new EditedFields(context, Table.DEVICES);
    }

    public void recordDevice(String userId, String deviceId) {
        deviceEdits.recordEdits(List.of(), userId, deviceId);
    }

    public boolean containsDevice(String userId, String deviceId) {
        return deviceEdits.hasEdits(userId, deviceId);
    }
}
