package org.dunmore.weft.server.client.account;

import static java.util.Objects.requireNonNull;

import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/** Tokens that permit a limited number of registrations until they expire. The store holds only their hashes. */
public final class RegistrationTokens {
    private static final int TOKEN_BYTES = 10;

    private final ServerContext context;
    private final JsonTable tokens;

    public RegistrationTokens(ServerContext context) {
        this.context = context;
        tokens = new JsonTable(context.store(), Table.REGISTRATION_TOKENS);
    }

    public String createToken(int useCount, long lifetimeMillis) {
        if (useCount <= 0 || lifetimeMillis <= 0) {
            throw MatrixException.createInvalidParameterError(
                    "the use count and the lifetime of a token must be positive");
        }
        ClientErrors.requireStorage(context);
        String token = Secrets.createToken(TOKEN_BYTES);
        tokens.put(
                JsonFields.createObject()
                        .put("remaining_uses", useCount)
                        .put("created_ts", context.time().getWallMillis())
                        .put("lifetime_ms", lifetimeMillis),
                Secrets.hashToken(token));
        return token;
    }

    /** Returns whether the token existed. */
    public boolean deleteToken(String token) {
        String tokenHash = Secrets.hashToken(token);
        boolean existed = tokens.contains(tokenHash);
        tokens.delete(tokenHash);
        return existed;
    }

    boolean isValid(String token) {
        ObjectNode entry = tokens.find(Secrets.hashToken(token));
        return entry != null
                && context.time().getWallMillis() - entry.get("created_ts").longValue()
                        < entry.get("lifetime_ms").longValue();
    }

    /** Counts one use of a valid token. */
    void consumeToken(String token) {
        String tokenHash = Secrets.hashToken(token);
        ObjectNode entry = requireNonNull(tokens.find(tokenHash));
        int remainingUses = entry.get("remaining_uses").intValue() - 1;
        if (remainingUses == 0) {
            tokens.delete(tokenHash);
        } else {
            tokens.put(entry.put("remaining_uses", remainingUses), tokenHash);
        }
    }
}
