package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of a copy. Its author can have more rights than the original's sender, so it omits whatever would gain an effect by them.
 *
 * @param unverifiedFileIds the files that {@code content} omits, because this server has not verified their citation by the original
 */
record CopyContent(ObjectNode content, Set<String> unverifiedFileIds) {
    private static final String DEFAULT_ALGORITHM = "m.megolm.v1.aes-sha2";

    /** @param isJoined whether {@code original} has admitted a joined user. That is no longer state, so later members may not read its reason */
    static CopyContent createContent(ServerContext context, UpgradeLinks links, StateWrite original, boolean isJoined) {
        ObjectNode content = links.readContent(original.room(), original.event());
        switch (original.event().getType()) {
            case EventTypes.MEMBER -> {
                Membership membership =
                        isJoined ? Membership.INVITE : original.event().getMembership();
                content.retain(isJoined ? List.of("is_direct") : List.of("reason", "is_direct"))
                        .put("membership", membership.getJsonValue());
            }
            case EventTypes.SEAL -> content.put(Seals.SEALED, original.isBanOrSeal());
            case EventTypes.ENCRYPTION -> {
                // An erased event lacks its algorithm, and its room is still encrypted.
                content = Contents.parseContent(original.getBody());
                content.putIfAbsent("algorithm", content.stringNode(DEFAULT_ALGORITHM));
            }
            case RetentionPolicies.EVENT_TYPE -> {
                if (RetentionPolicies.readLifetimeMillis(links.getView(original.room()), original.event()) == 0
                        || !RetentionPolicies.isEnforced(context.store(), original.room())
                        || RetentionPolicies.isIgnored(context.store(), original.room(), original.event())) {
                    content.remove(RetentionPolicies.MAX_LIFETIME);
                }
            }
            default -> {}
        }
        content.remove(CopyMark.PROPERTY);
        Set<String> fileIds = context.gateway()
                .listUnverifiedFiles(
                        original.room(), original.event().getPosition(), JsonFields.serializeValue(content));
        removeStrings(content, fileIds);
        return new CopyContent(content, fileIds);
    }

    /** If the result would exceed an event, a ban or a seal loses its reason, and a setting its mark. */
    ObjectNode addMark(CopyMark mark) {
        ObjectNode marked = content.deepCopy().set(CopyMark.PROPERTY, mark.json());
        if (JsonFields.serializeValue(marked).length <= EventBody.MAX_CONTENT_BYTES) {
            return marked;
        }
        return content.has("membership") || content.has(Seals.SEALED)
                ? marked.retain("membership", Seals.SEALED, CopyMark.PROPERTY)
                : content;
    }

    /** Removes each string in {@code node} that contains one of {@code fileIds}. */
    private static void removeStrings(JsonNode node, Set<String> fileIds) {
        node.forEach(child -> removeStrings(child, fileIds));
        if (node instanceof ObjectNode object) {
            object.removeIf(child -> containsFileId(child, fileIds));
        } else if (node instanceof ArrayNode array) {
            array.removeIf(child -> containsFileId(child, fileIds));
        }
    }

    private static boolean containsFileId(JsonNode node, Set<String> fileIds) {
        return node.isString() && fileIds.stream().anyMatch(node.stringValue()::contains);
    }
}
