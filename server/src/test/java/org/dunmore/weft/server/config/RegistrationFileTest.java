package org.dunmore.weft.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegistrationFileTest {
    private static final String REGISTRATION = """
            id: sms
            url: http://127.0.0.1:9000/
            as_token: secret-of-the-service
            hs_token: secret-of-the-server
            sender_localpart: sms
            de.sorunome.msc2409.push_ephemeral: true
            namespaces:
              users:
                - exclusive: True
                  regex: '@sms_.*'
              aliases:
                - {exclusive: false, regex: '#sms_'}
              rooms: null
            """;

    @TempDir
    Path directory;

    @Test
    void fileIsReadRelativeToTheConfiguration() throws IOException {
        ApplicationService service =
                loadServices("\uFEFF" + REGISTRATION.replace("\n", "\r\n")).getFirst();

        assertThat(service.url()).isEqualTo("http://127.0.0.1:9000");
        assertThat(Stream.of("@sms:a.test", "@sms_1:a.test", "@sms_1:b.test", "@x:a.test")
                        .filter(userId -> service.ownsUser(userId, "a.test")))
                .containsExactly("@sms:a.test", "@sms_1:a.test");
        assertThat(service.aliases().containsId("#sms_1:a.test")).isTrue();
        assertThat(service.aliases().reservesId("#sms_1:a.test")).isFalse();
        assertThat(service.toString()).doesNotContain("secret");
    }

    @Test
    void generatedSenderNameIsReadInLowerCase() throws IOException {
        assertThat(loadServices(REGISTRATION.replace("localpart: sms", "localpart: q7XbT2"))
                        .getFirst()
                        .senderLocalpart())
                .isEqualTo("q7xbt2");
    }

    @Test
    void aliasAndTildeHaveTheirYamlMeaning() throws IOException {
        ApplicationService service = loadServices(REGISTRATION
                        .replace("id: sms", "id: &name sms")
                        .replace("localpart: sms", "localpart: *name")
                        .replace("http://127.0.0.1:9000/", "~"))
                .getFirst();

        assertThat(service.senderLocalpart()).isEqualTo("sms");
        assertThat(service.url()).isNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            id: sms               | name: sms        | id: expected a string
            id: sms               | id: 112          | found a number; put it in quotes
            localpart: sms        | localpart: *name | invalid YAML
            url: http             | uri: http        | url: expected null or a URL
            127.0.0.1             | sms_bridge       | url: expected null or a URL
            secret-of-the-service | secret           | as_token: expected a string of 16
            secret-of-the-server  | secret: [        | invalid YAML
            localpart: sms        | localpart: s:s   | sender_localpart: expected
            '@sms_.*'             | '@sms_('         | namespaces.users[0].regex: expected a regular expression
            '@sms_.*'             | #sms_            | namespaces.users[0].regex: expected a regular expression
            exclusive: false      | exclusive: 0     | namespaces.aliases[0].exclusive: expected true or false
            rooms: null           | rooms: all       | namespaces.rooms: expected a list
            rooms: null           | users: []        | repeated key
            """)
    void errorNamesTheKeyAndNoToken(String text, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> loadServices(REGISTRATION.replace(text, replacement)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll("0.yaml", expectedMessage)
                .hasMessageNotContaining("secret");
    }

    @Test
    void emptyFileAndRepeatedTokenAreRefused() {
        assertThatThrownBy(() -> loadServices("")).hasMessageContaining("top level: expected a mapping");
        assertThatThrownBy(() -> loadServices(REGISTRATION, REGISTRATION.replace("id: sms", "id: radio")))
                .hasMessageContainingAll("1.yaml: as_token: expected another value", "0.yaml");
    }

    private List<ApplicationService> loadServices(String... texts) throws IOException {
        List<String> names = new ArrayList<>();
        for (String text : texts) {
            Files.writeString(directory.resolve(names.size() + ".yaml"), text);
            names.add("'" + names.size() + ".yaml'");
        }
        return ServerConfig.parse(directory.resolve("weft.toml"), "client.application_service_files = " + names)
                .client()
                .applicationServices();
    }
}
