package org.dunmore.weft.server.cli;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.dunmore.weft.core.codec.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ObjectNode;

@Command(name = "audit", description = "Prints what users have done with their accounts, and the operator's actions.")
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
final class AuditCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Mixin
    ConfigOption configOption;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = TimeConverter.FORMATS)
    long startMillis;

    @Override
    public Integer call() throws IOException {
        JsonClient.forAdminApi(configOption.loadConfig()).readLines("/audit_log?since_ts=" + startMillis, line -> {
            ObjectNode entry = (ObjectNode) Json.MAPPER.readTree(line);
            Instant time = Instant.ofEpochMilli(entry.remove("ts").longValue()).truncatedTo(ChronoUnit.SECONDS);
            String prefix = time + " " + entry.remove("address").asString() + " "
                    + entry.remove("action").asString();
            spec.commandLine()
                    .getOut()
                    .println(RoomCommand.removeControlCharacters(entry.propertyStream()
                            .map(property -> " " + property.getKey() + "=" + property.getValue())
                            .collect(Collectors.joining("", prefix, ""))));
        });
        return 0;
    }
}
