package org.dunmore.weft.server.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import tools.jackson.dataformat.yaml.YAMLFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLSchema;

/** Reads the YAML file of an {@link ApplicationService}. It ignores unknown keys, because bridges write extensions. No error quotes a token. */
final class RegistrationFile {
    private static final String TOKEN_PATTERN = "[!-~]{16,1024}";
    private static final String TOKEN_DESCRIPTION = "a string of 16 to 1024 ASCII characters without spaces";

    private final Path file;

    private RegistrationFile(Path file) {
        this.file = file;
    }

    /** Throws {@link ConfigException}. */
    static List<ApplicationService> readServices(List<Path> files) {
        List<ApplicationService> services = new ArrayList<>();
        for (Path file : files) {
            RegistrationFile reader = new RegistrationFile(file);
            ApplicationService service = reader.readService();
            for (int index = 0; index < services.size(); index++) {
                reader.requireDistinct(service, services.get(index), files.get(index));
            }
            services.add(service);
        }
        return List.copyOf(services);
    }

    private void requireDistinct(ApplicationService service, ApplicationService other, Path otherFile) {
        String expected = "another value than in " + otherFile;
        if (service.id().equals(other.id())) {
            throw createError("id", expected);
        }
        if (service.serviceToken().equals(other.serviceToken())) {
            throw createError("as_token", expected);
        }
        if (service.senderLocalpart().equals(other.senderLocalpart())) {
            throw createError("sender_localpart", expected);
        }
    }

    private ApplicationService readService() {
        JsonNode root = parseFile();
        if (!root.isObject()) {
            throw createError(
                    "top level",
                    "a mapping with the keys id, url, as_token, hs_token, sender_localpart and namespaces");
        }
        JsonNode namespaces = root.path("namespaces");
        if (!namespaces.isObject()) {
            throw createError("namespaces", "a mapping with the optional keys users, aliases and rooms");
        }
        return new ApplicationService(
                getString(root, "id", "[^\\p{Cntrl}]{1,128}", "a string of 1 to 128 characters"),
                root.path("url").isNull() ? null : readUrl(root),
                getString(root, "as_token", TOKEN_PATTERN, TOKEN_DESCRIPTION),
                getString(root, "hs_token", TOKEN_PATTERN, TOKEN_DESCRIPTION),
                getString(
                                root,
                                "sender_localpart",
                                "[A-Za-z0-9._=/+-]{1,128}",
                                "1 to 128 of the characters A-Z, a-z, 0-9 and ._=/+-")
                        .toLowerCase(Locale.ROOT),
                !root.hasNonNull("rate_limited") || getBoolean(root.path("rate_limited"), "rate_limited"),
                readNamespace(namespaces, "users"),
                readNamespace(namespaces, "aliases"),
                readNamespace(namespaces, "rooms"));
    }

    private JsonNode parseFile() {
        String text = TextFiles.read(file, "application service registration");
        try {
            return YAMLMapper.builder(createFactory())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build()
                    .readTree(text);
        } catch (JacksonException e) {
            // The parser's message quotes the text, which has the tokens.
            String location = e.getLocation() == null
                    ? ""
                    : ", near line " + e.getLocation().getLineNr();
            throw new ConfigException(file + location + ": invalid YAML, or a repeated key");
        }
    }

    /** The default factory reads an alias as the name of its anchor, and {@code ~} as a string. */
    private static YAMLFactory createFactory() {
        return YAMLAnchorReplayingFactory.builder().yamlSchema(YAMLSchema.CORE).build();
    }

    private String readUrl(JsonNode root) {
        String expected = "null or a URL such as \"http://127.0.0.1:9000\", whose host name has no underscore";
        String url = getString(root, "url", ServerConfig.BASE_URL_PATTERN, expected);
        if (!ServerConfig.isRequestable(url)) {
            throw createError("url", expected);
        }
        return url.replaceFirst("/+$", "");
    }

    private ApplicationService.Namespace readNamespace(JsonNode namespaces, String key) {
        JsonNode entries = namespaces.path(key);
        if (namespaces.hasNonNull(key) && !entries.isArray()) {
            throw createError("namespaces." + key, "a list");
        }
        List<Pattern> patterns = new ArrayList<>();
        List<Pattern> exclusivePatterns = new ArrayList<>();
        for (JsonNode entry : entries) {
            String prefix = "namespaces." + key + "[" + patterns.size() + "].";
            patterns.add(compilePattern(entry.path("regex"), prefix + "regex"));
            if (getBoolean(entry.path("exclusive"), prefix + "exclusive")) {
                exclusivePatterns.add(patterns.getLast());
            }
        }
        return new ApplicationService.Namespace(List.copyOf(patterns), List.copyOf(exclusivePatterns));
    }

    private Pattern compilePattern(JsonNode value, String name) {
        // An empty pattern would match every identifier. In YAML, an unquoted # starts a comment.
        if (!value.isString() || value.stringValue().isEmpty()) {
            throw createError(name, "a regular expression in quotes");
        }
        try {
            return Pattern.compile(value.stringValue());
        } catch (PatternSyntaxException e) {
            throw createError(name, "a regular expression, found " + value + ": " + e.getDescription());
        }
    }

    private String getString(JsonNode root, String key, String pattern, String expected) {
        JsonNode value = root.path(key);
        if (!value.isString() || !value.stringValue().matches(pattern)) {
            throw createError(key, value.isNumber() ? expected + ", found a number; put it in quotes" : expected);
        }
        return value.stringValue();
    }

    private boolean getBoolean(JsonNode value, String name) {
        if (!value.asString("").matches("(?i)true|false")) {
            throw createError(name, "true or false");
        }
        return Boolean.parseBoolean(value.asString());
    }

    private ConfigException createError(String name, String expected) {
        return new ConfigException(file + ": " + name + ": expected " + expected);
    }
}
