package org.dunmore.weft.server.config;

import java.util.List;
import java.util.regex.Pattern;
import org.dunmore.weft.core.event.Identifiers;
import org.jspecify.annotations.Nullable;

/**
 * The registration of a bridge or a bot (docs/reference/application-services.md).
 *
 * @param url the base URL of its API, or null if it receives nothing
 * @param serviceToken {@code as_token}, with which it authenticates to this server
 * @param serverToken {@code hs_token}, with which this server authenticates to it
 */
public record ApplicationService(
        String id,
        @Nullable String url,
        String serviceToken,
        String serverToken,
        String senderLocalpart,
        boolean isRateLimited,
        Namespace users,
        Namespace aliases,
        Namespace rooms) {
    /** The identifiers whose start matches one of {@code patterns}. Those include {@code exclusivePatterns}. */
    public record Namespace(List<Pattern> patterns, List<Pattern> exclusivePatterns) {
        public boolean containsAnyId(List<String> ids) {
            return ids.stream().anyMatch(this::containsId);
        }

        public boolean containsId(String identifier) {
            return matchesAny(patterns, identifier);
        }

        public boolean reservesId(String identifier) {
            return matchesAny(exclusivePatterns, identifier);
        }

        private static boolean matchesAny(List<Pattern> patterns, String identifier) {
            return patterns.stream()
                    .anyMatch(pattern -> pattern.matcher(identifier).lookingAt());
        }
    }

    public String getSenderId(String serverName) {
        return "@" + senderLocalpart + ":" + serverName;
    }

    /** Returns whether {@code userId} is the sender, or a user of {@code serverName} in {@link #users}. */
    public boolean ownsUser(String userId, String serverName) {
        return Identifiers.isUserOfServer(userId, serverName)
                && (users.containsId(userId) || userId.equals(getSenderId(serverName)));
    }

    /** Omits the tokens. */
    @Override
    public String toString() {
        return "application service " + id;
    }
}
