package org.dunmore.weft.server.client.push;

import java.util.Locale;
import java.util.stream.Stream;
import org.dunmore.weft.server.http.MatrixException;

/** The kinds of push rules, in the order of their priority. */
public enum RuleKind {
    OVERRIDE,
    CONTENT,
    ROOM,
    SENDER,
    UNDERRIDE;

    public static RuleKind parseKind(String text) {
        return Stream.of(values())
                .filter(kind -> kind.getJsonName().equals(text))
                .findAny()
                .orElseThrow(() -> MatrixException.createInvalidParameterError(
                        "kind must be override, content, room, sender or underride"));
    }

    public String getJsonName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
