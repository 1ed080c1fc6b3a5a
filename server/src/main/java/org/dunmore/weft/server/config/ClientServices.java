package org.dunmore.weft.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.List;
import org.dunmore.weft.core.codec.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * The settings of {@code [client]} that name other services to clients.
 *
 * @param turnSecret coturn's {@code static-auth-secret}; empty if {@code turnUris} is
 * @param wellKnown further properties of {@code /.well-known/matrix/client}
 */
public record ClientServices(List<String> turnUris, String turnSecret, ObjectNode wellKnown) {
    public static final ClientServices NONE = new ClientServices(List.of(), "", Json.MAPPER.createObjectNode());
    private static final String EXAMPLE_URI = "turn:turn.example.org:3478?transport=udp";

    static ClientServices read(TomlTable table) {
        List<String> turnUris = table.getStrings("turn_uris", EXAMPLE_URI);
        for (String uri : turnUris) {
            if (!uri.matches("(turns?|stuns?):[^\\s/]+")) {
                throw table.createError(
                        "turn_uris", "expected a URI such as \"" + EXAMPLE_URI + "\", found \"" + uri + "\"");
            }
        }
        if (turnUris.isEmpty() && table.hasSetting("turn_secret_file")) {
            throw table.createError("turn_uris", "expected at least one URI, because turn_secret_file is set");
        }
        return new ClientServices(
                turnUris,
                turnUris.isEmpty() ? "" : readSecret(table.getRequiredPath("turn_secret_file")),
                table.hasSetting("well_known_file")
                        ? readWellKnown(table.getRequiredPath("well_known_file"))
                        : NONE.wellKnown);
    }

    private static String readSecret(Path file) {
        String secret = TextFiles.read(file, "client.turn_secret_file").strip();
        if (secret.isEmpty()) {
            throw new ConfigException("client.turn_secret_file " + file + " is empty");
        }
        return secret;
    }

    private static ObjectNode readWellKnown(Path file) {
        ObjectNode object =
                Json.parseObject(TextFiles.read(file, "client.well_known_file").getBytes(UTF_8));
        if (object == null || object.has("m.homeserver")) {
            throw new ConfigException(
                    "client.well_known_file " + file
                            + " must hold a JSON object without duplicate names and without m.homeserver, which client.public_url sets");
        }
        return object;
    }

    @Override
    public String toString() {
        return "ClientServices" + turnUris;
    }
}
