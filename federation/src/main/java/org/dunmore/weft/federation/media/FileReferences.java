package org.dunmore.weft.federation.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.federation.wire.MediaId;
import tools.jackson.databind.JsonNode;

/**
 * Finds the files that an event's content cites (docs/reference/media.md), in linear time. Text that a sender may repeat from another
 * user does not count: an invitee's display name, a reaction's key, or the quotation in a reply.
 */
final class FileReferences {
    /** JSON and HTML may each escape a slash. */
    private static final String SLASH = "(?:\\\\?/|&#x2[fF];|&#47;)";

    private static final String URI =
            "mxc:" + SLASH + SLASH + "[a-z0-9.:-]{1,255}+" + SLASH + "(" + MediaId.PATTERN + ")";
    private static final Pattern URI_VALUE = Pattern.compile(URI);
    private static final Pattern URI_PROPERTY = Pattern.compile("(?:url|\"og:image)\"\\s*+:\\s*+\"" + URI + "\"");
    private static final Pattern URI_ATTRIBUTE =
            Pattern.compile("(?i:src|href)\\s*+=\\s*+[\"']?+\\s*+" + URI + "\\s*+[\"']?");
    private static final Pattern QUOTATION_END = Pattern.compile("(?i)</mx-reply");

    /** Group 1 has the attributes. The closing bracket is not required, so no text is scanned repeatedly. */
    private static final Pattern START_TAG =
            Pattern.compile("<[A-Za-z][^\\s/>]*+((?:[^>\"']++|\"[^\"]*+\"|'[^']*+')*+)");

    private static final Pattern ATTRIBUTE =
            Pattern.compile("[^\\s=/]++(?:\\s*+=\\s*+(?:\"[^\"]*+\"|'[^']*+'|\\S*+))?+");

    private FileReferences() {}

    static Set<MediaId> findCitedFiles(byte[] content) {
        Set<MediaId> ids = new LinkedHashSet<>();
        String text = new String(content, ISO_8859_1);
        URI_PROPERTY.matcher(text).results().forEach(match -> ids.add(new MediaId(match.group(1))));
        JsonNode object = text.contains("formatted_body") || text.contains("html") ? Json.parseObject(content) : null;
        if (object != null) {
            addFromHtmlProperties(object, ids);
        }
        return ids;
    }

    /** Returns the files of {@code serverName} that {@code content} names in an {@code EncryptedFile} object, as a forward from an encrypted room does. */
    static Set<MediaId> findEncryptedFiles(byte[] content, String serverName) {
        Set<MediaId> ids = new LinkedHashSet<>();
        JsonNode object = Json.parseObject(content);
        if (object != null) {
            Stream.of("file", "thumbnail_file")
                    .flatMap(name -> object.findValues(name).stream())
                    .map(file -> file.path("url").stringValue(""))
                    .filter(uri -> uri.startsWith("mxc://" + serverName + "/"))
                    .map(URI_VALUE::matcher)
                    .filter(Matcher::matches)
                    .forEach(match -> ids.add(new MediaId(match.group(1))));
        }
        return ids;
    }

    private static void addFromHtmlProperties(JsonNode node, Set<MediaId> ids) {
        addFromHtml(node.path("formatted_body").stringValue(""), ids);
        if (node.path("mimetype").stringValue("").equals("text/html")) {
            addFromHtml(node.path("body").stringValue(""), ids);
        }
        node.valueStream().filter(JsonNode::isContainer).forEach(child -> addFromHtmlProperties(child, ids));
    }

    /** The quotation lasts until its last end tag, because the quoted text can contain one. */
    private static void addFromHtml(String html, Set<MediaId> ids) {
        int startIndex = QUOTATION_END
                .matcher(html)
                .results()
                .mapToInt(MatchResult::end)
                .max()
                .orElse(0);
        START_TAG
                .matcher(html.substring(startIndex))
                .results()
                .flatMap(tag -> ATTRIBUTE.matcher(tag.group(1)).results())
                .map(attribute -> URI_ATTRIBUTE.matcher(attribute.group()))
                .filter(Matcher::matches)
                .forEach(match -> ids.add(new MediaId(match.group(1))));
    }
}
