package org.dunmore.weft.core.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.dunmore.weft.core.codec.Json;
import tools.jackson.databind.node.ObjectNode;

/**
 * The part of an event's content that erasure keeps (docs/spec/erasure.md). Authorization and the view rules must give the
 * same result for a remnant as for its content. Event IDs cover remnants, so a change here needs a new event format.
 */
public final class Remnants {
    private static final Map<String, Set<String>> KEPT_PROPERTIES = Map.of(
            EventTypes.MEMBER, Set.of("membership", "join_authorised_via_users_server"),
            EventTypes.JOIN_RULES, Set.of("join_rule", "allow"),
            EventTypes.POWER_LEVELS,
                    Set.of(
                            "ban",
                            "events",
                            "events_default",
                            "invite",
                            "kick",
                            "notifications",
                            "redact",
                            "state_default",
                            "users",
                            "users_default"),
            EventTypes.HISTORY_VISIBILITY, Set.of("history_visibility"),
            EventTypes.REDACTION, Set.of("redacts"),
            EventTypes.SEAL, Set.of("sealed", "automatic", "ignored_event"));

    /** Authorization reads only whether a member event has this property, whose value may be any text. */
    private static final String THIRD_PARTY_INVITE = "third_party_invite";

    private Remnants() {}

    /** Returns whether any rule reads the content of such an event. Of every state event, one reads whether it is valid. */
    public static boolean hasRemnant(String type, boolean isState) {
        return isState || KEPT_PROPERTIES.containsKey(type);
    }

    /**
     * Returns whether a server that never had an event's content can tell that its remnant is the true one. Otherwise the
     * origin's proof is not enough, because a hostile origin could give such servers another room state.
     */
    public static boolean isVerifiable(int format, String type, boolean isState) {
        return format != Event.LEGACY_FORMAT || !hasRemnant(type, isState);
    }

    /** Returns the remnant, which is never longer than {@code content}. It is empty if there is none or {@code content} is invalid. */
    public static byte[] computeRemnant(String type, boolean isState, byte[] content) {
        ObjectNode object = hasRemnant(type, isState) ? Json.parseObject(content) : null;
        if (object == null) {
            return new byte[0];
        }
        Set<String> keptNames = KEPT_PROPERTIES.getOrDefault(type, Set.of());
        // Members are copied as they were written, so that no JSON serializer's choices enter an event ID.
        String text = new String(content, UTF_8);
        StringJoiner remnant = new StringJoiner(",", "{", "}");
        int memberStart = text.indexOf('{') + 1;
        for (String name : object.propertyNames()) {
            int memberEnd = findMemberEnd(text, memberStart);
            if (keptNames.contains(name)) {
                remnant.add(text.substring(memberStart, memberEnd));
            } else if (name.equals(THIRD_PARTY_INVITE) && type.equals(EventTypes.MEMBER)) {
                remnant.add('"' + THIRD_PARTY_INVITE + "\":0");
            }
            memberStart = memberEnd + 1;
        }
        return remnant.toString().getBytes(UTF_8);
    }

    /** Returns the index of the comma or brace after the object member at {@code start} in valid JSON. */
    private static int findMemberEnd(String json, int start) {
        int depth = 0;
        boolean inString = false;
        for (int index = start; ; index++) {
            char character = json.charAt(index);
            if (character == '\\') {
                index++;
            } else if (character == '"') {
                inString = !inString;
            } else if (!inString) {
                if (depth == 0 && (character == ',' || character == '}')) {
                    return index;
                }
                depth += switch (character) {
                    case '{', '[' -> 1;
                    case '}', ']' -> -1;
                    default -> 0;
                };
            }
        }
    }
}
