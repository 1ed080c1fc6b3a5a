package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class PasswordInputTest extends FederationFixture {
    @Test
    void passwordThatIsNotUtf8IsRefused() {
        InputStream originalInput = System.in;
        System.setIn(new ByteArrayInputStream("clé secrète\n".getBytes(ISO_8859_1)));
        try {
            assertThatThrownBy(() -> runOn("north", "user", "add", "carol", "--password-stdin"))
                    .hasMessageContaining("not valid UTF-8");
        } finally {
            System.setIn(originalInput);
        }
        assertThat(runOn("north", "user", "list")).doesNotContain("carol");
    }
}
