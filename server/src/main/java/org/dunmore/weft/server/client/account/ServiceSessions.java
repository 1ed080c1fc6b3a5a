package org.dunmore.weft.server.client.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.config.ApplicationService;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Authenticates application services, each of which acts as any of its users with one token. Nothing of a session is stored. */
public final class ServiceSessions {
    public static final String LOGIN_TYPE = "m.login.application_service";

    /** Joins a token's hash, which is in base64, and a user ID to a {@link Session#tokenHash}. */
    private static final char SEPARATOR = ' ';

    private final String serverName;
    private final Accounts accounts;
    private final Devices devices;
    private final Map<String, ApplicationService> servicesByTokenHash;

    public ServiceSessions(ServerContext context, Accounts accounts, Devices devices) {
        serverName = context.serverName();
        this.accounts = accounts;
        this.devices = devices;
        servicesByTokenHash = context.config().client().applicationServices().stream()
                .collect(Collectors.toMap(service -> Secrets.hashToken(service.serviceToken()), service -> service));
    }

    /** Returns the service whose token {@code request} has, or throws {@link MatrixException}. */
    public ApplicationService authenticateService(Request request) {
        ApplicationService service = servicesByTokenHash.get(request.getTokenHash(Secrets::hashToken));
        if (service == null) {
            throw new MatrixException(
                    401, "M_UNKNOWN_TOKEN", "the access token is not the as_token of an application service");
        }
        return service;
    }

    /** Returns null unless {@code request} has the token of a service. */
    @Nullable
    Session findSession(Request request) {
        String tokenHash = request.getTokenHash(Secrets::hashToken);
        ApplicationService service = servicesByTokenHash.get(tokenHash);
        if (service == null) {
            return null;
        }
        String userId = Objects.requireNonNullElse(
                        request.findQueryParameter("user_id"), service.getSenderId(serverName))
                // A registration stores the name in lower case.
                .toLowerCase(Locale.ROOT);
        requireActiveUser(service, userId);
        long deviceNumber = ByteReader.getLong(Sha256.hash((userId + SEPARATOR + service.id()).getBytes(UTF_8)), 0);
        return new Session(
                userId,
                "",
                Math.floorMod(deviceNumber, Devices.DEVICE_NUMBER_BOUND),
                tokenHash + SEPARATOR + userId,
                service);
    }

    /** Returns whether {@code sessionHash} is from {@link #findSession}. Throws {@link MatrixException} if that session has ended. */
    boolean validateSession(String sessionHash) {
        int index = sessionHash.indexOf(SEPARATOR);
        if (index >= 0) {
            accounts.requireActive(sessionHash.substring(index + 1));
        }
        return index >= 0;
    }

    /** Creates the account that {@code body} names, and returns the body of the response. */
    ObjectNode registerUser(Request request, JsonFields body) {
        ApplicationService service = authenticateService(request);
        String userId = accounts.toUserId(body.getString("username"));
        requireNamespace(service, userId);
        Devices.DeviceOptions device =
                body.getBoolean("inhibit_login", false) ? null : Devices.DeviceOptions.parse(body);
        accounts.registerServiceUser(service, userId);
        return device == null ? JsonFields.createObject().put("user_id", userId) : devices.logIn(userId, device);
    }

    ObjectNode logIn(Request request, String userId, Devices.DeviceOptions device) {
        ApplicationService service = authenticateService(request);
        requireNamespace(service, userId);
        requireActiveUser(service, userId);
        accounts.prepareServiceLogin(userId);
        return devices.logIn(userId, device);
    }

    private void requireNamespace(ApplicationService service, String userId) {
        if (!service.ownsUser(userId, serverName)) {
            throw MatrixException.createExclusiveError("user " + userId + " is not in the namespace of " + service);
        }
    }

    private void requireActiveUser(ApplicationService service, String userId) {
        // The look-up comes first, so that no pattern runs on a parameter of any length.
        accounts.requireActive(userId);
        if (!service.ownsUser(userId, serverName)) {
            throw MatrixException.createForbiddenError("user_id " + userId + " is not in the namespace of " + service);
        }
        devices.requireKnownCredentials(userId);
    }
}
