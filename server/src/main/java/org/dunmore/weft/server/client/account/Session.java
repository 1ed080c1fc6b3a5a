package org.dunmore.weft.server.client.account;

import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/**
 * The user and device that an access token stands for.
 *
 * @param deviceNumber unique on this server, and never reused
 * @param service the owner of the token if that is an {@code as_token}. The session then has an empty device ID
 */
public record Session(
        String userId,
        String deviceId,
        long deviceNumber,
        String tokenHash,
        @Nullable ApplicationService service) {
    /** Returns this session. Throws {@link MatrixException} if it has no device. */
    public Session requireDevice() {
        if (service != null) {
            throw MatrixException.createForbiddenError(
                    "an as_token has no device; log in with " + ServiceSessions.LOGIN_TYPE + " first");
        }
        return this;
    }
}
