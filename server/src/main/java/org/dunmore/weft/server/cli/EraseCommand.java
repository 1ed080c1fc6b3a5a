package org.dunmore.weft.server.cli;

import java.io.PrintWriter;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.server.config.ConfigException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
        name = "erase",
        description =
                "Removes erased content from a running server's disk now, and lists the redacted events that remain.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class EraseCommand implements Runnable {
    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    @Parameters(index = "0", arity = "0..1", paramLabel = "ROOM_ID")
    @Nullable
    String roomId;

    @Parameters(
            index = "1..*",
            paramLabel = "EVENT_ID",
            description = "Redacted events to erase now: this server's own everywhere, and others only on this server.")
    List<String> eventIds = new ArrayList<>();

    @Option(
            names = "--accept",
            paramLabel = "CODE",
            description = "Lets peers send this server an event that their operator has erased in that way.")
    List<String> acceptedCodes = new ArrayList<>();

    @ArgGroup(exclusive = false)
    @Nullable
    UploadSelection uploads;

    static final class UploadSelection {
        @Option(
                names = "--uploads-of",
                required = true,
                paramLabel = "USER_ID",
                description =
                        "Deletes this user's uploads that no message cites in cleartext, such as an app's encrypted attachments.")
        String userId;

        @Option(
                names = "--before",
                required = true,
                paramLabel = "DATE",
                description = "Only the uploads from before this day in UTC, as 2027-01-31.")
        LocalDate endDate;
    }

    @Override
    public void run() {
        List<String> erasurePaths = listErasurePaths();
        JsonClient admin = JsonClient.forAdminApi(configOption.loadConfig());
        PrintWriter output = spec.commandLine().getOut();
        for (String code : acceptedCodes) {
            admin.post("/erasure_codes", Map.of("code", code));
            output.println("Accepted " + code);
        }
        for (String path : erasurePaths) {
            JsonNode code = admin.post(path, Map.of()).path("code");
            if (code.isString()) {
                output.println("A server that must fetch the event from this one needs: weft erase --accept '"
                        + code.stringValue() + "'");
            }
        }
        if (uploads != null) {
            JsonNode erased = admin.post(
                    "/upload_erasures", Map.of("user_id", uploads.userId, "before", uploads.endDate.toString()));
            output.println("Erased " + erased.path("file_count") + " uploads of " + uploads.userId);
        }
        JsonNode result = admin.postWithoutTimeout("/purges");
        output.println("Purged all erased content from data_directory. Earlier backups still hold it.");
        for (JsonNode file : result.path("deferred_files")) {
            output.println("Still stored, because a message that this server has yet to recover may cite it: the file "
                    + file.asString());
        }
        for (JsonNode event : result.path("unconfirmed")) {
            output.printf(
                    "Still stored, because the server of %s has not confirmed its redaction: '%s' '%s'%n",
                    event.path("sender").asString(),
                    event.path("room_id").asString(),
                    event.path("event_id").asString());
        }
        if (!result.path("unconfirmed").isEmpty()) {
            output.println("A server confirms a moderator's redaction after its federation.erasure_quarantine_hours."
                    + " To erase an event everywhere now, run on its sender's server: weft erase 'ROOM_ID' 'EVENT_ID'");
        }
    }

    private List<String> listErasurePaths() {
        if (roomId == null) {
            return List.of();
        }
        String hint = "; put each ID in single quotes, because a shell expands ! and $";
        if (eventIds.isEmpty()) {
            throw new ConfigException("ROOM_ID needs at least one EVENT_ID" + hint);
        }
        try {
            String roomPath = "/rooms/" + RoomId.parse(roomId);
            return eventIds.stream()
                    .map(id -> roomPath + "/erase/" + EventId.parse(id))
                    .toList();
        } catch (MalformedDataException e) {
            throw new ConfigException("invalid ROOM_ID or EVENT_ID: " + e.getMessage() + hint, e);
        }
    }
}
