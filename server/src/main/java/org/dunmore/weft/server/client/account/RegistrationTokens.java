package org.dunmore.weft.server.client.account;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.common.ReplicatedTable;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Tokens that permit a limited number of registrations until they expire. The store holds only their hashes. A sweep
 * adds the uptime to each token's stored age and deletes expired ones, so that a step of the wall clock revives none.
 */
public final class RegistrationTokens {
    private static final int TOKEN_BYTES = 10;
    private static final long SWEEP_PERIOD_MILLIS = 60_000;

    /** A token's age is unknown, and it is refused, while the clock is further than this before its creation. */
    private static final long MAX_CLOCK_STEP_MILLIS = 300_000;

    private final ServerContext context;
    private final ReplicatedTable tokens;

    /** Not replicated, because each sweep rewrites it. */
    private final JsonTable ages;

    private final CredentialCutoff cutoff;

    private long lastSweepMillis;

    public RegistrationTokens(ServerContext context) {
        this.context = context;
        tokens = new ReplicatedTable(context, Table.REGISTRATION_TOKENS);
        ages = new JsonTable(context.store(), Table.REGISTRATION_TOKEN_AGES);
        cutoff = new CredentialCutoff(context);
        tokens.setResolver((preferred, other, _) -> other.get("remaining_uses").intValue()
                        < preferred.get("remaining_uses").intValue()
                ? other
                : preferred);
        tokens.addReturnListener(key -> {
            if (!tokens.containsLocal(key)) {
                ages.delete(key);
            }
        });
        lastSweepMillis = context.time().getMonotonicMillis();
        var _ = context.eventLoop()
                .scheduleWithFixedDelay(
                        this::sweepTokens, SWEEP_PERIOD_MILLIS, SWEEP_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    public String createToken(int useCount, long lifetimeMillis) {
        if (useCount <= 0 || lifetimeMillis <= 0) {
            throw MatrixException.createInvalidParameterError(
                    "the use count and the lifetime of a token must be positive");
        }
        ClientErrors.requireStorage(context);
        String token = Secrets.createToken(TOKEN_BYTES);
        tokens.put(
                cutoff.addStamp(JsonFields.createObject())
                        .put("remaining_uses", useCount)
                        .put("created_ts", context.time().getWallMillis())
                        .put("lifetime_ms", lifetimeMillis),
                Secrets.hashToken(token));
        storeAge(Secrets.hashToken(token), lastSweepMillis - context.time().getMonotonicMillis());
        return token;
    }

    /** Returns whether the token existed, or may have been lost. The deletion also ends a lost one. */
    public boolean deleteToken(String token) {
        String tokenHash = Secrets.hashToken(token);
        boolean existed = tokens.containsLocal(tokenHash) || tokens.isUnknown(tokenHash);
        deleteRows(tokenHash);
        return existed;
    }

    boolean isValid(String token) {
        ObjectNode entry = tokens.findLocal(Secrets.hashToken(token));
        if (entry != null && isExpired(Secrets.hashToken(token), entry)) {
            deleteToken(token);
            return false;
        }
        return entry != null && cutoff.isValid(entry) && getWallAgeMillis(entry) >= -MAX_CLOCK_STEP_MILLIS;
    }

    private void sweepTokens() {
        if (!context.commitGate().isStorageAvailable()) {
            return;
        }
        List<String> tokenHashes = new ArrayList<>();
        context.store()
                .scanPrefix(
                        Table.REGISTRATION_TOKENS.createKey(),
                        (key, _) -> tokenHashes.add(new ByteReader(key, 1, key.length).readTrustedString()));
        for (String tokenHash : tokenHashes) {
            ObjectNode entry = requireNonNull(tokens.findLocal(tokenHash));
            if (isExpired(tokenHash, entry)) {
                deleteRows(tokenHash);
            } else {
                storeAge(tokenHash, getAgeMillis(tokenHash, entry));
            }
        }
        lastSweepMillis = context.time().getMonotonicMillis();
    }

    private void storeAge(String tokenHash, long ageMillis) {
        ages.put(JsonFields.createObject().put("age_ms", ageMillis), tokenHash);
    }

    private void deleteRows(String tokenHash) {
        tokens.delete(tokenHash);
        ages.delete(tokenHash);
    }

    private boolean isExpired(String tokenHash, ObjectNode entry) {
        return getAgeMillis(tokenHash, entry) >= entry.get("lifetime_ms").longValue();
    }

    /** {@code age_ms} is the age at {@link #lastSweepMillis}. Data format 6 stored it in {@code entry}. */
    private long getAgeMillis(String tokenHash, ObjectNode entry) {
        return Math.max(
                getWallAgeMillis(entry),
                Objects.requireNonNullElse(ages.find(tokenHash), entry)
                                .path("age_ms")
                                .longValue(0)
                        + context.time().getMonotonicMillis()
                        - lastSweepMillis);
    }

    private long getWallAgeMillis(ObjectNode entry) {
        return context.time().getWallMillis() - entry.get("created_ts").longValue();
    }

    /** Counts one use of a valid token. */
    void consumeToken(String token) {
        String tokenHash = Secrets.hashToken(token);
        ObjectNode entry = requireNonNull(tokens.findLocal(tokenHash));
        int remainingUses = entry.get("remaining_uses").intValue() - 1;
        if (remainingUses == 0) {
            deleteRows(tokenHash);
        } else {
            tokens.put(entry.put("remaining_uses", remainingUses), tokenHash);
        }
    }
}
