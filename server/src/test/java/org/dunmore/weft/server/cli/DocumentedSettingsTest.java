package org.dunmore.weft.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.storage.DataDirectories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DocumentedSettingsTest {
    private static final Pattern SNIPPET = Pattern.compile("```toml\n(.*?(\\[\\w+]).*?)```", Pattern.DOTALL);

    @Test
    void eachSnippetOfTheGuideWorksBelowTheHeadingThatItNames(@TempDir Path directory) throws Exception {
        LocalFederation.runCommand("init", "north", "--dir", directory);
        Path file = directory.resolve("weft.toml");
        String generated = Files.readString(file);
        ServerConfig defaults = ServerConfig.load(file);
        List<MatchResult> snippets = new ArrayList<>();
        for (Path page : DataDirectories.listEntries(Path.of("../docs/guide"))) {
            SNIPPET.matcher(Files.readString(page)).results().forEach(snippets::add);
        }

        assertThat(snippets).isNotEmpty();
        for (MatchResult snippet : snippets) {
            String heading = snippet.group(2) + "\n";
            Files.writeString(file, generated.replace(heading, heading + snippet.group(1)));
            assertThat(ServerConfig.load(file)).as(snippet.group(1)).isNotEqualTo(defaults);
        }
    }
}
