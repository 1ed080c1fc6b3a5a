package org.dunmore.weft.server.client.account;

import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Ends all passwords, logins and registration tokens that the server's earlier keys have issued. One row names the log of the
 * current key, and only a credential with that stamp counts. So the cutoff also ends those that a replica or a backup returns later.
 */
final class CredentialCutoff {
    private static final String KEY = "credential_cutoff";
    private static final String STAMP = "cutoff_log_id";

    private final ServerContext context;
    private final ReplicatedTable table;

    CredentialCutoff(ServerContext context) {
        this.context = context;
        table = new ReplicatedTable(context, Table.OPERATOR_DECISIONS);
    }

    /** Call it only through {@link Devices#endEarlierCredentials}, which clears the cache of sessions. */
    void storeCutoff() {
        table.put(JsonFields.createObject().put(STAMP, getLogId()), KEY);
    }

    void addReturnListener(Runnable listener) {
        table.addReturnListener(_ -> listener.run());
    }

    /** Stamps a new credential. Under a replacement key it does so before a cutoff too, which then spares the credential. */
    ObjectNode addStamp(ObjectNode credential) {
        ObjectNode cutoff = table.findLocal(KEY);
        if (cutoff != null) {
            return credential.setAll(cutoff);
        }
        return context.gateway().getIdentity().certificate().generation() > 1
                ? credential.put(STAMP, getLogId())
                : credential;
    }

    boolean isValid(JsonNode credential) {
        ObjectNode cutoff = table.findLocal(KEY);
        return cutoff == null
                || cutoff.get(STAMP).asString().equals(credential.path(STAMP).asString(""));
    }

    private long getLogId() {
        return context.gateway().getReplicatedStore().getCipher().getLogId();
    }
}
